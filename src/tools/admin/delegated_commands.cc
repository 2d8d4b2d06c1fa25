// `ahead` never hands these to ahead-admin. They are listed for the help, manual and completion.
#include "client/daemon/config.h"
#include "tools/admin/commands.h"
#include "tools/cli/job_options.h"

namespace ahead::tools {

std::vector<Command> delegated_commands() {
  std::vector<Parameter> job;
  for (const JobOption& option : job_options())
    job.push_back({std::string(option.usage), std::string(option.help), option.preset});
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
