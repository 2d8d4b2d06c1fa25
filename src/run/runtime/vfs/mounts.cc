#include "run/runtime/vfs/mounts.h"

#include <sys/mman.h>

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

// A line of /proc/self/mountinfo.
struct Line {
  explicit Line(std::string_view text) {
    id = parse_decimal(take_until(text, ' ')).value_or(0);
    parent = parse_decimal(take_until(text, ' ')).value_or(0);
    const uint64_t major = parse_decimal(take_until(text, ':')).value_or(0);
    device = device_number(major, parse_decimal(take_until(text, ' ')).value_or(0));
    take_until(text, ' ');
    escaped_point = take_until(text, ' ');
    // The mount's own options come next, and those that all mounts of the file system share last.
    is_read_only = text.starts_with("ro") || text.substr(text.rfind(' ') + 1).starts_with("ro");
  }

  // The kernel writes spaces and the like as \040.
  void get_point(Path& point) const {
    point.cut_to(0);
    for (std::string_view rest = escaped_point; !rest.empty();) {
      const bool is_escape = rest[0] == '\\' && rest.size() > 3;
      const char byte =
          is_escape ? char((rest[1] & 7) << 6 | (rest[2] & 7) << 3 | (rest[3] & 7)) : rest[0];
      point.append({&byte, 1});
      rest.remove_prefix(is_escape ? 4 : 1);
    }
  }

  uint64_t id, parent, device;
  std::string_view escaped_point;
  bool is_read_only;
};

class MountTable {
 public:
  MountTable() = default;
  MountTable(const MountTable&) = delete;
  ~MountTable() { release(); }

  long read() {
    for (size_t capacity = 256 * kKiB;; capacity *= 4) {
      const OwnedFd file(open_own("/proc/self/mountinfo", O_RDONLY));
      AHEAD_PASS(file.get());
      release();
      const long memory =
          sys(SYS_mmap, 0, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      AHEAD_PASS(memory);
      room_ = {reinterpret_cast<char*>(memory), capacity};
      for (size_ = 0; size_ < capacity;) {
        const long got = sys(SYS_read, file.get(), &room_[size_], capacity - size_);
        if (got <= 0) return got;
        size_ += got;
      }
    }
  }

  void for_each(auto visit) const {
    for (std::string_view text(room_.data(), size_); !text.empty();)
      visit(Line(take_until(text, '\n')));
  }

 private:
  void release() {
    if (!room_.empty()) sys(SYS_munmap, room_.data(), room_.size());
    room_ = {};
  }

  std::span<char> room_;
  size_t size_ = 0;
};

// Of two mounts at one point, the later hides the earlier. False if there is no room for them all.
bool adopt(const MountTable& table) REQUIRES_JOB_LOCK {
  ShareMounts& mounts = job().mounts;
  bool is_read_only[kMaxShareMounts] = {}, is_mounted[kMaxShareMounts] = {}, has_room = true;
  // One that has been detached is no longer listed, but may still be in use.
  for (size_t i = 0; i < mounts.all().size(); i++) is_read_only[i] = mounts.all()[i].is_read_only;
  Path point;
  table.for_each([&](const Line& share) {
    if (share.device != job().settings.device) return;
    share.get_point(point);
    for (size_t i = 0; i < mounts.all().size(); i++) {
      if (mounts.all()[i].point == point.text()) is_read_only[i] = share.is_read_only;
    }
    table.for_each([&](const Line& child) {
      if (child.parent != share.id || child.escaped_point == share.escaped_point) return;
      child.get_point(point);
      const std::span<InnerMount> known = mounts.inner();
      const size_t i = std::ranges::find(known, point.text(), &InnerMount::point) - known.begin();
      has_room = has_room && (i < known.size() || mounts.add_inner(point.text()));
      if (has_room) is_mounted[i] = true;
    });
  });
  for (size_t i = 0; i < mounts.all().size(); i++) mounts.all()[i].is_read_only = is_read_only[i];
  for (size_t i = 0; i < mounts.inner().size(); i++) {
    if (mounts.inner()[i].is_mounted.exchange(is_mounted[i]) != is_mounted[i])
      job().local.folders_changed++;
  }
  return has_room;
}

// If the table cannot be read, as for want of a descriptor, the next call tries again.
[[gnu::noinline]] void read_mounts() {
  ShareMounts& mounts = job().mounts;
  uint64_t changes;
  {
    const JobLock lock;
    if (mounts.news.events) mounts.changes++, mounts.news.events = 0;
    changes = mounts.changes;
  }
  MountTable table;
  if (table.read() < 0) return;
  {
    const JobLock lock;
    if (changes <= mounts.changes_read) return;
    if (adopt(table)) return mounts.changes_read.store(changes);
  }
  die("too many file systems have been mounted inside the share; use `ahead run --wait`");
}

}  // namespace

bool have_mounts_changed() {
  ShareMounts& mounts = job().mounts;
  sys(SYS_epoll_wait, kMountNewsFd, &mounts.news, 1, 0);
  return mounts.news.events || mounts.changes != mounts.changes_read;
}

void notice_mounts() {
  if (have_mounts_changed()) read_mounts();
}

std::string_view point_of(ShareMount::Id mount) { return job().mounts[mount].point; }

Ino root_of(ShareMount::Id mount) { return job().mounts[mount].root; }

bool is_read_only(ShareMount::Id mount) {
  notice_mounts();
  return job().mounts[mount].is_read_only;
}

ShareMount::Id mount_holding(std::string_view path) {
  for (size_t i = 1; i < job().mounts.all().size(); i++) {
    if (is_below(path, job().mounts.all()[i].point)) return static_cast<ShareMount::Id>(i);
  }
  return {};
}

long find_mount_at(const Path& point, Ino root, ShareMount::Id& mount) {
  ShareMounts& mounts = job().mounts;
  const auto find_known = [&] {
    for (size_t i = 0; i < mounts.all().size(); i++) {
      mount = static_cast<ShareMount::Id>(i);
      if (point_of(mount) == point.text() && root_of(mount) == root) return true;
    }
    return false;
  };
  if (find_known()) return 0;
  // The table will not have this point while the move of a folder above it is held.
  if (job().overlay.has_local_folder_names())
    AHEAD_PASS(wait_until_files_committed("another mount of the share"));
  const JobLock lock;
  if (find_known()) return 0;
  // Only the table tells whether it is read-only.
  mounts.changes++;
  return mounts.add(point.text(), root, true) && find_known() ? 0 : -ENOMEM;
}

bool strip_mount(std::string_view& path, ShareMount::Id mount) {
  if (!is_below(path, point_of(mount))) return false;
  path.remove_prefix(point_of(mount).size());
  return true;
}

std::string_view inner_mount_holding(std::string_view path) {
  for (const InnerMount& inner : job().mounts.inner()) {
    if (inner.is_mounted && is_below(path, inner.point)) return inner.point;
  }
  return {};
}

[[gnu::noinline]] std::string_view inner_mount_on(ShareMount::Id mount, Ino folder,
                                                  std::string_view name) {
  for (const InnerMount& inner : job().mounts.inner()) {
    const size_t slash = inner.point.rfind('/');
    if (!inner.is_mounted || inner.point.substr(slash + 1) != name) continue;
    Path parent;
    parent.assign(inner.point.substr(0, slash));
    struct statx status;
    if (is_below(parent.text(), point_of(mount)) &&
        sys(SYS_statx, AT_FDCWD, parent.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
        Ino{status.stx_ino} == folder)
      return inner.point;
  }
  return {};
}

}  // namespace ahead::run
