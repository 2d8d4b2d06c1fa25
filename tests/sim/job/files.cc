// Descriptors, and the table of calls. See paths.cc for the rest.
#include "sim/job/files.h"

#include <fcntl.h>
#include <linux/close_range.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <span>

#include "run/state/sys.h"
#include "sim/job/kernel.h"

namespace ahead::sim {
namespace {

using run::as_word;

// The calls that need nothing but their arguments translated. A letter for each argument: `f` is a
// descriptor, `d` a folder's followed by a path, `p` a path, and `-` anything else.
struct PlainCall {
  long number;
  std::string_view roles;
  bool changes_disk = false;
};

constexpr PlainCall kPlainCalls[] = {
    {SYS_access, "p"},
    {SYS_chmod, "p", true},
    {SYS_faccessat, "dp"},
    {SYS_faccessat2, "dp"},
    {SYS_fadvise64, "f"},
    {SYS_fchmod, "f", true},
    {SYS_fchmodat, "dp", true},
    {SYS_fdatasync, "f"},
    {SYS_fgetxattr, "f"},
    {SYS_flistxattr, "f"},
    {SYS_flock, "f"},
    {SYS_fsync, "f"},
    {SYS_getpeername, "f"},
    {SYS_getsockname, "f"},
    {SYS_getsockopt, "f"},
    {SYS_getxattr, "p"},
    {SYS_ioctl, "f"},
    {SYS_lgetxattr, "p"},
    {SYS_link, "pp", true},
    {SYS_linkat, "dpdp", true},
    {SYS_lseek, "f"},
    {SYS_mkdir, "p", true},
    {SYS_mkdirat, "dp", true},
    {SYS_mknodat, "dp", true},
    {SYS_mmap, "----f"},
    {SYS_pread64, "f"},
    {SYS_preadv, "f"},
    {SYS_rename, "pp", true},
    {SYS_renameat, "dpdp", true},
    {SYS_renameat2, "dpdp", true},
    {SYS_rmdir, "p", true},
    {SYS_setsockopt, "f"},
    {SYS_shutdown, "f"},
    {SYS_unlink, "p", true},
    {SYS_unlinkat, "dp", true},
    {SYS_utimensat, "dp", true},
};

// The real descriptors in a message's ancillary data.
std::span<int> rights_in(const msghdr& message) {
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (!header || header->cmsg_type != SCM_RIGHTS) return {};
  return {reinterpret_cast<int*>(CMSG_DATA(header)),
          (header->cmsg_len - CMSG_LEN(0)) / sizeof(int)};
}

// How long the file would be at least, after one of the calls that Files::write() is for.
uint64_t end_of_write(long number, const Arguments& arguments, const struct stat& file) {
  const auto [fd, b, c, d, e, f] = arguments;
  if (number == SYS_ftruncate) return 0;  // a hole takes no room
  if (number == SYS_fallocate) return c + d;
  uint64_t bytes = number == SYS_write || number == SYS_pwrite64 ? c : 0;
  if (bytes == 0) {
    for (const iovec& part : std::span(pointer<iovec>(b), c)) bytes += part.iov_len;
  }
  if (::fcntl(int(fd), F_GETFL) & O_APPEND || (number == SYS_pwritev2 && f & RWF_APPEND))
    return file.st_size + bytes;
  const bool is_sequential = number == SYS_write || number == SYS_writev || d < 0;
  return (is_sequential ? ::lseek(int(fd), 0, SEEK_CUR) : d) + bytes;
}

}  // namespace

long call_host(long number, const Arguments& arguments) {
  const auto [a, b, c, d, e, f] = arguments;
  const int callers_errno = errno;
  const long result = ::syscall(number, a, b, c, d, e, f);
  const int error = std::exchange(errno, callers_errno);
  return result == -1 ? -error : result;
}

int DescriptorTable::add(Entry entry, int lowest) {
  while (entries.contains(lowest)) lowest++;
  entries[lowest] = std::move(entry);
  return lowest;
}

int DescriptorTable::host_fd(long fd) const {
  const auto found = entries.find(static_cast<int>(fd));
  return found == entries.end() ? -1 : found->second.host->get();
}

void DescriptorTable::close_on_exec() {
  std::erase_if(entries, [](const auto& one) { return one.second.closes_on_exec; });
}

DescriptorTable& Files::table() {
  return *Kernel::instance().descriptors_of(Kernel::instance().running_pid());
}

void Files::watch(int host_fd, std::function<bool()> ready) { watchers_[host_fd] = ready; }

void Files::set_unread(int host_fd, int bytes) {
  struct stat pipe {};
  ::fstat(host_fd, &pipe);
  facts_of(pipe.st_dev, pipe.st_ino).unread = bytes;
}

void Files::announce_change() {
  std::vector<pollfd> sources;
  for (const auto& [fd, ready] : watchers_) sources.push_back({fd, POLLIN});
  ::poll(sources.data(), sources.size(), 0);
  for (const pollfd& source : sources) {
    if (source.revents && !watchers_.at(source.fd)()) watchers_.erase(source.fd);
  }
  Kernel::instance().wake_all(this);
}

long Files::adopt(long host_fd, bool closes_on_exec) {
  if (host_fd < 0) return host_fd;
  const int fd = table().add({std::make_shared<Fd>(int(host_fd)), closes_on_exec});
  expect(fd < kFewDescriptors || Kernel::instance().running_pid() == Kernel::kSupervisor,
         "a process has too many descriptors");
  return fd;
}

long Files::adopt_pair(long number, Arguments arguments, int which, bool closes_on_exec) {
  const long result = call_host(number, arguments);
  for (int& end : std::span(pointer<int>(arguments[which]), result < 0 ? 0 : 2))
    end = static_cast<int>(adopt(end, closes_on_exec));
  return result;
}

long Files::control(const Arguments& arguments) {
  const auto [fd, command, value] = std::array{arguments[0], arguments[1], arguments[2]};
  const auto found = table().entries.find(static_cast<int>(fd));
  if (found == table().entries.end()) return -EBADF;
  DescriptorTable::Entry& entry = found->second;
  switch (static_cast<int>(command)) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      return table().add({entry.host, int(command) == F_DUPFD_CLOEXEC}, static_cast<int>(value));
    case F_GETFD:
      return entry.closes_on_exec ? FD_CLOEXEC : 0;
    case F_SETFD:
      return entry.closes_on_exec = value & FD_CLOEXEC, 0;
    case F_SETOWN:
    case F_SETLEASE:
      return -EINVAL;
    default:
      return call_host(SYS_fcntl, {entry.host->get(), command, value});
  }
}

