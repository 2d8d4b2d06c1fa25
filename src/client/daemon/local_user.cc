#include "client/daemon/local_user.h"

#include <grp.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "base/fd.h"
#include "base/log.h"
#include "base/proc.h"
#include "wire/trust/host_policy.h"
#include "wire/trust/identity.h"

namespace ahead::client {
namespace {

std::vector<gid_t> groups_of_account(uid_t uid) {
  const Result<Account> account = look_up_account(uid);
  const Identity& user = account ? account->user : kNobody;
  std::vector<gid_t> groups{user.gid};
  groups.insert(groups.end(), user.groups.begin(), user.groups.begin() + user.group_count);
  return groups;
}

}  // namespace

Result<LocalUser> LocalUser::of_peer(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) < 0)
    return system_error("the job's user");
  LocalUser user{peer.uid, {peer.gid}};
  for (size = 0; ::getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, user.groups.data() + 1, &size) < 0;
       user.groups.resize(1 + size / sizeof(gid_t))) {
    if (errno != ERANGE) return system_error("the job's groups");
  }
  return user;
}

LocalUser LocalUser::of_thread(uid_t uid, gid_t gid, pid_t thread) {
  const auto status = ProcStatus::read(thread);
  if (!status) return {uid};
  LocalUser user{uid, {gid}};
  for (const uint64_t group : status->numbers("Groups")) user.groups.push_back(gid_t(group));
  return user;
}

Status LocalUser::become() const {
  const std::vector<gid_t> all = groups.empty() ? groups_of_account(uid) : groups;
  __user_cap_header_struct own{.version = _LINUX_CAPABILITY_VERSION_3};
  const __user_cap_data_struct none[_LINUX_CAPABILITY_U32S_3] = {};
  // It stays in the daemon's namespaces and cgroup, so its user must not be able to trace it.
  if (::setgroups(all.size() - 1, all.data() + 1) < 0 || ::setresgid(all[0], all[0], all[0]) < 0 ||
      ::setresuid(uid, uid, uid) < 0 || (uid != 0 && ::syscall(SYS_capset, &own, none) < 0) ||
      ::prctl(PR_SET_DUMPABLE, 0) < 0)
    return system_error(concat("cannot become uid ", uid));
  return {};
}

}  // namespace ahead::client
