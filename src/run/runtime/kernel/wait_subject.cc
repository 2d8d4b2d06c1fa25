#include "run/runtime/kernel/wait_subject.h"

#include <sys/prctl.h>
#include <sys/stat.h>

#include "run/runtime/kernel/pointers.h"

namespace ahead::run {
namespace {

using Place = Waits::Place;

// `name` is as the kernel has it, so it may be of a device, or of a file that has no name yet.
Place place_of_local(Path& name) {
  const std::string_view text = name.text(), hidden = job().settings.hidden_folder.text();
  const std::string_view shown = job().settings.shown_folder.text();
  if (text.starts_with(job().settings.mount.text())) return Place::share;
  if (text.find(".staging/#") != text.npos) return name.cut_to(0), Place::local_file;
  const bool is_own = !hidden.empty() && (text.starts_with(hidden) || text.starts_with(shown));
  const bool is_systems = text.starts_with("/proc/") || text.starts_with("/sys/") ||
                          text.starts_with("/memfd:") || text.starts_with("/usr/") ||
                          text.starts_with("/etc/") || text.starts_with("/lib") ||
                          (text.starts_with("/dev/") && !text.starts_with("/dev/shm/"));
  const bool is_in_private_tmp = job().settings.has_private_tmp && text.starts_with("/tmp/");
  return is_own || is_systems || is_in_private_tmp || !text.starts_with('/') ? Place::other
                                                                             : Place::local_file;
}

Place describe_path(std::string_view path, Path& name) {
  const auto& subject = thread().stall.subject;
  const bool has_base = subject.arguments[0] != as_word(subject.path) &&
                        static_cast<int>(subject.arguments[0]) != AT_FDCWD;
  const int base = has_base ? static_cast<int>(subject.arguments[0]) : AT_FDCWD;
  name.cut_to(0);
  if (!path.starts_with('/')) {
    if ((has_base ? descriptor(base).ino : program().cwd) != Ino::none)
      return name.assign(path), Place::share;
    Path link;
    link.assign(has_base ? "/proc/thread-self/fd/" : "/proc/thread-self/cwd");
    if (has_base) link.append(Decimal(base));
    name.cut_to(std::max(0L, sys(SYS_readlink, link.c_str(), name.bytes, kMaxPath - 1)));
    if (name.length > 1) name.append("/");
  }
  name.append(path);
  return place_of_local(name);
}

Place describe_descriptor(int fd, Path& name) {
  const Descriptor& file = descriptor(fd);
  if (file.kind == Descriptor::Kind::share)
    return name.assign(job().statistics.mapped_names.find(file.ino)), Place::share;
  if (file.kind == Descriptor::Kind::pipe) return Place::other;
  name.assign("/proc/thread-self/fd/"), name.append(Decimal(fd));
  name.cut_to(std::max(0L, sys(SYS_readlink, name.c_str(), name.bytes, kMaxPath - 1)));
  return file.is_standard ? Place::standard_stream : place_of_local(name);
}

Place describe_call(Path& name) {
  constexpr long kOnDescriptors[] = {SYS_read,   SYS_write,      SYS_pread64,    SYS_pwrite64,
                                     SYS_writev, SYS_fstat,      SYS_newfstatat, SYS_statx,
                                     SYS_close,  SYS_fcntl,      SYS_flock,      SYS_fsync,
                                     SYS_ioctl,  SYS_getdents64, SYS_ftruncate,  SYS_fallocate};
  const auto& subject = thread().stall.subject;
  // One of the runtime's own lay on its stack, which a call that has yielded has left.
  const bool is_programs =
      subject.path && std::ranges::count(subject.arguments, as_word(subject.path)) > 0;
  Path room;
  const std::string_view path = is_programs ? steady_text(subject.path, room).value_or("") : "";
  if (!path.empty()) return describe_path(path, name);
  if (subject.call == SYS_mmap)
    return describe_descriptor(static_cast<int>(subject.arguments[4]), name);
  return std::ranges::count(kOnDescriptors, subject.call) > 0
             ? describe_descriptor(static_cast<int>(subject.arguments[0]), name)
             : Place::other;
}

}  // namespace

void note_longest_wait(Waits::Reason& reason, Time waited) {
  const auto& without = thread().stall.without_checkpoint;
  Path name;
  name.cut_to(0);
  reason.place = describe_call(name);
  reason.obstacle = without.obstacle, reason.process_bytes = without.process_bytes;
  if (reason.name == kWithoutCheckpoint && without.obstacle == CloneObstacle::mapped_share_file)
    name.assign(job().statistics.mapped_names.find(without.mapped));
  char program_name[sizeof reason.program] = {};
  sys(SYS_prctl, PR_GET_NAME, program_name);
  reason.note_longest(waited, program_name, name.text());
}

}  // namespace ahead::run
