#include "run/runtime/kernel/pointers.h"

#include <sys/mman.h>

#include "run/runtime/kernel/guessed_bytes.h"
#include "run/runtime/kernel/signals.h"

namespace ahead::run {

extern "C" {
bool try_copy(uintptr_t to, const void* from, size_t size);
bool try_touch(uintptr_t address, bool to_write);
extern const char try_touch_failed[];
bool try_calling(void (*function)(const void*), const void* argument, void** stack);
extern const char try_calling_failed[];
}

namespace {

uintptr_t page_after(uintptr_t address) { return (address | (kPage - 1)) + 1; }

bool is_our_own(uintptr_t address) {
  const Thread& me = thread();
  return as_word(me.stack_top) - address <= STACK_BYTES ||
         address - as_word(me.scratch) < Thread::kScratchBytes;
}

// What is in use of the first thread's stack needs no trying. Nothing else is mapped so near it.
// Of any other stack, we know only the page that is in use now.
bool is_on_stack(uintptr_t start, uintptr_t end) {
  const uintptr_t pointer = as_word((*thread().frame)[REG_RSP]), top = program().stack_top;
  return start >= pointer && end <= (top - pointer < 64 * kMiB ? top : page_after(pointer));
}

bool populate(uintptr_t start, uintptr_t end, bool to_write) {
  return sys(SYS_madvise, start - start % kPage, end - start + start % kPage,
             to_write ? MADV_POPULATE_WRITE : MADV_POPULATE_READ) == 0;
}

[[gnu::noinline]] uintptr_t ask_kernel(uintptr_t at, uintptr_t end, bool to_write) {
  if (is_our_own(at) || is_on_stack(at, end) || populate(at, end, to_write)) return end;
  while (at < end && populate(at, at + 1, to_write)) at = page_after(at);
  return at;
}

size_t usable_bytes(const void* pointer, size_t size, bool to_write) {
  const uintptr_t start = as_word(pointer), end = start + std::min(size, ~start);
  uintptr_t at = start;
  if (!thread().blocks_faults && !(program().ignored & kMemoryFaults)) {
    while (at < end && try_touch(at, to_write)) at = page_after(at);
  }
  return std::min(at < end ? ask_kernel(at, end, to_write) : end, end) - start;
}

bool cannot_go(std::span<const char> bytes) {
  const uintptr_t start = as_word(bytes.data());
  return bytes.empty() || is_our_own(start) || is_on_stack(start, start + bytes.size());
}

// Not if the program ignores them, nor if one that it blocks has been sent and must stay pending.
bool can_catch_faults() {
  uint64_t pending = 0;
  if (thread().blocks_faults) sys(SYS_rt_sigpending, &pending, sizeof pending);
  return !((program().ignored | pending) & kMemoryFaults);
}

bool catches_faults_now() {
  const Thread& me = thread();
  return (!me.masked || me.catches_faults) && !me.blocks_faults &&
         !(program().ignored & kMemoryFaults);
}

// `theirs` is the side that is the program's. While faults can come as they are, this takes no
// system call.
bool copy_steadily(void* to, const void* from, std::span<const char> theirs) {
  if (catches_faults_now() && try_copy(as_word(to), from, theirs.size())) return true;
  return usable_bytes(theirs.data(), theirs.size(), to == theirs.data()) == theirs.size() &&
         try_using(theirs, [&] { memcpy(to, from, theirs.size()); });
}

}  // namespace

long give_bytes(void* place, const void* bytes, size_t size) {
  GuessedBytes::before_writing({static_cast<char*>(place), size});
  if (program().is_threaded())
    return copy_steadily(place, bytes, {static_cast<char*>(place), size}) ? 0 : -EFAULT;
  return writable_bytes(place, size) == size ? (memcpy(place, bytes, size), 0) : -EFAULT;
}

long take_bytes(void* copy, const void* place, size_t size) {
  return copy_steadily(copy, place, {static_cast<const char*>(place), size}) ? 0 : -EFAULT;
}

std::optional<std::string_view> steady_text(const char* text, Path& room) {
  constexpr size_t kMostAtOnce = 256;
  if (!program().is_threaded() || is_our_own(as_word(text))) return readable_text(text);
  for (size_t length = 0; length < kMaxPath;) {
    const char* next = text + length;
    const size_t more =
        std::min({page_after(as_word(next)) - as_word(next), kMostAtOnce, kMaxPath - length});
    if (!copy_steadily(room.bytes + length, next, {next, more})) return std::nullopt;
    if (const void* end = memchr(room.bytes + length, 0, more))
      return std::string_view(room.bytes, static_cast<const char*>(end));
    length += more;
  }
  return std::string_view(room.bytes, kMaxPath);
}

size_t readable_bytes(const void* start, size_t size) { return usable_bytes(start, size, false); }
size_t writable_bytes(void* start, size_t size) { return usable_bytes(start, size, true); }

std::optional<std::string_view> readable_text(const char* text) {
  for (size_t length = 0; length < kMaxPath;) {
    const size_t more = page_after(as_word(text + length)) - as_word(text + length);
    if (!readable(text + length)) return std::nullopt;
    if (const void* end = memchr(text + length, 0, more))
      return std::string_view(text, static_cast<const char*>(end));
    length += more;
  }
  return std::string_view(text, kMaxPath);
}

long UserBuffer::fit(uint64_t wanted) {
  wanted = std::min(wanted, bytes_.size());
  if (good_ < wanted) good_ += writable_bytes(bytes_.data() + good_, wanted - good_);
  GuessedBytes::before_writing(bytes_.first(std::min(wanted, good_)));
  return wanted > 0 && good_ == 0 ? -EFAULT : static_cast<long>(std::min(wanted, good_));
}

bool try_using(std::span<const char> bytes, void (*use)(const void*), const void* argument) {
  if (cannot_go(bytes) || !can_catch_faults()) return use(argument), true;
  auto& trying = thread().trying;
  block_signals_but_faults();
  const bool must_unblock = !catches_faults_now();
  if (must_unblock) block_signals(), set_signal_mask(~kMemoryFaults);
  trying.bytes = bytes;
  const bool is_done = try_calling(use, argument, &trying.stack);
  trying.bytes = {};
  if (must_unblock) set_signal_mask(kAllSignals);
  return is_done;
}

long make_steady(std::span<const char>& bytes) {
  if (cannot_go(bytes)) return 0;
  AHEAD_CHECK(bytes.size() <= kLargestWrite);
  if (!can_catch_faults() && !readable(bytes.data(), bytes.size())) return -EFAULT;
  // Whatever the write goes on to do with the scratch room begins at the other end.
  const std::span<char> copy = scratch<char>(Thread::kScratchBytes).last(kLargestWrite);
  if (!try_using(bytes, [&] { memcpy(copy.data(), bytes.data(), bytes.size()); })) return -EFAULT;
  bytes = copy.first(bytes.size());
  return 0;
}

void note_signal_mask(Thread& thread, uint64_t mask) {
  thread.blocks_faults = mask & kMemoryFaults;
  thread.blocks_segv = mask & bit_of(SIGSEGV);
}

// Any other signal blocks faults from then on, so it ends the touch too.
bool abandon_touch(int signal, const siginfo_t& info, Frame& frame) {
  const bool is_fault = bit_of(signal) & kMemoryFaults && info.si_code > 0;
  const auto& [bytes, stack] = thread().trying;
  if (is_fault &&
      static_cast<size_t>(as_word(info.si_addr) - as_word(bytes.data())) < bytes.size()) {
    frame[REG_RIP] = as_word(try_calling_failed);
    frame[REG_RSP] = as_word(stack);
    return true;
  }
  if (frame[REG_RIP] < as_word(try_touch) || frame[REG_RIP] >= as_word(try_touch_failed))
    return false;
  frame[REG_RIP] = as_word(try_touch_failed);
  return is_fault;
}

}  // namespace ahead::run
