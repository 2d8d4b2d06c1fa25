#include "base/config/manual.h"

#include <algorithm>

#include "base/fd.h"
#include "base/log.h"

namespace ahead::inline base {
namespace {

std::string roff(std::string_view text) {
  std::string escaped = "\\&";
  for (const char letter : text) {
    if (letter == '-' || letter == '\\') escaped += '\\';
    escaped += letter;
  }
  return escaped;
}

std::string manual_entry(const CommandLine& program, const Command& command) {
  std::string usage = program.name + " " + command.name, details;
  if (std::ranges::any_of(command.parameters, &Parameter::is_option)) usage += " [OPTIONS]";
  for (const Parameter& parameter : command.parameters) {
    if (!parameter.is_option()) usage += " " + parameter.usage;
    details +=
        concat(".TP\n\\fB", roff(parameter.usage), "\\fR\n", roff(parameter.full_help()), ".\n");
  }
  return concat(".SS \"", roff(usage), "\"\n", roff(command.summary), ".\n", details);
}

// The commands and options that may follow these words.
std::string followers(const CommandLine& program, const std::string& words) {
  const std::string prefix = words.empty() ? "" : words + " ";
  std::string found = "--help";
  for (const Command& command : program.commands) {
    if (command.name.starts_with(prefix) && command.name.find(' ', prefix.size()) == words.npos) {
      found += " " + command.name.substr(prefix.size());
    }
    for (const Parameter& parameter : command.parameters) {
      if (command.name == words && parameter.is_option()) found += " " + parameter.name();
    }
  }
  return found;
}

std::string manual_page(const CommandLine& program) {
  std::string page =
      concat(".TH ", program.name, " 1 \"\" \"AheadFS " AHEAD_VERSION "\"\n.SH NAME\n",
             program.name, " \\- ", program.summary, "\n.SH SYNOPSIS\n.B ", program.name,
             "\n.I COMMAND\n[ARGUMENTS]\n", program.manual, ".SH COMMANDS\n");
  for (const Command& command : program.commands) {
    if (!command.parameters.empty() || command.run) page += manual_entry(program, command);
  }
  return page + ".SH SEE ALSO\n.BR ahead.toml (5),\n.I /usr/share/doc/aheadfs/\n";
}

std::string bash_completion(const CommandLine& program) {
  std::string cases;
  // Backwards, so that "cluster init" is tried before "cluster".
  for (auto command = program.commands.rbegin(); command != program.commands.rend(); ++command) {
    cases +=
        concat("  '", command->name, " '*) words='", followers(program, command->name), "' ;;\n");
  }
  return concat("_", program.name, R"(() {
  local before="${COMP_WORDS[*]:1:COMP_CWORD-1} " now=${COMP_WORDS[COMP_CWORD]} words
  case $before in
  *' -- ') mapfile -t COMPREPLY < <(compgen -c -- "$now"); return ;;
  *' -- '*) return ;;
)",
                cases, "  *) words='", followers(program, ""), R"(' ;;
  esac
  [[ $now == -* ]] || words=${words//--+([a-z-])/}
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$now")
}
shopt -s extglob
complete -o default -F _)",
                program.name, " ", program.name, "\n");
}

}  // namespace

std::vector<Command> manual_commands(const CommandLine& program) {
  auto printing = [&program](std::string (*text)(const CommandLine&)) {
    return [&program, text](const Arguments&) { return write_all(STDOUT_FILENO, text(program)); };
  };
  return {{"manual", "Print the manual page, for `man -l -`", {}, printing(manual_page)},
          {"completion", "Print a completion script for bash", {}, printing(bash_completion)}};
}

}  // namespace ahead::inline base
