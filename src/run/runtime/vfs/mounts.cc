#include "run/runtime/vfs/mounts.h"

#include <sys/mman.h>
#include <sys/statvfs.h>

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/local.h"
#include "wire/protocol/local.h"

namespace ahead::run {
namespace {

// Among the options of mount 0: they are a new daemon's, which the job has yet to rejoin.
constexpr uint8_t kIsOfNextDaemon = 0x80;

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
    own = take_until(text, ' '), shared = text.substr(text.rfind(' ') + 1);
    for (std::string_view word; !text.empty() && word != "-";) word = take_until(text, ' ');
    type = take_until(text, ' ');
    if (own.starts_with("ro") || shared.starts_with("ro")) options |= ShareMount::kReadOnly;
    if (own.find(",noexec") != own.npos) options |= ShareMount::kNoExec;
    if (own.find(",nosymfollow") != own.npos) options |= ShareMount::kNoSymFollow;
  }

  uint16_t statfs_flags() const {
    constexpr uint16_t kValid = 0x20, kNoSymFollow = 0x2000;  // libc has no names for these
    constexpr std::pair<std::string_view, uint16_t> kFlags[] = {
        {"ro", ST_RDONLY},         {"nosuid", ST_NOSUID},
        {"nodev", ST_NODEV},       {"noexec", ST_NOEXEC},
        {"sync", ST_SYNCHRONOUS},  {"mand", ST_MANDLOCK},
        {"noatime", ST_NOATIME},   {"nodiratime", ST_NODIRATIME},
        {"relatime", ST_RELATIME}, {"nosymfollow", kNoSymFollow}};
    uint16_t flags = kValid;
    for (std::string_view list : {own, shared}) {
      while (!list.empty()) {
        const std::string_view word = take_until(list, ',');
        for (const auto& [name, flag] : kFlags) flags |= word == name ? flag : 0;
      }
    }
    return flags;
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
  std::string_view escaped_point, own, shared, type;
  uint8_t options = 0;
};

class MountTable {
 public:
  MountTable() = default;
  MountTable(const MountTable&) = delete;
  ~MountTable() { release(); }

