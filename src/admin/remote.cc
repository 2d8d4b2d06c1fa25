#include "admin/remote.h"

#include <random>
#include <thread>

#include "base/log.h"
#include "base/units.h"

namespace ahead {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

Remote::Remote(std::shared_ptr<Tls> tls, const std::string& address, Duration patience)
    : patience_(patience),
      address_(address),
      connection_(dial(io_, std::move(tls), address,
                       {.on_message = [this](auto bytes) { inbox_.push_back(std::move(bytes)); },
                        .on_close = [this](Error why) { closed_ = std::move(why); }})) {}

Result<std::unique_ptr<Remote>> Remote::find_sequencer(const std::shared_ptr<Tls>& tls,
                                                       const std::vector<std::string>& servers,
                                                       Duration patience) {
  const Clock::time_point deadline = Clock::now() + patience;
  while (true) {
    std::string problems;
    for (const std::string& address : servers) {
      auto remote = std::make_unique<Remote>(tls, address, patience / 6);
      const auto welcome = remote->greet();
      if (welcome) return remote;
      if (welcome.error().code == EACCES) return welcome.error();
      problems += "\n  " + welcome.error().message;
    }
    if (Clock::now() > deadline) return Error{ETIMEDOUT, "no server is the sequencer:" + problems};
    std::this_thread::sleep_for(200ms);
  }
}

Result<Pong> Remote::ping() { return exchange<Pong>(Ping{}); }

Result<Welcome> Remote::greet() {
  std::random_device random;
  return exchange<Welcome>(Hello{.session = SessionId{uint64_t{random()} << 32 | random()}});
}

Result<Reply> Remote::ask(Request::Question question) {
  auto reply = exchange<Reply>(Request{.question = std::move(question)});
  if (!reply || reply->error == 0) return reply;
  errno = reply->error;
  return system_error(address_);
}

template <class Answer>
Result<Answer> Remote::exchange(const ToServer& message) {
  connection_->send(encode(message));
  while (true) {
    for (; !inbox_.empty(); inbox_.pop_front()) {
      auto received = decode<ToClient>(inbox_.front());
      if (!received) return Error{EPROTO, address_ + ": a message is malformed"};
      if (const auto* refusal = std::get_if<Refusal>(&*received)) {
        return Error{ECONNREFUSED, address_ + ": " + refusal->reason};
      }
      if (auto* answer = std::get_if<Answer>(&*received)) {
        inbox_.pop_front();
        return std::move(*answer);
      }
    }
    if (closed_) return *closed_;
    if (io_.run_one_for(patience_) == 0) {
      return Error{ETIMEDOUT, concat(address_, ": no answer in ", format_duration(patience_))};
    }
  }
}

}  // namespace ahead
