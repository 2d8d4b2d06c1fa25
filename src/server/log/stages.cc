#include "server/log/stages.h"

#include <array>
#include <atomic>
#include <bit>

#include "base/log.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

constexpr std::array kNames = {"confirm", "queue", "content", "pack", "ship",
                               "order",   "apply", "answer",  "whole"};
constexpr Clock::duration kFirstBound = 125us;  // each further one is twice the last
constexpr size_t kBounds = 14;
constexpr Clock::duration kWorthLogging = 150ms, kQuietAfterLogging = 1s;

struct alignas(64) Histogram {
  std::array<std::atomic<uint64_t>, kBounds + 1> counts{};
  std::atomic<int64_t> nanoseconds = 0;
  std::atomic<Clock::time_point> quiet_until{};
};

std::array<Histogram, kNames.size()> histograms;

}  // namespace

void note_stage(Stage stage, Clock::time_point began, Clock::time_point ended) {
  const Clock::duration took = std::max(ended - began, Clock::duration::zero());
  Histogram& histogram = histograms[static_cast<size_t>(stage)];
  histogram.counts[std::min<size_t>(std::bit_width<uint64_t>(took / kFirstBound), kBounds)]++;
  histogram.nanoseconds += took.count();
  if (took < kWorthLogging || stage == Stage::whole) return;
  if (Clock::time_point until = histogram.quiet_until;
      until < ended &&
      histogram.quiet_until.compare_exchange_strong(until, ended + kQuietAfterLogging)) {
    log_info("slow: '", kNames[static_cast<size_t>(stage)], "' took ", took / 1ms, " ms");
  }
}

std::string describe_stages() {
  std::string text =
      "# HELP ahead_stage_seconds Time in each stage of a batch's way: see "
      "docs/operate/monitoring.md.\n"
      "# TYPE ahead_stage_seconds histogram\n";
  for (size_t stage = 0; stage < kNames.size(); stage++) {
    const auto add = [&](const char* figure, const std::string& labels, auto value) {
      text += concat("ahead_stage_seconds_", figure, "{stage=\"", kNames[stage], "\"", labels, "} ",
                     std::to_string(value), "\n");
    };
    uint64_t count = 0;
    for (size_t i = 0; i <= kBounds; i++) {
      const std::string bound = i < kBounds ? concat((kFirstBound.count() << i) / 1e9) : "+Inf";
      add("bucket", ",le=\"" + bound + "\"", count += histograms[stage].counts[i]);
    }
    add("sum", "", histograms[stage].nanoseconds / 1e9);
    add("count", "", count);
  }
  return text;
}

}  // namespace ahead::server
