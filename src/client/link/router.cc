#include "client/link/router.h"

#include <asio/post.hpp>

#include "base/log.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

// The inode whose volume answers a question that is not split, if it names one.
std::optional<Ino> subject_of(const Request::Question& question) {
  const auto subject = []<class Question>(const Question& asked) -> std::optional<Ino> {
    if constexpr (requires { Ino{asked.ino}; }) {
      return asked.ino;
    } else if constexpr (requires { Ino{asked.folder}; }) {
      return asked.folder;
    } else if constexpr (requires { Ino{asked.root}; }) {
      return asked.root;
    } else if constexpr (std::is_same_v<Question, FetchSpace>) {
      if (asked.in != Ino::none) return asked.in;
    } else if constexpr (std::is_same_v<Question, LeaseInos>) {
      return Ino::root;
    }
    return std::nullopt;
  };
  return std::visit(subject, question);
}

// The same question for each volume, with only that volume's items in its list.
template <class Question, class Item>
std::map<VolumeId, Request::Question> split(Question question, std::vector<Item> Question::*list,
                                            const auto& ino_of) {
  std::map<VolumeId, Request::Question> parts;
  for (Item& item : std::exchange(question.*list, {})) {
    const auto part = parts.try_emplace(volume_of(std::invoke(ino_of, item)), question).first;
    (std::get<Question>(part->second).*list).push_back(std::move(item));
  }
  return parts;
}

// Empty unless it is a question with a list.
std::map<VolumeId, Request::Question> split(const Request::Question& question) {
  if (const auto* inodes = std::get_if<FetchInodes>(&question)) {
    return split(*inodes, &FetchInodes::inos, std::identity());
  }
  if (const auto* report = std::get_if<ReportReads>(&question)) {
    return split(*report, &ReportReads::reads, &PastRead::ino);
  }
  const auto* tree = std::get_if<FetchTree>(&question);
  if (!tree) return {};
  auto parts = split(*tree, &FetchTree::folders, std::identity());
  for (auto& [volume, part] : parts) std::get<FetchTree>(part).budget /= parts.size();
  return parts;
}

}  // namespace

Router::Router(asio::io_context& io, Link::Options options)
    : io_(io), options_(std::move(options)) {
  options_.session = link(options_.volume).session_id();
}

Link& Router::link(VolumeId volume) {
  if (const auto found = links_.find(volume); found != links_.end()) return found->second;
  Link::Options options = options_;
  options.volume = volume;
  options.servers = known_servers();
  options.is_first = links_.empty();
  options.handles_for = std::bind_front(&Router::handles_for, this);
  if (const auto root = links_.find(VolumeId::root); root != links_.end()) {
    options.share_timing = &root->second.timing();
    options.members = root->second.members();  // they know where the volume is
  }
  // Batches for any volume may carry guesses about that one.
  options.on_gone_back = std::bind_front(&Router::stop, this);
  options.promotion = &promotion_;
  options.may_rest = std::bind_front(&Router::may_rest, this);
  options.on_promotion = std::bind_front(&Router::follow_promotion, this);
  Link& made = links_.try_emplace(volume, io_, std::move(options)).first->second;
  if (stopped_) made.stop(*stopped_);
  if (has_lost_with_site_) made.leave_site(true);
  return made;
}

// Locks last only while the sequencer hears from the client.
bool Router::may_rest(VolumeId volume, bool is_asked, Clock::duration idle) const {
  const auto are_too_many = [this] {
    return links_.size() > kMostConnectedLinks && sum(&Link::is_connected) > kMostConnectedLinks;
  };
  return volume != options_.volume && volume != VolumeId::root && (is_asked || are_too_many()) &&
         !batches_.has_work_in(volume) && options_.may_rest(volume, is_asked, idle);
}

