#include "client/fuse/handles.h"

#include <fcntl.h>

#include <algorithm>

namespace ahead::client::mount {

std::shared_ptr<Handle> Handles::open(Ino ino, uint64_t node, int access_mode) {
  if (access_mode != O_RDONLY) share_.learn_of_quota(ino);
  auto handle = std::make_shared<Handle>();
  const std::lock_guard lock(mutex_);
  handle->id = HandleId{++last_id_};
  handle->node = node;
  handle->reads = access_mode != O_WRONLY;
  handle->writes = access_mode != O_RDONLY;
  if (handle->writes) written_.insert(ino);
  handle->inode = inodes_[ino].lock();
  if (!handle->inode)
    inodes_[ino] = handle->inode = std::make_shared<OpenInode>(share_, budget_, spool_, ino);
  handle->inode->note_open();
  handle->earlier_losses = handle->inode->losses(!handle->reads);
  handle->all_earlier_losses = handle->inode->losses();
  return handles_[handle->id] = handle;
}

void Handles::close(HandleId id) {
  const std::lock_guard lock(mutex_);
  if (const auto closed = handles_.extract(id)) {
    const Handle& handle = *closed.mapped();
    handle.inode->size_floor.note_awake(id);
    if (handle.drop && !handle.may_be_kernels) finish_drop(*handle.drop);
    if (handle.writes) written_.erase(written_.find(handle.inode->ino()));
  }
  // An inode can outlive its last handle by a request or a verdict, so sweep for the dead.
  if (inodes_.size() < 2 * handles_.size() + 64) return;
  std::erase_if(inodes_, [](const auto& entry) { return entry.second.expired(); });
}

Result<std::shared_ptr<Handle>> Handles::find(uint64_t id) {
  const std::lock_guard lock(mutex_);
  const auto found = handles_.find(HandleId{id});
  if (found == handles_.end()) return Error{EBADF};
  return found->second;
}

std::shared_ptr<OpenInode> Handles::open_inode(Ino ino) {
  const std::lock_guard lock(mutex_);
  const auto found = inodes_.find(ino);
  return found == inodes_.end() ? nullptr : found->second.lock();
}

std::vector<std::shared_ptr<Handle>> Handles::handles_of(Ino ino) {
  std::vector<std::shared_ptr<Handle>> found;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, handle] : handles_) {
    if (handle->inode->ino() == ino) found.push_back(handle);
  }
  return found;
}

bool Handles::is_open_for_writing(Ino ino) {
  const std::lock_guard lock(mutex_);
  return written_.contains(ino);
}

bool Handles::may_have_stores(Ino ino) {
  const std::lock_guard lock(mutex_);
  return written_.contains(ino) && std::ranges::any_of(handles_, [&](const auto& open) {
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
  const std::lock_guard lock(mutex_);
  if (!written_.contains(ino)) return nullptr;
  for (const auto& [id, handle] : handles_) {
    if (handle->is_new && handle->opener == thread && handle->inode->ino() == ino) return handle;
  }
  return nullptr;
}

bool Handles::is_only_handle(const Handle& handle) {
  const std::lock_guard lock(mutex_);
  return std::ranges::none_of(handles_, [&](const auto& open) {
    return open.first != handle.id && open.second->inode == handle.inode;
  });
}

bool Handles::is_running(Ino ino) {
  std::vector<std::shared_ptr<Handle>> readers;
  std::unique_lock lock(mutex_);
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

bool Handles::is_executed(Ino ino) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(handles_, [&](const auto& open) {
    return open.second->is_execves && open.second->inode->ino() == ino;
  });
}

bool Handles::has_node_open(uint64_t node) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(handles_, [&](const auto& open) { return open.second->node == node; });
}

void Handles::drain(Ino ino) {
  if (const auto open = open_inode(ino)) open->drain();
}

std::vector<std::shared_ptr<OpenInode>> Handles::open_inodes() {
  std::vector<std::shared_ptr<OpenInode>> all;
  const std::lock_guard lock(mutex_);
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

std::optional<PageDrop> Handles::check_pages(const Inode& file) {
  std::unique_lock lock(mutex_);
  const auto [known, added] = pages_.try_emplace(file.ino);
  Pages& pages = known->second;
  if (added || pages.version != file.content_version) pages = {file.content_version, ++last_drop_};
  const PageDrop drop{file.ino, pages.drop};
  lock.unlock();
  // Pages that are read now would hold writes that may yet be refused.
  if (const auto open = open_inode(file.ino); open && open->has_unsaved()) forget_pages(file.ino);
  return drop.serial ? std::optional(drop) : std::nullopt;
}

void Handles::note_dropped(const PageDrop& drop) {
  const std::lock_guard lock(mutex_);
  finish_drop(drop);
}

void Handles::finish_drop(const PageDrop& drop) {
  const auto known = pages_.find(drop.ino);
  if (known != pages_.end() && known->second.drop == drop.serial) known->second.drop = 0;
}

Version Handles::newest_shown(Ino ino) {
  if (Inode open; open_inode(ino) && share_.cache().find_inode(ino, open))
    return open.content_version;
  const std::lock_guard lock(mutex_);
  const auto known = pages_.find(ino);
  return known == pages_.end() ? 0 : known->second.version;
}

void Handles::forget_pages(Ino ino) {
  const std::lock_guard lock(mutex_);
  pages_.erase(ino);
  least_sizes_.erase(ino);
}

void Handles::note_size_given(Ino ino, uint64_t size) {
  if (const auto open = open_inode(ino)) open->note_size_given(size);
  const std::lock_guard lock(mutex_);
  uint64_t& least = least_sizes_.try_emplace(ino, size).first->second;
  least = std::min(least, size);
}

void Handles::note_size_taken(Ino ino, uint64_t size) {
  if (const auto open = open_inode(ino)) open->note_size_taken(size);
  const std::lock_guard lock(mutex_);
  if (const auto least = least_sizes_.find(ino); least != least_sizes_.end()) least->second = size;
}

bool Handles::may_lack_size(const Inode& file) {
  const std::lock_guard lock(mutex_);
  // A write makes the kernel ignore a reply too.
  const auto least = least_sizes_.find(file.ino);
  return least == least_sizes_.end() || least->second < file.size || written_.contains(file.ino);
}

}  // namespace ahead::client::mount
