#include "run/supervisor/inner_accounts.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include "run/state/job.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

Result<std::string> ask(InnerAccount wanted) {
  const long fd = sys(kInnerAccountCall, static_cast<long>(wanted));
  if (fd < 0) return Error{static_cast<int>(-fd), "the job that this runs in gives no account"};
  const Fd text(static_cast<int>(fd));
  return read_file("/proc/self/fd/" + std::to_string(fd));
}

}  // namespace

void InnerAccounts::answer(pid_t asker, InnerAccount wanted, const Account& now, const Fd& socket) {
  if (wanted == InnerAccount::begin) {
    std::erase_if(beginnings_, [](const auto& one) {
      const JobLock lock;
      return !job().processes.find(one.first);
    });
    for (Waits::Reason& reason : job().statistics.waits.reasons) reason.longest = 0;
    beginnings_[asker] = now.since({.end = now.end});  // which leaves out its lists
  }
  Account part = now.since(beginnings_[asker]);
  part.command_end = part.end - part.waits[kFinalWait].total;
  part.waits.erase(kFinalWait);
  const Fd file(::memfd_create("account", MFD_CLOEXEC));
  const char byte = 0;
  if (write_all(file.get(), part.text(wanted)))
    send_descriptor(socket.get(), &byte, sizeof byte, file.get(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

Result<int> run_with_inner_account(const JobOptions& options,
                                   const std::function<Result<int>()>& run) {
  AHEAD_TRY(ask(InnerAccount::begin));
  Result<int> status = run();
  AHEAD_TRY(status);
  AHEAD_TRY(publish_account(options, ask));
  return status;
}

}  // namespace ahead::run
