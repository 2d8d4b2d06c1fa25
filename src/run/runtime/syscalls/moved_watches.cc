#include "run/runtime/syscalls/moved_watches.h"

#include <sys/inotify.h>
#include <sys/uio.h>

#include <charconv>
#include <cstring>

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/path.h"
#include "run/state/watch_numbers.h"

namespace ahead::run {
namespace {

// An inotify_event, before its name.
struct Event {
  int watch;
  uint32_t mask, cookie, length;
};

Event event_at(std::span<const char> bytes, size_t at) {
  Event event;
  memcpy(&event, &bytes[at], sizeof event);
  return event;
}

void for_each_event(std::span<char> bytes, auto visit) {
  for (size_t at = 0; at + sizeof(Event) <= bytes.size();) {
    const Event event = event_at(bytes, at);
    const std::span whole =
        bytes.subspan(at, std::min(sizeof event + event.length, bytes.size() - at));
    at += whole.size();
    visit(event, whole);
  }
}

[[gnu::noinline]] bool is_inotify(int fd) {
  if (descriptor(fd).kind > Descriptor::Kind::inherited || descriptor(fd).shared) return false;
  Path path;
  set_path_by_descriptor(path, fd);
  char text[32];
  const long length = sys(SYS_readlink, path.c_str(), text, sizeof text);
  return length > 0 && std::string_view(text, length) == "anon_inode:inotify";
}

void for_each_watch(int fd, auto visit) {
  constexpr std::string_view kLabel = "inotify wd:";
  Path path;
  path.assign("/proc/thread-self/fdinfo/"), path.append(Decimal(fd));
  const OwnedFd file(open_own(path.c_str(), O_RDONLY));
  char line[kLabel.size() + 9];
  size_t length = 0;
  for (long got; (got = sys(SYS_read, file.get(), path.bytes, sizeof path.bytes)) > 0;) {
    for (const char next : std::span(path.bytes, got)) {
      if (length < sizeof line) line[length++] = next;
      if (next != '\n') continue;
      const std::string_view start(line, std::exchange(length, 0));
      if (int watch = 0; start.starts_with(kLabel))
        std::from_chars(line + kLabel.size(), start.end(), watch, 16), visit(watch);
    }
  }
}

// Returns how many bytes are left, which is never none.
[[gnu::noinline]] size_t translate_events(int fd, std::span<char> bytes) {
  constexpr Event kOverflow{-1, IN_Q_OVERFLOW, 0, 0};
  int lowest = INT32_MAX, highest = 0;  // of those that have ended
  for_each_event(bytes, [&](Event event, std::span<char> whole) {
    event.watch = shown_watch(event.watch);
    memcpy(whole.data(), &event, sizeof event);
    if (event.mask == IN_IGNORED)
      lowest = std::min(lowest, event.watch), highest = std::max(highest, event.watch);
  });
  if (highest == 0) return bytes.size();
  for_each_watch(fd, [&](int real) {
    const int shown = shown_watch(real);
    if (shown == real || shown < lowest || shown > highest) return;
    for_each_event(bytes, [&](const Event& event, std::span<char> whole) {
      if (event.mask == IN_IGNORED && event.watch == shown)
        memcpy(whole.data(), &kOverflow, sizeof kOverflow);
    });
  });
  size_t kept = 0;
  bool has_overflowed = false;
  for_each_event(bytes, [&](const Event& event, std::span<char> whole) {
    if (event.mask == IN_Q_OVERFLOW && std::exchange(has_overflowed, true)) return;
    memmove(&bytes[kept], whole.data(), whole.size());
    kept += whole.size();
  });
  return kept;
}

long translate_what_was_read(int fd, const SyscallArgs& call, long count) {
  iovec single{reinterpret_cast<void*>(call.arguments[1]), static_cast<size_t>(call.arguments[2])};
  const std::span parts = call.number == SYS_read
                              ? std::span(&single, 1)
                              : std::span(static_cast<iovec*>(single.iov_base), single.iov_len);
  std::span<char> bytes;
  AHEAD_PASS(join(parts, true, bytes));
  bytes = bytes.first(translate_events(fd, bytes.first(std::min<size_t>(count, bytes.size()))));
  return scatter(bytes, parts) ?: std::ssize(bytes);
}

long remove_watch(const SyscallArgs& call, long (*make_call)(const SyscallArgs&)) {
  long result = make_call(call);
  for (int generation = 1; result == -EINVAL && generation < kWatchGenerations; generation++) {
    const int watch = watch_of_generation(static_cast<int>(call.arguments[1]), generation);
    result = make_call(syscall_args(call.number, call.arguments[0], watch));
  }
  return result;
}

}  // namespace

long await_moves_of_watches() {
  if (job().mounts.moves_of_watches == 0) return 0;
  return with_job_lock([]() REQUIRES_JOB_LOCK {
    return job().mounts.moves_of_watches > 0
               ? need_progress("the client daemon", job().journal.progress)
               : 0;
  });
}

long call_with_moved_watches(const SyscallArgs& call, long (*make_call)(const SyscallArgs&)) {
  if (call.number == SYS_inotify_add_watch) return shown_watch(static_cast<int>(make_call(call)));
  if (call.number == SYS_inotify_rm_watch) {
    AHEAD_PASS(await_moves_of_watches());
    AHEAD_PASS(wait_until_committed("inotify_rm_watch"));
    return call_between_moves([&] { return remove_watch(call, make_call); });
  }
  const long result = make_call(call);
  if (job().daemon.restarts == 0 || (call.number != SYS_read && call.number != SYS_readv) ||
      result <= 0 || result % sizeof(Event) != 0)
    return result;
  const int fd = present_number_of(static_cast<int>(call.arguments[0]));
  return is_inotify(fd) ? translate_what_was_read(fd, call, result) : result;
}

}  // namespace ahead::run