// All the configured ones may have been replaced since this client started, or be down.
std::vector<std::string> Router::known_servers() const {
  std::vector<std::string> servers = options_.servers;
  const auto add = [&](const std::string& found) {
    // The new link needs room for those that it may be sent on to.
    if (!found.empty() && servers.size() < kMaxKnownServers / 2 &&
        std::ranges::count(servers, found) == 0)
      servers.push_back(found);
  };
  for (const auto& [volume, link] : links_) add(link.sequencer());
  for (const auto& [volume, link] : links_) std::ranges::for_each(link.servers(), add);
  return servers;
}

void Router::ask(Request::Question question, Lane lane, Session::OnReply on_reply) {
  if (auto* path = std::get_if<FetchPath>(&question)) {
    return follow_path(std::move(*path), lane, std::move(on_reply));
  }
  if (auto parts = split(question); !parts.empty()) {
    return ask_each(std::move(parts), lane, std::move(on_reply));
  }
  if (std::holds_alternative<LeaseInos>(question)) {
    on_reply = [this, on_reply = std::move(on_reply)](Reply reply) {
      if (reply.lease) lease_signatures_[uint64_t(*reply.lease)] = reply.lease_signature;
      on_reply(std::move(reply));
    };
  }
  const std::optional<Ino> subject = subject_of(question);
  link(subject ? volume_of(*subject) : options_.volume)
      .ask(std::move(question), lane, std::move(on_reply));
}

void Router::follow_path(FetchPath path, Lane lane, Session::OnReply on_reply) {
  Link& first = link(volume_of(path.folder));
  first.ask(path, lane, [this, path, lane, on_reply = std::move(on_reply)](Reply reply) {
    const size_t passed = reply.facts.names.size();
    if (!reply.junction || reply.more || passed == 0 || passed > path.names.size()) {
      return on_reply(std::move(reply));
    }
    const Ino root = reply.junction->ino;
    junctions_[root] = {*reply.junction, reply.facts.names.back().folder};
    reply.more = true;
    on_reply(std::move(reply));
    follow_path({root, {path.names.begin() + passed, path.names.end()}, path.content_up_to}, lane,
                on_reply);
  });
}

void Router::ask_each(std::map<VolumeId, Request::Question> parts, Lane lane,
                      Session::OnReply on_reply) {
  if (parts.size() == 1) {
    auto& [volume, question] = *parts.begin();
    return link(volume).ask(std::move(question), lane, std::move(on_reply));
  }
  struct Whole {
    Session::OnReply on_reply;
    size_t open = 0;
    bool found_some = false;
    Reply last;
  };
  const auto whole = std::make_shared<Whole>(std::move(on_reply), parts.size());
  const auto take = [whole](Reply reply) {
    const int error = std::exchange(reply.error, 0);
    if (!std::exchange(reply.more, true)) {
      whole->open--;
      whole->found_some |= error == 0;
      if (error != 0 && error != ESTALE) whole->last.error = error;
      std::ranges::copy(std::exchange(reply.unvisited, {}),
                        std::back_inserter(whole->last.unvisited));
    }
    whole->on_reply(std::move(reply));
    if (whole->open > 0) return;
    if (!whole->found_some && whole->last.error == 0) whole->last.error = ESTALE;
    whole->on_reply(std::move(whole->last));
  };
  for (auto& [volume, question] : parts) link(volume).ask(std::move(question), lane, take);
}

std::shared_ptr<ListedHandles> Router::listed_handles() {
  std::shared_ptr<ListedHandles> handles = listed_handles_.lock();
  if (!handles) listed_handles_ = handles = std::make_shared<ListedHandles>();
  return handles;
}

// The cache has no handles for a volume's root until it has that inode, and may need them to get
// it.
std::vector<SignedHandle> Router::handles_for(Ino ino) const {
  if (!options_.handles_for) return {};
  std::vector<SignedHandle> handles = options_.handles_for(ino);
  if (const auto listed = listed_handles_.lock(); listed && handles.empty() && !is_volume_root(ino))
    return listed->around(ino);
  const auto junction = junctions_.find(ino);
  if (!handles.empty() || junction == junctions_.end()) return handles;
  handles = options_.handles_for(junction->second.folder);
  handles.insert(handles.begin(), junction->second.handle);
  return handles;
}