long Files::duplicate(long fd, long as, bool closes_on_exec) {
  if (table().host_fd(fd) < 0) return -EBADF;
  table().entries[int(as)] = {table().entries.at(int(fd)).host, closes_on_exec};
  return announce_change(), static_cast<int>(as);
}

long Files::close_range(unsigned first, unsigned last, bool only_on_exec) {
  bool is_last_use = false;
  auto& entries = table().entries;
  for (auto one = entries.lower_bound(int(first));
       one != entries.end() && unsigned(one->first) <= last;) {
    one->second.closes_on_exec = true;
    is_last_use |= one->second.host.use_count() == 1;
    one = only_on_exec ? std::next(one) : entries.erase(one);
  }
  if (is_last_use) announce_change();
  return 0;
}

long Files::poll(pollfd* sources, size_t count, std::optional<Time> timeout) {
  const std::optional<Time> deadline = timeout ? std::optional(now() + *timeout) : std::nullopt;
  for (bool is_late = timeout == 0;;) {
    long ready = 0;
    for (pollfd& source : std::span(sources, count)) {
      pollfd real{table().host_fd(source.fd), source.events};
      ::poll(&real, 1, 0);
      source.revents = source.fd >= 0 && real.fd < 0 ? POLLNVAL : real.revents;
      ready += source.revents != 0;
    }
    // Or a loop that polls until a moment which has just come would never see the clock move.
    if (!ready && timeout == 0 && count > 1) Kernel::instance().sleep(kMicrosecond);
    if (ready || is_late) return ready;
    is_late = !Kernel::instance().sleep_on(this, deadline ? *deadline - now() : deadline);
  }
}

