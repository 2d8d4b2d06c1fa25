#include "runtime/cradle/image.h"

#include <asm/prctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include "job/handoff.h"
#include "runtime/core/turn.h"
#include "runtime/cradle/cradle.h"
#include "runtime/cradle/kernel_state.h"
#include "runtime/cradle/pages.h"

namespace ahead {
namespace {

// Below the first a clone is nearly as cheap; above the second, the page map is dearer than a
// clone.
constexpr uint64_t kLeastMemory = 1 * kMiB, kMostMemory = 128 * kMiB;
constexpr size_t kLargestImage = 2 * kMiB - 64 * kKiB;

// Not in the Program, since a vfork child has one of those to itself.
uint64_t times_spoiled = 0;

// The program's own, which the fast path leaves in the registers.
struct Vectors {
  static constexpr uint32_t kAllButTiles = ~(3u << 17);

  void save() {
    memset(area + 512, 0, 64);  // the header
    asm volatile("xsave %0" : "+m"(area) : "a"(kAllButTiles), "d"(~0u));
  }
  void restore() { asm volatile("xrstor %0" : : "m"(area), "a"(kAllButTiles), "d"(~0u)); }

  alignas(64) char area[3 * kKiB];
};

// The runs follow it, and then the bytes of those that have some.
struct Image {
  void** jump;
  long heap_end;
  size_t run_count;
  char stack[2 * kKiB];  // to stand on while our own is replaced

  std::span<PageRun> runs() { return {reinterpret_cast<PageRun*>(this + 1), run_count}; }
  void for_each_run(auto visit) {
    char* bytes = reinterpret_cast<char*>(runs().data() + run_count);
    for (const PageRun& run : runs()) {
      visit(run, bytes);
      if (run.has_bytes) bytes += run.bytes();
    }
  }
};

[[noreturn]] void restore_and_jump(Image* image) {
  sys(SYS_brk, image->heap_end);
  image->for_each_run([](const PageRun& run, const char* bytes) {
    if (run.has_bytes) {
      memcpy(run.start, bytes, run.bytes());
    } else {
      sys(SYS_madvise, run.start, run.bytes(), MADV_DONTNEED);
    }
  });
  __builtin_longjmp(image->jump, 1);
}

void resume(Handoff& start) {
  auto* image = reinterpret_cast<Image*>(start.data());
  const uintptr_t stack = as_word(std::end(image->stack)) & ~uintptr_t{15};
  asm volatile("mov %0, %%rsp; call *%1"
               :
               : "r"(stack), "r"(restore_and_jump), "D"(image)
               : "memory");
}

// What execve would have reset, and so kernel_state() leaves out.
void add_program_state(Digest& digest) {
  const Program& mine = program();
  struct {
    stack_t alternate_stack;
    unsigned long tls;
    char name[16];
  } kept{};
  sys(SYS_sigaltstack, 0, &kept.alternate_stack);
  sys(SYS_arch_prctl, ARCH_GET_FS, &kept.tls);
  sys(SYS_prctl, PR_GET_NAME, kept.name);
  digest.add_bytes(kept);
  digest.add_bytes(mine.actions);
  digest.add(mine.real_pid, mine.threads_made, mine.caught);
  for (const auto& segment : mine.segments) digest.add(segment.has_value(), segment.value_or(0));
}

// An image that does not come about has cost a look at the whole process, so we look ever more
// rarely: two times running, since the first makes the cradle. False for the second.
bool tries_again() {
  const uint32_t missed = ++program().images_missed;
  if (missed < 4 || missed % 2 == 1) return true;
  program().clones_before_image = 1u << std::min(missed / 2, 6u);
  return false;
}

// Makes the checkpoint one of this cradle, with the pages' changes in an image that is still empty.
// Needs the job's lock.
Image& begin_image(Checkpoint& checkpoint, Cradle& cradle, const Pages& pages) {
  const size_t bytes = sizeof(Image) + pages.changes().size_bytes() + pages.changed_bytes();
  Handoff& start = make_handoff(0, bytes);
  start.is_unfinished = true;
  use_cradle(checkpoint, cradle, start);
  job().checkpoint_bytes -= std::exchange(checkpoint.cost, bytes) - bytes;
  return *reinterpret_cast<Image*>(start.data());
}

void fill(Image& image, const Pages& pages, void** jump) {
  image.jump = jump;
  image.heap_end = sys(SYS_brk, 0);
  image.run_count = pages.changes().size();
  std::ranges::copy(pages.changes(), image.runs().begin());
  image.for_each_run([](const PageRun& run, char* bytes) {
    if (run.has_bytes) memcpy(bytes, run.start, run.bytes());
  });
}

// The frames above this one do not change while it runs, and are all that `jump` needs.
[[gnu::noinline]] bool save(Checkpoint& checkpoint, void** jump) {
  const std::optional<Key> state = kernel_state();
  Pages pages;
  Digest digest;
  if (!state || !pages.read_layout(digest)) return tries_again(), false;
  digest.add(*state);
  add_program_state(digest);

  const Key key = mix(digest.hash(), times_spoiled);
  const bool has_cradle = job().cradles.might_have(key);
  const bool few_changes =
      has_cradle && pages.find_changes(std::min(checkpoint.cost / 3, kLargestImage));
  if (few_changes) program().images_missed = 0;
  if (!few_changes && !tries_again()) return false;
  Image* image;
  bool is_first;
  {
    const Turn turn;
    Cradle* cradle = few_changes ? find_cradle(key) : nullptr;
    is_first = !cradle;
    if (is_first) cradle = &add_cradle(mix(digest.hash(), times_spoiled + 1), checkpoint.cost);
    if (is_first) pages.forget_changes();
    image = &begin_image(checkpoint, *cradle, pages);
  }
  fill(*image, pages, jump);
  checkpoint.start->is_unfinished = false;
  if (!is_first || fork_cradle(*checkpoint.cradle, resume)) return true;
  const Turn turn;
  checkpoint.leave_cradle();
  return false;
}

}  // namespace

void spoil_images() { times_spoiled++; }

Outcome take_image(Checkpoint& checkpoint) {
  Program& mine = program();
  const bool suits = checkpoint.cost >= kLeastMemory && checkpoint.cost <= kMostMemory;
  if (!suits || !job().settings.makes_images || mine.is_threaded() ||
      job().handoff_bytes > kMaxHandoffBytes)
    return Outcome::failed;
  if (mine.clones_before_image > 0) return mine.clones_before_image--, Outcome::failed;

  Vectors vectors;
  vectors.save();
  void* jump[5];
  if (__builtin_setjmp(jump) == 0) return save(checkpoint, jump) ? Outcome::taken : Outcome::failed;
  vectors.restore();
  program().real_pid = process().real_pid;
  const Turn turn;
  discard(process().handoff);
  return Outcome::resumed;
}

}  // namespace ahead
