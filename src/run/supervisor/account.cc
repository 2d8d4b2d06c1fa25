#include "run/supervisor/account.h"

#include <fcntl.h>
#include <pwd.h>

#include <nlohmann/json.hpp>

#include "base/fd.h"
#include "base/log.h"
#include "base/units.h"
#include "run/state/job.h"
#include "run/supervisor/remedies.h"

namespace ahead::run {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMostRollbacks = 1000, kMostFlights = 100'000;

double seconds(Time time) { return static_cast<double>(time) / 1e9; }
std::string spelled(Time time) { return format_duration(std::chrono::nanoseconds(time)); }

std::string dumped(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}
std::string in_quotes(const std::string& text) { return dumped(text); }

std::string what_befell(const Account::Cause& cause) {
  if (!cause.by) return cause.what;
  const passwd* user = ::getpwuid(*cause.by);
  const std::string uid = concat("uid ", *cause.by);
  return concat(cause.what, " by ", user ? concat(user->pw_name, " (", uid, ")") : uid);
}

Json stats(const Account& account) {
  Json waits = Json::object();
  for (const auto& [reason, wait] : account.waits) waits[reason] = seconds(wait.total);
  return {{"seconds", seconds(account.end - account.start)},
          {"seconds_saving", seconds(account.end - account.command_end)},
          {"supervisor_seconds", seconds(account.supervisor_time)},
          {"guesses", account.guesses},
          {"wrong_guesses", account.wrong_guesses},
          {"checkpoints", account.checkpoints},
          {"checkpoint_forks", account.checkpoint_forks},
          {"processes", account.processes},
          {"processes_rolled_back", account.processes_rolled_back},
          {"rollbacks", account.rollback_count},
          {"batches", account.batches},
          {"barriers", account.barriers},
          {"rechecks", account.rechecks},
          {"late_batches", account.late_batches},
          {"warnings", account.warnings},
          {"peak_undo_bytes", account.peak_undo_bytes},
          {"bytes_sent", account.bytes_sent},
          {"bytes_received", account.bytes_received},
          {"waits", waits}};
}

Json trace(const Account& account) {
  Json events = Json::array();
  events.push_back(
      {{"name", "process_name"}, {"ph", "M"}, {"pid", 1}, {"args", {{"name", "ahead run"}}}});
  // As asynchronous events, which may overlap.
  const auto add = [&](const char* name, Time start, Time end, const Json& details) {
    const size_t id = events.size();
    for (const auto& [phase, time] : {std::pair("b", start), std::pair("e", end)}) {
      events.push_back({{"name", name},
                        {"cat", "job"},
                        {"ph", phase},
                        {"id", id},
                        {"pid", 1},
                        {"tid", 1},
                        {"ts", (time - account.start) / 1000},
                        {"args", details}});
    }
  };
  add("command", account.start, account.command_end, stats(account));
  add("saving", account.command_end, account.end, Json::object());
  for (const Account::Flight& flight : account.flights) {
    add(flight.passed ? "batch" : "failed batch", flight.sent, flight.answered,
        {{"steps", flight.steps}, {"bytes", flight.bytes}});
    add("preparing a batch", flight.begun, flight.sent, Json::object());
    if (flight.confirmed) add("outside effects", flight.answered, flight.confirmed, Json::object());
  }
  for (const Account::Rollback& rollback : account.rollbacks) {
    Json details{{"processes", rollback.processes}};
    for (const Account::Cause& cause : rollback.causes) details[cause.file] = what_befell(cause);
    add("rollback", rollback.start, rollback.end, details);
  }
  return {{"traceEvents", events}};
}

// The folder that a user might declare private instead of this one, or nothing. A tool keeps its
// cache just below a folder that many programs use, and those are never suggested.
std::string tool_folder_of(const std::string& folder) {
  const char* const variable = std::getenv("HOME");
  const std::string home = variable && *variable == '/' ? variable : "/home";
  for (const std::string& common :
       {home + "/.cache", home + "/.config", home + "/.local/share", home + "/.local/state", home,
        std::string("/var/tmp"), std::string("/var/cache"), std::string("/dev/shm")}) {
    if (folder == common) return {};
    if (folder.starts_with(common + "/"))
      return folder.substr(0, folder.find('/', common.size() + 1));
  }
  return folder.find('/', 1) == folder.npos ? "" : folder;
}

// Each turn between local effects and the share takes a round trip, which a private folder saves.
std::string advice(const Account& account) {
  constexpr size_t kLeastTurns = 4, kMostFolders = 3;
  const Time lost = static_cast<Time>(account.barriers) * account.round_trip;
  Time waited = 0;
  for (const auto& [reason, wait] : account.waits)
    waited += reason.find("local") == reason.npos ? 0 : wait.total;
  if (std::max(account.barriers < kLeastTurns ? 0 : lost, waited) <
      (account.end - account.start) / 10)
    return {};
  std::string text;
  if (account.barriers != 0)
    text = concat("ahead: the share waited ", format_count(account.barriers, "time"),
                  " for local effects, a round trip each, ", spelled(lost), " in all\n");
  std::map<std::string, uint64_t> tools;
  uint64_t in_tmp = 0;
  for (const auto& [folder, count] : account.changed_folders) {
    if (folder == "/tmp" || folder.starts_with("/tmp/")) in_tmp += count;
    const std::string tool = tool_folder_of(folder);
    const auto above = std::ranges::find_if(
        tools, [&](const auto& known) { return tool.starts_with(known.first + "/"); });
    if (!tool.empty()) (above == tools.end() ? tools[tool] : above->second) += count;
  }
  if (in_tmp >= kLeastTurns && !job().settings.has_private_tmp)
    text += "ahead: if no other program needs its files in /tmp, pass --private-tmp\n";
  std::multimap<uint64_t, std::string, std::greater<>> busiest;
  for (const auto& [folder, count] : tools) busiest.emplace(count, folder);
  std::string list;
  for (size_t listed = 0; const auto& [count, folder] : busiest) {
    if (listed++ == kMostFolders || count < kLeastTurns) break;
    list += concat(list.empty() ? "" : ", ", in_quotes(folder));
  }
  if (list.empty()) return text;
  return concat(text,
                "ahead: if only jobs use these folders, pass --private, or add this line to the "
                "client's configuration:\n",
                "ahead:   private_folders = [", list, "]\n");
}

// One line for a user who has not asked, once turns have cost over a second and most of the time.
std::string hint(const Account& account) {
  const Time total = account.end - account.start;
  const Time lost = std::min(static_cast<Time>(account.barriers) * account.round_trip, total);
  if (lost <= kSecond || lost <= total / 2) return {};
  const std::string cost =
      concat("ahead: ", spelled(lost), " of ", spelled(total), " went on keeping ");
  return cost + (account.batches_with_output > account.barriers / 2
                     ? "output in step with the share; use `ahead shell`, or --relay-output\n"
                     : "local disk or sockets in step with the share; --explain names any folders "
                       "for --private\n");
}

// This is no wait, but the processes' own time.
std::string cost_of_checkpoints(const Account& account) {
  if (account.fork_time == 0) return {};
  const std::string copying =
      account.copy_time == 0 ? ""
                             : concat(", and large processes at least ", spelled(account.copy_time),
                                      " on copying pages after them");
  return concat("ahead: together they spent ", spelled(account.fork_time), " on the forks for ",
                format_count(account.checkpoints, "checkpoint"), copying, "\n");
}

std::string explanation(const Account& account) {
  std::string text =
      concat("ahead: ", spelled(account.end - account.start), " in all, of which the last ",
             spelled(account.end - account.command_end), " waited for the server to confirm\n",
             "ahead: ", format_count(account.processes, "process"), " made ",
             format_count(account.guesses, "guess"), ", ", account.wrong_guesses, " of them wrong");
  text += account.is_part ? "; these figures include the job's other commands of that time\n"
                          : concat("; ", format_size(account.bytes_sent), " sent, ",
                                   format_size(account.bytes_received), " received\n");
  text += cost_of_checkpoints(account);
  std::multimap<Time, std::string, std::greater<>> longest;
  for (const auto& [reason, wait] : account.waits) longest.emplace(wait.total, reason);
  // A wait far below one round trip was not for the servers, and would only bury the others.
  const Time least = std::min(kSecond / 100, account.round_trip / 10);
  for (const auto& [time, reason] : longest) {
    if (time < least) break;
    text += concat("ahead: together they waited ", spelled(time), " for ", reason, "\n");
    const Account::Wait& wait = account.waits.at(reason);
    const std::string place = wait.file.empty() ? "" : " at " + in_quotes(wait.file);
    const std::string who =
        wait.program.empty() ? "" : concat("longest in ", in_quotes(wait.program), place, "; ");
    text += concat("ahead: (", who, remedy_for(reason), ")\n");
  }
  for (const Account::Rollback& rollback : account.rollbacks) {
    text += concat("ahead: at ", spelled(rollback.start - account.start), ", ",
                   format_count(rollback.processes, "process"), " went back:\n");
    for (const Account::Cause& cause : rollback.causes)
      text += concat("ahead:   ", cause.file, " ", what_befell(cause), "\n");
  }
  return text + advice(account);
}

Status save(const std::string& path, const Result<std::string>& text) {
  AHEAD_TRY(text);
  auto file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0666);
  AHEAD_TRY(file);
  return write_all(file->get(), *text);
}

}  // namespace

