// The lines of a server's log that say who did what: connections, refusals and administrative acts.
//
//   2027-01-05T07:02:11.408Z audit: eve (uid 1003) at 10.1.0.7:50112: refused a fetch: ...
//
// Users decide how often such things happen, so they must not be able to fill the disk with the
// lines, nor to hide a colleague's lines in a flood of their own. Each user has a small allowance
// for each kind of event, and each kind a larger one for all users together. What is left out is
// counted, and the count is logged. No line holds a file's name or content.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "base/clock.h"

namespace ahead::inline base {

enum class AuditEvent : uint8_t {
  connection,
  refusal,
  administration,
  handshake,  // that failed. Anybody can cause these, so they have an allowance of their own
};

// Safe on any thread. Its lock is a leaf, and is not held while a line is written.
class AuditLog {
 public:
  using Write = std::function<void(const std::string& line)>;

  explicit AuditLog(Write write) : write_(std::move(write)) {}

  // `who` pays for the line: a user's name, or a stranger's address without its port.
  void record(AuditEvent event, const std::string& who, const std::string& line,
              Clock::time_point now = Clock::now());
  // Call it every second or so. At most every ten, it says whose lines have been left out.
  void report_omissions(Clock::time_point now = Clock::now());

 private:
  // A token bucket, kept as the time at which it will be full again.
  struct Allowance {
    Clock::time_point full_at;
    uint64_t omitted = 0;
  };
  struct Kind {
    Allowance shared;
    std::map<std::string, Allowance> each;
  };

  const Write write_;
  std::mutex mutex_;
  std::array<Kind, 4> kinds_;  // by AuditEvent
  Clock::time_point next_report_;
};

// This process's, which writes to its ordinary log.
AuditLog& audit_log();

}  // namespace ahead::inline base