// The real call would block the whole simulator. What is written here is small enough to fit.
void Files::await(long fd, short events, long message_flags) {
  const int flags = ::fcntl(table().host_fd(fd), F_GETFL);
  pollfd source{static_cast<int>(fd), events};
  if (!(flags & O_NONBLOCK) && !(message_flags & MSG_DONTWAIT)) poll(&source, 1, std::nullopt);
}

long Files::write(long number, const Arguments& given) {
  if (Kernel::instance().running_pid() == Kernel::kSupervisor && int(given[0]) == STDERR_FILENO &&
      number == SYS_write)
    fail_with("the supervisor says: " + std::string(pointer<char>(given[1]), given[2]));
  await(given[0], POLLOUT, number == SYS_sendto ? given[3] : 0);
  Arguments arguments = given;
  struct stat file;
  if (::fstat(int(arguments[0] = table().host_fd(given[0])), &file) < 0) return -EBADF;
  if (!S_ISREG(file.st_mode)) {
    const long result = call_host(number, arguments);
    return announce_change(), result;
  }
  InodeFacts& facts = facts_of(file.st_dev, file.st_ino);
  if (facts.size_limit && end_of_write(number, arguments, file) > *facts.size_limit)
    return count("writes that local disk had no room for"), -ENOSPC;
  // Room that is reserved would really be taken, by every seed that runs at once.
  if (number == SYS_fallocate && arguments[1] == FALLOC_FL_KEEP_SIZE) return 0;
  const long result = call_host(number, arguments);
  facts.modified = now();
  return outside_.disk_changed(), result;
}

long Files::send_message(long fd, msghdr message, long flags) {
  await(fd, POLLOUT, flags);
  std::vector<char> control(message.msg_controllen);
  std::copy_n(static_cast<char*>(message.msg_control), control.size(), control.data());
  message.msg_control = control.data();
  for (int& passed : rights_in(message)) passed = table().host_fd(passed);
  const long result = call_host(SYS_sendmsg, {table().host_fd(fd), as_word(&message), flags});
  return announce_change(), result;
}

long Files::receive_message(long fd, msghdr& message, long flags) {
  await(fd, POLLIN, flags);
  const long result = call_host(SYS_recvmsg, {table().host_fd(fd), as_word(&message), flags});
  if (result < 0) return result;
  for (int& passed : rights_in(message)) passed = int(adopt(passed, flags & MSG_CMSG_CLOEXEC));
  return announce_change(), result;
}

