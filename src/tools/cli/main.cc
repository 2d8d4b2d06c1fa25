// `ahead`. It holds only the commands that must start at once, and hands the others, and the help
// that lists them all, to the programs beside it.
#include <unistd.h>

#include <cstdio>

#include "base/program.h"
#include "base/result.h"
#include "tools/cli/run.h"

namespace ahead::tools {
namespace {

int become(std::string_view program, char** argv) {
  std::string path = sibling_program(program);
  argv[0] = path.data();
  ::execv(argv[0], argv);
  std::fprintf(stderr, "ahead: %s\n", system_error(path).message.c_str());
  return 127;
}

}  // namespace
}  // namespace ahead::tools

int main(int argc, char** argv) {
  // As through the link /usr/local/bin/ahead-shell-tcsh. `login` puts a dash before that name.
  constexpr std::string_view kShellPrefix = "ahead-shell-";
  const std::string_view path = argc > 0 ? argv[0] : "", name = path.substr(path.rfind('/') + 1);
  if (const size_t at = name.find(kShellPrefix); at <= 1) {
    return ahead::tools::run_login_shell(name.substr(at + kShellPrefix.size()),
                                         path.starts_with('-'), {argv + 1, argv + argc});
  }
  const std::string_view command = argc > 1 ? argv[1] : "";
  const std::string_view next = argc > 2 ? argv[2] : "";
  if (command == ahead::tools::kLogInCommand && argc > 2) return ahead::tools::log_in(argv + 2);
  if (next == "--help" || next == "-h") return ahead::tools::become("ahead-admin", argv);
  if (command == "run" || command == "shell") {
    return ahead::tools::run_command(command, {argv + 2, argv + argc});
  }
  if (command == "server") return ahead::tools::become("ahead-server", argv + 1);
  if (command == "client") return ahead::tools::become("ahead-client", argv + 1);
  return ahead::tools::become("ahead-admin", argv);
}
