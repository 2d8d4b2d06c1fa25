#pragma once

#include <cstddef>

namespace ahead::server {

// Starts to bring these bytes into the processor's cache.
inline void prefetch(const void* start, size_t bytes = 1) {
  for (size_t at = 0; at < bytes; at += 64) {
    __builtin_prefetch(static_cast<const char*>(start) + at);
    asm volatile("");  // or GCC drops a loop or function that does nothing but prefetch
  }
}

}  // namespace ahead::server