long Files::call(long number, Arguments arguments) {
  const auto [a, b, c, d, e, f] = arguments;
  switch (number) {
    case SYS_open:
      return open(AT_FDCWD, pointer<char>(a), b, c);
    case SYS_openat:
      return open(a, pointer<char>(b), c, d);
    case SYS_memfd_create:
      return adopt(call_host(number, arguments), b & 1);
    case SYS_eventfd2:
    case SYS_socket:
      return adopt(call_host(number, arguments), b & O_CLOEXEC);
    case SYS_signalfd4:  // nobody signals the supervisor, so one that is never ready will do
      return adopt(call_host(SYS_eventfd2, {}), d & O_CLOEXEC);
    case SYS_inotify_init1:  // and nobody outside the job opens a local file
      return adopt(call_host(SYS_eventfd2, {0, O_NONBLOCK}), a & O_CLOEXEC);
    case SYS_inotify_add_watch: {
      static long last_watch = 0;
      return ++last_watch;
    }
    case SYS_inotify_rm_watch:
      return 0;
    case SYS_pipe2:
      return adopt_pair(number, arguments, 0, b & O_CLOEXEC);
    case SYS_socketpair:
      return adopt_pair(number, arguments, 3, b & O_CLOEXEC);
    case SYS_fcntl:
      return control(arguments);
    case SYS_ioctl:
      if (struct stat pipe; b == FIONREAD && ::fstat(table().host_fd(a), &pipe) == 0) {
        if (const auto unread = facts_of(pipe.st_dev, pipe.st_ino).unread)
          return *pointer<int>(c) = *unread, 0;
      }
      break;
    case SYS_dup:
      return control({a, F_DUPFD});
    case SYS_dup2:
    case SYS_dup3:
      return duplicate(a, b, number == SYS_dup3 && c & O_CLOEXEC);
    case SYS_close:
      return table().host_fd(a) < 0 ? -EBADF : close_range(a, a, false);
    case SYS_close_range:
      return close_range(a, b, c & CLOSE_RANGE_CLOEXEC);

    case SYS_poll:
      return poll(pointer<pollfd>(a), b,
                  int(c) < 0 ? std::nullopt : std::optional(int(c) * kMillisecond));
    case SYS_ppoll:
      return poll(pointer<pollfd>(a), b,
                  c ? std::optional(run::to_time(*pointer<timespec>(c))) : std::nullopt);
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
      await(a, POLLIN, number == SYS_recvfrom ? d : 0);
      return call_with_paths(number, arguments, "f");
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
    case SYS_sendto:
    case SYS_ftruncate:
    case SYS_fallocate:
      return write(number, arguments);
    case SYS_sendmsg:
      return send_message(a, *pointer<msghdr>(b), c);
    case SYS_recvmsg:
      return receive_message(a, *pointer<msghdr>(b), c);
    case SYS_connect: {
      sockaddr_un address{.sun_family = AF_UNIX};
      translate(AT_FDCWD, pointer<sockaddr_un>(b)->sun_path)
          .copy(address.sun_path, sizeof address.sun_path - 1);
      const long result =
          call_host(number, {table().host_fd(a), as_word(&address), sizeof address});
      return announce_change(), result;
    }

    case SYS_fstat:
      return call(SYS_newfstatat, {a, as_word(""), b, AT_EMPTY_PATH});
    case SYS_stat:
    case SYS_lstat:
      return call(SYS_newfstatat, {AT_FDCWD, a, b, number == SYS_lstat ? AT_SYMLINK_NOFOLLOW : 0});
    case SYS_newfstatat: {
      // The runtime looks at a folder before it renames it there, and ignores the answer.
      if (is_on_mount(pointer<char>(b))) return -ENOSYS;
      const long result = call_with_paths(number, arguments, "dp");
      if (result == 0) disguise(*pointer<struct stat>(c));
      return result;
    }
    case SYS_statx:
      return statx(arguments);
    case SYS_statfs:
    case SYS_fstatfs: {
      const long result = call_with_paths(number, arguments, number == SYS_statfs ? "p" : "f");
      auto& system = *pointer<struct statfs>(b);
      if (result == 0 && system.f_blocks > 0)
        system.f_blocks = system.f_bfree = system.f_bavail = system.f_files = system.f_ffree = kGiB;
      return result;
    }
    case SYS_getdents64:
      return list(arguments);
    case SYS_readlink:
      return read_link(AT_FDCWD, pointer<char>(a), {pointer<char>(b), size_t(c)});
    case SYS_readlinkat:
      return read_link(a, pointer<char>(b), {pointer<char>(c), size_t(d)});
    case SYS_getcwd:
      return std::snprintf(pointer<char>(a), b, "%s", table().current_folder.c_str()) + 1;
    case SYS_chdir:
      return table().current_folder = absolute(AT_FDCWD, pointer<char>(a)), 0;
  }
  const auto* plain = std::ranges::find(kPlainCalls, number, &PlainCall::number);
  expect(plain != std::end(kPlainCalls), "the simulated kernel lacks system call ", number,
         "; add it to tests/sim/job/kernel.cc or files.cc");
  if (const std::optional<long> result = change_on_mount(number, arguments)) return *result;
  const long result = call_with_paths(number, arguments, plain->roles);
  if (plain->changes_disk) outside_.disk_changed();
  return result;
}

}  // namespace ahead::sim
