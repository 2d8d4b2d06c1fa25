// Feeds the job's StoreLog (run/state/store_log.h) with every store that is made under the lock.
//
// The runtime is linked with the compiler's address checks for stores, and with no library for
// them. So before each store it calls one of the functions here, and the linker sends memcpy and
// its like here too. This file is compiled apart, without those checks: see CMakeLists.txt.
#include "run/runtime/kernel/thread.h"

namespace {

using namespace ahead::run;

[[gnu::always_inline]] inline void before_store(void* place, size_t size) {
  if (as_word(place) - kJobAddress < kJobBytes && thread().holds_job_lock)
    job().stores.add(place, size);
}

}  // namespace

// The compiler and the linker have chosen the names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

void __asan_store1_noabort(void* place) { before_store(place, 1); }
void __asan_store2_noabort(void* place) { before_store(place, 2); }
void __asan_store4_noabort(void* place) { before_store(place, 4); }
void __asan_store8_noabort(void* place) { before_store(place, 8); }
void __asan_store16_noabort(void* place) { before_store(place, 16); }
void __asan_storeN_noabort(void* place, size_t size) { before_store(place, size); }
void __asan_handle_no_return() {}

void* __real_memcpy(void* to, const void* from, size_t size);
void* __real_memmove(void* to, const void* from, size_t size);
void* __real_memset(void* to, int byte, size_t size);

void* __wrap_memcpy(void* to, const void* from, size_t size) {
  before_store(to, size);
  return __real_memcpy(to, from, size);
}

void* __wrap_memmove(void* to, const void* from, size_t size) {
  before_store(to, size);
  return __real_memmove(to, from, size);
}

void* __wrap_memset(void* to, int byte, size_t size) {
  before_store(to, size);
  return __real_memset(to, byte, size);
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
