// What lets a job outlive a process that is killed with the job's lock.
//
// SIGKILL comes at any instruction, and the job's memory may then be half changed. So the holder of
// the lock writes down here what each of its stores replaces, and forgets that as it lets go. If it
// dies first, the supervisor puts it all back, and the process might as well have been killed just
// before it took the lock. No code asks for this: see runtime/kernel/store_hooks.cc.
//
// Code that runs under the lock has two things to think of:
//
// - What others use without the lock may have to stay: see supervisor/start/dead_holder.cc.
// - A system call is not taken back. So the job must be right if the call has been made, and the
//   rest of its section has not. docs/internals/architecture.md lists the ones that are made.
#pragma once

#include <atomic>
#include <cstring>
#include <new>
#include <utility>

#include "base/limits.h"

namespace ahead::run {

class StoreLog {
 public:
  // For the rare section that stores much. Memory is used only as far as one has come.
  static constexpr size_t kFarBytes = 128 * kMiB;

  void set_far_part(char* start) { far_ = start; }

  // Before these bytes are changed. It is inlined so that its own stores are not logged in turn.
  [[gnu::always_inline]] void add(void* place, size_t size) {
    size_t start = used_.load(std::memory_order_relaxed);
    const size_t bytes = bytes_for(size);
    if (start + bytes > kNearBytes) [[unlikely]] {
      if (start <= kNearBytes) near_used_ = start, start = kNearBytes;
      if (start + bytes > kNearBytes + kFarBytes) return spoil();
    }
    char* const old = at(start);
    copy(old, place, size);
    *reinterpret_cast<Entry*>(old + bytes - sizeof(Entry)) = {place, size};
    set_used(start + bytes);
  }
  // What has been stored so far stands, whatever happens next.
  void clear() { set_used(0); }
  // For what could not be taken back: if the holder is killed from now on, the job ends.
  void spoil() { set_used(kSpoiled); }

  // Puts back what was at each place of which `stays` says no. False, with nothing changed, if
  // the log is spoiled, as it also is by more than it can hold.
  bool put_back(auto stays) {
    size_t end = used_;
    if (end == kSpoiled) return false;
    while (end > 0) {
      const Entry entry = *reinterpret_cast<Entry*>(at(end - sizeof(Entry)));
      end -= bytes_for(entry.size);
      if (!stays(entry.place)) std::memcpy(entry.place, at(end), entry.size);
      if (end == kNearBytes) end = near_used_;
    }
    clear();
    return true;
  }

 private:
  // It follows the old bytes.
  struct Entry {
    void* place;
    size_t size;
  };
  static constexpr size_t kNearBytes = 16 * kKiB, kSpoiled = kNearBytes + kFarBytes + 1;

  static constexpr size_t bytes_for(size_t size) { return (size + 7) / 8 * 8 + sizeof(Entry); }
  // A call of memcpy would come back here.
  [[gnu::always_inline]] static void copy(void* to, const void* from, size_t size) {
    if (__builtin_constant_p(size) && size <= 16) {
      __builtin_memcpy(to, from, size);
    } else {
      asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size) : : "memory");
    }
  }
  [[gnu::always_inline]] char* at(size_t offset) {
    return offset < kNearBytes ? near_ + offset : far_ + (offset - kNearBytes);
  }
  // Whoever finds us dead sees our stores in the order in which the compiler has put them.
  [[gnu::always_inline]] void set_used(size_t bytes) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    used_.store(bytes, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  std::atomic<size_t> used_;  // of the near part, and then of the far one
  size_t near_used_;          // once the far part is in use
  char* far_;
  char near_[kNearBytes];  // where a process has no page to fault in
};

}  // namespace ahead::run
