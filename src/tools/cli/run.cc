#include "tools/cli/run.h"

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <map>

#include "base/program.h"
#include "run/supervisor/start/front.h"
#include "run/supervisor/start/launch.h"
#include "tools/cli/job_options.h"

namespace ahead::tools {
using namespace run;
namespace {

Result<JobOptions> parse(std::string_view command, std::span<char*> words) {
  JobOptions options{.is_shell = command == "shell"};
  const std::vector<JobOption> table = job_options();
  std::map<std::string_view, std::string_view> given;
  while (!words.empty() && words[0][0] == '-') {
    const std::string_view word = words[0], name = word.substr(0, word.find('='));
    words = words.subspan(1);
    if (word == "--") break;
    const bool joined = name != word;
    const auto option = std::ranges::find(table, name, &JobOption::name);
    if (option == table.end() || (joined && !option->takes_value()))
      return Error{EINVAL, "unknown option " + std::string(word)};
    if (!option->takes_value()) {
      AHEAD_TRY(option->set({}, options));
      continue;
    }
    const std::string_view value = joined          ? word.substr(name.size() + 1)
                                   : words.empty() ? ""
                                                   : words[0];
    if (value.empty()) return Error{EINVAL, std::string(name) + " needs a value"};
    if (given.emplace(name, value).first->second != value && !option->is_repeatable())
      return Error{EINVAL, std::string(name) + " is given twice, and takes only one value"};
    AHEAD_TRY(option->set(value, options));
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
