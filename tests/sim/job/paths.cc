// The simulated kernel's paths, /proc, and what it says of inodes. See files.h.
#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <charconv>
#include <filesystem>

#include "run/state/job.h"
#include "sim/job/kernel.h"
#include "wire/local/writer_file.h"
#include "wire/protocol/by_inode.h"

namespace ahead::sim {
namespace {

using run::as_word;

constexpr dev_t kLocalDevice = 8 << 8 | 1, kShareDevice = 77, kPipeDevice = 12;
// The simulated clock starts in 1970, so a later time is one that the real kernel has set.
constexpr time_t kRealTimes = 1'000'000'000;

bool take_prefix(std::string_view& text, std::string_view prefix) {
  return text.starts_with(prefix) && (text.remove_prefix(prefix.size()), true);
}

std::optional<long> take_number(std::string_view& text) {
  long number;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc()) return std::nullopt;
  return text.remove_prefix(end - text.begin()), number;
}

// Of a path in /proc/PID, /proc/self or /proc/thread-self, which is left with what follows that.
std::optional<pid_t> take_process(std::string_view& path) {
  if (!take_prefix(path, "/proc/")) return std::nullopt;
  if (take_prefix(path, "self") || take_prefix(path, "thread-self"))
    return Kernel::instance().running_pid();
  return take_number(path);
}

// The folder and name that a path on the mount gives, as the runtime spells those.
std::optional<std::pair<Ino, std::string_view>> place_on_mount(const char* text) {
  std::string_view path = text;
  if (!take_prefix(path, concat(kMount, "/"))) return std::nullopt;
  if (!take_prefix(path, concat(kByInodeFolder, "/"))) return std::pair(Ino::root, path);
  const Ino folder{static_cast<uint64_t>(take_number(path).value_or(0))};
  return std::pair(folder, path.substr(std::min<size_t>(1, path.size())));
}

}  // namespace

std::string host_path(std::string_view path) { return scratch_folder() + std::string(path); }

bool is_on_mount(const char* path) { return place_on_mount(path).has_value(); }

void put_file(std::string_view path, std::string_view bytes) {
  const auto file = open_file(host_path(path), O_WRONLY | O_CREAT | O_TRUNC, 0666);
  expect(file && write_all(file->get(), bytes), "cannot write ", host_path(path));
}

Files::Files(Outside outside) : outside_(std::move(outside)) {
  for (const char* folder : {"/bin", "/proc/self/fd", "/tmp", kClientFolder, kMount})
    std::filesystem::create_directories(host_path(folder));
  std::filesystem::create_symlink("/bin/ahead", host_path("/proc/self/exe"));
  put_file("/bin/ahead-runtime", "");
  put_file("/proc/loadavg", percent(50) ? "0 0 0 0/1 1\n" : "0 0 0 99999/99999 1\n");
  put_file("/proc/self/mountinfo",
           concat("1 1 8:1 / / rw - ext4 /dev/sda1 rw\n2 1 0:", kShareDevice, " / ", kMount,
                  " rw - fuse.aheadfs ", kClientFolder, " rw,user_id=", kUser.uid,
                  ",group_id=", kUser.gid, "\n"));
  struct stat mount;
  ::stat(host_path(kMount).c_str(), &mount);
  facts_of(mount.st_dev, mount.st_ino);  // the first, and so it gets the number of the share's root
}

Files::InodeFacts& Files::facts_of(dev_t device, ino_t inode) {
  return inodes_.try_emplace({device, inode}, InodeFacts{inodes_.size() + 1, now()}).first->second;
}

void Files::limit_size(std::string_view path, uint64_t bytes) {
  struct stat file;
  ::stat(host_path(path).c_str(), &file);
  facts_of(file.st_dev, file.st_ino).size_limit = bytes;
}

void Files::disguise(struct stat& status) {
  const InodeFacts& facts = facts_of(status.st_dev, status.st_ino);
  const bool is_channel = S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode);
  status.st_ino = facts.number;
  status.st_dev = Ino{facts.number} == Ino::root ? kShareDevice
                  : is_channel                   ? kPipeDevice
                                                 : kLocalDevice;
  status.st_uid = kUser.uid, status.st_gid = kUser.gid;
  for (timespec* time : {&status.st_atim, &status.st_mtim, &status.st_ctim}) {
    if (time->tv_sec > kRealTimes) *time = run::to_span(facts.modified);
  }
}

long Files::statx(const Arguments& arguments) {
  constexpr long kFlags = AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW;
  struct stat status;
  const long result =
      call(SYS_newfstatat, {arguments[0], arguments[1], as_word(&status), arguments[2] & kFlags});
  if (result < 0) return result;
  const auto stamp = [](timespec time) {
    return statx_timestamp{time.tv_sec, __u32(time.tv_nsec)};
  };
  *pointer<struct statx>(arguments[4]) = {.stx_mask = STATX_BASIC_STATS | STATX_MNT_ID,
                                          .stx_blksize = __u32(status.st_blksize),
                                          .stx_nlink = __u32(status.st_nlink),
                                          .stx_uid = status.st_uid,
                                          .stx_gid = status.st_gid,
                                          .stx_mode = __u16(status.st_mode),
                                          .stx_ino = status.st_ino,
                                          .stx_size = __u64(status.st_size),
                                          .stx_blocks = __u64(status.st_blocks),
                                          .stx_atime = stamp(status.st_atim),
                                          .stx_ctime = stamp(status.st_ctim),
                                          .stx_mtime = stamp(status.st_mtim),
                                          .stx_rdev_major = major(status.st_rdev),
                                          .stx_rdev_minor = minor(status.st_rdev),
                                          .stx_dev_major = major(status.st_dev),
                                          .stx_dev_minor = minor(status.st_dev),
                                          .stx_mnt_id = status.st_dev == kShareDevice ? 2u : 1u};
  return 0;
}

