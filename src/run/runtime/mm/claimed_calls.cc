#include "run/runtime/mm/claimed_calls.h"

#include <climits>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/mm/access.h"

namespace ahead::run {
namespace {

bool is_one_of(long number, std::initializer_list<long> numbers) {
  return std::ranges::count(numbers, number) > 0;
}

bool touches_claimed(const void* start, size_t size) {
  return std::ranges::any_of(mappings_in(start, size), &Mapping::is_claimed);
}

// Under the job's lock the supervisor cannot take the grant away, as it does from a stopped
// process.
long copy_claimed(char* shared, char* buffer, size_t size, bool to_store) {
  constexpr size_t kLongestStep = 256 * kKiB;
  for (size_t done = 0, step = 0; done < size; done += step) {
    AHEAD_PASS(retry_on_restart([&]() -> long {
      char* const at = shared + done;
      heed_recalls();
      const long open = claimed_at(at) ? open_claimed(at, to_store) : 0;
      AHEAD_PASS(open);
      step = std::min<size_t>({size - done, kLongestStep, static_cast<size_t>(open ?: LONG_MAX)});
      char *const to = to_store ? at : buffer + done, *const from = to_store ? buffer + done : at;
      if (open == 0) return to_store ? give_bytes(to, from, step) : take_bytes(to, from, step);
      const JobLock lock;
      if (!claimed_at(at)->region->grant_of(actor())) return kRestart;
      return memcpy(to, from, step), 0;
    }));
  }
  return 0;
}

void move_parts(const iovec* parts, size_t count) {
  count = std::min<size_t>(count, IOV_MAX);
  move_to_mount(parts, count * sizeof(iovec));
  iovec part;
  for (size_t i = 0; i < count && take_bytes(&part, parts + i, sizeof part) == 0; i++)
    move_to_mount(part.iov_base, part.iov_len);
}

void move_messages(const mmsghdr* messages, size_t count) {
  msghdr message;
  for (size_t i = 0; i < std::min<size_t>(count, IOV_MAX); i++) {
    move_to_mount(messages + i, sizeof message);
    if (take_bytes(&message, messages + i, sizeof message) < 0) return;
    move_to_mount(message.msg_name, message.msg_namelen);
    move_to_mount(message.msg_control, message.msg_controllen);
    move_parts(message.msg_iov, message.msg_iovlen);
  }
}

// It leaves the file's bytes as they are, and touches no page.
bool is_only_advice(long advice) {
  return is_one_of(static_cast<int>(advice),
                   {MADV_NORMAL, MADV_RANDOM, MADV_SEQUENTIAL, MADV_WILLNEED, MADV_DONTNEED,
                    MADV_DONTFORK, MADV_DOFORK, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_DONTDUMP,
                    MADV_DODUMP, MADV_COLD, MADV_PAGEOUT});
}

}  // namespace

long ClaimedArguments::stage_buffer(bool is_filled_by_call) {
  auto* const start = reinterpret_cast<char*>(call_.arguments[1]);
  const auto size = static_cast<size_t>(call_.arguments[2]);
  if (!touches_claimed(start, size)) return 0;
  if (size > kMaxBufferedTransfer ||
      !is_all_claimed(start, size, is_filled_by_call ? PROT_WRITE : PROT_READ) ||
      !copy_.emplace(size).data())
    return move_to_mount(start, size), 0;
  if (is_filled_by_call) destination_ = start;
  // The kernel may take a part, up to a page that it cannot have.
  if (is_filled_by_call || copy_claimed(start, copy_->data(), size, false) == 0)
    call_.arguments[1] = as_word(copy_->data());
  return 0;
}

// One part with all the bytes is the same to any file.
long ClaimedArguments::stage_parts() {
  const std::span parts(reinterpret_cast<const iovec*>(call_.arguments[1]),
                        static_cast<uint32_t>(call_.arguments[2]));
  if (parts.size() > IOV_MAX) return 0;
  const auto for_each_part = [&](auto is_good) {
    iovec part;
    return std::ranges::all_of(parts, [&](const iovec& theirs) {
      return take_bytes(&part, &theirs, sizeof part) == 0 &&
             is_good(static_cast<char*>(part.iov_base), part.iov_len);
    });
  };
  size_t size = 0, done = 0;
  bool is_touched = false;
  const bool is_known = for_each_part([&](char* start, size_t length) {
    is_touched |= touches_claimed(start, length);
    return length <= kMaxBufferedTransfer && (size += length) <= kMaxBufferedTransfer;
  });
  if (is_known && !is_touched) return 0;
  const auto copy_part = [&](char* start, size_t length) {
    if (length > size - done) return false;
    char* const to = copy_->data() + std::exchange(done, done + length);
    return is_all_claimed(start, length, PROT_READ) ? copy_claimed(start, to, length, false) == 0
                                                    : take_bytes(to, start, length) == 0;
  };
  if (!is_known || !copy_.emplace(size).data() || !for_each_part(copy_part))
    return move_parts(parts.data(), parts.size()), 0;
  whole_ = {copy_->data(), done};
  call_.arguments[1] = as_word(&whole_), call_.arguments[2] = 1;
  return 0;
}

// fontconfig opens each font by the name that its mapped cache has for it.
long ClaimedArguments::stage_path(long& argument) {
  auto* const path = reinterpret_cast<char*>(argument);
  if (!claimed_at(path) || !copy_.emplace(PATH_MAX + kPage).data()) return 0;
  for (size_t done = 0, step; done < PATH_MAX; done += step) {
    step = kPage - as_word(path + done) % kPage;
    if (!is_all_claimed(path + done, step, PROT_READ) ||
        copy_claimed(path + done, copy_->data() + done, step, false) < 0)
      return 0;
    if (memchr(copy_->data() + done, 0, step)) break;
  }
  return argument = as_word(copy_->data()), 0;
}

void ClaimedArguments::move_what_is_left() {
  const long number = call_.number, *const words = call_.arguments;
  const auto pointer = [&](size_t which) { return reinterpret_cast<char*>(words[which]); };
  // These take addresses that they do not touch, or see to that themselves.
  if (is_one_of(number, {SYS_mmap, SYS_munmap, SYS_mprotect, SYS_mremap, SYS_msync, SYS_futex}) ||
      (number == SYS_madvise && is_only_advice(words[2])))
    return;
  if (is_one_of(number, {SYS_madvise, SYS_pkey_mprotect, SYS_mlock, SYS_mlock2}))
    return move_to_mount(pointer(0), words[1]);
  if (is_one_of(number, {SYS_process_vm_readv, SYS_process_vm_writev, SYS_io_submit, SYS_mlockall}))
    return move_all_to_mount();
  for (size_t i = number == SYS_mincore ? 1 : 0; i < count_; i++) move_to_mount(pointer(i), 1);
  if (is_one_of(number, {SYS_readv, SYS_preadv, SYS_preadv2, SYS_vmsplice}))
    move_parts(reinterpret_cast<iovec*>(words[1]), words[2]);
  const bool has_many = number == SYS_sendmmsg || number == SYS_recvmmsg;
  if (has_many || number == SYS_sendmsg || number == SYS_recvmsg)
    move_messages(reinterpret_cast<mmsghdr*>(words[1]), has_many ? words[2] : 1);
}

long ClaimedArguments::prepare() {
  const ParentsTable table;
  const long number = call_.number;
  // The fast path pushes on the program's stack as it leaves, with faults blocked.
  move_to_mount(reinterpret_cast<char*>((*thread().frame)[REG_RSP]) - 1, 1);
  if (is_one_of(number, {SYS_write, SYS_pwrite64, SYS_sendto})) AHEAD_PASS(stage_buffer(false));
  if (is_one_of(number, {SYS_read, SYS_pread64, SYS_recvfrom})) AHEAD_PASS(stage_buffer(true));
  if (is_one_of(number, {SYS_writev, SYS_pwritev, SYS_pwritev2})) AHEAD_PASS(stage_parts());
  if (is_one_of(number, {SYS_open, SYS_stat, SYS_lstat, SYS_access, SYS_readlink}))
    AHEAD_PASS(stage_path(call_.arguments[0]));
  if (is_one_of(number, {SYS_openat, SYS_newfstatat, SYS_statx, SYS_faccessat, SYS_faccessat2,
                         SYS_readlinkat}))
    AHEAD_PASS(stage_path(call_.arguments[1]));
  move_what_is_left();
  return 0;
}

long ClaimedArguments::finish(long result) {
  // These may find their buffers through other memory, and do nothing if they cannot.
  const bool may_have_missed =
      result == -EFAULT && is_one_of(call_.number, {SYS_execve, SYS_execveat, SYS_ioctl,
                                                    SYS_pselect6, SYS_prctl, SYS_setsockopt});
  if (!may_have_missed && (!destination_ || result <= 0)) return result;
  AHEAD_PASS(await_verdict());
  const ParentsTable table;
  if (may_have_missed) return move_all_to_mount(), kRestart;
  // With MSG_TRUNC, recvfrom tells of more than it has given.
  const size_t size = std::min(result, call_.arguments[2]);
  return copy_claimed(destination_, copy_->data(), size, true) ?: result;
}

}  // namespace ahead::run
