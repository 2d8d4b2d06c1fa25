// What a client's programs have read under its read leases, as the sequencer must hear of it before
// one of them changes the same facts: see lease_table.h.
#pragma once

#include "fs/mutation.h"
#include "wire/local/lease_table.h"
#include "wire/protocol/batch.h"

namespace ahead::inline wire {

inline bool takes_a_name_away(const Mutation& mutation) {
  return mutation.verb == Verb::remove || mutation.verb == Verb::rename;
}

struct LeaseHistory {
  // For Batch::leased_reads: the recent reads, by anybody but `except`, of what these steps change.
  std::vector<PastRead> reads_of_changes(std::string_view steps, LeaseReader except,
                                         Time round_trip) const;

  const LeaseTable& table;
  const LeaseUses& uses;
  CacheView cache;
  Time to_share_time;  // add it to CLOCK_BOOTTIME
};

}  // namespace ahead::inline wire
