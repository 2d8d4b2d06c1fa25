#include "run/runtime/mm/futexes.h"

#include <linux/futex.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/claimed_mappings.h"
#include "run/runtime/mm/mappings.h"

namespace ahead::run {
namespace {

using State = FutexWaiter::State;
using What = RegionStep::What;

struct Futex {
  char* word;
  Region* region;
  uint64_t offset;
  uint32_t bits;
};

bool has_own_queue(const Region& region) REQUIRES_JOB_LOCK {
  return region.privacy == Region::Privacy::job_only;
}

FutexWaiter* own_waiter(const Futex& futex) REQUIRES_JOB_LOCK {
  for (FutexWaiter& one : job().regions.waiters) {
    if (one.process == &process() && one.tid == thread().tid && one.region == futex.region &&
        one.offset == futex.offset && one.state != State::gone)
      return &one;
  }
  return nullptr;
}

// Leaves the queue. 1 if the thread has been woken, which it may have been before a rollback.
long leave_queue(const Futex& futex) {
  return retry_on_restart([&] {
    return retry_until_ready([&]() -> long {
      const JobLock lock;
      FutexWaiter* const waiter = own_waiter(futex);
      if (!waiter) return 0;
      if (waiter->state == State::waiting) return job().regions.remove(*waiter), 0;
      if (!futex.region->futexes.observe(actor())) return need_checkpoint();
      RegionStep& step = futex.region->add_step(actor(), What::awake);
      step.waiter = waiter;
      waiter->state = State::gone;
      return 1;
    });
  });
}

long join_queue(const Futex& futex, uint32_t expected) {
  AHEAD_PASS(gain_access(futex.word, false));
  const std::span<Mapping> found = mappings_in(futex.word, 1);
  if (found.empty() || found[0].region != futex.region) return kRestart;
  if (!readable(futex.word)) return -EFAULT;
  const JobLock lock;
  if (!has_own_queue(*futex.region) || !futex.region->grant_of(actor())) return kRestart;
  if (*reinterpret_cast<std::atomic<uint32_t>*>(futex.word) != expected) return -EAGAIN;
  FutexWaiter& waiter = job().heap.make<FutexWaiter>();
  waiter = {.region = futex.region,
            .offset = futex.offset,
            .bits = futex.bits,
            .process = &process(),
            .tid = thread().tid};
  job().regions.waiters.push(waiter);
  futex.region->futexes.affect(futex.region->add_step(actor(), What::touch));
  return 0;
}

// Returns 0 once the thread is no longer waiting, or what ended the sleep.
long sleep_in_queue(const Futex& futex, const timespec* deadline, int clock_flag) {
  for (;;) {
    EventCount::Ticket ticket;
    {
      const JobLock lock;
      const FutexWaiter* const waiter = own_waiter(futex);
      if (!waiter || waiter->state != State::waiting) return 0;
      ticket = job().regions.wakes_of(thread().tid).prepare_wait();
    }
    const long slept = sleep_in(syscall_args(SYS_futex, ticket.word, FUTEX_WAIT_BITSET | clock_flag,
                                             ticket.value, deadline, 0, FUTEX_BITSET_MATCH_ANY));
    if (slept < 0 && slept != -EAGAIN) return slept;
  }
}

long wait(const Futex& futex, const SyscallArgs& call) {
  const auto* timeout = reinterpret_cast<const timespec*>(call.arguments[3]);
  if (timeout && !readable(timeout)) return -EFAULT;
  timespec deadline = timeout ? *timeout : timespec{};
  if (deadline.tv_sec < 0 || deadline.tv_nsec < 0 || deadline.tv_nsec >= kSecond) return -EINVAL;
  const bool is_relative = (call.arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAIT;
  if (is_relative) {
    deadline.tv_sec = std::min<time_t>(deadline.tv_sec, INT32_MAX);
    deadline = to_span(read_clock() + to_time(deadline));
  }
  const int clock_flag = is_relative ? 0 : call.arguments[1] & FUTEX_CLOCK_REALTIME;
  if (leave_queue(futex) > 0) return 0;
  for (;;) {
    AHEAD_PASS(join_queue(futex, static_cast<uint32_t>(call.arguments[2])));
    const long slept = sleep_in_queue(futex, timeout ? &deadline : nullptr, clock_flag);
    if (leave_queue(futex) > 0) return 0;
    if (slept == -ETIMEDOUT) return slept;
    if (slept < 0) return thread().restarts && !timeout ? kRestart : -EINTR;
  }
}

long wake(const Futex& futex, int most) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (!has_own_queue(*futex.region)) return kRestart;
    if (!futex.region->futexes.observe(actor())) return need_checkpoint();
    long count = 0;
    for (FutexWaiter& one : job().regions.waiters) {
      if (one.region != futex.region || one.offset != futex.offset || !(one.bits & futex.bits) ||
          one.state != State::waiting)
        continue;
      RegionStep& step = futex.region->add_step(actor(), What::wake);
      step.waiter = &one;
      futex.region->futexes.supersede(step);
      one.state = State::woken;
      job().regions.wakes_of(one.tid).notify();
      if (++count >= most) break;
    }
    return count;
  });
}

}  // namespace

