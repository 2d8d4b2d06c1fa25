// What any server does for a client, the sequencer or not: fetches, and the change stream.
#include <asio/steady_timer.hpp>

#include "server/frontend/auditing.h"
#include "server/frontend/connection_handler.h"

namespace ahead::server {
namespace {

constexpr std::chrono::milliseconds kStuckRead(1000);
// Beyond the first, on all their connections, each of a user's may watch only the second.
constexpr size_t kMostWatchesOfUser = 2'000'000, kSureWatches = 1000;

}  // namespace

void ConnectionHandler::once_current(std::function<void(ConnectionHandler&)> call) {
  services_.log.catch_up([self = weak_from_this(), call = std::move(call)](bool current) mutable {
    if (!current)
      call = [](ConnectionHandler& handler) { handler.refuse("this server is behind"); };
    later(self, [call = std::move(call)](ConnectionHandler& handler) {
      if (handler.services_.standing().is_frozen) return handler.refuse(kVolumeIsMoving);
      call(handler);
    });
  });
}

void ConnectionHandler::queue_fetch(Request request, Ticket ticket) {
  services_.counters.requests++;
  std::list<Job>& jobs = jobs_[request.bulk].all;
  const JobRef job = jobs.insert(jobs.end(), {std::move(request), std::move(ticket)});
  once_current([job](ConnectionHandler& self) {
    job->ready = true;
    self.run_fetches();
  });
}

// Like an export, it first tells the sequencer that it reads everything, and so waits for whatever
// has been judged. That is done here, since a backup's credentials may report no reads.
void ConnectionHandler::queue_live_backup(Request request, Ticket ticket) {
  const PastRead read{root_of(services_.config.volume), std::string(ReportReads::kWholeTree),
                      ReportReads::kNow};
  Work report{caller_, Request{request.id, ReportReads{{read}}}};
  report.respond = [weak = weak_from_this(), request = std::move(request),
                    ticket = std::move(ticket)](const ToClient&) {
    later(weak, [request, ticket](ConnectionHandler& self) { self.queue_fetch(request, ticket); });
  };
  services_.log.confirm(sequencer_->epoch(),
                        [sequencer = sequencer_, report = std::move(report)]() mutable {
                          sequencer->submit(std::move(report));
                        });
}

void ConnectionHandler::run_fetches() {
  if (must_read_first()) return;
  for (const bool bulk : {false, true}) {
    Jobs& jobs = jobs_[bulk];
    if (connection_->queued_bytes() >= (bulk ? 1 : 4) * kSendBacklogBytes) return;
    for (JobRef job = jobs.all.begin(); job != jobs.all.end(); ++job) {
      if (jobs.running >= (is_over_answer_budget() ? 1 : kMaxFetchesAtOnce)) break;
      if (!std::exchange(job->ready, false)) continue;
      jobs.running++;
      job->with_readers_since = Clock::now();
      watch_fetches();
      services_.readers.run(caller_->user.uid,
                            [self = shared_from_this(), job] { self->read_reply(job); });
    }
  }
}

// A client leaves a second connection that is silent. But changes, and answers that need no disk,
// would hide from it that this server's disk has hung. The sequencer resigns instead.
void ConnectionHandler::watch_fetches() {
  if (sequencer_ || std::exchange(watching_fetches_, true)) return;
  const auto timer = std::make_shared<asio::steady_timer>(connection_->io(), kStuckRead / 4);
  timer->async_wait([timer, weak = weak_from_this()](std::error_code) {
    const auto self = weak.lock();
    if (!self || self->closed_ || self->sequencer_) return;
    const auto is_stuck = [then = Clock::now() - kStuckRead](const Job& job) {
      return job.with_readers_since && *job.with_readers_since < then;
    };
    for (const Jobs& jobs : self->jobs_) {
      if (std::ranges::any_of(jobs.all, is_stuck)) return self->refuse("this server is behind");
    }
    self->watching_fetches_ = false;
    if (self->jobs_[0].running + self->jobs_[1].running > 0) self->watch_fetches();
  });
}

// A pin keeps all that anybody removes, so its end cannot wait for a client that may be paused.
void ConnectionHandler::watch_pins() {
  if (!duplicates_.has_pins() || std::exchange(watching_pins_, true)) return;
  const auto timer =
      std::make_shared<asio::steady_timer>(connection_->io(), std::chrono::seconds(1));
  timer->async_wait([timer, weak = weak_from_this()](std::error_code) {
    const auto self = weak.lock();
    if (!self) return;
    self->duplicates_.expire(Clock::now());
    self->watching_pins_ = false;
    self->watch_pins();
  });
}

// So does an unfinished answer. A client that wakes asks again, whereas a backup would begin anew.
void ConnectionHandler::watch_downloads() {
  if (caller_->backs_up || caller_->is_server || std::exchange(watching_downloads_, true)) return;
  const auto timer = std::make_shared<asio::steady_timer>(
      connection_->io(), std::chrono::seconds(kPinnedOriginSeconds) / 2);
  timer->async_wait([timer, weak = weak_from_this(), began = Clock::now(),
                     sent = connection_->bytes_sent()](std::error_code) {
    const auto self = weak.lock();
    if (!self || self->closed_) return;
    self->watching_downloads_ = false;
    if (self->jobs_[0].all.empty() && self->jobs_[1].all.empty()) return;
    const bool is_silent =
        self->connection_->last_heard() < began && self->connection_->bytes_sent() == sent;
    if (is_silent && self->services_.store.packs().retired_bytes() > 0) return self->close();
    self->watch_downloads();
  });
}

// On a reader's thread.
void ConnectionHandler::read_reply(JobRef job) {
  if (closed_) return;
  // The user may have gone over budget while this was in line, with thousands of others.
  if (must_read_first()) {
    return later(weak_from_this(), [job](ConnectionHandler& self) {
      self.jobs_[job->request.bulk].running--;
      job->with_readers_since.reset();
      job->ready = true;
      self.run_fetches();
    });
  }
  const Request& request = job->request;
  const Clock::time_point began = Clock::now();
  if (!job->answer) {
    job->answer = begin_answer(services_.store, caller_->backs_up ? Identity{} : caller_->user,
                               *caller_->handles, request);
  }
  Reply reply = job->answer();
  if (!services_.store.latest().sound()) return close();
  if (reply.space && !services_.log.has_room()) reply.space->free_bytes = 0;
  reply.id = request.id;
  reply.point = services_.store.point();
  audit_answer(*connection_, reply);
  const bool more = reply.more, bulk = request.bulk;
  std::vector<Ino> folders = folders_told(reply);
  std::string bytes = encode(ToClient{std::move(reply)});
  read_time_ += (Clock::now() - began).count();
  services_.counters.reply_bytes += bytes.size();
  send(std::move(bytes), bulk ? Lane::bulk : Lane::urgent);

  later(weak_from_this(), [=, folders = std::move(folders)](ConnectionHandler& self) {
    self.watch(folders);
    self.jobs_[bulk].running--;
    job->with_readers_since.reset();
    if (more) {
      job->ready = true;
      self.watch_downloads();
    } else {
      self.jobs_[bulk].all.erase(job);
    }
    self.run_fetches();
  });
}

void ConnectionHandler::subscribe(const Subscribe& wish, Ticket ticket) {
  subscribed_ = true;
  once_current([wish, ticket](ConnectionHandler& self) {
    const auto share = self.services_.store.latest().get(share_key());
    if (!share || share->cluster != wish.cluster) return self.refuse("this is another share");
    if (!self.subscribed_) return;
    self.begin_stream(wish.session);
    self.send(encode(ToClient{Changes{}}));
  });
}

void ConnectionHandler::begin_stream(SessionId session) {
  if (watcher_) return;
  subscribed_ = true;
  watcher_.reset(new ChangeStream::Watcher{connection_, session, caller_->handles, caller_->user,
                                           memory_->watches()});
  watcher_->offer = [weak = weak_from_this()](const Message& news) {
    const auto self = weak.lock();
    if (!self || self->must_read_first()) return false;
    self->send(news);
    return true;
  };
  watched_.insert(root_of(services_.config.volume));
  services_.changes.watch(watcher_, {watched_.begin(), watched_.end()});
}

void ConnectionHandler::end_stream() {
  if (watcher_) services_.changes.forget(std::exchange(watcher_, {}));
  subscribed_ = false;
  watched_ = {};
}

void ConnectionHandler::watch(const std::vector<Ino>& folders) {
  if (!subscribed_) return;
  const size_t most = memory_->watches()->all < kMostWatchesOfUser ? kMaxWatches : kSureWatches;
  std::vector<Ino> added;
  bool has_told = false;
  for (const Ino folder : folders) {
    if (watched_.contains(folder)) continue;
    // At the limit it starts afresh, and the folders in use are soon watched again.
    if (watched_.size() >= most) {
      if (watcher_) services_.changes.forget(watcher_);
      // The client expects this only at kMaxWatches.
      if (watched_.size() < kMaxWatches && !std::exchange(has_told, true))
        send(encode(ToClient{Changes{.missed = true}}));
      watched_ = {};
      added.clear();
    }
    watched_.insert(folder);
    added.push_back(folder);
  }
  if (watcher_ && !added.empty()) services_.changes.watch(watcher_, std::move(added));
}

}  // namespace ahead::server
