// Finding local files where the job sees them, which is not always where the kernel has them.
#include <dirent.h>

#include "run/runtime/vfs/local_view.h"

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/private_tmp.h"

namespace ahead::run {
namespace {

constexpr std::string_view kDeleted = " (deleted)";

// Where a held change has put a file.
struct Home {
  bool is_new = false;  // its creation is held
  bool is_removed = false;
  std::optional<FileId> folder;
  char bytes[kMaxName];
  std::string_view name;
};

long find_home(FileId id, Home& home) {
  if (!might_have_held_changes(id)) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Overlay::Node* node = job().overlay.find(local_ino(id));
    if (!node) return 0;
    home.is_new = node->saved.ino == Ino::none;
    if (node->now.links == 0 && node->now.access_version != node->saved.access_version) {
      AHEAD_PASS(observe(*node));
      home.is_removed = true;
    } else if (node->home) {
      AHEAD_PASS(observe(*node->home));
      home.folder = job().local.inos.id_of(node->home->folder);
      home.name = {home.bytes, node->home->text().copy(home.bytes, sizeof home.bytes)};
    }
    return 0;
  });
}

bool prepend_name(Path& path, std::string_view name) {
  const size_t added = name.size() + 1;
  if (path.length + added >= kMaxPath) return false;
  memmove(path.bytes + added, path.bytes, path.length);
  path.bytes[0] = '/';
  name.copy(path.bytes + 1, name.size());
  path.cut_to(path.length + added);
  return true;
}

// Puts the path of a folder in front of `path`. It climbs by the kernel's names, but leaves them
// wherever a held change has put a folder somewhere else.
[[gnu::noinline]] long prepend_path_of_folder(int fd, Path& path) {
  OwnedFd held(-1);
  Path above, route;
  AHEAD_PASS(kernel_path_of(fd, above));
  for (route.assign("."); above.length > 1;) {
    struct stat status;
    const bool can_see = sys(SYS_newfstatat, fd, route.c_str(), &status, 0) == 0;
    Home home;
    if (can_see) AHEAD_PASS(find_home(FileId::of(status), home));
    if (home.is_removed || (can_see && status.st_nlink == 0)) return -ENOENT;
    const std::string_view name = above.text().substr(above.text().rfind('/') + 1);
    if (!prepend_name(path, home.folder ? home.name : name)) return -ENAMETOOLONG;
    if (home.folder) {
      held.reset(reach_held(*home.folder));
      AHEAD_PASS(held.get());
      fd = static_cast<int>(held.get());
      AHEAD_PASS(kernel_path_of(fd, above));
      route.assign(".");
    } else {
      drop_last_name(above);
      if (!route.append("/..")) return -ENAMETOOLONG;
    }
  }
  return 0;
}

// A file that was created without a name goes on being called "FOLDER/#INODE (deleted)". This puts
// in the name that it has in that folder, if any.
long restore_name(FileId id, Path& text) {
  const std::string_view last = text.text().substr(text.text().rfind('/') + 1);
  if (!last.starts_with('#') || !last.ends_with(kDeleted)) return 0;
  Path path = text;
  path.cut_to(path.length - last.size());
  const OwnedFd folder(open_own(path.c_str(), O_RDONLY | O_DIRECTORY));
  const std::span<char> entries = scratch<char>(32 * kKiB);
  for (long got; (got = sys(SYS_getdents64, folder.get(), entries.data(), entries.size())) > 0;) {
    for (long at = 0; at < got;) {
      const auto& entry = reinterpret_cast<const dirent64&>(entries[at]);
      at += entry.d_reclen;
      if (entry.d_ino == id.inode && path.append(entry.d_name)) return text = path, 0;
    }
  }
  return 0;
}

}  // namespace

long kernel_path_of(int fd, Path& path) {
  long length;
  if (fd == AT_FDCWD) {
    length = sys(SYS_getcwd, path.bytes, kMaxPath);
    length -= length > 0;
  } else {
    set_path_by_descriptor(path, fd);
    length = sys(SYS_readlink, path.c_str(), path.bytes, kMaxPath - 1);
  }
  path.cut_to(std::max(length, 0L));
  return std::min(length, 0L);
}

long open_temp_folder() {
  if (job().local.temp_state == TempState::open) return 0;
  constexpr const char* kReason = "an outsider in $TMPDIR";
  // It is for good, so a wrong guess must not do it.
  if (job().local.temp_state == TempState::guarded) AHEAD_PASS(wait_until_committed(kReason));
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    ask_to_open_temp_folder();
    return job().local.temp_state == TempState::open
               ? kRestart
               : need_progress(kReason, job().journal.progress);
  });
}

void show_temp_folder(Path& path) {
  const std::string_view hidden = job().settings.hidden_folder.text();
  if (hidden.empty() || !is_below(path.text(), hidden)) return show_as_tmp(path);
  const std::string_view shown = job().settings.shown_folder.text();
  AHEAD_CHECK(shown.size() <= hidden.size());
  const size_t rest = path.length - hidden.size();
  memmove(path.bytes + shown.copy(path.bytes, shown.size()), path.bytes + hidden.size(), rest);
  path.cut_to(shown.size() + rest);
  show_as_tmp(path);
}