long Files::list(const Arguments& arguments) {
  struct stat folder;
  ::fstat(table().host_fd(arguments[0]), &folder);
  const long bytes = call_with_paths(SYS_getdents64, arguments, "f");
  for (long at = 0; at < bytes;) {
    auto& entry = *pointer<dirent64>(arguments[1] + at);
    entry.d_ino = facts_of(folder.st_dev, entry.d_ino).number;
    at += entry.d_reclen;
  }
  return bytes;
}

// A path that is relative to a descriptor stays so.
std::string Files::absolute(long folder, const char* path) {
  if (*path == '/' || int(folder) != AT_FDCWD) return path;
  return *path ? concat(table().current_folder, "/", path) : table().current_folder;
}

std::string Files::translate(long folder, const char* text) {
  const std::string path = absolute(folder, text);
  if (!path.starts_with('/') || path == "/dev/null") return path;
  expect(!place_on_mount(text), "the simulated mount lacks this call on ", path);
  std::string_view rest = path;
  if (const std::optional<pid_t> pid = take_process(rest); pid && take_prefix(rest, "/fd/")) {
    const DescriptorTable* theirs = Kernel::instance().descriptors_of(*pid);
    const std::optional<long> fd = take_number(rest);
    if (theirs && fd) return concat("/proc/self/fd/", theirs->host_fd(*fd), rest);
  }
  return host_path(path);
}

long Files::call_with_paths(long number, Arguments arguments, std::string_view roles) {
  std::string paths[std::tuple_size_v<Arguments>];
  for (size_t i = roles.size(); i-- > 0;) {
    long& argument = arguments[i];
    const long folder = i > 0 && roles[i - 1] == 'd' ? arguments[i - 1] : AT_FDCWD;
    if (roles[i] == 'p' && argument) {
      paths[i] = translate(folder, pointer<char>(argument));
      argument = as_word(paths[i].c_str());
    } else if (roles[i] == 'f' || (roles[i] == 'd' && int(argument) != AT_FDCWD)) {
      argument = table().host_fd(argument);
    }
  }
  return call_host(number, arguments);
}

long Files::read_link(long folder, const char* path, std::span<char> buffer) {
  char bytes[kMaxPath];
  const long length =
      call_with_paths(SYS_readlinkat, {folder, as_word(path), as_word(+bytes), sizeof bytes}, "dp");
  if (length < 0) return length;
  std::string_view text(bytes, length);
  if (take_prefix(text, scratch_folder()) && text.empty()) text = "/";
  return static_cast<long>(text.copy(buffer.data(), buffer.size()));
}

std::optional<std::string> Files::generated_file(std::string_view path) {
  const std::optional<pid_t> pid = take_process(path);
  if (pid && path == "/statm") return concat("0 ", below(most_pages_), " 0 ");
  if (!pid || path != "/status") return std::nullopt;
  char text[80];
  std::snprintf(text, sizeof text, "State:\tR\nSigPnd:\t%016x\nShdPnd:\t%016lx\n", 0,
                Kernel::instance().pending_signals(*pid));
  return concat(text, "RssAnon:\t", 4 * below(most_pages_), " kB\n");
}

long Files::open(long folder, const char* path, long flags, long mode) {
  if (std::string_view(path).find(kWriterFolder) != std::string_view::npos) path = "/dev/null";
  if (const std::optional<std::string> text = generated_file(path)) {
    const int file = ::memfd_create("generated", 0);
    std::ignore = ::pwrite(file, text->data(), text->size(), 0);  // it is in memory
    return adopt(file, flags & O_CLOEXEC);
  }
  if (std::string_view(path) == "/proc/self/fd") {
    std::filesystem::remove_all(host_path(path));
    std::filesystem::create_directory(host_path(path));
    for (const auto& [fd, entry] : table().entries) put_file(concat(path, "/", fd), "");
  }
  const long opened = call_with_paths(SYS_openat, {folder, as_word(path), flags, mode}, "dp");
  if (opened >= 0 && flags & (O_CREAT | O_TRUNC)) outside_.disk_changed();
  return adopt(opened, flags & O_CLOEXEC);
}

// The runtime leaves a change to the mount when it keeps guessing wrong about the names.
std::optional<long> Files::change_on_mount(long number, const Arguments& arguments) {
  if (number != SYS_unlinkat && number != SYS_renameat2 && number != SYS_mkdirat) return {};
  const auto from = place_on_mount(pointer<char>(arguments[1]));
  if (!from) return std::nullopt;
  count("calls that waited on the mount");
  Mutation change{.verb = Verb::remove, .folder = from->first, .name = from->second};
  if (number == SYS_unlinkat && arguments[2] & AT_REMOVEDIR) change.flags = Mutation::kFolder;
  if (number == SYS_mkdirat) change.verb = Verb::create, change.mode = S_IFDIR | 0777;
  if (number == SYS_renameat2) {
    change.verb = Verb::rename;
    std::tie(change.to_folder, change.to_name) = *place_on_mount(pointer<char>(arguments[3]));
  }
  // The answer must not be written to the stack, where another process may be by then.
  static std::map<pid_t, int> errors;
  Kernel& kernel = Kernel::instance();
  const pid_t pid = kernel.running_pid();
  outside_.change_on_mount(change, [&kernel, pid](int error) {
    expect(kernel.is_alive(pid), "a process with nothing left to undo was killed");
    kernel.wake_all(&(errors[pid] = error));
  });
  kernel.sleep_on(&errors[pid]);
  kernel.note_place(2 * run::job().journal.confirmed + 1);
  return -errors[pid];
}

}  // namespace ahead::sim
