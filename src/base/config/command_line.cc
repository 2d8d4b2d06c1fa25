#include "base/config/command_line.h"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <charconv>
#include <span>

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
    parser.add_flag(name, parameter.help)->take_all();
    return;
  }
  CLI::Option* option = parser.add_option(name)->description(parameter.full_help());
  if (parameter.is_option()) option->type_name(parameter.usage.substr(name.size() + 1));
  option->take_all();
  option->required(!parameter.is_option() && !parameter.usage.starts_with('['));
  // CLI11's own lists take "[a,b]" for two words, and so an IPv6 address loses its brackets.
  if (parameter.takes_the_rest()) option->expected(1, -1), parser.allow_extras();
}

// `--destroy=$X` with X unset. CLI11 would turn the flag on, or give an option the next word.
void refuse_empty_assignments(std::span<char*> words) {
  for (const std::string word : words) {
    if (word == "--") return;
    if (word.starts_with("--") && word.find('=') == word.size() - 1)
      throw CLI::ValidationError(word, "its value is empty");
  }
}

std::vector<std::string> values_of(const CLI::App& parser, const Parameter& parameter) {
  const CLI::Option& option = *parser.get_option(parameter.name());
  std::vector<std::string> given = option.results();
  if (parameter.takes_the_rest()) {
    bool are_options_over = false;
    for (const std::string& word : parser.remaining()) {
      if (are_options_over || !word.starts_with('-')) {
        given.push_back(word);
      } else if (word == "--") {
        are_options_over = true;
      } else {
        throw CLI::ExtrasError({word});
      }
    }
  }
  if (given.empty()) return parameter.preset.empty() ? given : std::vector{parameter.preset};
  if (parameter.is_option() && parameter.is_repeatable()) return given;
  for (const std::string& value : given) {
    if (value.empty()) throw CLI::ValidationError(parameter.name(), "its value is empty");
    if (value != given.front() && !parameter.is_repeatable())
      throw CLI::ValidationError(parameter.name(), "it is given twice, and takes only one value");
  }
  if (parameter.is_flag() && !option.as<std::vector<bool>>().front()) given.clear();
  return given;
}

Arguments arguments_of(const CLI::App& parser, const Command& command) {
  Arguments::Values values;
  for (const Parameter& parameter : command.parameters)
    values[parameter.name()] = values_of(parser, parameter);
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

  const Command* chosen = nullptr;
  Arguments arguments(Arguments::Values{});
  try {
    refuse_empty_assignments({argv, argv + argc});
    root.parse(argc, argv);
    for (const Command& command : commands) {
      const CLI::App& parser = *parsers[command.name];
      if (!command.run || !parser.parsed() || !parser.get_subcommands().empty()) continue;
      chosen = &command;
      arguments = arguments_of(parser, command);
    }
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return root.exit(error);
    std::cerr << name << ": " << error.what() << "; see `" << name << " --help`\n";
    return 2;
  }

  if (!chosen) {
    std::cerr << root.help();
    return 2;
  }
  const Status outcome = chosen->run(arguments);
  if (!outcome) std::cerr << name << " " << chosen->name << ": " << outcome.error().message << "\n";
  return outcome ? 0 : 1;
}

}  // namespace ahead::inline base
