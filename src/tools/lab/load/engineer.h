// A client that does what people do between builds: short commands that only read, and now and then
// an edit. It is what read leases are for, and what they cost: see journal/read-leases.md.
//
// Sharing is uneven. Each engineer has a folder of their own, and uses a few of the shared ones,
// which are chosen by Zipf's law: everybody has the most popular.
#pragma once

#include "client/link/lease_holder.h"
#include "tools/lab/load/simulated_client.h"

namespace ahead::tools::lab {

// The files that engineers read and edit, and the latest version of each that is known to be saved.
struct Library {
  static constexpr uint64_t kSharedFolders = 600;

  Library(Sources made, uint64_t files) : sources(std::move(made)), saved(files) {}

  const Sources sources;
  std::vector<std::atomic<Version>> saved;
};

class Engineer final : client::LeaseHolder::Driver {
 public:
  Engineer(WorkerContext& context, Library& library, uint64_t number, Dialer dialer);

  // One command, which looks at some files. Without a lease it guesses them, as a job does.
  void read(Clock::time_point due);
  void edit(Clock::time_point due);
  void stop() { link_.stop({ECANCELED, "finished"}); }

 private:
  struct Look {
    uint64_t file = 0;
    Version at_least = 0;  // what had been saved when the command began
  };

  Time now() const override;
  void send(KeepLeases message) override { link_.tell(std::move(message)); }
  void ask(FetchVersions question, client::Session::OnReply on_reply) override;
  void publish(const InodeVersions& versions) override;
  void withdraw(Ino ino) override { leased_.erase(ino); }
  void extend(Time until) override;

  Status welcomed(const Welcome& welcome);
  uint64_t shared_folder();
  Version known_version(Ino ino) const;
  void learn(std::span<const Inode> inodes);
  void guess(std::vector<Look> looks, Clock::time_point due);
  void check(const Look& look, Version seen);
  void submit(StepWriter steps, std::function<void(const Judgement&)> judged);

  WorkerContext& context_;
  Library& library_;
  const uint64_t own_folder_;
  std::vector<uint64_t> shared_folders_;
  client::LeaseHolder holder_{*this};
  client::Link link_;
  asio::steady_timer renewal_;
  std::vector<StreamId> idle_streams_;
  uint64_t next_number_ = 0, last_batch_ = 0;

  absl::flat_hash_map<Ino, Version> known_;  // those that have changed
  absl::flat_hash_set<Ino> leased_;
  absl::flat_hash_map<Ino, Time> asked_at_;
  Time last_use_ = 0;
};

}  // namespace ahead::tools::lab