  long read() {
    for (size_t capacity = 256 * kKiB;; capacity *= 4) {
      const OwnedFd file(open_own("/proc/thread-self/mountinfo", O_RDONLY));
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

// One that has been detached is no longer listed, but may still be in use. If another comes to its
// point, as an automounter's do again and again, it stands for that one. So does mount 0 for a new
// daemon's, from before the job has rejoined that.
void adopt_options(const MountTable& table, ShareMount& mount) REQUIRES_JOB_LOCK {
  std::optional<Line> same, successor, next_daemons;
  Path point;
  table.for_each([&](const Line& share) {
    const bool is_ours = share.device == job().settings.device;
    if (!is_ours && share.type != kMountType) return;
    share.get_point(point);
    if (is_ours && share.id == mount.kernel_id) same = share;
    if (mount.point == point.text()) (is_ours ? successor : next_daemons) = share;
  });
  if (const std::optional<Line> line = same ? same : successor) {
    mount.kernel_id = line->id, mount.options = line->options;
    mount.statfs_flags = line->statfs_flags();
  } else if (next_daemons && &mount == &job().mounts[{}]) {
    mount.options = next_daemons->options | kIsOfNextDaemon;
    mount.statfs_flags = next_daemons->statfs_flags();
  }
}

// What the kernel finds at the point of mount 0.
struct Top {
  Top() {
    struct statx status;
    const long result = sys(SYS_statx, AT_FDCWD, job().settings.mount.c_str(), AT_STATX_DONT_SYNC,
                            STATX_INO | STATX_MNT_ID, &status);
    if (result == -ENOENT || result == -ENOTDIR) kernel_id = 0;
    if (result < 0) return;
    kernel_id = status.stx_mnt_id;
    is_whole_share =
        Ino{status.stx_ino} == Ino::root &&
        device_number(status.stx_dev_major, status.stx_dev_minor) == job().settings.device;
  }

  std::optional<uint64_t> kernel_id;  // if it can tell
  bool is_whole_share = false;
};

// False if there is no room for them all.
bool adopt(const MountTable& table, const Top& top) REQUIRES_JOB_LOCK {
  using enum ShareMounts::Cover;
  ShareMounts& mounts = job().mounts;
  for (ShareMount& mount : mounts.all()) adopt_options(table, mount);
  bool is_mounted[kMaxShareMounts] = {}, has_room = true;
  ShareMounts::Cover cover = none;
  Path point;
  bool has_root = false, all_follow_links = true;  // in a chroot, the table may lack the root
  table.for_each([&](const Line& any) {
    has_root |= any.escaped_point == "/";
    all_follow_links &= !(any.options & ShareMount::kNoSymFollow);
  });
  mounts.all_follow_links = has_root && all_follow_links;
  table.for_each([&](const Line& share) {
    if (share.device != job().settings.device) return;
    if (share.id == mounts[{}].kernel_id && top.kernel_id.value_or(share.id) != share.id)
      cover = top.is_whole_share ? whole_share : other;
    table.for_each([&](const Line& child) {
      if (child.parent != share.id || child.escaped_point == share.escaped_point) return;
      child.get_point(point);
      const std::span<InnerMount> known = mounts.inner();
      const size_t i = std::ranges::find(known, point.text(), &InnerMount::point) - known.begin();
      has_room = has_room && (i < known.size() || mounts.add_inner(point.text()));
      if (has_room) is_mounted[i] = true;
    });
  });
  if (mounts.cover.exchange(cover) != cover) job().local.folders_changed++;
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
  const Top top;
  {
    const JobLock lock;
    if (changes <= mounts.changes_read) return;
    if (adopt(table, top)) return mounts.changes_read.store(changes);
  }
  die("too many file systems have been mounted inside the share; use `ahead run --wait`");
}

[[gnu::noinline]] bool has_left(std::string_view point) {
  Path path;
  path.assign(point);
  struct statx status;
  const long result = sys(SYS_statx, AT_FDCWD, path.c_str(),
                          AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT, 0, &status);
  return result == 0 ? !(status.stx_attributes & STATX_ATTR_MOUNT_ROOT)
                     : result == -ENOENT || result == -ENOTDIR;
}

// The kernel reports no change of its table when a folder above a mount is renamed. So whoever is
// about to enter one first sees whether it is still there.
std::string_view find_inner_mount(auto may_match, auto matches) {
  for (bool is_fresh = false;; is_fresh = true) {
    bool has_moved = false;
    for (const InnerMount& inner : job().mounts.inner()) {
      if (!inner.is_mounted || !may_match(inner.point)) continue;
      if (has_left(inner.point)) {
        has_moved = true;
      } else if (matches(inner.point)) {
        return inner.point;
      }
    }
    if (!has_moved || is_fresh) return {};
    job().mounts.changes++;
    read_mounts();
  }
}

[[gnu::noinline]] bool leads_to(std::string_view text, Ino folder) {
  Path path;
  path.assign(text);
  struct statx status;
  return sys(SYS_statx, AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
         Ino{status.stx_ino} == folder;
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

bool has_option(ShareMount::Id mount, ShareMount::Option option) {
  notice_mounts();
  return job().mounts[mount].options & option;
}

long as_of_former_mount(long result) {
  if (result != -EROFS) return result;
  notice_mounts();
  // The options lose the mark only once the restart has been counted, so they are read first.
  const bool is_former = job().mounts[{}].options & kIsOfNextDaemon || job().daemon.restarts > 0;
  return is_former ? -ENOTCONN : result;
}

ShareMount::Id mount_holding(std::string_view path, uint64_t kernel_id) {
  for (size_t i = 0; i < job().mounts.all().size(); i++) {
    const ShareMount& mount = job().mounts.all()[i];
    if (mount.kernel_id == kernel_id && is_below(path, mount.point))
      return static_cast<ShareMount::Id>(i);
  }
  for (size_t i = 1; i < job().mounts.all().size(); i++) {
    if (is_below(path, job().mounts.all()[i].point)) return static_cast<ShareMount::Id>(i);
  }
  return {};
}

long find_mount_at(const Path& point, Ino root, uint64_t kernel_id, ShareMount::Id& mount) {
  ShareMounts& mounts = job().mounts;
  const auto find_known = [&] {
    for (size_t i = 0; i < mounts.all().size(); i++) {
      mount = static_cast<ShareMount::Id>(i);
      if (point_of(mount) == point.text() && root_of(mount) == root &&
          mounts[mount].kernel_id == kernel_id)
        return true;
    }
    return false;
  };
  if (find_known()) return 0;
  // The table will not have this point while the move of a folder above it is held.
  if (job().overlay.has_local_folder_names())
    AHEAD_PASS(wait_until_files_committed("another mount of the share"));
  const JobLock lock;
  if (find_known()) return 0;
  // Only the table tells its options.
  mounts.changes++;
  return mounts.add(point.text(), root, kernel_id, true) && find_known() ? 0 : -ENOMEM;
}

bool strip_mount(std::string_view& path, ShareMount::Id mount) {
  if (!is_below(path, point_of(mount))) return false;
  path.remove_prefix(point_of(mount).size());
  return true;
}

bool enter_share(std::string_view& path) {
  return job().mounts.cover == ShareMounts::Cover::none && strip_mount(path, {});
}

void require_uncovered_share() {
  if (job().mounts.cover == ShareMounts::Cover::other)
    die("something has been mounted on top of the share, which a call needed");
}

bool has_inner_mounts() {
  return std::ranges::any_of(job().mounts.inner(),
                             [](const InnerMount& one) { return one.is_mounted.load(); });
}

std::string_view inner_mount_holding(std::string_view path) {
  return find_inner_mount([&](std::string_view point) { return is_below(path, point); },
                          [](std::string_view) { return true; });
}

std::string_view inner_mount_on(ShareMount::Id mount, Ino folder, std::string_view name) {
  return find_inner_mount(
      [&](std::string_view point) { return point.substr(point.rfind('/') + 1) == name; },
      [&](std::string_view point) {
        const std::string_view parent = point.substr(0, point.rfind('/'));
        return is_below(parent, point_of(mount)) && leads_to(parent, folder);
      });
}

}  // namespace ahead::run
