// A disk that knows what has been synced, and that can fail. It takes the place of the C library's
// calls on files, in RocksDB too. Any thread may use it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace ahead::sim::disk {

enum class Fault : uint8_t {
  none,
  failed_read,
  corrupt_read,
  full,
  failed_sync,
  failed_sync_of_log
};

// Makes the first data folder, with `store` and `parcels` in it.
std::string begin(uint64_t seed);

// So many writes, syncs, links, renames or removals from now, the machine stops. The program runs
// on, but nothing that it does from then on counts.
void crash_after(uint64_t steps, bool loses_power);
bool has_crashed();
// Stops the machine now, unless it has stopped.
void crash();
// Returns a new data folder with what survived. Nothing may be using the old one.
std::string reboot();

// One call in `one_in`, of those that can meet this fault, does.
void set_fault(Fault fault, uint64_t one_in = 1);
// After so many more reads, one fails.
void fail_one_read(uint64_t after);
void set_free_bytes(uint64_t bytes);
// Whether `parcels` is on another file system than the rest.
void set_apart(bool is_apart);
// `act` is called once, by whoever next links the mark of an unsettled pack.
void before_linking_a_mark(std::function<void()> act);
// Whatever is in the data folder now counts as synced.
void sync_all();

}  // namespace ahead::sim::disk
