#include "client/fuse/state/lock_notes.h"

namespace ahead::client::mount {
namespace {

// `opening` has no descriptor yet. Needs Handles::turn_to_note().
std::vector<Bystander> bystanders_of(MountState& mount, OpenInode& file, const Handle* opening) {
  const std::vector<std::shared_ptr<Handle>> all = mount.handles.handles_of(file.ino());
  if (all.size() < 2) return {};
  std::map<pid_t, std::vector<Handle*>> by_process;
  for (const auto& handle : all) {
    if (handle->process == 0) handle->process = process_of(handle->opener);
    by_process[handle->process].push_back(handle.get());
  }
  std::set<HandleId> locked;
  for (const auto& [owner, through] : file.lock_owners()) locked.insert(through);

  std::vector<Bystander> bystanders;
  for (const auto& [process, handles] : by_process) {
    if (std::ranges::any_of(handles, [&](Handle* one) { return locked.contains(one->id); }))
      continue;
    Handle& latest = *std::ranges::max(handles, {}, &Handle::id);
    if (!latest.start_as_bystander) {
      const size_t opens = handles.size() - std::ranges::count(handles, opening);
      const bool has_no_others =
          mount.share.client().held_locks().count_descriptors(process, file.ino()) == opens;
      latest.start_as_bystander = has_no_others ? start_of_living(process).value_or(0) : 0;
    }
    if (latest.start_as_bystander != 0)
      bystanders.push_back({process, *latest.start_as_bystander, handles.size()});
  }
  return bystanders;
}

}  // namespace

Status note_lock(Request& request, Handle& handle, bool is_writers) {
  MountState& mount = request.mount;
  const auto turn = mount.handles.turn_to_note();
  return mount.share.client().held_locks().write_note(handle.inode->ino(), request.thread,
                                                      is_writers,
                                                      bystanders_of(mount, *handle.inode, nullptr));
}

void note_open_beside_locks(MountState& mount, Handle& opened) {
  if (!opened.inode->has_locks()) return;
  const auto turn = mount.handles.turn_to_note();
  mount.share.client().held_locks().note_bystanders(opened.inode->ino(),
                                                    bystanders_of(mount, *opened.inode, &opened));
}

}  // namespace ahead::client::mount
