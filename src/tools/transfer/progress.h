// What a transfer tells its user, on standard error.
#pragma once

#include <chrono>
#include <string>

#include "base/clock.h"
#include "base/result.h"

namespace ahead::tools {

struct Amount {
  uint64_t entries = 0;
  uint64_t bytes = 0;
};

class Progress {
 public:
  // `total` is zero if it is not known.
  void begin(std::string phase, Amount total);
  void advance(Amount amount);
  // Returns how far the phase came.
  Amount end();

  // Returns the error if it ends the transfer; any other is shown and counted.
  Status absorb(const Status& status);
  void warn(const std::string& text);
  uint64_t problems() const { return problems_; }

 private:
  std::string phase_;
  Amount total_, done_;
  Clock::time_point began_, shown_;
  uint64_t problems_ = 0;
};

}  // namespace ahead::tools