long claim_if_declared(Zone zone) {
  using enum DeclaredClaim::State;
  if (zone != Zone::declared) return 0;
  DeclaredClaim& claim = job().local.declared;
  if (!claim.was_used) claim.was_used = true;
  if (claim.state >= shared) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (claim.state >= shared) return kRestart;
    claim.state = wanted;
    job().wakeups.supervisor = true;
    return need_progress("another job in a private folder", job().journal.progress);
  });
}

long treat_as_declared_if_it_is(Target& target) {
  if (target.in_share || target.zone != Zone::outside || !target.is_folder()) return 0;
  const Path& declared = job().settings.declared_folders;
  for (const char* path = declared.bytes; path < declared.bytes + declared.length;) {
    const std::string_view text = path;
    struct stat status;
    if ((!target.has_plain_name() || text.ends_with(target.name)) &&
        sys(SYS_lstat, path, &status) == 0 && FileId::of(status) == FileId::of(target.status))
      return claim_if_declared(target.zone = Zone::declared);
    path += text.size() + 1;
  }
  return 0;
}

long find_held_name(FileId folder_id, std::string_view text, HeldName& held, struct stat& status) {
  const Ino folder = local_ino(folder_id);
  if (folder == Ino::none || !job().overlay.might_have_name(key_of(folder, text))) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Overlay::Name* name = job().overlay.find(folder, text);
    if (!name) return 0;
    if (name->is_public) AHEAD_PASS(await_release_if_made(name->stamp.at()));
    AHEAD_PASS(observe(*name));
    held = {.is_held = true, .is_present = name->leads_to != Ino::none};
    if (held.is_present) status = job().sinks.find(job().local.inos.id_of(name->leads_to))->status;
    return 0;
  });
}

long find_held_parent(FileId folder, std::optional<FileId>& parent) {
  Home home;
  AHEAD_PASS(find_home(folder, home));
  // Its last parent may never have been the kernel's.
  if (home.is_removed) return wait_until_files_committed("a removed local folder") ?: kRestart;
  parent = home.folder;
  return 0;
}

long open_held(FileId id, int flags) {
  const long theirs = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Sink* sink = job().sinks.find(id);
    if (!sink) return kRestart;
    return sink->fd >= 0 ? sink->fd : need_progress("a new local file", job().sinks.arrivals);
  });
  AHEAD_PASS(theirs);
  Path path;
  const Decimal supervisor(job().settings.supervisor), number(theirs);
  for (const std::string_view part : {std::string_view("/proc/"), {supervisor}, {"/fd/"}, {number}})
    path.append(part);
  // The supervisor may have closed it since, and used the number again.
  OwnedFd opened(sys(SYS_open, path.c_str(), (flags & ~O_NOFOLLOW) | O_NONBLOCK | O_NOCTTY));
  struct stat status;
  if (opened.get() >= 0) {
    const bool is_it = sys(SYS_fstat, opened.get(), &status) == 0 && FileId::of(status) == id;
    return is_it ? opened.keep() : kRestart;
  }
  const JobLock lock;
  const Sink* sink = job().sinks.find(id);
  return sink && sink->fd == theirs ? opened.get() : kRestart;
}

long reach_held(FileId id) {
  return open_own([&] { return open_held(id, O_PATH | O_CLOEXEC); });
}

// The descriptor is moved out of the way, since open() must give the program the lowest number.
long anchor_at(FileId folder, Target& target, Path& path) {
  constexpr int kOutOfTheWay = kFirstHiddenFd - 24;
  OwnedFd opened(reach_held(folder));
  AHEAD_PASS(opened.get());
  long moved = is_borrowed(opened.get())
                   ? opened.keep()
                   : sys(SYS_fcntl, opened.get(), F_DUPFD_CLOEXEC, kOutOfTheWay);
  if (moved < 0) {
    const SpareNumbers numbers;
    moved = SpareNumbers::keep(opened.keep());
  }
  AHEAD_PASS(moved);
  target.anchor.reset(moved);
  set_path_by_descriptor(path, static_cast<int>(target.anchor.get()));
  return 0;
}

long reach_held_folder(Target& folder) {
  Path& path = folder.buffers[0];
  AHEAD_PASS(anchor_at(FileId::of(folder.status), folder, path));
  path.append("/.");
  folder.given = folder.path = path.c_str();
  folder.name = {};
  return 0;
}

long path_of_local(int fd, Path& path) {
  if (!job().overlay.has_local_folder_names()) {
    AHEAD_PASS(kernel_path_of(fd, path));
    return path.text().ends_with(kDeleted) ? -ENOENT : 0;
  }
  const uint64_t asked_at = job().overlay.retired().now();
  path.cut_to(0);
  const long result = prepend_path_of_folder(fd, path);
  if (path.length == 0) path.assign("/");
  return job().overlay.retired().now() == asked_at ? result : kRestart;
}

