#include "tools/cli/run.h"

#include <charconv>
#include <cstdio>
#include <filesystem>
#include <map>

#include "base/program.h"
#include "base/units.h"
#include "run/supervisor/start/front.h"
#include "run/supervisor/start/launch.h"

namespace ahead::tools {
using namespace run;
namespace {

Status set_option(std::string_view name, std::string_view value, JobOptions& options) {
  if (name == "--stats" || name == "--trace") {
    std::error_code ignored;
    (name == "--stats" ? options.stats_file : options.trace_file) =
        std::filesystem::absolute(value, ignored);
  } else if (name == "--private") {
    options.private_folders.emplace_back(value);
  } else if (name == "--patience") {
    const auto time = parse_duration(value);
    if (!time || time->count() <= 0) return Error{EINVAL, "--patience takes a time, such as 90s"};
    options.patience_nanoseconds = time->count();
  } else if (name == "--max-undo") {
    const auto size = parse_size(value);
    if (!size) return Error{EINVAL, "--max-undo: " + size.error().message};
    if (*size < kLeastMaxUndo)
      return Error{EINVAL, "--max-undo must be at least " + format_size(kLeastMaxUndo)};
    options.max_undo = *size;
  } else {
    double percent = -1;
    const auto [end, error] = std::from_chars(value.begin(), value.end(), percent);
    if (end != value.end() || !(percent >= 0 && percent < 100))
      return Error{EINVAL, "--chaos takes a percentage below 100"};
    options.chaos = percent / 100;
  }
  return {};
}

bool* find_flag(std::string_view name, JobOptions& options) {
  if (name == "--wait") return &options.wait;
  if (name == "--explain") return &options.explain;
  return name == "--relay-output" ? &options.relays_output : nullptr;
}

Result<JobOptions> parse(std::string_view command, std::span<char*> words) {
  JobOptions options{.is_shell = command == "shell"};
  std::map<std::string_view, std::string_view> given;
  while (!words.empty() && words[0][0] == '-') {
    const std::string_view word = words[0], name = word.substr(0, word.find('='));
    words = words.subspan(1);
    if (word == "--") break;
    if (bool* flag = find_flag(word, options)) {
      *flag = true;
      continue;
    }
    if (name != "--stats" && name != "--trace" && name != "--max-undo" && name != "--chaos" &&
        name != "--private" && name != "--patience") {
      return Error{EINVAL, "unknown option " + std::string(word)};
    }
    const bool joined = name != word;
    const std::string_view value = joined          ? word.substr(name.size() + 1)
                                   : words.empty() ? ""
                                                   : words[0];
    if (value.empty()) return Error{EINVAL, std::string(name) + " needs a value"};
    if (given.emplace(name, value).first->second != value && name != "--private")
      return Error{EINVAL, std::string(name) + " is given twice, and takes only one value"};
    AHEAD_TRY(set_option(name, value, options));
    if (!joined) words = words.subspan(1);
  }
  // Unset by default, since the policies save time: without large-gap a process of 100 MB took 382%
  // longer, and without made-by-parent a script 11.4%. No gain from turning one off was measured
  // beyond the noise. Set it to price a policy. See journal/policies.md.
  if (const auto unknown = options.policies.turn_off(std::getenv("AHEAD_POLICY_OFF") ?: ""))
    return Error{EINVAL, "AHEAD_POLICY_OFF names no such policy as " + std::string(*unknown)};
  options.command.assign(words.begin(), words.end());
  // `ahead shell tcsh` names the shell, and `ahead shell -- -l` has options for the usual one.
  if (command == "shell" && (options.command.empty() || options.command[0].starts_with('-'))) {
    const char* shell = std::getenv("SHELL");
    options.command.insert(options.command.begin(), shell && *shell ? shell : "/bin/sh");
  }
  if (options.wait && options.patience_nanoseconds != 0)
    return Error{EINVAL, "with --wait, the client's `patience` applies in place of --patience"};
  if (options.command.empty()) return Error{EINVAL, "no command given"};
  return options;
}

int run_and_report(const JobOptions& options) {
  const auto status = run_job(options);
  if (!status) std::fprintf(stderr, "ahead: %s\n", status.error().message.c_str());
  return status ? *status : 125;
}

}  // namespace

int run_command(std::string_view command, std::span<char*> words) {
  const auto options = parse(command, words);
  if (!options) {
    std::fprintf(stderr, "ahead: %s; see `ahead %s --help`\n", options.error().message.c_str(),
                 command.data());
    return 2;
  }
  // Inside a job, a command that may be given up on needs a job of its own.
  if (options->patience_nanoseconds != 0 && leave_job_at_exec()) {
    std::vector<std::string> again = {sibling_program("ahead"), std::string(command)};
    again.insert(again.end(), words.begin(), words.end());
    execute(again);
  }
  return run_and_report(*options);
}

int log_in(char** words) {
  const std::filesystem::path shell = words[0];
  std::string name = "-" + shell.filename().string();
  words[0] = name.data();
  ::execv(shell.c_str(), words);
  std::fprintf(stderr, "ahead: %s\n", system_error(shell.string()).message.c_str());
  return 127;
}

int run_login_shell(std::string_view name, bool is_login, std::span<char*> words) {
  JobOptions options{
      .command = {"/bin/" + std::string(name)}, .is_shell = true, .is_login_shell = true};
  ::setenv("SHELL", options.command[0].c_str(), 1);
  if (is_login)
    options.command.insert(options.command.begin(), {sibling_program("ahead"), kLogInCommand});
  options.command.insert(options.command.end(), words.begin(), words.end());
  return run_and_report(options);
}

}  // namespace ahead::tools
