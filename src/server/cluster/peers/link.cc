#include "server/cluster/peers/link.h"

#include <atomic>

namespace ahead::server::cluster {
namespace {

std::atomic<uint64_t> last_question = 0;

}  // namespace

Question::Question(const PeerRequest& request)
    : id(++last_question),
      message(Message::uncompressed(encode(PeerCall{.id = id, .request = request}))),
      lane(std::holds_alternative<PutBlob>(request) ? Lane::bulk : Lane::urgent) {}

void PeerLink::call(const Question& question, Done done) {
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
                        .on_message = [self](std::string message) { self->on_message(message); },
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

void PeerLink::on_message(const std::string& message) {
  auto reply = decode<PeerReply>(message);
  std::unique_lock lock(mutex_);
  if (!reply || !open_.contains(reply->id)) return connection_->close();
  const Open answered = std::move(open_.extract(reply->id).mapped());
  open_bytes_ -= answered.bytes;
  lock.unlock();
  if (reply->error) return answered.done(Error{reply->error, std::move(reply->body)});
  answered.done(std::move(reply->body));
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
