#include "tools/transfer/progress.h"

#include <unistd.h>

#include <iostream>

#include "base/log.h"
#include "base/units.h"
#include "tools/transfer/tree.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;

bool on_terminal() {
  static const bool terminal = isatty(STDERR_FILENO);
  return terminal;
}

const char* clear_line() { return on_terminal() ? "\r\033[K" : ""; }

}  // namespace

void Progress::begin(std::string phase, Amount total) {
  phase_ = std::move(phase);
  total_ = total;
  done_ = {};
  began_ = shown_ = Clock::now();
}

void Progress::advance(Amount amount) {
  done_.entries += amount.entries;
  done_.bytes += amount.bytes;
  const Clock::time_point now = Clock::now();
  if (now - shown_ < (on_terminal() ? 200ms : 5000ms)) return;
  shown_ = now;
  std::string line = concat(phase_, ": ", done_.entries, " entries, ", format_size(done_.bytes));
  if (total_.entries > 0) {
    const double seconds = std::chrono::duration<double>(now - began_).count();
    line += concat(" of ", total_.entries, ", ", format_size(total_.bytes), "; ",
                   format_size(done_.bytes / seconds), "/s");
  }
  std::cerr << concat(clear_line(), line, on_terminal() ? "" : "\n");
}

Amount Progress::end() {
  std::cerr << clear_line();
  return done_;
}

Status Progress::absorb(const Status& status) {
  if (status || status.error().code == kTransferBroken) return status;
  problems_++;
  warn(status.error().message);
  return {};
}

void Progress::warn(const std::string& text) { std::cerr << concat(clear_line(), text, "\n"); }

}  // namespace ahead::tools