long link_text_of_local(int fd, Path& text) {
  const Descriptor& file = descriptor(fd);
  if (file.is_folder) {
    if (const long found = path_of_local(fd, text); found == 0 || found == kRestart) return found;
  }
  const uint64_t asked_at = job().overlay.retired().now();
  Home home;
  AHEAD_PASS(find_home(file.id, home));
  if (!home.folder) {
    if (might_have_held_changes(file.id))
      AHEAD_PASS(wait_until_files_committed("the name of a local file"));
    AHEAD_PASS(kernel_path_of(fd, text));
    if (file.is_stand_in && text.text().ends_with(kDeleted))
      AHEAD_PASS(replace_stand_in(fd) ?: kernel_path_of(fd, text));
    AHEAD_PASS(restore_name(file.id, text));
    if (!job().overlay.has_local_folder_names() || !text.text().starts_with('/')) return 0;
    const std::string_view name = text.text().substr(text.text().rfind('/') + 1);
    home.name = {home.bytes, name.copy(home.bytes, sizeof home.bytes)};
    text.cut_to(text.length - name.size());
  }
  const OwnedFd folder(home.folder ? reach_held(*home.folder) : open_own(text.c_str(), O_PATH));
  const long found = folder.get() < 0
                         ? folder.get()
                         : absolute_local_path(static_cast<int>(folder.get()), home.name, text);
  if (found == kRestart || job().overlay.retired().now() != asked_at) return kRestart;
  return found < 0 ? kernel_path_of(fd, text) : 0;
}

long path_of_open_file(int fd, Path& path) {
  Home home;
  AHEAD_PASS(find_home(descriptor(fd).id, home));
  if (home.is_new) return kNotPublicYet;
  if (home.is_removed) return -ENOENT;
  if (home.folder) return link_text_of_local(fd, path);
  if (descriptor(fd).is_folder) return path_of_local(fd, path);
  AHEAD_PASS(kernel_path_of(fd, path));
  return path.text().starts_with('/') && !path.text().ends_with(kDeleted) ? 0 : -ENOENT;
}

long absolute_local_path(int base, std::string_view path, Path& absolute) {
  absolute.cut_to(0);
  if (!path.starts_with('/')) {
    AHEAD_PASS(path_of_local(base, absolute));
    if (absolute.length > 1) absolute.append("/");
  }
  return absolute.append(path) ? 0 : -ENAMETOOLONG;
}

void folder_path_of(const Target& target, Path& path) {
  const std::string_view whole = target.path;
  path.assign(whole.substr(0, whole.rfind('/') + 1));
  if (path.length == 0) path.assign(".");
}

[[gnu::noinline]] FileId id_of_folder_of(const Target& target) {
  Path path;
  folder_path_of(target, path);
  struct stat status;
  return sys(SYS_newfstatat, target.base, path.c_str(), &status, 0) < 0 ? FileId{}
                                                                        : FileId::of(status);
}

[[gnu::noinline]] long require_local_folder(const Target& target) {
  Path path;
  folder_path_of(target, path);
  struct stat status;
  return sys(SYS_newfstatat, target.base, path.c_str(), &status, 0);
}

long require_living_folder(const Target& target) {
  Path path;
  folder_path_of(target, path);
  struct stat status;
  AHEAD_PASS(sys(SYS_newfstatat, target.base, path.c_str(), &status, 0));
  Home home;
  AHEAD_PASS(find_home(FileId::of(status), home));
  return home.is_removed || status.st_nlink == 0 ? -ENOENT : 0;
}

bool are_on_one_mount(const Target& one, const Target& other) {
  const auto mount_of = [](const Target& target) {
    Path path;
    folder_path_of(target, path);
    struct statx status {};
    sys(SYS_statx, target.base, path.c_str(), AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
    return status.stx_mnt_id;
  };
  const uint64_t first = mount_of(one), second = mount_of(other);
  return first == second || first == 0 || second == 0;
}

long is_within_local(const Target& target, FileId folder) {
  Path route;
  folder_path_of(target, route);
  OwnedFd held(-1);
  struct stat status;
  for (FileId below; sys(SYS_newfstatat, target.base, route.c_str(), &status, 0) == 0;) {
    if (FileId::of(status) == below) break;
    if ((below = FileId::of(status)) == folder) return 1;
    std::optional<FileId> parent;
    AHEAD_PASS(find_held_parent(below, parent));
    if (parent) {
      held.reset(reach_held(*parent));
      AHEAD_PASS(held.get());
      set_path_by_descriptor(route, static_cast<int>(held.get()));
    } else if (!route.append("/..")) {
      break;
    }
  }
  return 0;
}

long read_local_link(const Target& link, Path& text) {
  const OwnedFd held(link.held ? reach_held(FileId::of(link.status)) : -1);
  if (link.held) AHEAD_PASS(held.get());
  const long length = sys(SYS_readlinkat, link.held ? held.get() : link.base,
                          link.held ? "" : link.path, text.bytes, kMaxPath - 1);
  // It was a link a moment ago.
  if (length < 0) return length == -EINVAL || length == -ENOENT ? kRestart : length;
  text.cut_to(length);
  return 0;
}

}  // namespace ahead::run
