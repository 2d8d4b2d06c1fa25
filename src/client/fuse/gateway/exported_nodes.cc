#include "client/fuse/gateway/exported_nodes.h"

#include <algorithm>

#include "fs/snapshot.h"

namespace ahead::client::mount {

void ExportedNodes::Known::note_shown(const Inode& inode) {
  // The kernel ignores some answers, so the time that it compares with may be any earlier one.
  if (has_pages && inode.content_version != content && inode.mtime <= latest_time) doubts++;
  content = inode.content_version;
  latest_time = std::max(latest_time, inode.mtime);
}

// Another snapshot uses the same numbers again, and so does another share, as after a restore. The
// kernel wants 0 for the root.
uint32_t ExportedNodes::generation_of(Ino ino, uint32_t snapshot_id) const {
  return ino == Ino::root ? 0 : uint32_t(share_) ^ snapshot_id;
}

fuse_entry_param ExportedNodes::entry_for(const Inode& inode) {
  const std::lock_guard lock(mutex_);
  Known& known = known_[inode.ino];
  known.look_ups++;
  known.note_shown(inode);
  known.snapshot_id = snapshot_id_of(inode);
  return {.ino = fuse_ino_t(inode.ino),
          .generation = generation_of(inode.ino, known.snapshot_id),
          .attr = to_stat(inode, 0)};
}

void ExportedNodes::forget(Ino ino, uint64_t look_ups) {
  const std::lock_guard lock(mutex_);
  uint64_t& left = known_[ino].look_ups;
  if ((left -= std::min(look_ups, left)) == 0) known_.erase(ino);
}

Status ExportedNodes::check_generation(const Inode& inode) {
  const std::lock_guard lock(mutex_);
  if (known_[inode.ino].snapshot_id != snapshot_id_of(inode)) return Error{ESTALE};
  return {};
}

void ExportedNodes::note_change(Ino folder, pid_t thread, bool was_made) {
  const std::lock_guard lock(mutex_);
  Known& known = known_[folder];
  known.changer = thread;
  if (known.expected && was_made) ++*known.expected;
}

struct stat ExportedNodes::status_for(const Inode& inode, pid_t thread) {
  Inode shown = inode;
  // NFS clients go by this time alone, and `.snapshot` comes and goes without changing it.
  if (is_volume_root(inode.ino)) shown.ctime += static_cast<Time>(inode.content_version);
  const std::lock_guard lock(mutex_);
  Known& known = known_[inode.ino];
  if (known.changer != 0 && known.changer == thread) {
    if (known.expected != inode.content_version) shown.ctime--;
    known.changer = 0;
    known.expected.reset();
  }
  if (!known.expected) known.expected = inode.content_version;
  known.note_shown(inode);
  return to_stat(shown, 0);
}

void ExportedNodes::note_pages(Ino file) {
  const std::lock_guard lock(mutex_);
  known_[file].has_pages = true;
}

bool ExportedNodes::has_pages(Ino file) {
  const std::lock_guard lock(mutex_);
  return known_[file].has_pages;
}

void ExportedNodes::doubt_pages(Ino file) {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(file);
  if (found != known_.end() && found->second.has_pages) found->second.doubts++;
}

void ExportedNodes::drop_doubted_pages(Ino file, const std::function<void()>& drop) {
  std::unique_lock lock(mutex_);
  const uint64_t doubts = known_[file].doubts;
  if (doubts == known_[file].settled_doubts) return;
  lock.unlock();
  drop();
  lock.lock();
  uint64_t& settled = known_[file].settled_doubts;
  settled = std::max(settled, doubts);
}

}  // namespace ahead::client::mount
