#include "client/fuse/state/other_users.h"

#include <algorithm>

#include "fs/snapshot.h"

namespace ahead::client::mount {
namespace {

std::shared_ptr<Handle> storing_handle(MountState& user, Ino file) {
  for (const auto& handle : user.handles.handles_of(file)) {
    if (handle->reads && handle->writes && !handle->is_disowned && handle->report_loss())
      return handle;
  }
  return nullptr;
}

// A user whom the servers refuse to serve must not hold up the others' pages.
bool may_still_write(MountState& user, Ino file) {
  if (user.is_revoked()) return false;
  Inode known;
  if (!user.share.cache().find_inode(file, known)) known = {.ino = file};
  StepWriter steps;
  steps.add(guess_about(known, Aspect::attributes));
  auto verdict = user.share.submit(std::move(steps));
  while (verdict.wait_for(std::chrono::milliseconds(2)) != std::future_status::ready) {
    if (user.is_revoked() || user.share.client().is_cut_off(file)) return false;
  }
  const Identity& identity = user.share.user();
  return verdict.get() && user.share.cache().find_inode(file, known) &&
         (identity.owns(known) || identity.may(W_OK, known));
}

}  // namespace

std::optional<Inode> newer_on_host(MountState& mount, const Inode& own) {
  // A slot's next snapshot has the same numbers for other inodes, and none of them changes.
  if (!mount.host || is_frozen(own.ino)) return std::nullopt;
  std::optional<Inode> newest;
  for (MountState* user : mount.all_users()) {
    if (Inode known; user->share.cache().find_inode(own.ino, known) &&
                     known.version > newest.value_or(own).version)
      newest = known;
  }
  return newest;
}

Status catch_up_with_other_users(MountState& mount, Ino ino) {
  if (!mount.host) return {};
  if (const auto open = mount.kernel_files.find(ino))
    open->drain_all_but(mount.handles.open_inode(ino).get());
  const Result<Inode> own = mount.share.inode(ino);
  AHEAD_TRY(own);
  // This user's own cache may have got further meanwhile.
  const std::optional<Inode> newer = newer_on_host(mount, *own);
  if (Inode now; newer && !(mount.share.cache().find_inode(ino, now) && now == *newer))
    AHEAD_TRY(mount.share.inode(ino, true));
  return {};
}

// The unsaved writes are taken before the caches, so that one which is saved in between counts.
std::optional<Inode> rough_attributes_on_host(MountState& mount, Ino ino) {
  const auto own = mount.handles.open_inode(ino);
  if (!mount.host) return own ? own->rough_attributes() : std::nullopt;
  uint64_t written_to = 0;
  const auto open = mount.kernel_files.find(ino);
  for (const auto& opener : open ? open->openers() : decltype(open->openers()){}) {
    if (opener->has_unsaved())
      written_to = std::max(written_to, opener->rough_attributes().value_or(Inode{}).size);
  }
  Inode inode;
  const bool is_cached = mount.share.cache().find_inode(ino, inode);
  const std::optional<Inode> newer = newer_on_host(mount, is_cached ? inode : Inode{.ino = ino});
  if (!newer && !is_cached) return std::nullopt;
  inode = newer.value_or(inode);
  inode.size = std::max(inode.size, written_to);
  return inode;
}

bool may_anybody_have_stores(MountState& mount, Ino file) {
  return std::ranges::any_of(mount.all_users(),
                             [&](MountState* user) { return user->handles.may_have_stores(file); });
}

bool does_anybody_run(MountState& mount, Ino file) {
  return std::ranges::any_of(mount.all_users(),
                             [&](MountState* user) { return user->handles.is_running(file); });
}

uint64_t handle_to_save_pages(MountState& mount, uint64_t chosen_by_kernel) {
  const auto chosen = mount.handles.find(chosen_by_kernel);
  if (!mount.host || !chosen) return chosen_by_kernel;
  const Ino file = (*chosen)->inode->ino();
  std::vector<std::pair<MountState*, std::shared_ptr<Handle>>> storers;
  for (MountState* user : mount.all_users()) {
    if (user == &mount || !user->handles.may_have_stores(file)) continue;
    if (auto handle = storing_handle(*user, file)) storers.emplace_back(user, std::move(handle));
  }
  if (storers.empty()) return chosen_by_kernel;
  // The stores of a holder that has lost its lock must not be saved in another user's name.
  for (const auto& [user, handle] : storers) {
    if (!user->is_revoked() && handle->inode->has_locks() && !handle->inode->keep_fresh())
      return uint64_t(handle->id);
  }
  storers.emplace(storers.begin(), &mount, *chosen);
  for (const auto& [user, handle] : storers) {
    if (may_still_write(*user, file)) return uint64_t(handle->id);
  }
  return chosen_by_kernel;
}

void tell_others_of_lost_pages(MountState& mount, Ino file, int error) {
  if (const auto open = mount.kernel_files.find(file); open && open->openers().size() > 1)
    open->note_pages_refused();
  for (MountState* user : mount.all_users()) {
    if (const auto handle = user != &mount ? storing_handle(*user, file) : nullptr)
      handle->inode->note_lost_pages(handle->id, handle->inode->losses(), error);
  }
}

}  // namespace ahead::client::mount
