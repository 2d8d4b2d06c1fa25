#include "client/fuse/inode/handles.h"

#include <fcntl.h>

#include <algorithm>

namespace ahead::client::mount {

std::shared_ptr<Handle> Handles::open(Ino ino, uint64_t node, int access_mode) {
  if (access_mode != O_RDONLY) share_.learn_of_quota(ino);
  auto handle = std::make_shared<Handle>();
  const MutexLock lock(mutex_);
  handle->id = HandleId{++last_id_};
  handle->node = node;
  handle->reads = access_mode != O_WRONLY;
  handle->writes = access_mode != O_RDONLY;
  if (handle->writes) kernel_files_.add_writer(ino);
  handle->inode = inodes_[ino].lock();
  if (!handle->inode) {
    inodes_[ino] = handle->inode =
        std::make_shared<OpenInode>(share_, budget_, spool_, kernel_files_.open(ino));
    handle->inode->kernel->add_opener(handle->inode);
  }
  handle->inode->note_open();
  handle->earlier_losses = handle->inode->losses(!handle->reads);
  handle->all_earlier_losses = handle->inode->losses();
  return handles_[handle->id] = handle;
}

void Handles::close(HandleId id) {
  const MutexLock lock(mutex_);
  if (const auto closed = handles_.extract(id)) {
    const Handle& handle = *closed.mapped();
    handle.inode->kernel->note_close(id);
    if (handle.drop && !handle.may_be_kernels) kernel_files_.note_dropped(*handle.drop);
    if (handle.writes) kernel_files_.remove_writer(handle.inode->ino());
  }
  // An inode can outlive its last handle by a request or a verdict, so sweep for the dead.
  if (inodes_.size() < 2 * handles_.size() + 64) return;
  std::erase_if(inodes_, [](const auto& entry) { return entry.second.expired(); });
}

Result<std::shared_ptr<Handle>> Handles::find(uint64_t id) {
  const MutexLock lock(mutex_);
  const auto found = handles_.find(HandleId{id});
  if (found == handles_.end()) return Error{EBADF};
  return found->second;
}

std::shared_ptr<OpenInode> Handles::open_inode(Ino ino) {
  const MutexLock lock(mutex_);
  const auto found = inodes_.find(ino);
  return found == inodes_.end() ? nullptr : found->second.lock();
}

std::vector<std::shared_ptr<Handle>> Handles::handles_of(Ino ino) {
  std::vector<std::shared_ptr<Handle>> found;
  const MutexLock lock(mutex_);
  for (const auto& [id, handle] : handles_) {
    if (handle->inode->ino() == ino) found.push_back(handle);
  }
  return found;
}

bool Handles::may_have_stores(Ino ino) {
  const MutexLock lock(mutex_);
  return kernel_files_.has_writers(ino) && std::ranges::any_of(handles_, [&](const auto& open) {
           const Handle& handle = *open.second;
           return handle.reads && handle.writes && handle.inode->ino() == ino;
         });
}

Status Handles::report_writers_loss(Ino ino) {
  for (const auto& handle : handles_of(ino)) {
    if (handle->writes) AHEAD_TRY(handle->report_loss());
  }
  return {};
}

std::shared_ptr<Handle> Handles::makers_handle(Ino ino, pid_t thread) {
  const MutexLock lock(mutex_);
  if (!kernel_files_.has_writers(ino)) return nullptr;
  for (const auto& [id, handle] : handles_) {
    if (handle->is_new && handle->opener == thread && handle->inode->ino() == ino) return handle;
  }
  return nullptr;
}

bool Handles::is_only_handle(const Handle& handle) {
  if (handle.inode->kernel->openers().size() > 1) return false;
  const MutexLock lock(mutex_);
  return std::ranges::none_of(handles_, [&](const auto& open) {
    return open.first != handle.id && open.second->inode == handle.inode;
  });
}

bool Handles::is_running(Ino ino) {
  std::vector<std::shared_ptr<Handle>> readers;
  MutexLock lock(mutex_);
  for (const auto& [id, handle] : handles_) {
    if (!handle->writes && handle->inode->ino() == ino) readers.push_back(handle);
  }
  lock.unlock();
  return std::ranges::any_of(readers, [&](const auto& reader) {
    if (reader->runs || maps_as_code(reader->opener, uint64_t(ino))) return true;
    // A thread may load a library and end, and so does the parent of a program that detaches.
    if (shows_mappings(reader->opener) || reader->has_outlived_opener.exchange(true)) return false;
    return reader->runs = anybody_maps_as_code(uint64_t(ino));
  });
}

void Handles::drain(Ino ino) {
  if (const auto open = open_inode(ino)) open->drain();
}

std::vector<std::shared_ptr<OpenInode>> Handles::open_inodes() {
  std::vector<std::shared_ptr<OpenInode>> all;
  const MutexLock lock(mutex_);
  for (const auto& [ino, inode] : inodes_) {
    if (auto open = inode.lock()) all.push_back(std::move(open));
  }
  return all;
}

void Handles::drain_unless_cut_off(OpenInode& open, const std::function<bool()>& is_needed) {
  using namespace std::chrono_literals;
  const uint64_t batches = open.send_now();
  const auto may_pass_over = [&] { return share_.client().is_cut_off(open.ino()) && !is_needed(); };
  for (auto pause = 0ms; !open.drain(batches, pause) && !may_pass_over();) pause = 100ms;
}

void Handles::drain_each(const std::function<bool(Ino)>& is_needed) {
  for (const auto& open : open_inodes())
    drain_unless_cut_off(*open, [&] { return is_needed(open->ino()); });
}

Status Handles::drain_for_release(Ino locked, StreamId guard, pid_t thread,
                                  const std::function<Releaser()>& releaser) {
  Client& client = share_.client();
  Status saved;
  for (const auto& open : open_inodes()) {
    const uint64_t losses = open->losses();
    std::set<std::optional<bool>> are_holders;
    if (open->ino() == locked || open->has_unsaved_under(guard)) are_holders.insert(true);
    for (const pid_t writer : open->unsaved_writers()) {
      if (!are_holders.contains(true))
        are_holders.insert(client.held_locks().is_holder(writer, locked, thread));
    }
    Status awaited;
    if (are_holders.contains(true)) {
      open->drain();
      awaited = open->report_loss_since(losses, {});
    } else if (are_holders.contains(std::nullopt)) {
      // What a dead stranger has left for a volume that is down must not hold up every lock.
      drain_unless_cut_off(*open, [&] { return client.down_alone_for(open->ino()).count() == 0; });
    }
    if (Status own = open->report_loss_under(guard, releaser).value_or(awaited); saved) saved = own;
  }
  return saved;
}

// If a batch fails, its verdict corrects the cache.
Status Handles::refresh_each(const std::function<bool(Ino)>& is_needed) {
  using namespace std::chrono_literals;
  const auto may_pass_over = [&](Ino ino) {
    return share_.client().is_cut_off(ino) && !is_needed(ino);
  };
  struct Part {
    std::vector<Ino> files;
    StepWriter steps;
    std::future<Result<Verdict>> verdict;
  };
  std::map<VolumeId, Part> parts;
  for (const auto& open : open_inodes()) {
    if (may_pass_over(open->ino())) continue;
    const Result<Inode> inode = share_.inode(open->ino());
    if (!inode) continue;
    Part& part = parts[volume_of(inode->ino)];
    part.files.push_back(inode->ino);
    part.steps.add(guess_about(*inode, Aspect::attributes));
  }
  for (auto& [volume, part] : parts) part.verdict = share_.submit(std::move(part.steps));
  for (auto& [volume, part] : parts) {
    bool has_come = false;
    while (!has_come && !std::ranges::all_of(part.files, may_pass_over))
      has_come = part.verdict.wait_for(100ms) == std::future_status::ready;
    if (has_come) AHEAD_TRY(part.verdict.get());
  }
  return {};
}

void Handles::drain_all(std::chrono::seconds at_most) {
  for (const auto& open : open_inodes()) open->send_now();
  budget_.wait_for_verdicts(at_most);
}

}  // namespace ahead::client::mount
