// Everything that the simulator puts in place of the real thing. CMakeLists.txt leaves the real
// ones out, or has the linker wrap them.
#include "sim/job/seams.h"

#include <dirent.h>

#include "run/runtime/kernel/waiting.h"
#include "run/supervisor/batches/temporaries.h"
#include "run/supervisor/output/outputs.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/undo/signal_harvest.h"
#include "sim/job/daemon.h"
#include "sim/job/kernel.h"
#include "sim/job/witness.h"

namespace ahead::run {

using sim::Daemon;
using sim::expect;
using sim::Kernel;

// The kernel.

long raw_syscall(long number, long a, long b, long c, long d, long e, long f) {
  return Kernel::instance().call(number, std::array{a, b, c, d, e, f});
}

extern "C" long guarded_syscall(const SyscallArgs* call) {
  return Kernel::instance().call(call->number, call->arguments);
}

extern "C" bool try_touch(uintptr_t, bool) { return true; }

extern "C" int __wrap_kill(pid_t pid, int signal) {
  return sys(SYS_kill, pid, signal) < 0 ? -1 : 0;
}

void real_unlock_job() asm("__real__ZN5ahead3run10unlock_jobEv");
void wrapped_unlock_job() asm("__wrap__ZN5ahead3run10unlock_jobEv");

void wrapped_unlock_job() {
  const Journal& journal = job().journal;
  if (journal.published() != journal.tail()) Kernel::instance().note_place(2 * journal.tail());
  real_unlock_job();
  Kernel::instance().maybe_preempt();
}

// The supervisor's processes and threads.

in_supervisor::JobLock::JobLock() {
  expect(job().lock.try_acquire(job().settings.supervisor), "the job's lock was never released");
}

void await_death(pid_t) {}

std::optional<std::string> read_cached(const CacheView&, const Hash&) { return std::nullopt; }

SignalHarvest::SignalHarvest(Process& process) : process_(process) {}
uint64_t SignalHarvest::finish() { return 0; }

void abandon_job(const std::string& why, int) { sim::fail_with("the job was abandoned: " + why); }

Worker::Worker() = default;

void Worker::post(std::function<void()> task) {
  static sim::Channel thread;
  thread.send(sim::delay_of(kMillisecond), std::move(task));
}

Status carry_out(std::span<Output* const> outputs) {
  for (const Output* output : outputs) sim::show_output({output->patch.data, output->patch.length});
  return {};
}

}  // namespace ahead::run

// The cache.
namespace ahead::inline wire {
using run::job;
using sim::Daemon;
using sim::Kernel;

namespace {

auto between_preemptions(auto look) {
  Kernel::instance().maybe_preempt();
  Kernel::instance().note_place(2 * job().journal.tail() + 1);
  const auto found = look(Daemon::instance());
  Kernel::instance().maybe_preempt();
  return found;
}

}  // namespace

bool CacheView::find_inode(Ino ino, Inode& inode) const {
  return between_preemptions([&](const Daemon& daemon) {
    return daemon.inodes.contains(ino) && (inode = daemon.inodes.at(ino), true);
  });
}

std::optional<Ino> CacheView::find_name(Ino, std::string_view name) const {
  return between_preemptions([&](const Daemon& daemon) {
    const auto found = daemon.names.find(name);
    return found == daemon.names.end() ? std::nullopt : std::optional(found->second);
  });
}

std::optional<Listing> CacheView::list(Ino, std::span<char> buffer) const {
  return between_preemptions([&](const Daemon& daemon) -> std::optional<Listing> {
    if (daemon.listing.empty()) return std::nullopt;
    const auto& [version, names] = *daemon.listing.begin();
    Listing listing{version};
    for (const auto& [name, ino] : names) {
      if (ino == Ino::none) continue;
      auto* listed = new (&buffer[listing.bytes]) ListedName{ino, DT_REG, uint8_t(name.size())};
      name.copy(reinterpret_cast<char*>(listed + 1), name.size());
      listing.bytes += listed->bytes();
    }
    return listing;
  });
}

std::optional<ChunkPlace> CacheView::find_chunk(const Hash& hash, Ino) const {
  return between_preemptions([&](const Daemon& daemon) {
    const auto [offset, length] = sim::Share::place_of(hash);
    const ChunkPlace place{.length = length, .offset = offset};
    return daemon.chunks.contains(offset) ? std::optional(place) : std::nullopt;
  });
}

}  // namespace ahead::inline wire

