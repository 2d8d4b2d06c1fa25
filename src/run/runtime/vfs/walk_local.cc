// The part of a walk that lies on local disk.
//
// Nearly every path is plain: the kernel resolves its folders just as the job would, and is asked
// about all of it at once. To find that out, a path is followed by hand the first time. So is, each
// time, one that leads through a folder or link that the overlay holds, for which the kernel is
// then given another route, through a descriptor of that folder.
#include <linux/stat.h>

#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/private_tmp.h"
#include "run/runtime/vfs/protections.h"
#include "run/runtime/vfs/walk.h"

namespace ahead::run {
namespace {

std::string_view last_name_of(std::string_view path) { return path.substr(path.rfind('/') + 1); }

bool is_about_path(long error) {
  return error == -ENOENT || error == -ENOTDIR || error == -EACCES || error == -ELOOP;
}

bool is_below_any(std::string_view folder, const Path& roots) {
  for (std::string_view list = roots.text(); !list.empty();) {
    const std::string_view root = list.substr(0, list.find('\0'));
    if (is_below(folder, root)) return true;
    list.remove_prefix(root.size() + 1);
  }
  return false;
}

// Ninja, rustc, Node and a JVM each work out from these how much of the machine they may use.
bool is_limit_of_cgroup(std::string_view name) {
  constexpr std::string_view kLimits[] = {"cgroup.controllers",
                                          "cpu.max",
                                          "cpu.weight",
                                          "cpu.shares",
                                          "cpu.cfs_quota_us",
                                          "cpu.cfs_period_us",
                                          "cpuset.cpus",
                                          "cpuset.cpus.effective",
                                          "memory.max",
                                          "memory.high",
                                          "memory.limit_in_bytes",
                                          "memory.soft_limit_in_bytes"};
  return std::ranges::count(kLimits, name) > 0;
}

// These would show checkpoints, and processes that the job has seen end.
bool counts_members_of_cgroup(std::string_view name) {
  constexpr std::string_view kCounts[] = {"cgroup.events", "cgroup.procs", "cgroup.threads",
                                          "pids.current", "tasks"};
  return std::ranges::count(kCounts, name) > 0;
}

Zone kernels_zone_of(std::string_view folder) {
  if (folder.starts_with("/proc/") && folder[6] >= '1' && folder[6] <= '9')
    return folder.find('/', sizeof "/proc") == folder.npos ? Zone::live : Zone::awaited;
  for (const char* awaited : {"/proc/sysvipc", "/sys/kernel/debug", "/sys/kernel/tracing"}) {
    if (is_below(folder, awaited)) return Zone::awaited;
  }
  if (is_below(folder, "/proc")) return is_below(folder, "/proc/sys") ? Zone::live : Zone::kernel;
  // libc counts processors, allocators ask about huge pages, and coreutils look for SELinux.
  // The folders below these have counters, which would never bear a look out.
  for (const char* settings :
       {"/sys/devices/system", "/sys/devices/system/cpu", "/sys/devices/system/node",
        "/sys/kernel/mm", "/sys/kernel/mm/transparent_hugepage", "/sys/fs/selinux"}) {
    if (folder == settings) return Zone::setting;
  }
  return folder == "/sys" || folder == "/sys/fs" ? Zone::kernel : Zone::live;
}

// `folder` is absolute, and has neither links nor dots.
Zone zone_of(std::string_view folder) {
  if (job().local.temp_state != TempState::open &&
      is_below(folder, job().settings.hidden_folder.text()))
    return Zone::temporary;
  if (is_below_any(folder, job().settings.declared_folders)) return Zone::declared;
  if (is_below(folder, "/dev/shm")) return Zone::outside;
  if (is_below(folder, "/proc") || is_below(folder, "/sys")) return kernels_zone_of(folder);
  for (const char* system : {"/usr", "/etc", "/dev", "/lib", "/lib64", "/bin", "/sbin"}) {
    if (is_below(folder, system)) return Zone::system;
  }
  return Zone::outside;
}

struct Glimpse {
  FileId id;
  mode_t mode = 0;
  uint64_t mount_id = 0;
};

// This asks no server, so it finds where the share is mounted without a round trip.
long glimpse(int base, const char* path, Glimpse& found) {
  struct statx status;
  AHEAD_PASS(sys(SYS_statx, base, path, AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC | AT_EMPTY_PATH,
                 STATX_TYPE | STATX_INO | STATX_MNT_ID, &status));
  found = {{device_number(status.stx_dev_major, status.stx_dev_minor), status.stx_ino},
           status.stx_mode,
           status.stx_mnt_id};
  return 0;
}

// Where a relative path starts. Empty if that is not known.
FileId id_of_base(int base) {
  if (base != AT_FDCWD) return descriptor(base).id;
  if (Glimpse cwd; program().local_cwd == FileId{} && glimpse(AT_FDCWD, "", cwd) == 0)
    program().local_cwd = cwd.id;
  return program().local_cwd;
}

bool might_be_mount_point(std::string_view name) {
  return std::ranges::any_of(job().mounts.all(), [&](const ShareMount& mount) {
    return name == last_name_of(mount.point);
  });
}

bool any_name_might_be_held(std::string_view path) {
  for (std::string_view name; !(name = next_name(path)).empty();) {
    if (job().overlay.might_have_local_name(name)) return true;
  }
  return false;
}

}  // namespace

// Follows folders and links one name at a time, as the job sees them.
class Walk::Cursor {
 public:
  // How follow() ends, besides with an error.
  static constexpr long kArrived = 0, kInShare = 2, kInProc = 3, kInPrivateTmp = 4;

