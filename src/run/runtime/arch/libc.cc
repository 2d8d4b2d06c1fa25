// The few functions that the compiler and the standard headers expect of a libc.
#include <cstddef>
#include <cstdint>

namespace {

using Word [[gnu::may_alias, gnu::aligned(1)]] = uint64_t;

// The string instructions take a few dozen cycles to start, and most of what we copy is a name.
constexpr size_t kShort = 64;

}  // namespace

extern "C" {

void* memcpy(void* to, const void* from, size_t size) {
  auto* out = static_cast<char*>(to);
  const auto* in = static_cast<const char*>(from);
  if (size > kShort) {
    asm volatile("rep movsb" : "+D"(out), "+S"(in), "+c"(size) : : "memory");
    return to;
  }
  for (; size >= 8; size -= 8, in += 8, out += 8) {
    *reinterpret_cast<Word*>(out) = *reinterpret_cast<const Word*>(in);
  }
  while (size--) *out++ = *in++;
  return to;
}

void* memmove(void* to, const void* from, size_t size) {
  auto* out = static_cast<char*>(to);
  const auto* in = static_cast<const char*>(from);
  if (out <= in || out >= in + size) return memcpy(to, from, size);
  while (size--) out[size] = in[size];
  return to;
}

void* memset(void* to, int byte, size_t size) {
  void* out = to;
  asm volatile("rep stosb" : "+D"(out), "+c"(size) : "a"(byte) : "memory");
  return to;
}

int memcmp(const void* first, const void* second, size_t size) {
  const auto* a = static_cast<const unsigned char*>(first);
  const auto* b = static_cast<const unsigned char*>(second);
  while (size >= 8 && *reinterpret_cast<const Word*>(a) == *reinterpret_cast<const Word*>(b)) {
    size -= 8, a += 8, b += 8;
  }
  for (; size > 0; size--, a++, b++) {
    if (*a != *b) return *a - *b;
  }
  return 0;
}

void* memchr(const void* bytes, int wanted, size_t size) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  const auto* at = static_cast<const char*>(bytes);
  for (; size >= 8; size -= 8, at += 8) {
    const uint64_t differences =
        *reinterpret_cast<const Word*>(at) ^ static_cast<uint8_t>(wanted) * kOnes;
    const uint64_t matches = (differences - kOnes) & ~differences & 0x80 * kOnes;
    if (matches) return const_cast<char*>(at) + __builtin_ctzl(matches) / 8;
  }
  for (; size > 0; size--, at++) {
    if (*at == static_cast<char>(wanted)) return const_cast<char*>(at);
  }
  return nullptr;
}

size_t strlen(const char* text) {
  size_t length = 0;
  while (text[length]) length++;
  return length;
}

}  // extern "C"

namespace std {

[[noreturn]] void __throw_out_of_range_fmt(const char*, ...) { __builtin_trap(); }

}  // namespace std
