#include "run/runtime/kernel/unwinding.h"

#include <algorithm>
#include <cstring>

#include "run/runtime/kernel/pointers.h"

namespace ahead::run {

extern "C" const char fast_exit[], fast_exit_jump[], fast_exit_unmasked[], fast_exit_restored[];

namespace {

constexpr greg_t kJumpBytes = 5, kLeaBytes = 7, kSyscallBytes = 2, kCheckedBytes = 8;
constexpr std::initializer_list<uint8_t> kLongJump = {0x65, 0xff, 0x24, 0x25, THREAD_FAST_ENTRY, 0};

bool has_code(greg_t at, std::initializer_list<uint8_t> bytes) {
  const auto* code = reinterpret_cast<const uint8_t*>(at);
  return readable(code, bytes.size()) && memcmp(code, bytes.begin(), bytes.size()) == 0;
}

// Where the instruction that ends at `end` points.
template <class Distance = int32_t>
greg_t target_before(greg_t end) {
  Distance distance = 0;
  const auto* place = reinterpret_cast<const char*>(end - sizeof distance);
  if (readable(place, sizeof distance)) memcpy(&distance, place, sizeof distance);
  return end + distance;
}

bool enters_runtime(greg_t at) {
  if (has_code(at, {0xeb})) at = target_before<int8_t>(at + 2);
  return has_code(at, kLongJump);
}

// The stubs lie in one page, each near its long jump. This spares most signals the other looks,
// each of which takes a system call.
bool may_be_in_stub(uintptr_t at) {
  constexpr size_t kBefore = 160, kAfter = 32;
  const size_t place = at % kPage;
  const auto* page = reinterpret_cast<const uint8_t*>(at - place);
  const std::span near(page + place - std::min(place, kBefore),
                       page + std::min(place + kAfter, kPage));
  return readable(page) && !std::ranges::search(near, kLongJump).empty();
}

bool is_lea_of_stub(greg_t at) {
  return has_code(at, {0x48, 0x8d, 0x0d}) && enters_runtime(at + kLeaBytes);
}

// The call is then made by its instruction, or starts over.
void leave_way_in(Frame& frame) {
  greg_t& at = frame[REG_RIP];
  if (enters_runtime(at)) {
    at = frame[REG_RCX];
  } else if (is_lea_of_stub(at)) {
    at = target_before(at + kLeaBytes);
  } else if (!has_code(at, {0xe9}) && is_lea_of_stub(at + kJumpBytes)) {
    at = target_before(at + kJumpBytes + kLeaBytes) - kJumpBytes;
  }
}

// Does the rest of fast_entry.
void leave_way_out(Frame& frame) {
  constexpr greg_t kRedZone = 128;
  greg_t& at = frame[REG_RIP];
  if (at >= as_word(fast_exit_unmasked) && at < as_word(fast_exit_restored)) {
    const auto* saved = reinterpret_cast<const greg_t*>(frame[REG_RSP]);
    for (const int which : {REG_R10, REG_RDX, REG_RSI, REG_RDI, REG_RCX, REG_RAX})
      frame[which] = *saved++;
    frame[REG_RSP] = as_word(saved) + kRedZone;
    at = as_word(fast_exit_restored);
  }
  if (at == as_word(fast_exit_restored) ||
      (at >= as_word(fast_exit) && at <= as_word(fast_exit_jump)))
    at = frame[REG_RCX];
}

// A stub may end in a copy of its site's `syscall; cmp $-4096,%rax`, and a jump back.
void leave_copied_site(Frame& frame) {
  constexpr greg_t kCarry = 1, kZero = 0x40;  // all that libc's unsigned test looks at
  for (const greg_t done : {greg_t{0}, kSyscallBytes, kCheckedBytes}) {
    const greg_t copy = frame[REG_RIP] - done;
    if (!has_code(copy, {0x0f, 0x05, 0x48, 0x3d, 0x00, 0xf0, 0xff, 0xff, 0xe9})) continue;
    const greg_t end = target_before(copy + kCheckedBytes + kJumpBytes), site = end - kCheckedBytes;
    if (!has_code(site, {0xe9}) || !is_lea_of_stub(target_before(site + kJumpBytes))) return;
    const uint64_t result = frame[REG_RAX], limit = -4096;
    frame[REG_EFL] &= ~(kCarry | kZero);
    frame[REG_EFL] |= (result < limit ? kCarry : 0) | (result == limit ? kZero : 0);
    frame[REG_RIP] = done == 0 ? site : end;
    return;
  }
}

}  // namespace

void move_to_own_code(Frame& frame) {
  leave_way_out(frame);
  if (frame[REG_RIP] == as_word(thread().fast_entry)) frame[REG_RIP] = frame[REG_RCX];
  if (!may_be_in_stub(frame[REG_RIP])) return;
  leave_way_in(frame);
  leave_copied_site(frame);
}

}  // namespace ahead::run
