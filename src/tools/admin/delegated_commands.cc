// `ahead` never hands these to ahead-admin. They are listed for the help, manual and completion.
#include "base/units.h"
#include "client/daemon/config.h"
#include "tools/admin/commands.h"

namespace ahead::tools {

std::vector<Command> delegated_commands() {
  const std::vector<Parameter> job = {
      {"--wait", "Turn speculation off: every call waits for the server"},
      {"--relay-output", "Let output lag behind the share, so that printing costs no round trips"},
      {"--max-undo SIZE", "Cap the job's unconfirmed state", format_size(kDefaultMaxUndo)},
      {"--patience TIME", "End the job once it has waited so long for the servers or the daemon"},
      {"--private FOLDER...",
       "Declare that only jobs use this local folder, such as a tool's cache"},
      {"--stats FILE", "Write the job's figures as JSON when it ends"},
      {"--explain", "End by saying where the time went, and what caused each rollback"},
      {"--trace FILE", "Write a timeline that Perfetto opens"},
      {"--chaos PERCENT", "For tests: fail this share of guesses on purpose"},
  };
  std::vector<Parameter> run = job;
  run.push_back({"COMMAND...", "The program and its arguments, after --"});
  auto shell = job;
  shell.push_back({"[SHELL...]", "The shell and its arguments; otherwise $SHELL"});
  return {
      {"run", "Run a command ahead of the server", run},
      {"shell", "Start your shell, and all that it runs, ahead of the server", shell},
      {"client",
       "Run your client daemon, and mount the share",
       {{"--config FILE", "Its TOML file", client::ClientConfig::kUsualFile},
        {"--mount FOLDER", "Where to mount it, if not where the file says"},
        {"--read-only", "Let neither the mount nor a job change the share"}}},
      {"server", "Run a server", {{"--config FILE", "Its TOML file"}}},
  };
}

}  // namespace ahead::tools
