#include "tools/admin/status_text.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <iostream>

#include "base/log.h"
#include "base/units.h"

namespace ahead::tools {
namespace {

std::string format_time(Time time) { return format_duration(std::chrono::nanoseconds(time)); }

void describe(const JobStatus& job, std::vector<std::string>& lines) {
  const JobReport& report = job.report;
  std::string waiting;
  for (const auto& [reason, count] : report.waiting) {
    waiting += concat(waiting.empty() ? "" : ", ", count, " for ", reason);
  }
  lines.insert(
      lines.end(),
      {"",
       concat("job ", job.pid, " in /", on_one_line(job.folder), ": ", on_one_line(job.command)),
       concat("  running  for ", format_time(job.age), ", ",
              format_count(report.processes, "process"), ", ",
              format_count(job.misses, "cache miss")),
       concat("  guesses  ", report.open_guesses, " open in ",
              format_count(job.open_batches, "batch"), ", ", report.guesses, " made, ",
              report.wrong_guesses, " wrong, ",
              format_count(report.processes_rolled_back, "process"), " rolled back"),
       concat("  undo     ", format_size(report.undo_bytes), " of ",
              format_size(report.max_undo_bytes), ", with ", format_size(report.held_output_bytes),
              " of held output"),
       concat("  waiting  ", waiting.empty() ? "nobody" : waiting)});
}

const char* remedy_for(const MountWait& wait, const ClientStatus& status) {
  using Kind = MountWait::Kind;
  if (!wait.is_over && !status.trouble.empty())
    return "the servers do not answer; try `ahead doctor`";
  if (wait.kind == Kind::lock)
    return wait.time / Time(wait.calls) > kSecond / 2 + 4 * status.round_trip
               ? "another program has or had the lock, perhaps on another machine; it must let go "
                 "first"
               : "each lock takes a round trip; start the program in `ahead shell`";
  if (wait.kind == Kind::read)
    return "the content was not cached; `ahead warm` fetches it beforehand";
  if (wait.kind == Kind::change)
    return "each change waits for the servers; start the program in `ahead shell`";
  return status.distrusts_clock ? "without leases each look asks the servers; see `ahead doctor`, "
                                  "or start the program in `ahead shell`"
                                : "the folders were not leased yet, or keep changing; start the "
                                  "program in `ahead shell`";
}

void describe(const MountWait& wait, const ClientStatus& status, std::vector<std::string>& lines) {
  constexpr std::array kCalls = {"look", "read", "change", "lock", "call"};
  const char* const call = kCalls[std::min(size_t(wait.kind), kCalls.size() - 1)];
  lines.push_back(concat(wait.is_over ? "  waited   " : "  waiting  ", on_one_line(wait.program),
                         ": ", format_time(wait.time), " for ", format_count(wait.calls, call),
                         wait.calls > 1 ? ", longest at " : " at ", on_one_line(wait.file)));
  lines.push_back(concat("           (", remedy_for(wait, status), ")"));
}

}  // namespace

std::string on_one_line(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' '; }, ' ');
  return text.size() > 200 ? text.substr(0, 200) + "..." : text;
}

void draw(const std::vector<std::string>& lines) {
  winsize window{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) < 0 || window.ws_col == 0) {
    for (const std::string& line : lines) std::cout << line << '\n';
    std::cout << std::endl;
    return;
  }
  std::cout << "\033[H";
  for (size_t row = 0; row < lines.size() && row + 1 < window.ws_row; row++) {
    std::cout << lines[row].substr(0, window.ws_col - 1) << "\033[K\n";
  }
  std::cout << "\033[J" << std::flush;
}

std::vector<std::string> describe(const std::string& mount_point, const ClientStatus& status,
                                  const std::optional<EarlierStatus>& earlier) {
  const auto traffic = [&](uint64_t ClientStatus::*bytes) {
    const std::string total = format_size(status.*bytes);
    if (!earlier || earlier->status.*bytes > status.*bytes) return total;
    const double rate = (status.*bytes - earlier->status.*bytes) / earlier->ago.count();
    return concat(total, " (", format_size(rate), "/s)");
  };
  std::string link = concat(status.sequencer, ", round trip ", format_time(status.round_trip));
  if (status.sequencer.empty()) link = "looking for the sequencer";
  if (!status.trouble.empty()) link = status.trouble;

  std::vector<std::string> lines = {
      concat("mount    ", mount_point, ", as uid ", status.uid), concat("link     ", link),
      concat("traffic  sent ", traffic(&ClientStatus::bytes_sent), ", received ",
             traffic(&ClientStatus::bytes_received)),
      concat("open     ", format_count(status.open_batches, "batch"), ", ",
             format_count(status.open_requests, "request"), ", ",
             format_count(status.open_misses, "cache miss")),
      concat("cache    ", format_size(status.content_bytes), " of ",
             format_size(status.content_capacity), " on disk; ",
             format_count(status.cached_inodes, "inode"), " in ", format_size(status.index_bytes),
             " of memory; ", format_count(status.misses, "miss"))};
  if (!status.office_cache.empty()) {
    lines.push_back(concat("office   ", status.office_cache, ", received ",
                           traffic(&ClientStatus::office_bytes)));
  }
  if (status.clock_offset != 0) {
    lines.push_back(concat("clock    ", format_time(std::abs(status.clock_offset)),
                           status.clock_offset > 0 ? " behind" : " ahead of", " the servers'"));
  }
  for (const JobStatus& job : status.jobs) describe(job, lines);
  if (!status.mount_waits.empty()) lines.insert(lines.end(), {"", "slow calls on the plain mount"});
  for (const MountWait& wait : status.mount_waits) describe(wait, status, lines);
  return lines;
}

}  // namespace ahead::tools
