#include "run/runtime/checkpoint/usage.h"

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

void add(timeval& sum, const timeval& more) {
  const long micros = sum.tv_usec + more.tv_usec;
  sum = {sum.tv_sec + more.tv_sec + micros / 1'000'000, micros % 1'000'000};
}

Time to_time(const timeval& time) { return time.tv_sec * kSecond + time.tv_usec * kMicrosecond; }

// A negative clock is that of a process or thread: the complement of its id, above three bits.
constexpr int kIdShift = 3, kOfThread = 4;

clockid_t with_id(clockid_t clock, pid_t id) {
  return static_cast<clockid_t>(~static_cast<unsigned>(id) << kIdShift) |
         (clock & ((1 << kIdShift) - 1));
}

// Makes `clock` one that the kernel knows, and returns what to add to it.
Time translate(clockid_t& clock) {
  const pid_t id = ~(clock >> kIdShift);
  const Thread* named = clock >= 0 || id == 0 ? &thread() : find_thread(id);
  const bool of_thread = clock >= 0 ? clock == CLOCK_THREAD_CPUTIME_ID : clock & kOfThread;
  if (!named && !of_thread) {
    const JobLock lock;
    const Process* other = job().processes.find(id);
    if (other && other->real_pid) clock = with_id(clock, other->real_pid);
  }
  if (!named || (clock >= 0 && !of_thread && clock != CLOCK_PROCESS_CPUTIME_ID)) return 0;
  if (clock < 0) clock = with_id(clock, of_thread ? named->real_tid : program().real_pid);
  return of_thread ? named->used_before : processor_time(program().used_before);
}

uint64_t bytes_after(std::string_view label, std::string_view status) {
  const size_t at = status.find(label);
  if (at == status.npos) return 0;
  uint64_t kibibytes = 0;
  for (const char digit : status.substr(at + label.size())) {
    if (digit == 'k') break;
    if (digit >= '0' && digit <= '9') kibibytes = kibibytes * 10 + (digit - '0');
  }
  return kibibytes * kKiB;
}

// A fork copies the page tables too, and those of a sparse mapping can be far more than its pages.
[[gnu::noinline]] Footprint measure(uint64_t faults) {
  const OwnedFd file(open_own("/proc/thread-self/status", O_RDONLY));
  Footprint memory{.faults = faults};
  // The list of the user's groups comes before these, and can be of any length.
  char text[4096];
  constexpr size_t kOverlap = 64;
  for (size_t kept = 0;; kept = kOverlap) {
    const long got = sys(SYS_read, file.get(), text + kept, sizeof text - kept);
    const std::string_view status(text, kept + std::max(got, 0L));
    memory.bytes = std::max(memory.bytes, bytes_after("\nRssAnon:", status));
    memory.page_tables = std::max(memory.page_tables, bytes_after("\nVmPTE:", status));
    if (status.size() < sizeof text) return memory;
    memcpy(text, text + sizeof text - kOverlap, kOverlap);
  }
}

}  // namespace

// Asking /proc would add a tenth to a small checkpoint. So while the process is too small for huge
// pages to matter, each of a few faults counts as one more page.
Footprint footprint() {
  constexpr uint64_t kFewFaults = 256, kSmall = 32 * kMiB;
  const rusage usage = own_usage();
  const auto faults = static_cast<uint64_t>(usage.ru_minflt + usage.ru_majflt);
  auto& counted = program().pages_counted;
  if (faults - counted.faults > kFewFaults || usage.ru_maxrss * kKiB > kSmall) {
    const Footprint now = measure(faults);
    counted = {now.bytes, now.page_tables, faults};
  }
  return {counted.bytes + (faults - counted.faults) * kPage, faults, counted.page_tables,
          to_time(usage.ru_stime)};
}

void estimate_next_checkpoint() {
  constexpr uint64_t kCyclesBetween = 1 << 22;  // about 2 ms
  NextCheckpoint& next = process().next_checkpoint;
  const uint64_t now = read_cycle_counter();
  if (now - next.updated_at < kCyclesBetween || program().borrows_memory) return;
  next.updated_at = now;
  rusage usage;
  sys(SYS_getrusage, RUSAGE_SELF, &usage);
  const auto faults = static_cast<uint64_t>(usage.ru_minflt);
  // The kernel counts the peak of a vfork child's parent for the child, too.
  const uint64_t bytes = std::min<uint64_t>(usage.ru_maxrss * kKiB, faults * kHugePage);
  next.update(process().checkpoints_taken, faults, bytes);
}

void add_usage(rusage& sum, const rusage& more) {
  add(sum.ru_utime, more.ru_utime);
  add(sum.ru_stime, more.ru_stime);
  sum.ru_maxrss = std::max(sum.ru_maxrss, more.ru_maxrss);
  sum.ru_minflt += more.ru_minflt;
  sum.ru_majflt += more.ru_majflt;
  sum.ru_inblock += more.ru_inblock;
  sum.ru_oublock += more.ru_oublock;
  sum.ru_nvcsw += more.ru_nvcsw;
  sum.ru_nivcsw += more.ru_nivcsw;
}

Time processor_time(const rusage& usage) {
  return to_time(usage.ru_utime) + to_time(usage.ru_stime);
}

rusage own_usage() {
  rusage usage;
  sys(SYS_getrusage, RUSAGE_SELF, &usage);
  add_usage(usage, program().used_before);
  return usage;
}

clockid_t real_clock(clockid_t clock) {
  translate(clock);
  return clock;
}

long sys_clock_gettime(clockid_t clock, timespec* time) {
  const Time before = translate(clock);
  AHEAD_PASS(sys(SYS_clock_gettime, clock, time));
  *time = to_span(run::to_time(*time) + before);
  return 0;
}

long sys_getrusage(int who, rusage* usage) {
  if (who == RUSAGE_SELF) return give(usage, own_usage());
  if (who == RUSAGE_CHILDREN) return give(usage, program().children);
  AHEAD_PASS(sys(SYS_getrusage, who, usage));
  const timespec before = to_span(thread().used_before);
  add(usage->ru_utime, {before.tv_sec, before.tv_nsec / kMicrosecond});
  return 0;
}

long sys_times(tms* times) {
  const auto ticks = [](timeval time) { return time.tv_sec * 100 + time.tv_usec / 10'000; };
  const rusage own = own_usage(), &children = program().children;
  AHEAD_PASS(give_if_wanted(times, {ticks(own.ru_utime), ticks(own.ru_stime),
                                    ticks(children.ru_utime), ticks(children.ru_stime)}));
  return sys(SYS_times, 0);
}

}  // namespace ahead::run