long futex_in_shared_memory(const SyscallArgs& call, long (*by_kernel)(const SyscallArgs&)) {
  auto* const word = reinterpret_cast<char*>(call.arguments[0]);
  const std::span<Mapping> found = mappings_in(word, 1);
  const int command = static_cast<int>(call.arguments[1]) & FUTEX_CMD_MASK;
  const bool has_second_word =
      command == FUTEX_WAKE_OP || command == FUTEX_REQUEUE || command == FUTEX_CMP_REQUEUE;
  if (has_second_word) {
    const std::span<Mapping> second = mappings_in(reinterpret_cast<void*>(call.arguments[4]), 1);
    if (!second.empty()) AHEAD_PASS(make_real(second[0].start, second[0].length));
  }
  if (found.empty() || !(found[0].is_guarded() || found[0].is_claimed()))
    return has_second_word ? call_pinned(call, by_kernel) : by_kernel(call);
  Region* const region = found[0].region;
  if (!region) return call_pinned(call, by_kernel);

  const bool has_bits = command == FUTEX_WAIT_BITSET || command == FUTEX_WAKE_BITSET;
  const Futex futex{word, region, found[0].offset + (word - found[0].start),
                    has_bits ? static_cast<uint32_t>(call.arguments[5]) : FUTEX_BITSET_MATCH_ANY};
  if (as_word(word) % sizeof(uint32_t) != 0 || futex.bits == 0) return -EINVAL;
  const bool is_plain = has_bits || command == FUTEX_WAIT || command == FUTEX_WAKE;
  if (is_plain) is_job_only(*region);
  const bool is_ours = is_plain && [&] {
    const JobLock lock;
    const bool has_queue = has_own_queue(*region);
    region->kernel_waiters += !has_queue && !region->file;
    return has_queue;
  }();
  if (is_ours && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET)) return wait(futex, call);
  if (is_ours) {
    // The kernel fails on a word that cannot be read, as when its file has been cut short.
    const Mapping* const mapping = guarded_at(word) ?: claimed_at(word);
    if (!mapping) return kRestart;
    if (mapping->protection == PROT_NONE) return -EFAULT;
    const int most = std::max(static_cast<int>(call.arguments[2]), 1);
    const long woken = wake(futex, most);
    if (woken < 0 || woken == most || region->kernel_waiters == 0) return woken;
    AHEAD_PASS(await_verdict());
    SyscallArgs rest = call;
    rest.arguments[2] = most - woken;
    return woken + std::max(0L, retry_on_restart([&] { return call_pinned(rest, by_kernel); }));
  }
  if (region->file) return move_to_mount(word, 1), kRestart;
  if (!is_plain) return expose(*region) ?: call_pinned(call, by_kernel);
  const long result = call_pinned(call, by_kernel);
  // Another thread may have unmapped it meanwhile.
  const JobLock lock;
  if (std::ranges::count(all_mappings(), region, &Mapping::region) > 0) region->kernel_waiters--;
  return result;
}

}  // namespace ahead::run
