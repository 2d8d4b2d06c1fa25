#pragma once

#include <memory>

#include "sim/world.h"
#include "wire/net/message.h"

namespace ahead::sim {

// One connection. Each way, what arrives is the start of what was sent, and the urgent lane
// overtakes the bulk one. Neither end need notice that the other has gone.
class Wire {
 public:
  class Way {
   public:
    explicit Way(Time latency) : latency_(latency) {}

    void send(std::string message, Lane lane = Lane::urgent) {
      bulk_.stall_until(urgent_.free_at());
      (lane == Lane::bulk ? bulk_ : urgent_)
          .send(delay_of(lane == Lane::bulk ? 8 * latency_ : latency_),
                [this, message = std::move(message)] {
                  if (cut_) {
                    count("messages lost");
                  } else {
                    on_message(message);
                  }
                });
    }
    void close() {
      urgent_.send(delay_of(latency_), [this] {
        if (!std::exchange(cut_, true)) on_close();
      });
    }
    void cut() { cut_ = true; }
    void stall(Time time) { urgent_.stall_until(now() + time); }

    std::function<void(const std::string&)> on_message;
    Event on_close;

   private:
    const Time latency_;
    Channel urgent_, bulk_;
    bool cut_ = false;
  };

  explicit Wire(Time latency) : up(latency), down(latency) {}

  Way up, down;
};

}  // namespace ahead::sim
