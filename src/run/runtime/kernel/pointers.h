// The program may pass any pointer, and must get EFAULT for a bad one. So memory of its choosing is
// tried before it is used, which also faults it in before the job's lock is taken.
#pragma once

#include <csignal>
#include <optional>
#include <span>
#include <string_view>

#include "run/runtime/kernel/thread.h"

namespace ahead::run {

// How many of these bytes, from the first on, can be used so.
size_t readable_bytes(const void* start, size_t size);
size_t writable_bytes(void* start, size_t size);

template <class T>
bool readable(const T* items, size_t count = 1) {
  return readable_bytes(items, count * sizeof(T)) == count * sizeof(T);
}

template <class T>
bool writable(T* items, size_t count = 1) {
  return writable_bytes(items, count * sizeof(T)) == count * sizeof(T);
}

// 0 or -EFAULT, also if another thread takes the memory away meanwhile.
long give_bytes(void* place, const void* bytes, size_t size);
long take_bytes(void* copy, const void* place, size_t size);

template <class T>
long give(T* place, const T& value) {
  return give_bytes(place, &value, sizeof value);
}

template <class T>
long give_if_wanted(T* place, const T& value) {
  return place ? give(place, value) : 0;
}

// A path or a name, of which no more is read than shows that it is too long.
std::optional<std::string_view> readable_text(const char* text);
// The same, but it is copied to `room` if another thread could take it away.
std::optional<std::string_view> steady_text(const char* text, Path& room);

// A buffer to read into. As with the kernel, only the part that there are bytes for need be good.
class UserBuffer {
 public:
  explicit UserBuffer(std::span<char> bytes) : bytes_(bytes) {}

  // How many of `wanted` bytes it takes, or -EFAULT. Asking again for no more costs nothing.
  long fit(uint64_t wanted);
  std::span<char> first(size_t size) const { return bytes_.first(size); }

 private:
  std::span<char> bytes_;
  size_t good_ = 0;
};

// Memory that has been tried can still go: another thread protects it, or somebody truncates the
// file that it maps. These are for the bytes that a call transfers.
//
// Calls `use`, and is false if that was cut short by a fault in `bytes`. It must be able to stop
// wherever it touches them, with no destructor run.
bool try_using(std::span<const char> bytes, void (*use)(const void*), const void* argument);
template <class Use>
bool try_using(std::span<const char> bytes, const Use& use) {
  return try_using(
      bytes, [](const void* it) NO_LOCK_ANALYSIS { (*static_cast<const Use*>(it))(); }, &use);
}
// Replaces `bytes`, no more than kLargestWrite, with a copy, unless they cannot go. 0 or -EFAULT.
long make_steady(std::span<const char>& bytes);

// Whenever a thread is given a signal mask. Memory is tried by touching it if a fault can be
// caught, and otherwise by asking the kernel.
void note_signal_mask(Thread& thread, uint64_t mask);
// For a signal that comes inside the runtime. True if it was the fault of such a touch.
bool abandon_touch(int signal, const siginfo_t& info, Frame& frame);

}  // namespace ahead::run
