#include "client/replica.h"

namespace ahead {
namespace {

using namespace std::chrono_literals;

constexpr size_t kFewestBlocks = 16;  // less is not worth a second connection
constexpr auto kRestAfterFailure = 10s;

}  // namespace

bool Replica::takes(const Request::Question& question) {
  if (!any_server_answers(question)) return false;
  if (std::get<FetchContent>(question).ranges.size() < kFewestBlocks) return false;
  if (!connection_ && Clock::now() >= next_dial_) {
    connection_ = dial(io_, tls_, address_,
                       {.on_open = [this] { open_ = true; },
                        .on_message = [this](std::string bytes) { receive(bytes); },
                        .on_drained = [] {},
                        .on_close = [this](Error) { closed(); }});
  }
  return open_;
}

void Replica::ask(Request::Question question, Lane lane, Session::OnReply on_reply,
                  Clock::duration patience) {
  if (requests_.empty()) watch(patience);
  const uint64_t id = ++last_request_;
  requests_[id] = {{id, std::move(question), lane == Lane::bulk}, std::move(on_reply)};
  connection_->send(encode(ToServer(requests_[id].request)));
}

void Replica::close() {
  open_ = false;
  if (connection_) connection_->close();
}

uint64_t Replica::bytes_sent() const {
  return closed_sent_ + (connection_ ? connection_->bytes_sent() : 0);
}

uint64_t Replica::bytes_received() const {
  return closed_received_ + (connection_ ? connection_->bytes_received() : 0);
}

void Replica::receive(const std::string& bytes) {
  auto message = decode<ToClient>(bytes);
  Reply* const reply = message ? std::get_if<Reply>(&*message) : nullptr;
  if (!reply) return close();
  const auto found = requests_.find(reply->id);
  if (found == requests_.end()) return;
  if (reply->error) return pass_on(std::move(requests_.extract(found).mapped()));
  if (reply->more) return found->second.on_reply(std::move(*reply));
  requests_.extract(found).mapped().on_reply(std::move(*reply));
}

void Replica::closed() {
  closed_sent_ = bytes_sent();
  closed_received_ = bytes_received();
  connection_.reset();
  open_ = false;
  next_dial_ = Clock::now() + kRestAfterFailure;
  for (auto& [id, open] : std::exchange(requests_, {})) pass_on(std::move(open));
}

void Replica::watch(Clock::duration patience) {
  timer_.expires_after(patience);
  timer_.async_wait([this, patience](std::error_code cancelled) {
    if (cancelled || requests_.empty()) return;
    Clock::now() - connection_->last_heard() >= patience ? close() : watch(patience);
  });
}

void Replica::pass_on(Open open) {
  pass_on_(std::move(open.request.question), open.request.bulk ? Lane::bulk : Lane::urgent,
           std::move(open.on_reply));
}

}  // namespace ahead