namespace ahead::run {

// Merging is real, but watched, since it leaves one mutation to stand for several writes.

bool real_merge(Process&, const Mutation&, Description*) asm(
    "__real__ZN5ahead3run11merge_writeERNS0_7ProcessERKNS_2fs8MutationEPNS0_11DescriptionE");
bool wrapped_merge(Process&, const Mutation&, Description*) asm(
    "__wrap__ZN5ahead3run11merge_writeERNS0_7ProcessERKNS_2fs8MutationEPNS0_11DescriptionE");

bool wrapped_merge(Process& actor, const Mutation& write, Description* through) {
  std::map<const Patch*, std::string> before;
  const Overlay::Node* node = job().overlay.find(write.ino);
  for (const Patch* patch = node ? node->body.newest() : nullptr; patch;
       patch = patch->link.previous) {
    if (patch->verb == Verb::write) before[patch].assign(patch->data, patch->length);
  }
  if (!real_merge(actor, write, through)) return false;
  sim::count("writes merged");
  for (const auto& [patch, old] : before) {
    const std::string now(patch->data, patch->length);
    if (now == old) continue;
    std::vector<std::string> writes = sim::witness().writes_in(old);
    if (now.find(write.data) != now.npos) writes.emplace_back(write.data);
    sim::witness().merged[now] = writes;
  }
  return true;
}

// So is leaving out a dead temporary's bytes.

std::unordered_set<Ino> real_dead(const BatchRange&, const std::vector<JournalStep>&) asm(
    "__real__ZN5ahead3run16dead_temporariesERKNS0_10BatchRangeERKSt6vectorINS0_11JournalStepESaIS5_"
    "EE");
std::unordered_set<Ino> wrapped_dead(const BatchRange&, const std::vector<JournalStep>&) asm(
    "__wrap__ZN5ahead3run16dead_temporariesERKNS0_10BatchRangeERKSt6vectorINS0_11JournalStepESaIS5_"
    "EE");

std::unordered_set<Ino> wrapped_dead(const BatchRange& range,
                                     const std::vector<JournalStep>& all_steps) {
  std::unordered_set<Ino> dead = real_dead(range, all_steps);
  for (const Ino file : dead) sim::witness().unsent.erase(file);
  for (const JournalStep& step : all_steps) {
    if (!step.change) continue;
    const Mutation& write = step.change->mutation;
    if (write.verb == Verb::write && !write.is_append() && dead.contains(write.ino))
      sim::witness().unsent[write.ino].emplace_back(write.data);
  }
  return dead;
}

// The job's heap is real, but watched. What is freed is overwritten, so that a late use shows.

void* real_allocate(Heap*, size_t) asm("__real__ZN5ahead3run4Heap8allocateEm");
void* wrapped_allocate(Heap*, size_t) asm("__wrap__ZN5ahead3run4Heap8allocateEm");
void real_free(Heap*, void*, size_t) asm("__real__ZN5ahead3run4Heap4freeEPvm");
void wrapped_free(Heap*, void*, size_t) asm("__wrap__ZN5ahead3run4Heap4freeEPvm");

namespace {

std::map<void*, size_t> blocks;

}  // namespace

void* wrapped_allocate(Heap* heap, size_t bytes) {
  void* block = real_allocate(heap, bytes);
  expect(blocks.emplace(block, bytes).second, "a block was handed out twice");
  return block;
}

void wrapped_free(Heap* heap, void* block, size_t bytes) {
  const auto known = blocks.extract(block);
  expect(known && known.mapped() == bytes, "a block was freed twice, or with another size");
  std::memset(block, 0xdb, bytes);
  real_free(heap, block, bytes);
}

}  // namespace ahead::run

size_t ahead::sim::blocks_in_use() { return run::blocks.size(); }
