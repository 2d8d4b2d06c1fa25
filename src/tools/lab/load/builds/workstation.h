#pragma once

#include <asio/steady_timer.hpp>

#include "client/link/stamping.h"
#include "tools/lab/load/builds/project.h"
#include "tools/lab/load/simulated_client.h"

namespace ahead::tools::lab {

// A client that checks out a workspace of its own, and then builds in it again and again, with no
// read leases. It knows what every verdict and fetch must be.
class Workstation final : public SimulatedClient, client::KnownFolders {
 public:
  Workstation(WorkerContext& context, Dialer dialer, const Sources& home, const Project& project);

  // It begins part of the way through a build's time, so that the clients are out of step.
  void start(Clock::time_point start);
  // Once all is confirmed: reads back its last output, and counts itself finished.
  void verify();
  uint64_t batches_confirmed() const { return confirmed_; }

 private:
  struct Known {
    static Known of(const Inode& inode);
    uint32_t version = 0, access = 0, content = 0;
  };
  // What must hold of a batch's verdict.
  struct Sent {
    size_t index = 0;
    std::vector<std::pair<uint32_t, Version>> header_guesses;  // by step
    std::optional<uint32_t> stale_step;                        // one that is sure to be wrong
  };

  void prepare() override;
  void watch(client::Link& link) override;
  void hear(const Changes& changes) override;

  std::optional<Listed> listing(Ino folder) const override;
  bool has_name(Ino folder, std::string_view name, Ino leads_to) const override;
  bool for_each_file(Ino folder, const std::function<void(const Inode&)>& visit) const override;
  Ino home_of(Ino file) const override;

  std::optional<Subject> source_at(Ino ino) const;  // empty for an output
  const TreeShape& shape_of(Subject source) const;
  Ino ino_of(Subject subject) const;
  Subject folder_of(Subject subject) const;
  std::string_view name_of(Subject subject) const;
  const Known& known(Subject subject) const;
  std::string content_of(uint32_t output) const;
  void learn(const Inode& inode);

  void begin(BuildScript::Kind kind, Clock::time_point start);
  void begin_another(Clock::time_point start);
  void advance();
  void send(size_t index);
  Guess guess_for(const ScriptStep& step) const;
  void check_failure(const Sent& sent, const Judgement& judgement);
  void check_pass(const Sent& sent, const Judgement& judgement);
  void tell_of_closes();
  void fetch_next_block();
  void check_fetched(const Reply& reply, uint64_t& files);

  const Project& project_;
  const Project::Volume& volume_;
  asio::steady_timer timer_;
  Ino top_{};
  std::string top_name_;
  std::vector<Known> own_, shared_;
  RemoteClock clock_;
  Time last_time_ = 0;
  Clock::time_point end_;
  uint64_t confirmed_ = 0;

  // The present build.
  BuildScript::Kind kind_{};
  const BuildScript* script_ = nullptr;
  Ino out_{};
  std::string out_name_;
  Clock::time_point began_;
  std::vector<Clock::time_point> due_;  // of the batches that have fallen due
  size_t next_ = 0, passed_ = 0;
  size_t first_never_sent_ = 0;
  uint64_t attempt_ = 0;  // rises with each failure, which the batches behind it share
  bool was_late_ = false;
  std::vector<uint32_t> unfetched_;  // blocks, if its cache was empty
  size_t fetching_ = 0;
  std::vector<ClosedFile> closed_;
  Clock::time_point told_of_closes_;
  std::optional<std::pair<Ino, Hash>> last_output_;
};

// A colleague who rewrites a shared header at each call.
class HeaderEditor final : public SimulatedClient {
 public:
  HeaderEditor(WorkerContext& context, Dialer dialer, const Sources& home, const Project& project)
      : SimulatedClient(context, std::move(dialer), home),
        volume_(project.volumes.at(home.volume())) {}

  void edit();

 private:
  void prepare() override { context_.statistics.ready++; }

  const Project::Volume& volume_;
};

}  // namespace ahead::tools::lab