  Cursor(Target& target, int base) : target_(target), base_(base) {}

  // Stops before the last name, unless a slash follows it or it is a dot. But a last name at which
  // the share is mounted is entered all the same.
  long follow(std::string_view path) {
    rest = path;
    const std::string_view inner = inner_mount_holding(path);
    const long started = !inner.empty()          ? start_at_mount(inner)
                         : path.starts_with('/') ? go_to_root()
                                                 : start_at_base();
    if (started != 0) return started;
    for (;;) {
      std::string_view after = rest;
      if (is_at_public_tmp() && stays_in_private_tmp(rest)) return kInPrivateTmp;
      const std::string_view name = next_name(after);
      if (name.empty()) return kArrived;
      if (knows_place_ && place.length == 0 && name == kTmp.substr(1) &&
          stays_in_private_tmp(after))
        return rest = after, kInPrivateTmp;
      const bool is_last = after.empty() && name != "." && name != "..";
      if (!is_last) rest = after;
      const long result = name == "." ? 0 : name == ".." ? go_up() : go_down(name, is_last);
      if (result != 0 || is_last) return result;
    }
  }

  // Not in a removed folder, whose inode number the next new one may get.
  bool knows_place() const { return knows_place_; }
  bool is_at_public_tmp() const {
    return job().settings.has_private_tmp && knows_place_ && place.text() == kTmp;
  }
  Zone zone() const { return knows_place_ ? zone_of(place.text()) : Zone::outside; }
  // Whether the name just taken is from the text of a link, and so does not show in the call's
  // path.
  bool is_in_link() const { return rest.size() >= after_links_; }

  Path place;  // the job's absolute path to here, without a final slash
  Path route;  // the kernel's, from the base
  Glimpse here;
  std::string_view rest;
  bool met_overlay = false;
  bool passed_share = false;
  bool entered_mount = false;  // `place` is where the share, or a part of it, is mounted

 private:
  long go_to_root() {
    place.cut_to(0), route.cut_to(0);
    knows_place_ = true;
    return glimpse(AT_FDCWD, "/", here);
  }

  // Only the kernel can cross from the share to what is mounted inside it.
  long start_at_mount(std::string_view point) {
    place.assign(point), route.assign(point);
    rest.remove_prefix(point.size());
    knows_place_ = passed_share = true;
    AHEAD_PASS(glimpse(AT_FDCWD, route.c_str(), here));
    entered_mount = here.id.device == job().settings.device;
    return entered_mount ? kInShare : 0;
  }

  long start_at_base() {
    const long found = path_of_local(base_, place);
    if (found == kRestart) return found;
    knows_place_ = found == 0;
    if (!knows_place_ || place.length == 1) place.cut_to(0);
    route.assign(".");
    return glimpse(base_, ".", here);
  }

  long go_to_held(FileId folder) {
    here = {folder, S_IFDIR};
    return anchor_at(folder, target_, route);
  }

  long go_up() {
    if (job().settings.has_private_tmp && here.id == job().settings.private_tmp_id)
      return met_overlay = true, go_to_root();
    std::optional<FileId> parent;
    AHEAD_PASS(find_held_parent(here.id, parent));
    drop_last_name(place);
    met_overlay |= parent.has_value();
    if (parent) return go_to_held(*parent);
    AHEAD_PASS(route.append("/..") ? glimpse(base_, route.c_str(), here) : -ENAMETOOLONG);
    return here.id.device == job().settings.device ? kInShare : 0;
  }

  bool leads_to_mount_point(std::string_view name) const {
    const std::string_view point = job().settings.mount.text();
    return name == last_name_of(point) && place.text() == point.substr(0, point.rfind('/'));
  }