void Account::add(Rollback rollback) {
  rollback_count++;
  processes_rolled_back += rollback.processes;
  if (rollbacks.size() == kMostRollbacks) rollbacks.pop_front();
  rollbacks.push_back(std::move(rollback));
}

void Account::add(const Flight& flight) {
  batches++;
  if (flights.size() == kMostFlights) flights.pop_front();
  flights.push_back(flight);
}

void Account::note_confirmed(const Flight& flight, Time now) {
  const auto kept = std::ranges::lower_bound(flights, flight.answered, {}, &Flight::answered);
  if (kept != flights.end() && kept->sent == flight.sent) kept->confirmed = now;
}

void Account::read_counters() {
  end = read_clock();
  supervisor_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  barriers = job().journal.turns();
  batches_with_output = job().copied.batches_in_step;
  checkpoints = job().statistics.checkpoints;
  checkpoint_forks = checkpoints - job().statistics.forks_spared;
  fork_time = job().statistics.fork_time, copy_time = job().statistics.copy_time;
  peak_undo_bytes = job().statistics.peak_undo_bytes;
  for (const Waits::Reason& reason : job().statistics.waits.reasons) {
    if (reason.total) waits[reason.name] = {reason.total, reason.program, reason.file};
  }
}

Account Account::since(const Account& earlier) const {
  Account part = *this;
  part.is_part = true;
  part.start = earlier.end;
  part.supervisor_time -= earlier.supervisor_time;
  for (const auto count :
       {&Account::guesses, &Account::wrong_guesses, &Account::checkpoints,
        &Account::checkpoint_forks, &Account::processes, &Account::processes_rolled_back,
        &Account::rollback_count, &Account::batches, &Account::barriers,
        &Account::batches_with_output, &Account::rechecks, &Account::late_batches})
    part.*count -= earlier.*count;
  part.fork_time -= earlier.fork_time, part.copy_time -= earlier.copy_time;
  for (const auto& [reason, wait] : earlier.waits) part.waits[reason].total -= wait.total;
  for (const auto& [folder, count] : earlier.changed_folders) part.changed_folders[folder] -= count;
  std::erase_if(part.waits, [](const auto& one) { return one.second.total <= 0; });
  std::erase_if(part.rollbacks, [&](const Rollback& one) { return one.start < part.start; });
  std::erase_if(part.flights, [&](const Flight& one) { return one.sent < part.start; });
  return part;
}

std::string Account::text(InnerAccount which) const {
  if (which == InnerAccount::begin) return {};
  if (which == InnerAccount::explanation) return explanation(*this);
  return dumped(which == InnerAccount::stats ? stats(*this) : trace(*this)) + "\n";
}

Status publish_account(const JobOptions& options,
                       const std::function<Result<std::string>(InnerAccount)>& text_of) {
  if (options.explain) {
    const Result<std::string> text = text_of(InnerAccount::explanation);
    AHEAD_TRY(text);
    AHEAD_TRY(write_all(STDERR_FILENO, *text));
  }
  if (!options.trace_file.empty())
    AHEAD_TRY(save(options.trace_file, text_of(InnerAccount::trace)));
  if (!options.stats_file.empty())
    AHEAD_TRY(save(options.stats_file, text_of(InnerAccount::stats)));
  return {};
}

Status Account::publish(const JobOptions& options) const {
  AHEAD_TRY(publish_account(options, [this](InnerAccount which) { return text(which); }));
  if (has_terminal) std::ignore = write_all(STDERR_FILENO, hint(*this));
  return {};
}

}  // namespace ahead::run
