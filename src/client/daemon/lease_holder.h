// Lets a busy mount beside the servers confirm guesses without asking each time.
//
// Every few milliseconds it asks the sequencer which of the inodes in use have changed. The answer
// is good for kReadLeaseNanoseconds from the asking, since no change to the others is logged
// sooner. So a writer waits that long at most, whatever becomes of this client.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>

#include "client/fetch/fetcher.h"
#include "client/link/link.h"

namespace ahead::client {

class LeaseHolder {
 public:
  LeaseHolder(asio::io_context& io, Link& link, Fetcher& fetcher)
      : io_(io), link_(link), fetcher_(fetcher), timer_(io) {}

  // Whether the guesses are sure to be right at this moment. If not, their like soon may be.
  // For any thread.
  bool covers(std::span<const Guess> guesses);

 private:
  // Of an inode that has changed since it was leased.
  struct Breach {
    Time held_writer_at = 0;
    bool is_isolated = false;
  };

  bool covers(const Guess& guess) const;
  bool is_worth_asking(Time now);
  void ask();
  void add_with_neighbours(Ino ino, RenewLeases& question);
  void add(const Inode& inode, RenewLeases& question);
  void hear(const RenewLeases& question, const LeaseRenewal& answer, Time asked_at);

  asio::io_context& io_;
  Link& link_;
  Fetcher& fetcher_;
  asio::steady_timer timer_;
  absl::flat_hash_set<Ino> listing_;  // folders whose names are on their way

  std::mutex mutex_;  // for the rest
  absl::flat_hash_map<Ino, Version> leased_;
  absl::flat_hash_map<Ino, Breach> breaches_;
  Time until_ = 0;
  absl::flat_hash_set<Ino> wanted_;
  bool asking_ = false;
  Time last_call_ = 0, counted_since_ = 0;
  uint32_t calls_ = 0;
};

}  // namespace ahead::client
