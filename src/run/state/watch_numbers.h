// An inotify watch is tied to the kernel's inode, and so hears nothing once its daemon has gone.
// The supervisor makes it again on the new mount, under a number that differs only in its top bits,
// and removes the old one. The runtime hides those bits, and turns the old one's IN_IGNORED into
// IN_Q_OVERFLOW, since what happened in between has not been heard.
#pragma once

namespace ahead::run {

inline constexpr int kWatchNumberBits = 27, kWatchGenerations = 16;

inline int shown_watch(int real) { return real < 0 ? real : real % (1 << kWatchNumberBits); }
inline int watch_of_generation(int watch, int generation) {
  return shown_watch(watch) | generation << kWatchNumberBits;
}
inline int successor_of_watch(int real) {
  return watch_of_generation(real, (real >> kWatchNumberBits) % (kWatchGenerations - 1) + 1);
}

}  // namespace ahead::run
