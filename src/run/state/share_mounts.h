// Where the share is mounted, and what is mounted inside it. The runtime knows the share by its
// device, but the place still decides whether it may be written, where ".." leads from its top,
// what getcwd says, and which renames cross it. run/runtime/vfs/mounts.h keeps this up to date.
//
// Entries are added under the job's lock and never removed, so reading them takes no lock.
#pragma once

#include <atomic>
#include <string_view>

#include "base/limits.h"
#include "fs/inode.h"

namespace ahead::run {

// A mount of the share, or of a part of it.
struct ShareMount {
  // An index in ShareMounts. 0 is the mount of the whole share through which the job waits.
  enum class Id : uint8_t {};

  enum Option : uint8_t { kReadOnly = 1, kNoExec = 2, kNoSymFollow = 4 };

  std::string_view point;
  Ino root;
  std::atomic<uint64_t> kernel_id;  // as in the table of mounts: several may have one point
  std::atomic<uint8_t> options;
  std::atomic<uint16_t> statfs_flags;
};

// A mount of anything on a name of the share.
struct InnerMount {
  std::string_view point;
  std::atomic<bool> is_mounted;
};

class ShareMounts {
 public:
  std::span<ShareMount> all() { return {all_, count_}; }
  ShareMount& operator[](ShareMount::Id id) { return all_[static_cast<size_t>(id)]; }
  std::span<InnerMount> inner() { return {inner_, inner_count_}; }

  // Each is false if there is no room.
  bool add(std::string_view point, Ino root, uint64_t kernel_id, bool is_read_only) {
    if (count_ == kMaxShareMounts || !keep(point)) return false;
    ShareMount& mount = all_[count_];
    mount.point = point, mount.root = root, mount.kernel_id = kernel_id;
    mount.options = is_read_only ? ShareMount::kReadOnly : 0;
    return count_++, true;
  }
  bool add_inner(std::string_view point) {
    if (inner_count_ == kMaxShareMounts || !keep(point)) return false;
    inner_[inner_count_].point = point;
    return inner_count_++, true;
  }

  // An epoll_event, which the kernel fills in when it reports a change of the table of mounts.
  struct {
    std::atomic<uint32_t> events;
    char data[8];
  } news;
  // How many such reports there have been, and how many of them came before the last reading.
  std::atomic<uint64_t> changes, changes_read;
  // What lies on top of mount 0, and so is where absolute paths now lead.
  enum class Cover : uint8_t { none, whole_share, other };
  std::atomic<Cover> cover;
  // No mount that an absolute path can reach, of any file system, has the option nosymfollow.
  std::atomic<bool> all_follow_links;
  std::atomic<int> moves_of_watches;  // that are not over: see run/state/watch_numbers.h
  std::atomic<int> calls_on_watches;  // which would take the numbers that a move has chosen

 private:
  bool keep(std::string_view& point) {
    if (point.size() > sizeof text_ - text_used_) return false;
    point = {text_ + text_used_, point.copy(text_ + text_used_, point.size())};
    return text_used_ += point.size(), true;
  }

  std::atomic<size_t> count_, inner_count_;
  size_t text_used_;
  ShareMount all_[kMaxShareMounts];
  InnerMount inner_[kMaxShareMounts];
  char text_[16 * kMaxPath];
};

}  // namespace ahead::run
