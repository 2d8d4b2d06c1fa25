#include "client/link/direct_link.h"

#include <asio/post.hpp>

#include "base/clock.h"
#include "base/log.h"

namespace ahead::client {
namespace {

constexpr size_t kOpenBatches = 16;

}  // namespace

Result<std::unique_ptr<DirectLink>> DirectLink::connect(std::shared_ptr<Tls> tls,
                                                        std::vector<std::string> servers,
                                                        Clock::duration patience, VolumeId volume) {
  std::unique_ptr<DirectLink> direct(new DirectLink);
  direct->volume_ = volume;
  const auto on_welcome = [self = direct.get()](const Welcome& welcome) -> Status {
    if (volume_of(welcome.root.ino) != self->volume_) return {};
    // A volume takes the share's id when it gets its root.
    if (self->welcomes_++ > 0 && self->welcome_.root.is_folder() &&
        welcome.cluster != self->welcome_.cluster) {
      return Error{EIO, "the servers now hold another share"};
    }
    self->welcome_ = welcome;
    return {};
  };
  direct->link_.emplace(direct->io_, Link::Options{.tls = std::move(tls),
                                                   .servers = std::move(servers),
                                                   .patience = patience,
                                                   .on_welcome = on_welcome,
                                                   .on_changes = [](Changes) {},
                                                   .spreads = false,
                                                   .volume = volume});
  AHEAD_TRY(direct->ask(FetchSpace{}));
  return direct;
}

DirectLink::~DirectLink() {
  if (stream_) link_->end_stream(*stream_);
  io_.poll();
  link_->stop({ECANCELED, "finished"});
  io_.poll();
}

Status DirectLink::ask(Request::Question question,
                       const std::function<Status(Reply, bool restart)>& take) {
  bool ended = false;
  Status outcome;
  link_->ask(std::move(question), Lane::bulk, [&, begun = uint64_t{0}](Reply reply) mutable {
    ended = !reply.more;
    if (!outcome) return;
    if (reply.error == EIO && link_->failure().code != 0) {
      outcome = link_->failure();
      return;
    }
    if (reply.error) {
      outcome = Error{reply.error, std::strerror(reply.error)};
      return;
    }
    const bool restart = begun != 0 && begun != welcomes_;
    begun = welcomes_;
    outcome = take(std::move(reply), restart);
    if (!outcome) asio::post(io_, [this, why = outcome.error()] { link_->stop(why); });
  });
  while (!ended) io_.run_one();
  return outcome;
}

Result<Reply> DirectLink::ask(Request::Question question) {
  Reply last;
  AHEAD_TRY(ask(std::move(question), [&](Reply reply, bool) {
    last = std::move(reply);
    return Status();
  }));
  return last;
}

Result<Ino> DirectLink::lease() {
  const auto reply = ask(LeaseInos{});
  AHEAD_TRY(reply);
  return reply->lease.value_or(Ino::none);
}

Status DirectLink::make(const Mutation& mutation, const Inode& file) {
  add(mutation, file);
  return batch_is_full() ? send_batch() : refused_;
}

Status DirectLink::save() {
  if (steps_.count() > 0) AHEAD_TRY(send_batch());
  while (link_->open_batches() > 0) io_.run_one();
  return refused_;
}

Status DirectLink::send_batch() {
  if (!stream_) {
    const auto first = lease();
    AHEAD_TRY(first);
    stream_ = StreamId{static_cast<uint64_t>(*first)};
  }
  batches_++;
  cost_.begin_next_batch();
  link_->submit({*stream_, batches_, batches_ - 1, std::exchange(steps_, {}).finish()},
                [this](const Batch&, Result<Judgement> judged) {
                  if (!refused_) return;
                  if (!judged) {
                    refused_ = judged.error();
                    return;
                  }
                  for (const Conflict& conflict : judged->verdict.conflicts) {
                    refused_ = Error{conflict.error, concat("the servers refused a change: ",
                                                            std::strerror(conflict.error))};
                  }
                });
  io_.poll();
  while (link_->open_batches() >= kOpenBatches) io_.run_one();
  return refused_;
}

}  // namespace ahead::client
