#include "server/cluster/peers/link.h"

#include <atomic>

namespace ahead::server::cluster {
namespace {

std::atomic<uint64_t> last_question = 0;

// A PeerReply that borrows its body, which may be megabytes.
struct ReplyView {
  uint64_t id = 0;
  int32_t error = 0;
  std::string_view body;

  AHEAD_FIELDS(id, error, body)
};

}  // namespace

Question::Question(const PeerRequest& request)
    : id(++last_question),
      message(Message::uncompressed(encode(PeerCall{.id = id, .request = request}))),
      lane(std::holds_alternative<PutBlob>(request) ? Lane::bulk : Lane::urgent) {}

void PeerLink::call(const Question& question, Done done) {
  send(question, [done = std::move(done)](const Result<Body>& body) {
    done(body ? Result(std::string(body->bytes())) : body.error());
  });
}

void PeerLink::send(const Question& question, std::function<void(Result<Body>)> done) {
  const size_t bytes = question.message.payload().size();
  std::unique_lock lock(mutex_);
  if (question.lane == Lane::bulk && open_bytes_ + bytes > kPeerBacklogBytes) {
    lock.unlock();
    return done(Error{EAGAIN, address_ + " is not keeping up"});
  }
  if (!connection_) {
    const auto self = shared_from_this();
    connection_ = dial(io_, tls_, address_,
                       {.on_open = [] {},
                        .on_message = std::bind_front(&PeerLink::on_message, self),
                        .on_drained = [] {},
                        .on_close = [self](Error why) { self->on_close(why); }});
  }
  AHEAD_CHECK(open_.emplace(question.id, Open{std::move(done), bytes}).second);
  open_bytes_ += bytes;
  connection_->send(question.message, question.lane);
}

void PeerLink::hang_up() {
  std::lock_guard lock(mutex_);
  if (connection_) connection_->close();
}

void PeerLink::on_message(std::string message) {
  const auto reply = decode<ReplyView>(message);
  std::unique_lock lock(mutex_);
  if (!reply || !open_.contains(reply->id)) return connection_->close();
  const Open answered = std::move(open_.extract(reply->id).mapped());
  open_bytes_ -= answered.bytes;
  lock.unlock();
  if (reply->error) return answered.done(Error{reply->error, std::string(reply->body)});
  const size_t from = reply->body.empty() ? 0 : reply->body.data() - message.data();
  answered.done(Body{std::move(message), from, reply->body.size()});
}

void PeerLink::on_close(const Error& why) {
  std::unique_lock lock(mutex_);
  const auto unanswered = std::exchange(open_, {});
  open_bytes_ = 0;
  connection_.reset();
  lock.unlock();
  for (const auto& [id, call] : unanswered) call.done(why);
}

}  // namespace ahead::server::cluster
