#include "client/fuse/caller/system_call.h"

#include <sched.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/durable.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/mutex.h"
#include "base/proc.h"

namespace ahead::client::mount {
namespace {

using Arguments = std::array<uint64_t, 6>;

constexpr int kPatientAttempts = 50'000;  // at a thread's registers, which take some seconds

struct PathArgument {
  uint64_t address = 0;
  Goal goal{};
  int start = AT_FDCWD;
};

Goal goal_of_open(uint64_t flags) {
  if (flags & (O_PATH | O_DIRECTORY)) return Goal::none;
  const bool truncates = (flags & O_TRUNC) && !(flags & O_EXCL);
  if (flags & O_CREAT) return truncates ? Goal::create_or_truncate : Goal::create;
  return truncates ? Goal::truncate : Goal::none;
}

Goal goal_of_rename_target(uint64_t flags) {
  if (flags == 0) return Goal::rename_target;
  return flags == RENAME_NOREPLACE ? Goal::rename_new_target : Goal::none;
}

std::vector<PathArgument> path_arguments(long number, const Arguments& a) {
  // A path that comes after its folder's descriptor.
  const auto at = [&](size_t path, Goal goal = {}) {
    return PathArgument{a[path], goal, static_cast<int>(a[path - 1])};
  };
  switch (number) {
    case SYS_stat:
    case SYS_lstat:
    case SYS_access:
    case SYS_chdir:
    case SYS_execve:
    case SYS_readlink:
    case SYS_statfs:
    case SYS_getxattr:
    case SYS_lgetxattr:
    case SYS_listxattr:
    case SYS_llistxattr:
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_removexattr:
    case SYS_lremovexattr:
      return {{a[0]}};
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_execveat:
    case SYS_readlinkat:
    case SYS_openat2:
      return {at(1)};
    case SYS_inotify_add_watch:
      return {{a[1]}};
    case SYS_fanotify_mark:
      return {at(4)};
    case SYS_open:
      return {{a[0], goal_of_open(a[1])}};
    case SYS_openat:
      return {at(1, goal_of_open(a[2]))};
    case SYS_creat:
      return {{a[0], Goal::create_or_truncate}};
    case SYS_truncate:
      return {{a[0], Goal::truncate}};
    case SYS_mkdir:
    case SYS_mknod:
      return {{a[0], Goal::create}};
    case SYS_mkdirat:
    case SYS_mknodat:
      return {at(1, Goal::create)};
    case SYS_symlink:
      return {{a[1], Goal::create}};
    case SYS_symlinkat:
      return {at(2, Goal::create)};
    case SYS_unlink:
      return {{a[0], Goal::remove_file}};
    case SYS_rmdir:
      return {{a[0], Goal::remove_folder}};
    case SYS_unlinkat:
      return {at(1, a[2] & AT_REMOVEDIR ? Goal::remove_folder : Goal::remove_file)};
    case SYS_chmod:
    case SYS_chown:
    case SYS_lchown:
    case SYS_utime:
    case SYS_utimes:
      return {{a[0], Goal::set_attributes}};
    case SYS_fchmodat:
    case SYS_fchownat:
    case SYS_utimensat:
      return {at(1, Goal::set_attributes)};
    case SYS_link:
      return {{a[0], Goal::link_source}, {a[1], Goal::create}};
    case SYS_linkat:
      return {at(1, Goal::link_source), at(3, Goal::create)};
    case SYS_rename:
      return {{a[0], Goal::rename_source}, {a[1], Goal::rename_target}};
    case SYS_renameat:
      return {at(1, Goal::rename_source), at(3, Goal::rename_target)};
    case SYS_renameat2:
      return {at(1, Goal::rename_source), at(3, goal_of_rename_target(uint32_t(a[4])))};
    default:
      return {};
  }
}

int access_of_open(uint64_t flags) {
  const bool ends_at_look_up =
      (flags & (O_PATH | O_DIRECTORY)) || ((flags & O_CREAT) && (flags & O_EXCL));
  if (ends_at_look_up) return 0;
  const uint64_t mode = flags & O_ACCMODE;
  return (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY ? W_OK : 0);
}

// Goes by registers alone, since another thread can change what the caller has in memory.
void note_unasked_uses(long number, const Arguments& a, uint64_t open_flags, SystemCall& call) {
  call.runs = number == SYS_execve || number == SYS_execveat;
  call.watches = number == SYS_inotify_add_watch || number == SYS_fanotify_mark;
  const auto is_one_of = [number](std::initializer_list<long> calls) {
    return std::ranges::count(calls, number) > 0;
  };
  if (is_one_of({SYS_access, SYS_faccessat, SYS_faccessat2}))
    call.tests_for = int(a[number == SYS_access ? 1 : 2] & (R_OK | W_OK | X_OK));
  if (is_one_of({SYS_chdir, SYS_fchdir})) call.tests_for = X_OK;
  if (is_one_of({SYS_connect, SYS_sendto, SYS_sendmsg, SYS_sendmmsg})) call.tests_for = W_OK;
  if (call.watches) call.tests_for = R_OK;
  // A call that is not known here, such as an ioctl or a mount of an overlay, may use them too.
  call.shows_attributes = is_one_of({SYS_stat, SYS_lstat, SYS_newfstatat, SYS_statx}) ||
                          (call.paths.empty() && call.tests_for == 0);
  call.shows_xattrs = is_one_of({SYS_getxattr, SYS_lgetxattr}) || call.paths.empty();
  if (number == SYS_open || number == SYS_openat) call.opens_for = access_of_open(open_flags);
  call.keeps_nothing = !call.paths.empty() && !call.watches && !(open_flags & O_PATH) &&
                       number != SYS_openat2 &&
                       // To a 32-bit call, that number means mount.
                       !(number == SYS_access && uint32_t(a[1]) > (R_OK | W_OK | X_OK));
}

constexpr uint64_t k32BitAddresses = uint64_t{1} << 32;

// The stack pointer and the program counter come last.
uint64_t program_counter_in(const std::string& registers) {
  return strtoull(&registers[registers.rfind(' ')], nullptr, 16);
}

// False unless they are those of a 64-bit thread in a system call. A 32-bit one numbers its calls
// differently: its readlink would be taken for creat. A worker of io_uring shows the registers of
// whichever call started it, and no program counter.
bool parse_registers(const std::string& registers, long& number, Arguments& arguments) {
  char* rest = nullptr;
  number = strtol(registers.c_str(), &rest, 10);
  if (registers.empty() || number < 0) return false;
  for (uint64_t& argument : arguments) argument = strtoull(rest, &rest, 16);
  const uint64_t stack = strtoull(rest, nullptr, 16), code = program_counter_in(registers);
  return code != 0 && (stack | code) >= k32BitAddresses;
}

// 64-bit code can make a 32-bit call too, by `int $0x80`.
bool used_syscall_instruction(pid_t thread, const std::string& registers) {
  std::array<uint8_t, 2> instruction{};
  const iovec here{instruction.data(), instruction.size()};
  const iovec there{reinterpret_cast<void*>(program_counter_in(registers) - 2), here.iov_len};
  return process_vm_readv(thread, &here, 1, &there, 1, 0) == 2 &&
         instruction == std::array<uint8_t, 2>{0x0f, 0x05};
}

constexpr uint64_t bit(int signal) { return uint64_t{1} << (signal - 1); }

// A thread seems to run while its virtual machine has lost the processor, but gets no ticks of the
// clock. Those are shown only for its whole process.
struct Progress {
  uint64_t sleeps = 0;
  std::chrono::nanoseconds run{}, ticks{}, ticks_in_program{};
};

Progress progress_in(const ProcStatus& status, const std::string& schedstat) {
  constexpr clockid_t kAll = 0, kInProgram = 1;  // the kernel's CPUCLOCK_PROF and CPUCLOCK_VIRT
  const auto ticks = [process = uint32_t(status.number("Tgid"))](clockid_t kind) {
    timespec time{};
    clock_gettime(static_cast<clockid_t>(~process << 3) | kind, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  return {status.number("voluntary_ctxt_switches"),
          std::chrono::nanoseconds(std::strtoll(schedstat.c_str(), nullptr, 10)), ticks(kAll),
          ticks(kInProgram)};
}

// A process may end at any time.
std::vector<std::string> names_in(const std::string& folder) {
  const auto names = list_folder(folder);
  return names ? *names : std::vector<std::string>();
}

std::vector<pid_t> all_threads() {
  std::vector<pid_t> threads;
  for (const std::string& process : names_in("/proc")) {
    if (!isdigit(process[0])) continue;
    for (const std::string& thread : names_in(concat("/proc/", process, "/task")))
      threads.push_back(std::stoi(thread));
  }
  return threads;
}

// To open the file takes longer than to read it, so those of a few threads stay open. One gives
// ESRCH once its thread has ended, whoever has that id by then.
std::shared_ptr<const Fd> registers_file_of(pid_t thread, bool afresh) {
  struct Kept {
    Mutex mutex;
    pid_t thread AHEAD_GUARDED_BY(mutex) = 0;
    std::shared_ptr<const Fd> file AHEAD_GUARDED_BY(mutex);
  };
  static auto& all = *new std::array<Kept, 16>;  // a worker may outlive main()
  Kept& kept = all[thread % all.size()];
  if (const MutexLock lock(kept.mutex); kept.file && kept.thread == thread && !afresh)
    return kept.file;
  auto file = std::make_shared<const Fd>(
      open(concat("/proc/", thread, "/syscall").c_str(), O_RDONLY | O_CLOEXEC));
  const MutexLock lock(kept.mutex);
  kept.thread = thread;
  return kept.file = std::move(file);
}

bool has_mapping(pid_t thread, uint64_t inode, std::string_view letters) {
  std::ifstream maps("/proc/" + std::to_string(thread) + "/maps");
  std::string range, rights, offset, device, path;
  for (uint64_t mapped; maps >> range >> rights >> offset >> device >> mapped;
       std::getline(maps, path)) {
    if (mapped == inode && letters.find_first_not_of(rights) == letters.npos) return true;
  }
  return false;
}

}  // namespace

std::string Caller::read_registers(int attempts) const {
  // A request can arrive before its sender has gone to sleep.
  constexpr int kYields = 50;
  std::shared_ptr<const Fd> registers = registers_file_of(thread_, false);
  for (int attempt = 0; attempt < attempts; attempt++) {
    char line[256];
    ssize_t length = pread(registers->get(), line, sizeof line, 0);
    if (length < 0 && attempt == 0) {
      registers = registers_file_of(thread_, true);
      length = pread(registers->get(), line, sizeof line, 0);
    }
    if (length <= 0) break;
    if (line[0] != 'r') return {line, static_cast<size_t>(length)};
    if (attempt < kYields) {
      sched_yield();
    } else {
      usleep(50);
    }
  }
  return {};
}

std::optional<std::string> Caller::read_string(uint64_t address) const {
  // Only the pages that hold the string, which the kernel has just read: any other might have to
  // come from this very mount.
  constexpr uint64_t kPiece = 512;
  std::string text;
  while (address != 0 && text.size() < kMaxPath) {
    char piece[kPiece];
    const size_t length = kPiece - address % kPiece;
    const iovec here{piece, length}, there{reinterpret_cast<void*>(address), length};
    if (process_vm_readv(thread_, &here, 1, &there, 1, 0) <= 0) return std::nullopt;
    const size_t used = strnlen(piece, length);
    text.append(piece, used);
    address = used < length ? 0 : address + length;
  }
  return text;
}

std::optional<WriteCall> Caller::write_call() {
  constexpr uint64_t kNoAppend = 0x20;  // RWF_NOAPPEND, from Linux 6.9 on
  // Where the bytes go depends on this, and a busy machine may leave the thread runnable for long.
  WriteCall call{.registers = read_registers(kPatientAttempts)};
  long number = -1;
  Arguments arguments{};
  if (!parse_registers(call.registers, number, arguments)) return std::nullopt;
  const uint64_t address = arguments[1], count = arguments[2], flags = arguments[5];
  if (number == SYS_pwritev2 && (flags & (RWF_APPEND | kNoAppend)))
    call.appends = (flags & RWF_APPEND) != 0;
  if (number == SYS_write || number == SYS_pwrite64) {
    call.bytes = std::min(count, kLargestTransfer);
    return call;
  }
  if (number == SYS_splice || number == SYS_sendfile || number == SYS_copy_file_range) return call;
  const bool gathers = number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2;
  if (!gathers || count > IOV_MAX) return std::nullopt;
  // The kernel has just read this list, so none of it has to come from this very mount.
  std::vector<iovec> parts(count);
  const iovec here{parts.data(), count * sizeof(iovec)};
  const iovec there{reinterpret_cast<void*>(address), here.iov_len};
  if (process_vm_readv(thread_, &here, 1, &there, 1, 0) != static_cast<ssize_t>(here.iov_len))
    return std::nullopt;
  uint64_t total = 0;
  for (const iovec& part : parts) total += std::min<uint64_t>(part.iov_len, kLargestTransfer);
  call.bytes = std::min(total, kLargestTransfer);
  return call;
}

std::optional<SystemCall> Caller::system_call(bool is_patient) {
  SystemCall call{.registers = read_registers(is_patient ? kPatientAttempts : 250)};
  long number = -1;
  Arguments arguments{};
  if (!parse_registers(call.registers, number, arguments)) return std::nullopt;
  for (const PathArgument& argument : path_arguments(number, arguments)) {
    const bool fits_32_bits = argument.address != 0 && argument.address < k32BitAddresses;
    if (fits_32_bits && !used_syscall_instruction(thread_, call.registers)) return std::nullopt;
    std::optional<std::string> text = read_string(argument.address);
    if (!text) return std::nullopt;
    const bool makes_folder = number == SYS_mkdir || number == SYS_mkdirat;
    while (makes_folder && text->size() > 1 && text->ends_with('/')) text->pop_back();
    call.paths.push_back({std::move(*text), argument.goal, argument.start});
  }
  call.on_descriptor = number == SYS_fstat || number == SYS_fstatfs || number == SYS_fchmod ||
                       number == SYS_fchown || (!call.paths.empty() && call.paths[0].text.empty());
  const uint64_t flags = number == SYS_open     ? arguments[1]
                         : number == SYS_openat ? arguments[2]
                                                : 0;
  call.opens_folder = (flags & (O_TMPFILE | O_PATH)) == O_DIRECTORY;
  note_unasked_uses(number, arguments, flags, call);
  call.changes_folder = number == SYS_chdir;
  const int command = number == SYS_fcntl ? static_cast<int>(arguments[1]) : 0;
  call.locks_for_open_file =
      command == F_OFD_GETLK || command == F_OFD_SETLK || command == F_OFD_SETLKW;
  return call;
}

std::optional<KernelInode> kernel_inode(const std::string& path, int flags) {
  struct statx found;
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | flags, STATX_INO | STATX_SIZE | STATX_MODE,
            &found) != 0)
    return std::nullopt;
  return KernelInode{makedev(found.stx_dev_major, found.stx_dev_minor), Ino{found.stx_ino},
                     (found.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0, found.stx_size,
                     found.stx_mode};
}

std::string as_in_mount_table(std::string_view name) {
  std::string text;
  for (const char c : name) {
    const bool is_escaped = std::string_view(" \t\n\\").find(c) != std::string_view::npos;
    text += is_escaped ? concat("\\", c >> 6, (c >> 3) & 7, c & 7) : std::string{c};
  }
  return text;
}

MountsSeen mounts_seen_by(pid_t thread, dev_t device) {
  std::ifstream table(concat("/proc/", thread, "/mountinfo"));
  const std::string wanted = concat(major(device), ":", minor(device));
  std::set<std::string> elsewhere;  // a chroot does not show the mount that it is in
  std::vector<std::pair<std::string, std::string>> points;
  MountsSeen seen{.may_be_read_only = !table.is_open()};
  for (std::string id, parent, number, root, point, rest;
       std::getline(table >> id >> parent >> number >> root >> point, rest);) {
    if (number != wanted) elsewhere.insert(id);
    // Both the mount's options and its file system's begin so. Spaces in paths are escaped.
    seen.may_be_read_only |=
        number == wanted && (rest.find(" ro,") != rest.npos || rest.find(" ro ") != rest.npos);
    points.emplace_back(parent, point.substr(point.rfind('/') + 1));
  }
  for (auto& [parent, name] : points) {
    if (!elsewhere.contains(parent)) seen.points.push_back(std::move(name));
  }
  return seen;
}

bool anybody_has_mount_point_called(dev_t device, std::string_view name) {
  const std::string wanted = as_in_mount_table(name);
  // Each namespace and root has one table. Another user's process shows only the table.
  std::set<std::pair<std::filesystem::path, std::filesystem::path>> views;
  return std::ranges::any_of(names_in("/proc"), [&](const std::string& process) {
    if (!isdigit(process[0])) return false;
    std::error_code hidden;
    const auto link = [&](const char* path) {
      return std::filesystem::read_symlink(concat("/proc/", process, path), hidden);
    };
    if (!views.emplace(link("/ns/mnt"), link("/root")).second && !hidden) return false;
    return std::ranges::count(mounts_seen_by(std::stoi(process), device).points, wanted) > 0;
  });
}

bool has_mount_point_called(pid_t thread, std::string_view name) {
  const Result<std::string> table = read_file(concat("/proc/", thread, "/mountinfo"));
  // Then comes "ro" or "rw".
  return !table || table->find(concat("/", as_in_mount_table(name), " r")) != std::string::npos;
}

std::string link_to_start(pid_t thread, int start) {
  return start == AT_FDCWD ? concat("/proc/", thread, "/cwd")
                           : concat("/proc/", thread, "/fd/", start);
}

std::vector<pid_t> blocked_renamers() {
  std::vector<pid_t> blocked = all_threads();
  std::erase_if(blocked, [](pid_t thread) {
    // It is lock_rename(), or a function of the like name into which that has been inlined.
    const auto function = read_file(concat("/proc/", thread, "/task/", thread, "/wchan"));
    return !function || function->find("renam") == std::string::npos;
  });
  return blocked;
}

bool is_awaited_by_killed_writer(dev_t device, Ino file, pid_t holder) {
  static constexpr long kTakeTheLock[] = {
      SYS_write,    SYS_pwrite64,  SYS_writev,    SYS_pwritev,        SYS_pwritev2,
      SYS_sendfile, SYS_ftruncate, SYS_fallocate, SYS_fsync,          SYS_fdatasync,
      SYS_fchmod,   SYS_fchown,    SYS_splice,    SYS_copy_file_range};
  return std::ranges::any_of(all_threads(), [&](pid_t thread) {
    if (thread == holder || !(pending_signals(thread) & bit(SIGKILL))) return false;
    // One that waits for a request or a page may be in execve, and its registers wait for that.
    const auto function = read_file(concat("/proc/", thread, "/wchan"));
    if (!function || function->find("wait") != std::string::npos || *function == "0") return false;
    const Result<std::string> registers = read_file(concat("/proc/", thread, "/syscall"));
    long number = -1;
    Arguments arguments{};
    if (!registers || registers->starts_with("running") ||
        !parse_registers(*registers, number, arguments) ||
        std::ranges::count(kTakeTheLock, number) == 0)
      return false;
    const bool copies = number == SYS_splice || number == SYS_copy_file_range;
    const auto written = kernel_inode(link_to_start(thread, int(arguments[copies ? 2 : 0])));
    return written && written->device == device && written->ino == file;
  });
}

std::set<Ino> working_folders(dev_t device) {
  std::set<Ino> folders;
  const auto names = list_folder("/proc");
  if (!names) return folders;
  for (const std::string& name : *names) {
    const auto folder = isdigit(name[0]) ? kernel_inode("/proc/" + name + "/cwd") : std::nullopt;
    if (folder && folder->device == device) folders.insert(folder->ino);
  }
  return folders;
}

std::set<Ino> watched_inodes(dev_t device, uid_t user, const std::function<bool()>& goes_on) {
  std::ostringstream on_device;
  on_device << " sdev:" << std::hex << (major(device) << 20 | minor(device)) << " ";
  std::set<Ino> watched;
  for (const std::string& process : names_in("/proc")) {
    const std::string folder = "/proc/" + process;
    struct stat owner;
    if (!isdigit(process[0]) || stat(folder.c_str(), &owner) != 0 || owner.st_uid != user) continue;
    const Fd links(open((folder + "/fd").c_str(), O_PATH | O_CLOEXEC));
    for (const std::string& descriptor : names_in(folder + "/fd")) {
      if (!goes_on()) return {};
      char text[32] = {};
      if (readlinkat(links.get(), descriptor.c_str(), text, sizeof text - 1) < 0) continue;
      if (const std::string_view kind = text;
          kind != "anon_inode:inotify" && kind != "anon_inode:[fanotify]")
        continue;
      std::ifstream marks(concat(folder, "/fdinfo/", descriptor));
      for (std::string line; std::getline(marks, line);) {
        const size_t number = line.find(" ino:");
        if (number != line.npos && line.find(on_device.view()) != line.npos)
          watched.insert(Ino{strtoull(&line[number + strlen(" ino:")], nullptr, 16)});
      }
    }
  }
  return watched;
}

bool maps_for_writing(pid_t thread, uint64_t inode) { return has_mapping(thread, inode, "ws"); }

bool maps_shared(pid_t thread, uint64_t inode) { return has_mapping(thread, inode, "s"); }

bool maps_as_code(pid_t thread, uint64_t inode) { return has_mapping(thread, inode, "x"); }

bool anybody_maps_as_code(uint64_t inode) {
  const auto names = list_folder("/proc");
  return names && std::ranges::any_of(*names, [&](const std::string& name) {
           return isdigit(name[0]) && maps_as_code(std::stoi(name), inode);
         });
}

bool is_jobs_runtime(pid_t thread) {
  std::error_code hidden;
  return std::filesystem::read_symlink(concat("/proc/", thread, "/exe"), hidden)
      .filename()
      .native()
      .starts_with("ahead-runtime");
}

bool shows_mappings(pid_t thread) {
  return std::ifstream(concat("/proc/", thread, "/maps")).peek() != EOF;
}

bool locks_under_write_lease(pid_t thread, uint64_t inode) {
  const std::optional<SystemCall> call = Caller(thread).system_call();
  long number = -1;
  Arguments arguments{};
  if (!call || !parse_registers(call->registers, number, arguments)) return false;
  const std::string file = concat(":", inode, " 0 EOF");
  std::ifstream info(concat("/proc/", thread, "/fdinfo/", static_cast<int>(arguments[0])));
  for (std::string line; std::getline(info, line);) {
    if (line.ends_with(file) && line.find(" LEASE ") != line.npos &&
        line.find(" WRITE ") != line.npos)
      return true;
  }
  return false;
}

uint64_t pending_signals(pid_t thread) {
  const auto status = ProcStatus::read(thread);
  if (!status) return 0;
  const uint64_t pending =
      (status->signals("SigPnd") | status->signals("ShdPnd")) & ~status->signals("SigBlk");
  // The kernel turns a fatal signal into SIGKILL, but not if it dumps core, and has taken that
  // away by the time that the process closes its files. A debugger may swallow any.
  uint64_t harmless = status->signals("SigCgt") | status->signals("SigIgn");
  for (const int signal : {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH})
    harmless |= bit(signal);
  const bool is_traced = status->number("TracerPid") != 0;
  return (pending & ~harmless) && !is_traced ? pending | bit(SIGKILL) : pending;
}

bool ends_wait(uint64_t signals, bool may_stop) {
  constexpr uint64_t kStopping = bit(SIGINT) | bit(SIGQUIT) | bit(SIGTERM) | bit(SIGHUP);
  return signals & (bit(SIGKILL) | (may_stop ? kStopping : 0));
}

bool await_turn_of(pid_t thread, const std::function<bool()>& gives_up, bool* is_back) {
  using namespace std::chrono_literals;
  if (thread == 0) return false;
  const std::string folder = "/proc/" + std::to_string(thread);
  std::optional<Progress> first;
  for (auto pause = 50us; !gives_up(); pause = std::min(2 * pause, 2000us)) {
    const auto times = read_file(folder + "/schedstat");
    // Not `stat`, which waits for an execve, and so perhaps for the mount.
    const auto status = ProcStatus::read(folder);
    if (!status) return ::kill(thread, 0) != 0 && errno == ESRCH;
    if (status->state() != 'R') return true;
    if (!times || times->starts_with("0 0 0")) return false;
    const Progress now = progress_in(*status, *times);
    if (!first) first = now;
    if (now.sleeps != first->sleeps) return true;
    const auto run = std::min(now.run - first->run, now.ticks - first->ticks);
    const bool has_run_program = run >= 1ms && now.ticks_in_program != first->ticks_in_program;
    if (is_back) *is_back = has_run_program;
    if (has_run_program || run >= 1s) return true;
    std::this_thread::sleep_for(pause);
  }
  return false;
}

}  // namespace ahead::client::mount
