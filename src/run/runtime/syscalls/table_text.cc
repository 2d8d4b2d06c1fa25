// Prints the table of system calls for docs/internals/system-calls.md.
#include "run/runtime/syscalls/table.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {

void print_table() {
  using enum Rule::Treatment;
  constexpr std::pair<Rule::Treatment, std::string_view> kRows[] = {
      {untrapped, "harmless, not trapped"},
      {harmless, "harmless"},
      {undoable, "undoable"},
      {waits, "waits"},
      {refused, "refused"}};
  for (const auto& [treatment, title] : kRows) {
    Path row;
    row.assign("| ");
    row.append(title);
    row.append(" |");
    for (const Rule& rule : all_rules()) {
      if (rule.treatment == treatment) {
        row.append(" `");
        row.append(rule.name);
        row.append("`");
      }
    }
    row.append(" |\n");
    sys(SYS_write, 1, row.bytes, row.length);
  }
}

}  // namespace ahead::run