  long go_down(std::string_view name, bool is_last) {
    if (knows_place_ && place.length == 0 && name == "proc" && rest.size() > 1 && !is_last)
      return kInProc;
    HeldName held;
    struct stat status;
    AHEAD_PASS(find_held_name(here.id, name, held, status));
    if (held.is_held && is_last) return 0;
    met_overlay |= held.is_held;
    if (held.is_held && !held.is_present) return -ENOENT;

    const size_t route_before = route.length;
    if (!route.append("/") || !route.append(name)) return -ENAMETOOLONG;
    Glimpse found;
    if (held.is_held) found = {FileId::of(status), status.st_mode};
    const long error = held.is_held ? 0 : glimpse(base_, route.c_str(), found);
    const bool in_share = error == 0 && found.id.device == job().settings.device;
    if (!in_share && is_daemon_away() && leads_to_mount_point(name))
      return await_daemon() ?: kRestart;
    if (is_last && !in_share) return route.cut_to(route_before), 0;
    AHEAD_PASS(error);
    if (S_ISLNK(found.mode) && !in_share) return follow_link(held.is_held, found.id, route_before);
    if (!S_ISDIR(found.mode) && !in_share) return -ENOTDIR;
    knows_place_ = knows_place_ && place.append("/") && place.append(name);
    entered_mount = in_share && knows_place_ && here.id.device != found.id.device;
    here = found;
    if (is_last) rest.remove_prefix(rest.size());
    if (in_share) return kInShare;
    return held.is_held ? go_to_held(found.id) : 0;
  }

  [[gnu::noinline]] long follow_link(bool is_held, FileId id, size_t route_before) {
    if (++links_ > kMaxSymlinks) return -ELOOP;
    AHEAD_PASS(check_local_link(base_, route.c_str(), is_held, id,
                                rest.find_first_not_of('/') == rest.npos));
    const OwnedFd held(is_held ? reach_held(id) : -1);
    if (is_held) AHEAD_PASS(held.get());
    Path text;
    const long length = sys(SYS_readlinkat, is_held ? held.get() : base_,
                            is_held ? "" : route.c_str(), text.bytes, kMaxPath - 1);
    if (length < 0) return length == -EINVAL ? kRestart : length;  // it was a link a moment ago
    text.cut_to(length);
    route.cut_to(route_before);
    after_links_ = std::min(after_links_, rest.size());
    if (!text.append(rest)) return -ENAMETOOLONG;
    spliced_.assign(text.text());
    rest = spliced_.text();
    return rest.starts_with('/') ? go_to_root() : 0;
  }

