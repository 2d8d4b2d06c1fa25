// A program's commands as one table, from which come its parser, help, manual and completion.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace ahead::inline base {

// `usage` says what kind it is:
//
//   DIR    [DIR]    HOST...      required, optional, and one or more, by position
//   --cut  --rtt TIME            a flag, and an option with a value
//   --set LINE...                an option that may be repeated
struct Parameter {
  std::string usage;
  std::string help;
  std::string preset;  // its value when it is not given

  std::string name() const;  // "DIR" or "--rtt"
  std::string full_help() const {
    return preset.empty() ? help : help + " (default " + preset + ")";
  }
  bool is_option() const { return usage.starts_with("--"); }
  bool is_flag() const { return is_option() && usage == name(); }
  bool is_repeatable() const { return usage.find("...") != usage.npos; }
  bool takes_the_rest() const { return is_repeatable() && !is_option(); }
};

// What was given, or preset, by each parameter's name. An error names the parameter.
class Arguments {
 public:
  using Values = std::map<std::string, std::vector<std::string>>;
  explicit Arguments(Values values) : values_(std::move(values)) {}

  bool has(const std::string& name) const { return !list(name).empty(); }
  const std::vector<std::string>& list(const std::string& name) const { return values_.at(name); }
  std::string text(const std::string& name) const { return has(name) ? list(name).back() : ""; }
  Result<uint64_t> number(const std::string& name, uint64_t least, uint64_t most) const;
  Result<uint64_t> size(const std::string& name) const;
  Result<std::chrono::nanoseconds> duration(const std::string& name) const;

 private:
  Values values_;
};

struct Command {
  std::string name;  // "doctor", or "cluster init" after a "cluster", which needs no `run`
  std::string summary;
  std::vector<Parameter> parameters;
  std::function<Status(const Arguments&)> run;
};

struct CommandLine {
  std::string name;
  std::string summary;
  std::string manual;  // the sections of its manual page that go before the commands, in roff
  std::vector<Command> commands;

  void add(const std::vector<Command>& family) {
    commands.insert(commands.end(), family.begin(), family.end());
  }

  // Returns the exit status: 0, 1 after printing a command's error, or 2 for bad usage.
  int main(int argc, char** argv) const;
};

}  // namespace ahead::inline base
