#include "admin/remote.h"

#include "base/log.h"
#include "base/units.h"

namespace ahead {

Remote::Remote(std::shared_ptr<Tls> tls, const std::string& address, Duration patience)
    : patience_(patience),
      address_(address),
      connection_(dial(io_, std::move(tls), address,
                       {.on_message = [this](auto bytes) { inbox_.push_back(std::move(bytes)); },
                        .on_close = [this](Error why) { closed_ = std::move(why); }})) {}

Result<Pong> Remote::ping() { return exchange<Pong>(Ping{}); }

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
