// Every definition that the simulator puts in place of the system's own or libc's. CMakeLists.txt
// leaves out the two files whose definitions these replace; all the rest of src/run is linked, and
// a symbol that is missing or defined twice is an error.
#include <dirent.h>
#include <dlfcn.h>
#include <pthread.h>

#include "run/state/job.h"
#include "run/state/probes.h"
#include "run/supervisor/start/kernel_needs.h"
#include "sim/job/daemon.h"
#include "sim/job/history.h"
#include "sim/job/kernel.h"
#include "sim/job/program.h"
#include "wire/local/cache_view.h"

using ahead::run::job;
using ahead::sim::Daemon;
using ahead::sim::history;
using ahead::sim::Kernel;

// The door to the kernel.

long ahead::run::raw_syscall(long number, long a, long b, long c, long d, long e, long f) {
  return Kernel::instance().call(number, {a, b, c, d, e, f});
}

uint64_t ahead::run::read_cycle_counter() { return sim::now(); }

// In place of runtime/kernel/check.cc, so that a seed's failure is reported in one way.
void ahead::check_failed(const char* condition, const char* file, int line) {
  sim::fail_with(concat("internal error at ", file, ":", line, ": ", condition));
}

// What libc does without a system call, or with one that a simulated thread cannot make.
extern "C" {

int clock_gettime(clockid_t, timespec* time) noexcept {
  return *time = ahead::run::to_span(ahead::sim::now()), 0;
}

// The supervisor's tuning would make every copy of a process's memory fault in fresh pages.
int mallopt(int, int) noexcept { return 1; }

pid_t fork() noexcept {
  if (!ahead::sim::traps_system_calls)
    return reinterpret_cast<decltype(&fork)>(::dlsym(RTLD_NEXT, "fork"))();
  return Kernel::instance().fork_from_supervisor();
}

char* mkdtemp(char* pattern) noexcept {
  for (char* letter = pattern + std::strlen(pattern); *--letter == 'X';)
    *letter = static_cast<char>('a' + ahead::sim::below(26));
  return ::mkdir(pattern, 0700) == 0 ? pattern : nullptr;
}

int pthread_create(pthread_t* thread, const pthread_attr_t*, void* (*main)(void*),
                   void* argument) noexcept {
  // Until libc has seen a second thread, it unlocks a mutex without waking those who wait for it.
  [[maybe_unused]] static const int once = [] {
    const ahead::sim::OnHost on_host;
    pthread_t real;
    const auto create = decltype(&pthread_create)(::dlsym(RTLD_NEXT, "pthread_create"));
    create(
        &real, nullptr, [](void* nothing) { return nothing; }, nullptr);
    return ::pthread_join(real, nullptr);
  }();
  Kernel::instance().create_thread(main, argument);
  return *thread = 1, 0;
}

int pthread_detach(pthread_t) noexcept { return 0; }

}  // extern "C"

// In place of wire/local/cache_view.cc.
namespace ahead::inline wire {
namespace {

auto between_preemptions(auto look) {
  Kernel::instance().maybe_preempt();
  Kernel::instance().note_place(2 * job().journal.tail() + 1);
  const auto found = look(Daemon::instance().cache);
  Kernel::instance().maybe_preempt();
  return found;
}

}  // namespace

bool CacheView::find_inode(Ino ino, Inode& inode) const {
  return between_preemptions([&](const Daemon::Facts& cache) {
    return cache.inodes.contains(ino) && (inode = cache.inodes.at(ino), true);
  });
}

std::optional<Ino> CacheView::find_name(Ino folder, std::string_view name) const {
  return between_preemptions([&](const Daemon::Facts& cache) {
    const auto found = cache.names.find({folder, std::string(name)});
    return found == cache.names.end() ? std::nullopt : std::optional(found->second);
  });
}

std::optional<Version> CacheView::listed_version(Ino folder) const {
  return between_preemptions([&](const Daemon::Facts& cache) {
    const auto found = cache.listings.find(folder);
    return found == cache.listings.end() ? std::nullopt : std::optional(found->second.version);
  });
}

std::optional<Listing> CacheView::list(Ino folder, std::span<char> buffer) const {
  return between_preemptions([&](const Daemon::Facts& cache) -> std::optional<Listing> {
    if (!cache.listings.contains(folder)) return std::nullopt;
    Listing listing{cache.listings.at(folder).version};
    for (const auto& [name, inode] : cache.listings.at(folder).entries) {
      const ListedName listed{inode.ino, uint8_t(IFTODT(inode.mode)), uint8_t(name.size())};
      const size_t at = std::exchange(listing.bytes, listing.bytes + listed.bytes());
      if (listing.bytes <= buffer.size())
        name.copy(reinterpret_cast<char*>(new (&buffer[at]) ListedName(listed) + 1), name.size());
    }
    return listing;
  });
}

std::optional<ChunkPlace> CacheView::find_chunk(const Hash& hash, Ino) const {
  return between_preemptions([&](const Daemon::Facts& cache) {
    const auto [offset, length] = sim::Share::place_of(hash);
    const ChunkPlace place{.length = length, .offset = offset};
    return cache.chunks.contains(offset) ? std::optional(place) : std::nullopt;
  });
}

}  // namespace ahead::inline wire

// See run/state/probes.h.
namespace ahead::run::probe {

void command_starting() { sim::run_first_program(); }

void job_unlocking() {
  const Journal& journal = job().journal;
  if (journal.published() != journal.tail()) Kernel::instance().note_place(2 * journal.tail());
}

void job_unlocked() { Kernel::instance().maybe_preempt(); }

void block_allocated(void* block, size_t bytes) {
  sim::expect(history().blocks.emplace(block, bytes).second, "a block was handed out twice");
}

// It is overwritten, so that a late use shows.
void block_freed(void* block, size_t bytes) {
  const auto known = history().blocks.extract(block);
  sim::expect(known && known.mapped() == bytes, "a block was freed twice, or with another size");
  std::memset(block, 0xdb, bytes);
}

void batch_sending(uint64_t id, uint64_t end) { history().batch_ends[id] = end; }

void change_unguessed() { sim::count("changes left to the servers"); }

void write_merging(std::string_view patch, size_t offset, std::string_view bytes) {
  sim::count("writes merged");
  std::vector<std::string> writes = history().writes_in(std::string(patch));
  writes.emplace_back(bytes);
  history().merged[std::string(patch).replace(offset, bytes.size(), bytes)] = writes;
}

void write_left_out(Ino file, std::string_view bytes) {
  history().left_out.emplace_back(file, bytes);
}

}  // namespace ahead::run::probe

// The simulated kernel has only the calls that its programs make.
std::string ahead::run::what_the_kernel_lacks() { return ""; }
