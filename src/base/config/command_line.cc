#include "base/config/command_line.h"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <charconv>

#include "base/log.h"
#include "base/units.h"

extern const char kAheadCommit[];  // written by cmake/commit.cmake

namespace ahead::inline base {
namespace {

template <class T>
Result<T> naming(const std::string& name, Result<T> parsed) {
  if (!parsed) return Error{EINVAL, name + ": " + parsed.error().message};
  return parsed;
}

void add_parameter(CLI::App& parser, const Parameter& parameter) {
  const std::string name = parameter.name();
  if (parameter.is_flag()) {
    parser.add_flag(name, parameter.help);
    return;
  }
  CLI::Option* option = parser.add_option(name)->description(parameter.full_help());
  if (parameter.is_option()) option->type_name(parameter.usage.substr(name.size() + 1));
  option->take_all();
  option->required(!parameter.is_option() && !parameter.usage.starts_with('['));
  if (parameter.usage.find("...") != std::string::npos) option->expected(1, -1)->allow_extra_args();
}

Arguments arguments_of(const CLI::App& parser, const Command& command) {
  Arguments::Values values;
  for (const Parameter& parameter : command.parameters) {
    auto& given = values[parameter.name()] = parser.get_option(parameter.name())->results();
    if (given.empty() && !parameter.preset.empty()) given = {parameter.preset};
  }
  return Arguments(std::move(values));
}

}  // namespace

std::string Parameter::name() const {
  const size_t start = usage.starts_with('[');
  return usage.substr(start, usage.find_first_of(" .]") - start);
}

Result<uint64_t> Arguments::number(const std::string& name, uint64_t least, uint64_t most) const {
  const std::string given = text(name);
  const char* end = given.data() + given.size();
  uint64_t value = 0;
  const auto [rest, error] = std::from_chars(given.data(), end, value);
  if (error == std::errc{} && rest == end && value >= least && value <= most) return value;
  return Error{EINVAL, concat(name, ": '", given, "' is not a number from ", least, " to ", most)};
}

Result<uint64_t> Arguments::size(const std::string& name) const {
  return naming(name, parse_size(text(name)));
}

Result<std::chrono::nanoseconds> Arguments::duration(const std::string& name) const {
  return naming(name, parse_duration(text(name)));
}

int CommandLine::main(int argc, char** argv) const {
  CLI::App root(summary, name);
  root.set_version_flag("--version", name + " " AHEAD_VERSION " (commit " + kAheadCommit + ")");
  std::map<std::string, CLI::App*> parsers;
  for (const Command& command : commands) {
    const size_t space = command.name.rfind(' ');
    CLI::App* parent =
        space == std::string::npos ? &root : parsers.at(command.name.substr(0, space));
    parent->require_subcommand(0, 1);
    CLI::App* parser = parent->add_subcommand(command.name.substr(space + 1), command.summary);
    parser->group("Commands");
    for (const Parameter& parameter : command.parameters) add_parameter(*parser, parameter);
    parsers[command.name] = parser;
  }

  try {
    root.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return root.exit(error);
    std::cerr << name << ": " << error.what() << "; see `" << name << " --help`\n";
    return 2;
  }

  for (const Command& command : commands) {
    const CLI::App& parser = *parsers[command.name];
    if (!command.run || !parser.parsed() || !parser.get_subcommands().empty()) continue;
    const Status outcome = command.run(arguments_of(parser, command));
    if (!outcome)
      std::cerr << name << " " << command.name << ": " << outcome.error().message << "\n";
    return outcome ? 0 : 1;
  }
  std::cerr << root.help();
  return 2;
}

}  // namespace ahead::inline base
