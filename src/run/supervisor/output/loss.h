// Held output that a disk has failed, although it had given or reserved room for it. No call is
// left that could be told, so the job ends. The thread that makes effects reports the loss and then
// stops for good, which keeps all later output from leaving and its records from being freed. The
// main thread then has run/supervisor/batches/restorer.h put back what was destroyed meanwhile.
#pragma once

#include <unistd.h>

#include <atomic>
#include <functional>
#include <string>

#include "run/state/keys.h"

namespace ahead::run {

class OutputLoss {
 public:
  explicit OutputLoss(std::function<void()> wake) : wake_(std::move(wake)) {}

  // `position` is that of the first output that may not have been written.
  [[noreturn]] void report(Position position, std::string why) {
    why_ = std::move(why);
    position_ = position;
    wake_();
    for (;;) ::pause();
  }

  // 0 if nothing has been lost.
  Position position() const { return position_; }
  const std::string& why() const { return why_; }

 private:
  std::function<void()> wake_;
  std::string why_;
  std::atomic<Position> position_ = 0;
};

}  // namespace ahead::run
