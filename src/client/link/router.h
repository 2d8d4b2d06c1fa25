// Sends each question and batch to the volume that it is about, over a Link for each volume that
// has been used. To the rest of the client, the share is one tree. See docs/internals/volumes.md.
#pragma once

#include <set>

#include "client/link/batch_router.h"
#include "client/link/link.h"
#include "client/link/listed_handles.h"
#include "wire/protocol/status.h"

namespace ahead::client {

// Lives on one io_context's thread, and is destroyed only once that has stopped.
class Router {
 public:
  // Every link gets these options. A question that names no inode goes to `options.volume`.
  Router(asio::io_context& io, Link::Options options);

  // It is made at first use, and lasts as long as the router.
  Link& link(VolumeId volume);

  // Makes its link now, unless there are many already. That takes four round trips, which a build
  // would otherwise wait for when it first starts a tool from there.
  void expect_use_of(VolumeId volume) {
    if (links_.size() < kMostIdleLinks) link(volume);
  }

  void note_use_of(VolumeId volume) {
    if (const auto found = links_.find(volume); found != links_.end()) found->second.note_use();
  }
  // Whether the client's numbers must fit in the later volumes: see fs/volume.h.
  bool uses_later_volumes() const { return is_later(links_.rbegin()->first); }

  // These are as in Link. A question about inodes of several volumes is split, and is answered as
  // one would be. A FetchPath carries on into the volumes on its way.
  void ask(Request::Question question, Lane lane, Session::OnReply on_reply);
  std::shared_ptr<const Batch> submit(Batch batch, Session::OnJudgement done,
                                      Deduplication deduplication = {}) {
    return batches_.submit(std::move(batch), std::move(done), std::move(deduplication));
  }
  void end_stream(StreamId stream) { batches_.end_stream(stream); }
  bool has_open_batches(StreamId stream) const { return batches_.has_open_batches(stream); }
  // These five are as in BatchRouter.
  void aim(StreamId stream, VolumeId volume) {
    if (links_.contains(volume)) batches_.aim(stream, volume);
  }
  void skip_forgotten(StreamId stream) { batches_.skip_forgotten(stream); }
  bool may_give_back(StreamId stream) const {
    return batches_.may_give_back(stream, volumes_down_alone());
  }
  void give_back(StreamId stream) { batches_.give_back(stream, volumes_down_alone()); }
  std::set<VolumeId> volumes_locked_by(StreamId stream) const {
    return batches_.volumes_locked_by(stream);
  }
  // The number must be of a lease that this router has asked for.
  uint64_t signature_of_lease(uint64_t number) const {
    return lease_signatures_.at(number - number % kLeaseInos);
  }
  void keep_open(const std::vector<Ino>& inos);
  void stop(const Error& why);

  std::map<VolumeId, LogPoints> seen() const;
  const Promotion& promotion() const { return promotion_; }
  SiteNumber site() const { return promotion_.site; }
  std::vector<StandbyProgress> standby_progress() const;

  // Over all the links. A volume that is down is no trouble while nothing waits for it.
  std::string trouble() const;
  // With a volume that one of the stream's batches waits for.
  std::string trouble_of(StreamId stream) const;
  std::string trouble_with(VolumeId volume) const;
  std::set<VolumeId> volumes_down() const;
  bool are_all_down() const {
    return volumes_down().size() + sum(&Link::is_resting) == links_.size();
  }
  // Those in which a batch of such a stream waits for another volume.
  std::set<VolumeId> volumes_at_impasse(const std::function<bool(StreamId)>& counts) const;
  // Those that are down, provided that another is not.
  std::vector<VolumeId> volumes_down_alone() const;
  Error failure() const;  // why work last failed; its code is 0 if none has
  bool is_out_of_reach() const { return sum(&Link::is_out_of_reach) > 0; }  // any volume
  uint64_t bytes_sent() const { return sum(&Link::bytes_sent); }
  uint64_t bytes_received() const { return sum(&Link::bytes_received); }
  size_t open_batches() const;
  size_t open_requests() const;

  // They are presented where the cache has none, for as long as any caller keeps the result.
  std::shared_ptr<ListedHandles> listed_handles();

 private:
  static constexpr size_t kMostIdleLinks = 8;
  // One `ls -l` of a folder of volumes must not keep them all awake.
  static constexpr size_t kMostConnectedLinks = 64;

  // The name of a volume's root, as this client was told it.
  struct Junction {
    SignedHandle handle;
    Ino folder{};
  };

  uint64_t sum(const auto& count_of) const {
    uint64_t total = 0;
    for (const auto& [volume, link] : links_) total += std::invoke(count_of, link);
    return total;
  }
  void follow_path(FetchPath path, Lane lane, Session::OnReply on_reply);
  void ask_each(std::map<VolumeId, Request::Question> parts, Lane lane, Session::OnReply on_reply);
  std::vector<SignedHandle> handles_for(Ino ino) const;

  // Gives the batch to that volume's link, with the leases that its numbers need there.
  std::shared_ptr<const Batch> submit_to(VolumeId volume, Batch batch, Session::OnJudgement done,
                                         Deduplication deduplication);
  void add_seen(VolumeId home, Batch& batch) const;

  BatchRouter::Volumes links_for_batches();
  // This client may reach two groups that cannot reach each other, so that no link has any trouble.
  Status note_unreachable(StreamId stream, std::optional<VolumeId> volume);
  std::vector<std::string> known_servers() const;
  bool may_rest(VolumeId volume, bool is_asked, Clock::duration idle) const;
  void follow_promotion(const Promotion& promotion);

  asio::io_context& io_;
  Link::Options options_;
  Promotion promotion_;  // of the latest site that it has heard of
  bool has_lost_with_site_ = false;
  std::map<VolumeId, Link> links_;
  std::optional<Error> stopped_;
  std::map<Ino, Junction> junctions_;  // by the volume's root
  std::weak_ptr<ListedHandles> listed_handles_;
  std::map<uint64_t, uint64_t> lease_signatures_;  // by the lease's first number
  struct Impasse {
    Clock::time_point since;
    std::string trouble;  // empty until it has happened twice
  };
  std::map<StreamId, Impasse> impasses_;
  BatchRouter batches_{links_for_batches()};
};

}  // namespace ahead::client
