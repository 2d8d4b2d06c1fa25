#pragma once

#include "base/clock.h"
#include "client/link/router.h"
#include "fs/batch_cost.h"
#include "wire/protocol/steps.h"

namespace ahead::client {

// For tools that speak to the servers without a cache or a mount. Its calls block, on one thread.
class DirectLink {
 public:
  // Gives up after `patience` without an answer, now or later. Questions that name no inode go to
  // `volume`, and welcome() is its.
  static Result<std::unique_ptr<DirectLink>> connect(std::shared_ptr<Tls> tls,
                                                     std::vector<std::string> servers,
                                                     Clock::duration patience,
                                                     VolumeId volume = VolumeId::root);
  ~DirectLink();

  const Welcome& welcome() const { return welcome_; }

  // `take` gets each Reply. If the connection is lost, the answer starts again: `restart` says so.
  Status ask(Request::Question question, const std::function<Status(Reply, bool restart)>& take);
  // For a question with a short answer.
  Result<Reply> ask(Request::Question question);
  // The first of kLeaseInos numbers.
  Result<Ino> lease();

  // Mutations are sent in order without waiting. Once one is refused, every call fails.
  // `file` is as for BatchCost::add_for().
  Status make(const Mutation& mutation, const Inode& file = {});
  // These are the parts of make(), for a caller that chooses which mutations pass together.
  void add(const Mutation& mutation, const Inode& file = {}) {
    steps_.add(mutation);
    cost_.add_for(file, mutation);
  }
  void require(const Guess& guess) { steps_.add(guess); }
  bool batch_is_full() const { return steps_.size() >= kBatchTargetBytes || cost_.is_full(); }
  Status send_batch();
  // Waits until they are all saved.
  Status save();

 private:
  DirectLink() = default;

  asio::io_context io_{1};
  std::optional<Router> link_;
  VolumeId volume_{};
  Welcome welcome_;
  uint64_t welcomes_ = 0;
  std::optional<StreamId> stream_;
  uint64_t batches_ = 0;
  StepWriter steps_;
  BatchCost cost_;
  Status refused_;
};

}  // namespace ahead::client
