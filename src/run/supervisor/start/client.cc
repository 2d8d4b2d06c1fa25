#include "run/supervisor/start/client.h"

#include <climits>

namespace ahead::run {

Result<JobClient> JobClient::connect(const JobOptions& options) {
  char cwd[PATH_MAX];
  if (!::getcwd(cwd, sizeof cwd)) return system_error("cannot tell the current folder");
  auto mount = find_mount(cwd);
  AHEAD_TRY(mount);
  auto socket = DaemonSocket::connect(mount->client_folder);
  AHEAD_TRY(socket);

  JobHello hello{.folder =
                     std::string(cwd).substr(std::min(mount->point.size() + 1, std::strlen(cwd)))};
  for (const std::string& word : options.command)
    hello.command += (hello.command.empty() ? "" : " ") + word;
  hello.command.resize(std::min(hello.command.size(), kMaxPath));
  AHEAD_TRY(socket->send(hello));
  auto answer = socket->receive();
  AHEAD_TRY(answer);
  auto* welcome = std::get_if<JobWelcome>(&*answer);
  if (!welcome) return Error{EPROTO, "the client daemon did not welcome the job"};
  return JobClient{std::move(*mount), std::move(*socket), std::move(*welcome)};
}

}  // namespace ahead::run
