#include "run/runtime/arch/sites.h"

#include <algorithm>
#include <cstring>

#include "base/limits.h"
#include "run/runtime/arch/thread_layout.h"

namespace ahead::run {
namespace {

// syscall; cmp $-4096,%rax: how most of libc's wrappers end.
constexpr uint8_t kChecked[] = {0x0f, 0x05, 0x48, 0x3d, 0x00, 0xf0, 0xff, 0xff};
constexpr size_t kJumpBytes = 5, kMostStubBytes = 32;

template <class T>
T load(const uint8_t* at) {
  T value;
  __builtin_memcpy(&value, at, sizeof value);
  return value;
}

bool sets_fast_number(const uint8_t* instruction) {
  return instruction[0] == 0xb8 && is_fast_call(load<uint32_t>(instruction + 1));
}

// mov $number,%eax; syscall. Only the mov is replaced, so a jump straight to the syscall still
// works.
bool is_numbered_site(const uint8_t* syscall) { return sets_fast_number(syscall - kJumpBytes); }

// mov 8(%rsp),%r9; syscall: libc's syscall(), by which libuv and Rust call statx. It is replaced in
// the same way, and a call that is not a fast one comes straight back to the instruction.
bool is_generic_site(const uint8_t* syscall) {
  constexpr uint8_t kGeneric[] = {0x4c, 0x8b, 0x4c, 0x24, 0x08, 0x0f, 0x05,
                                  0x48, 0x3d, 0x01, 0xf0, 0xff, 0xff};
  return memcmp(syscall - kJumpBytes, kGeneric, sizeof kGeneric) == 0;
}

// The number is set further back, or by the xor that is how libc calls read. We may be wrong about
// that, which costs only time. kChecked is replaced whole, so nothing may jump to its cmp. Bytes
// that only look like a jump count too.
bool is_checked_site(std::span<const uint8_t> code, size_t start) {
  constexpr size_t kNear = 1024;  // libc's wrappers are a few dozen bytes long
  constexpr size_t kFurthestNumber = 20;
  if (start < kFurthestNumber || memcmp(&code[start], kChecked, sizeof kChecked) != 0) return false;
  bool is_fast = code[start - 2] == 0x31 && code[start - 1] == 0xc0;
  for (size_t back = kJumpBytes + 1; back <= kFurthestNumber && code[start - kJumpBytes] != 0xb8;
       back++)
    is_fast |= sets_fast_number(&code[start - back]);
  if (!is_fast) return false;
  const auto inside = [&](size_t target) { return target == start + 2; };
  for (size_t at = start - std::min(start, kNear); at + 6 < std::min(code.size(), start + kNear);
       at++) {
    const uint8_t op = code[at];
    if ((op == 0xeb || op >> 4 == 7) && inside(at + 2 + load<int8_t>(&code[at + 1]))) return false;
    if ((op == 0xe9 || op >> 4 == 8) && inside(at + 5 + load<int32_t>(&code[at + 1]))) return false;
  }
  return true;
}

// Calls `visit` with the place of each 0f 05, until it returns false. Eight bytes at a time.
void for_each_syscall(std::span<const uint8_t> code, auto visit) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  for (size_t at = 8; at + 24 <= code.size(); at += 8) {
    const uint64_t differences =
        (load<uint64_t>(&code[at]) ^ 0x0f * kOnes) | (load<uint64_t>(&code[at + 1]) ^ 0x05 * kOnes);
    if (!((differences - kOnes) & ~differences & 0x80 * kOnes)) continue;
    for (size_t i = at; i < at + 8; i++) {
      if (code[i] == 0x0f && code[i + 1] == 0x05 && !visit(i)) return;
    }
  }
}

class Assembler {
 public:
  explicit Assembler(uint8_t* at) : at_(at) {}

  uint8_t* at() const { return at_; }
  void copy(const uint8_t* from, size_t size) { at_ = std::copy_n(from, size, at_); }
  void jump(const uint8_t* to) { bytes({0xe9}), relative(to); }
  // The padding may be short, so neighbouring stubs share the long jump. Without `syscall`, that
  // instruction is the next to be added.
  void enter_runtime(const uint8_t* syscall = nullptr) {
    constexpr size_t kLeaBytes = 7, kShortBytes = 2, kLongBytes = 8;
    const bool is_near = long_jump_ && at_ + kLeaBytes + kShortBytes - long_jump_ <= 128;
    const uint8_t* const end = at_ + kLeaBytes + (is_near ? kShortBytes : kLongBytes);
    bytes({0x48, 0x8d, 0x0d}), relative(syscall ?: end);  // lea syscall(%rip),%rcx
    if (is_near) return bytes({0xeb, static_cast<uint8_t>(long_jump_ - end)});
    long_jump_ = at_;
    bytes({0x65, 0xff, 0x24, 0x25});
    number(THREAD_FAST_ENTRY);  // jmp *%gs:...
  }

 private:
  void bytes(std::initializer_list<uint8_t> some) { copy(some.begin(), some.size()); }
  void number(int32_t value) { copy(reinterpret_cast<const uint8_t*>(&value), sizeof value); }
  void relative(const uint8_t* to) { number(static_cast<int32_t>(to - (at_ + 4))); }

  uint8_t* at_;
  const uint8_t* long_jump_ = nullptr;
};

}  // namespace

bool has_sites(std::span<const uint8_t> code) {
  bool found = false;
  for_each_syscall(code, [&](size_t at) { return !(found = is_numbered_site(&code[at])); });
  return found;
}

void patch_sites(std::span<uint8_t> code) {
  size_t used = code.size();
  while (used > code.size() - std::min(code.size(), kPage) && code[used - 1] == 0) used--;
  used += 16;  // the last instruction may end in zeros
  if (used >= code.size()) return;
  Assembler stubs(&code[used]);
  for_each_syscall(code.first(used), [&](size_t at) {
    uint8_t* const stub = stubs.at();
    uint8_t* const syscall = &code[at];
    if (stub + kMostStubBytes > code.data() + code.size()) return false;
    if (is_numbered_site(syscall) || is_generic_site(syscall)) {
      stubs.copy(syscall - kJumpBytes, kJumpBytes);
      stubs.enter_runtime(syscall);
      Assembler(syscall - kJumpBytes).jump(stub);
    } else if (is_checked_site(code.first(used), at)) {
      stubs.enter_runtime();
      stubs.copy(kChecked, sizeof kChecked);
      stubs.jump(syscall + sizeof kChecked);
      Assembler(syscall).jump(stub);
    }
    return true;
  });
}

}  // namespace ahead::run
