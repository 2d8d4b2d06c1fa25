#include "run/runtime/syscalls/copied_arguments.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <climits>

#include "run/runtime/kernel/pointers.h"

namespace ahead::run {
namespace {

class Copies {
 public:
  Copies() {}  // leaves the room untouched
  Copies(const Copies&) = delete;
  ~Copies() {
    for (const Copy& one : std::span(copies_, count_)) {
      if (one.is_mapped) sys(SYS_munmap, one.ours, 2 * one.theirs.size());
    }
  }

  // Each makes the argument point to a copy. If there can be none it points nowhere, so that the
  // handler gives EFAULT in its turn among the errors.
  void read(long& argument, size_t size) { add(argument, size, false); }
  void change(long& argument, size_t size) { add(argument, size, true); }

  // Linux tells how much time is left only if it can.
  void timeout(long& argument) {
    auto* const theirs = reinterpret_cast<char*>(argument);
    add(argument, sizeof(timespec), theirs && writable(theirs, sizeof(timespec)));
  }

  // With its list of parts.
  void message(long& argument, bool may_change) {
    add(argument, sizeof(msghdr), may_change);
    if (!argument || argument == kNowhere) return;
    auto* const both = reinterpret_cast<msghdr*>(argument);
    long parts = as_word(both->msg_iov);
    read(parts, std::min<size_t>(both->msg_iovlen, IOV_MAX) * sizeof(iovec));
    both[0].msg_iov = both[1].msg_iov = reinterpret_cast<iovec*>(parts);
  }

  // Only what differs, since another thread may be changing the rest.
  bool write_back() const {
    return std::all_of(copies_, copies_ + count_, [](const Copy& one) {
      const size_t size = one.theirs.size();
      const char* const before = one.ours + size;
      if (!one.may_change) return true;
      if (!writable(one.theirs.data(), size)) return false;
      if (memcmp(one.ours, before, size) == 0) return true;
      return try_using(one.theirs, [&] {
        for (size_t i = 0; i < size; i++) {
          if (one.ours[i] != before[i]) one.theirs[i] = one.ours[i];
        }
      });
    });
  }

 private:
  static constexpr size_t kMostCopies = 4, kAlignment = 16;
  static constexpr long kNowhere = 8;
  struct Copy {
    std::span<char> theirs;
    char* ours;  // followed by a second, which stays as it was
    bool may_change;
    bool is_mapped;
  };

  void add(long& argument, size_t size, bool may_change) {
    if (!argument || size == 0) return;
    const bool fits = 2 * size <= sizeof room_ - used_;
    const long room = fits ? as_word(room_ + used_)
                           : sys(SYS_mmap, 0, 2 * size, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (room < 0) return;
    auto *theirs = reinterpret_cast<char*>(argument), *ours = reinterpret_cast<char*>(room);
    copies_[count_++] = {{theirs, size}, ours, may_change, !fits};
    if (fits) used_ += (2 * size + kAlignment - 1) / kAlignment * kAlignment;
    const bool is_good =
        take_bytes(ours, theirs, size) == 0 && (!may_change || writable(theirs, size));
    memcpy(ours + size, ours, size);
    argument = is_good ? room : kNowhere;
  }

  size_t count_ = 0, used_ = 0;
  Copy copies_[kMostCopies];
  alignas(kAlignment) char room_[16 * kKiB];
};

// A count beyond its limit is left for the handler to refuse.
void copy_arguments(SyscallArgs& call, Copies& copies) {
  constexpr size_t kMask = sizeof(uint64_t), kOffset = sizeof(off_t), kTime = sizeof(timespec);
  long* const a = call.arguments;
  const auto count = [&](int which, uint32_t most) {
    return std::min(static_cast<uint32_t>(a[which]), most);
  };
  switch (call.number) {
    case SYS_ppoll:
      copies.timeout(a[2]), copies.read(a[3], kMask);
      [[fallthrough]];
    case SYS_poll:
      return copies.change(a[0], count(1, Thread::kScratchBytes / sizeof(pollfd)) * sizeof(pollfd));
    case SYS_select:
    case SYS_pselect6:
      for (const int set : {1, 2, 3})
        copies.change(a[set], (count(0, kMaxDescriptors) + 63) / 64 * kMask);
      return copies.timeout(a[4]);
    case SYS_epoll_pwait2:
      copies.read(a[3], kTime);
      [[fallthrough]];
    case SYS_epoll_pwait:
      return copies.read(a[4], kMask);
    case SYS_epoll_ctl:
      return copies.read(a[3], sizeof(epoll_event));
    case SYS_readv:
    case SYS_writev:
    case SYS_preadv:
    case SYS_pwritev:
    case SYS_preadv2:
    case SYS_pwritev2:
    case SYS_vmsplice:
      return copies.read(a[1], count(2, IOV_MAX) * sizeof(iovec));
    case SYS_sendmsg:
    case SYS_recvmsg:
      return copies.message(a[1], call.number == SYS_recvmsg);
    case SYS_sendfile:
      return copies.change(a[2], kOffset);
    case SYS_splice:
    case SYS_copy_file_range:
      return copies.change(a[1], kOffset), copies.change(a[3], kOffset);
    case SYS_fcntl:
      for (const int command : {F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW}) {
        if (static_cast<int>(a[1]) == command) copies.read(a[2], sizeof(struct flock));
      }
      for (const int command : {F_GETLK, F_OFD_GETLK}) {
        if (static_cast<int>(a[1]) == command) copies.change(a[2], sizeof(struct flock));
      }
      return;
    case SYS_statfs:
    case SYS_fstatfs:
      return copies.change(a[1], sizeof(struct statfs));
    case SYS_utimensat:
      return copies.read(a[2], 2 * kTime);
    case SYS_nanosleep:
      return copies.read(a[0], kTime);
    case SYS_clock_nanosleep:
      return copies.read(a[2], kTime);
    case SYS_rt_sigtimedwait:
      return copies.read(a[0], kMask), copies.read(a[2], kTime);
    case SYS_rt_sigsuspend:
      return copies.read(a[0], kMask);
    default:
      return;
  }
}

}  // namespace

[[gnu::noinline]] long call_with_copies(const SyscallArgs& call, long (*run)(const SyscallArgs&)) {
  SyscallArgs copied = call;
  Copies copies;
  copy_arguments(copied, copies);
  const long result = run(copied);
  // A call that starts over must find the time that it has left.
  return copies.write_back() || result < 0 ? result : -EFAULT;
}

}  // namespace ahead::run