BatchRouter::Volumes Router::links_for_batches() {
  return {
      .submit = std::bind_front(&Router::submit_to, this),
      .end_stream = [this](VolumeId volume, StreamId stream) { link(volume).end_stream(stream); },
      .await =
          [this](VolumeId volume, std::function<void(Status)> done) {
            link(volume).ask(FetchSpace{}, Lane::urgent,
                             [this, volume, done = std::move(done)](const Reply& reply) {
                               // Out of reach, note_unreachable() says when a stream has had
                               // enough.
                               done(reply.error == EIO && !link(volume).is_out_of_reach()
                                        ? Status(Error{EIO, link(volume).failure().message})
                                        : Status());
                             });
          },
      .note_unreachable = std::bind_front(&Router::note_unreachable, this),
      .has_sent_none =
          [this](VolumeId volume, StreamId stream) {
            return link(volume).session().has_sent_none(stream);
          },
      .withdraw = [this](VolumeId volume, StreamId stream) { link(volume).withdraw(stream); }};
}

Status Router::note_unreachable(StreamId stream, std::optional<VolumeId> volume) {
  const auto announce = [this] {
    if (options_.on_trouble) asio::post(io_, options_.on_trouble);
  };
  if (!volume) {
    if (impasses_.erase(stream) > 0) announce();
    return {};
  }
  const auto [at, is_new] = impasses_.try_emplace(stream, Impasse{Clock::now()});
  if (is_new) return announce(), Status();
  Impasse& impasse = at->second;
  if (impasse.trouble.empty()) {
    impasse.trouble =
        concat("the servers of another volume cannot reach those of volume ", uint32_t(*volume));
    announce();
  }
  if (options_.is_patient(stream)) return {};
  if (link(*volume).is_out_of_reach()) return link(*volume).failure();
  return Clock::now() - impasse.since < options_.patience ? Status() : Error{EIO, impasse.trouble};
}

std::shared_ptr<const Batch> Router::submit_to(VolumeId volume, Batch batch,
                                               Session::OnJudgement done,
                                               Deduplication deduplication) {
  const auto add_lease = [&](uint64_t number) {
    const auto lease = lease_signatures_.find(number - number % kLeaseInos);
    if (lease == lease_signatures_.end() ||
        std::ranges::count(batch.leases, lease->first, &SignedLease::first) > 0)
      return;
    batch.leases.push_back({lease->first, lease->second});
  };
  if (volume != VolumeId::root) {
    add_lease(static_cast<uint64_t>(batch.stream));
    for (StepReader reader(batch.steps); const Step* step = reader.next();) {
      const auto* mutation = std::get_if<Mutation>(step);
      if (mutation && mutation->verb == Verb::create)
        add_lease(number_within_volume(mutation->ino));
    }
  }
  add_seen(volume, batch);
  auto judged = [this, done = std::move(done)](const Batch& sent, Result<Judgement> judgement) {
    if (judgement) {
      for (const auto& [other, point] : judgement->foreign_points) link(other).note_seen(point);
    }
    done(sent, std::move(judgement));
  };
  return link(volume).submit(std::move(batch), std::move(judged), std::move(deduplication));
}

// The link to that volume would find out that it has gone back in time, but may be unable to
// connect.
void Router::add_seen(VolumeId home, Batch& batch) const {
  batch.seen.clear();
  if (links_.size() < 2) return;
  std::set<VolumeId> others;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* guess = std::get_if<Guess>(step);
    if (guess && volume_of(*guess) != home) others.insert(volume_of(*guess));
  }
  for (const VolumeId volume : others) {
    const auto link = links_.find(volume);
    if (link == links_.end()) continue;
    for (const LogPoint& point : link->second.seen()) batch.seen.push_back({volume, point});
  }
}

void Router::keep_open(const std::vector<Ino>& inos) {
  std::map<VolumeId, std::vector<Ino>> parts;
  for (const Ino ino : inos) parts[volume_of(ino)].push_back(ino);
  for (auto& [volume, part] : parts) link(volume).keep_open(std::move(part));
}

