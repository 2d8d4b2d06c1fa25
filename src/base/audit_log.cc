#include "base/audit_log.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/log.h"

namespace ahead::inline base {
namespace {

using namespace std::chrono_literals;

struct Rate {
  int64_t burst = 0;
  Clock::duration line_every{};
};

struct Policy {
  const char* events = "";
  Rate each, shared;
};

// After a failover a whole firm connects at once, and a script may revoke a whole department.
constexpr Policy kPolicies[] = {
    {"connections", {40, 3s}, {20'000, 50ms}},
    {"refusals", {20, 3s}, {2'000, 50ms}},
    {"administrative acts", {5'000, 100ms}, {10'000, 50ms}},
    {"failed handshakes", {20, 10s}, {500, 200ms}},
};

constexpr size_t kMostRemembered = 20'000;  // users or addresses, for each kind of event
constexpr size_t kMostReported = 20;        // of them, for each kind, in one report
constexpr Clock::duration kReportEvery = 10s;

bool has_room(Clock::time_point full_at, Rate rate, Clock::time_point now) {
  return full_at <= now + (rate.burst - 1) * rate.line_every;
}

void spend(Clock::time_point& full_at, Rate rate, Clock::time_point now) {
  full_at = std::max(full_at, now) + rate.line_every;
}

}  // namespace

void AuditLog::record(AuditEvent event, const std::string& who, const std::string& line,
                      Clock::time_point now) {
  const Policy& policy = kPolicies[static_cast<size_t>(event)];
  {
    const std::lock_guard lock(mutex_);
    Kind& kind = kinds_[static_cast<size_t>(event)];
    if (kind.each.size() >= kMostRemembered && !kind.each.contains(who)) {
      kind.shared.omitted++;
      return;
    }
    Allowance& own = kind.each[who];
    if (!has_room(own.full_at, policy.each, now) ||
        !has_room(kind.shared.full_at, policy.shared, now)) {
      own.omitted++;
      return;
    }
    spend(own.full_at, policy.each, now);
    spend(kind.shared.full_at, policy.shared, now);
  }
  write_(line);
}

void AuditLog::report_omissions(Clock::time_point now) {
  std::vector<std::string> lines;
  std::unique_lock lock(mutex_);
  if (now < next_report_) return;
  next_report_ = now + kReportEvery;
  for (size_t index = 0; index < kinds_.size(); index++) {
    Kind& kind = kinds_[index];
    const auto report = [&](const std::string& who, uint64_t count) {
      lines.push_back(concat(who, ": ", count, " more ", kPolicies[index].events, " not logged"));
    };
    std::multimap<uint64_t, std::string, std::greater<>> worst_first;
    for (auto& [who, allowance] : kind.each) {
      if (allowance.omitted > 0) worst_first.emplace(std::exchange(allowance.omitted, 0), who);
    }
    for (size_t rank = 0; const auto& [count, who] : worst_first) {
      if (rank++ < kMostReported) {
        report(who, count);
      } else {
        kind.shared.omitted += count;
      }
    }
    if (kind.shared.omitted > 0) report("others", std::exchange(kind.shared.omitted, 0));
    std::erase_if(kind.each, [&](const auto& item) { return item.second.full_at <= now; });
  }
  lock.unlock();
  for (const std::string& line : lines) write_(line);
}

AuditLog& audit_log() {
  // It is never destroyed, since threads may still log while the process exits.
  static AuditLog& log =
      *new AuditLog([](const std::string& line) { write_log_line("audit", line); });
  return log;
}

}  // namespace ahead::inline base
