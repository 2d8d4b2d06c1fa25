// A process's side of leases on files of the share, which run/state/regions.h explains.
//
// To get access to a lease, a process guesses the file's content, as a read does, and brings the
// pages up to date. The owner writes what it has stored before each call that could tell anybody
// anything, and as it gives the lease up. So nobody can hear of a store before the file has it, and
// a rollback undoes it like any write. A lease is broken when an outsider or the kernel needs the
// file, or when it costs more than it saves. Each holder then maps the file for real as it next
// touches it.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/table.h"

namespace ahead::run {

// How long a pinned process may keep a lease that others want, before it breaks it.
inline constexpr Time kLongestPin = 50 * kMillisecond;

// Maps a lease's pages at mapping.start, without access. kUseMount if the mapping must be real.
// It neither guesses nor waits for the server.
long map_leased(Mapping& mapping, const Inode& file);
bool has_lease_on(Ino ino);
long gain_lease(Region& lease, Access access);
inline size_t backed_bytes(const Mapping& leased) {
  const uint64_t end = leased.region->offset + leased.region->backed;
  return std::min<uint64_t>(leased.length, end - std::min(end, leased.offset));
}
// See Region::reach. False if that is not what keeps this address closed, or cannot go so far.
bool extend_reach(const Mapping& leased, const char* address);
bool is_being_filled(const Region& lease);
// As a process is about to take a region. Returns Region::idle_transfers.
uint32_t note_transfer(Region& region);

// It takes no checkpoint, and other threads may go on storing.
void write_stores();
// With `confirm`, the cache's word is not enough: other clients' writes must show too.
long follow_leased_file(Mapping& mapping, bool confirm);

// Before the kernel is given a file that is open. Its leases are broken, or its memory exposed.
long before_kernel_uses(const Descriptor& file, bool leaves_job = false);
long break_leases(Ino ino) REQUIRES_JOB_LOCK;
// Replaces the process's mappings of one lease, or of all, by the kernel's.
long map_lease_for_real(Region& lease);
void break_own_leases();

}  // namespace ahead::run