  Target& target_;
  const int base_;
  bool knows_place_ = false;
  Path spliced_;
  int links_ = 0;
  size_t after_links_ = SIZE_MAX;  // how much of `rest` is the call's own
};

[[gnu::noinline]] long Walk::follow_local_link() {
  if (++links_ > kMaxSymlinks) return -ELOOP;
  AHEAD_PASS(
      check_local_link(target_.base, target_.path, target_.held, FileId::of(target_.status), true));
  Path link;
  AHEAD_PASS(read_local_link(target_, link));
  const std::string_view folder = rest_.substr(0, rest_.rfind('/') + 1);
  return go_on({link.text().starts_with('/') ? "" : folder, link.text()});
}

[[gnu::noinline]] long Walk::look_for_held_name() {
  Path path;
  folder_path_of(target_, path);
  struct stat folder;
  if (sys(SYS_newfstatat, target_.base, path.c_str(), &folder, 0) < 0) return 0;
  HeldName held;
  AHEAD_PASS(find_held_name(FileId::of(folder), target_.name, held, target_.status));
  target_.held = held.is_held;
  target_.present = held.is_present;
  return 0;
}

// Returns what lstat would, given that the kernel can reach the target's folder by `target_.path`.
long Walk::examine() {
  target_.held = false;
  if (target_.has_plain_name() && job().overlay.might_have_local_name(target_.name))
    AHEAD_PASS(look_for_held_name());
  if (target_.held) return target_.present ? 0 : -ENOENT;
  const long result =
      sys(SYS_newfstatat, target_.base, target_.path, &target_.status, AT_SYMLINK_NOFOLLOW);
  target_.present = result == 0;
  return result;
}

long Walk::finish_on_disk(long result) {
  AHEAD_PASS(claim_if_declared(target_.zone));
  if (target_.zone == Zone::live && is_limit_of_cgroup(target_.name)) target_.zone = Zone::setting;
  if (target_.zone == Zone::live && counts_members_of_cgroup(target_.name))
    target_.zone = Zone::awaited;
  if ((target_.zone == Zone::live || target_.zone == Zone::awaited) && !is_committed()) {
    AHEAD_PASS(order_live_look(target_.zone));
    result = examine();
  }
  // The hidden path is about to change, so a look at it could not be repeated.
  if (target_.zone == Zone::temporary && job().local.temp_state != TempState::guarded)
    return open_temp_folder() ?: kRestart;
  if (result == 0 || is_about_path(result)) AHEAD_PASS(note_look_at_name(target_, result));
  if (result != 0) return result == -ENOENT ? 0 : result;
  return follow_ && S_ISLNK(target_.status.st_mode) ? follow_local_link() : 0;
}

[[gnu::noinline]] long Walk::by_hand(const PlainFolders::Path& folder, bool may_remember) {
  Cursor cursor(target_, base_);
  const long end = cursor.follow(rest_);
  if (end == Cursor::kInProc) return go_on({"/proc", cursor.rest});
  if (end == Cursor::kInPrivateTmp) return enter_private_tmp(cursor.rest);
  if (end == Cursor::kInShare) {
    folder_ = Ino{cursor.here.id.inode};
    target_.mount = mount_holding(cursor.place.text(), cursor.here.mount_id);
    if (cursor.entered_mount)
      AHEAD_PASS(find_mount_at(cursor.place, folder_, cursor.here.mount_id, target_.mount));
    return go_on({cursor.rest.empty() ? "" : ".", cursor.rest});
  }
  if (end == kRestart || end == -EINTR) return end;
  target_.zone = cursor.zone();
  // A path that ends at a missing folder stays plain until the job makes a folder or link.
  const bool is_plain =
      !cursor.met_overlay && (end == 0 || (end == -ENOENT && !cursor.is_in_link()));
  if (is_plain && may_remember && cursor.knows_place() && !cursor.passed_share &&
      !cursor.is_at_public_tmp())
    job().local.plain_folders.add(folder, target_.zone);
  if (!cursor.met_overlay) return finish_on_disk(examine());
  if (end < 0) {
    if (is_about_path(end)) AHEAD_PASS(note_look_at_name(target_, end));
    return end;
  }

  const std::string_view name = target_.name, last = target_.has_plain_name() ? name : ".";
  Path& path = target_.buffers[buffer_ ^ 1];
  if (!path.assign(cursor.route.text()) || !path.append("/") || !path.append(last))
    return -ENAMETOOLONG;
  target_.path = path.c_str();
  if (target_.has_plain_name()) target_.name = path.text().substr(path.length - name.size());
  return finish_on_disk(examine());
}

long Walk::enter_private_tmp(std::string_view rest) {
  const bool has_slash = rest.empty() || rest.starts_with('/');
  return go_on({job().settings.private_tmp.text(), has_slash ? "" : "/", rest});
}

long Walk::on_disk() {
  if (names_private_tmp(rest_)) return enter_private_tmp(rest_.substr(kTmp.size()));
  // The gate would lead us the same way, but slowly.
  if (const std::string_view shown = job().settings.shown_folder.text();
      job().local.temp_state != TempState::open && is_below(rest_, shown))
    return go_on({job().settings.hidden_folder.text(), rest_.substr(shown.size())});
  target_.in_share = false;
  target_.start_looking();
  target_.base = base_;
  target_.path = rest_.data();
  target_.given = rest_;
  target_.name = last_name_of(rest_);
  target_.ends_in_slash = target_.name.empty();

  const bool is_relative = !rest_.starts_with('/');
  const PlainFolders::Path folder{
      .generation = target_.folders_changed,
      .period = read_cycle_counter() >> 31,
      .start = is_relative ? id_of_base(base_) : FileId{},
      .text = rest_.substr(0, rest_.size() - (target_.has_plain_name() ? target_.name.size() : 0))};
  const bool may_remember = !is_relative || folder.start != FileId{};
  const std::optional<Zone> zone = job().local.plain_folders.find(folder);
  // Asking the kernel about the mount point would take a round trip.
  if (!zone || !may_remember || might_be_mount_point(target_.name) ||
      (job().settings.has_private_tmp && target_.name == kTmp.substr(1)))
    return by_hand(folder, may_remember);

  target_.zone = *zone;
  const long result = examine();
  // A file whose creation or removal is held may stand where a folder should, which decides the
  // error. And the share may be mounted somewhere else as well.
  const bool needs_care = result == 0 ? target_.status.st_dev == job().settings.device
                                      : result != kRestart && job().overlay.has_local_names() &&
                                            any_name_might_be_held(folder.text);
  return needs_care ? by_hand(folder, false) : finish_on_disk(result);
}

}  // namespace ahead::run