void Router::stop(const Error& why) {
  stopped_ = why;
  for (auto& [volume, link] : links_) link.stop(why);
}

// A batch for one volume may follow from what the client has seen in another. So all the volumes
// are judged at once, before any link greets the new site. A client that has yet to be welcomed has
// told nobody anything, and each Welcome will say what its cache must forget.
void Router::follow_promotion(const Promotion& promotion) {
  const bool is_next = promotion.site == std::exchange(promotion_, promotion).site + 1;
  if (sum(&Link::was_welcomed) == 0) return;
  for (auto& [volume, link] : links_) {
    if (std::ranges::count(promotion.emptied, volume) > 0) link.forget_seen_if_unused();
    for (const LogPoint& point : link.seen())
      has_lost_with_site_ |= !is_next || !promotion.has(volume, point.position);
  }
  log_warning("the standby has been promoted, and ",
              has_lost_with_site_ ? "lacks changes" : "has all", " that this client has seen");
  for (auto& [volume, link] : links_) link.leave_site(has_lost_with_site_);
  if (!has_lost_with_site_) return;
  if (options_.on_lost_with_site) return options_.on_lost_with_site(promotion);
  stop({EIO, "the standby has been promoted, and lacks changes that this client has seen"});
}

std::vector<StandbyProgress> Router::standby_progress() const {
  std::vector<StandbyProgress> all;
  for (const auto& [volume, link] : links_) {
    if (!link.was_welcomed()) continue;
    StandbyProgress& own = all.emplace_back(uint32_t(volume), 0, link.at_standby());
    for (const LogPoint& point : link.seen()) own.seen = std::max(own.seen, point.position);
  }
  return all;
}

std::map<VolumeId, LogPoints> Router::seen() const {
  std::map<VolumeId, LogPoints> all;
  for (const auto& [volume, link] : links_) all[volume] = link.seen();
  return all;
}

std::string Router::trouble() const {
  for (const auto& [volume, link] : links_) {
    if (!link.trouble().empty() && link.session().waiting()) return link.trouble();
  }
  for (const auto& [stream, impasse] : impasses_) {
    if (!impasse.trouble.empty()) return impasse.trouble;
  }
  const bool is_busy = open_batches() + open_requests() > 0;
  return is_busy && links_.size() > 1 ? "" : links_.at(options_.volume).trouble();
}

std::string Router::trouble_of(StreamId stream) const {
  for (const VolumeId volume : batches_.volumes_awaited_by(stream)) {
    if (std::string trouble = trouble_with(volume); !trouble.empty()) return trouble;
  }
  const auto impasse = impasses_.find(stream);
  return impasse == impasses_.end() ? "" : impasse->second.trouble;
}

std::string Router::trouble_with(VolumeId volume) const {
  const auto link = links_.find(volume);
  return link == links_.end() ? "" : link->second.trouble();
}

std::set<VolumeId> Router::volumes_down() const {
  std::set<VolumeId> down;
  for (const auto& [volume, link] : links_) {
    if (!link.trouble().empty()) down.insert(volume);
  }
  return down;
}

std::set<VolumeId> Router::volumes_at_impasse(const std::function<bool(StreamId)>& counts) const {
  std::set<VolumeId> volumes;
  for (const auto& [stream, impasse] : impasses_) {
    if (counts(stream) && !trouble_of(stream).empty())
      volumes.merge(batches_.volumes_awaited_by(stream));
  }
  return volumes;
}

std::vector<VolumeId> Router::volumes_down_alone() const {
  const std::set<VolumeId> down = are_all_down() ? std::set<VolumeId>() : volumes_down();
  return {down.begin(), down.end()};
}

Error Router::failure() const {
  Error why;
  for (const auto& [volume, link] : links_) {
    if (link.failure().code != 0 && (why.code == 0 || !link.is_connected())) why = link.failure();
  }
  return why;
}

size_t Router::open_batches() const {
  return sum([](const Link& link) { return link.session().open_batches(); });
}

size_t Router::open_requests() const {
  return sum([](const Link& link) { return link.session().open_requests(); });
}

}  // namespace ahead::client
