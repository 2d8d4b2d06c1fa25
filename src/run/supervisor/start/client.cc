#include "run/supervisor/start/client.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <map>

#include "run/state/job.h"

namespace ahead::run {
namespace {

size_t names_in_common(const std::filesystem::path& one, const std::filesystem::path& other) {
  return std::distance(one.begin(),
                       std::mismatch(one.begin(), one.end(), other.begin(), other.end()).first);
}

// The one that holds the folder, or else the user's own that is nearest to it.
Result<MountEntry> choose_mount(const std::vector<MountEntry>& mounts, const std::string& cwd) {
  std::map<size_t, std::map<std::string, MountEntry>> by_nearness;  // and by daemon
  for (const MountEntry& one : mounts) {
    if (is_within(cwd, one.point)) return one;
    if (one.is_ours) by_nearness[names_in_common(cwd, one.point)].emplace(one.client_folder, one);
  }
  const std::string problem = cwd + " is not on an AheadFS mount, and you have ";
  if (by_nearness.empty()) return Error{ENOENT, problem + "none"};
  const auto& nearest = by_nearness.rbegin()->second;
  if (nearest.size() > 1) return Error{ENOENT, problem + "several: start in the one that you mean"};
  return nearest.begin()->second;
}

// A daemon that is frozen still has its socket.
Status await_first_word(const DaemonSocket& socket, const JobOptions& options) {
  constexpr Time kPatienceOfLogin = 10'000 * kMillisecond;
  const Time patience = options.is_login_shell ? kPatienceOfLogin : options.patience_nanoseconds;
  const timespec timeout = to_span(patience);
  pollfd answer{socket.fd(), POLLIN};
  if (patience != 0 && ::ppoll(&answer, 1, &timeout, nullptr) == 0)
    return Error{ETIMEDOUT, kSilentDaemon};
  return {};
}

}  // namespace

Result<JobClient> JobClient::connect(const JobOptions& options) {
  char cwd[PATH_MAX];
  if (!::getcwd(cwd, sizeof cwd)) return system_error("cannot tell the current folder");
  auto mounts = list_mounts_and_parts();
  AHEAD_TRY(mounts);
  std::ranges::reverse(*mounts);  // a later one hides an earlier one
  MountEntry here;
  AHEAD_TRY(assign(here, choose_mount(*mounts, cwd)));
  if (here.refuses_our_group) {
    return Error{EACCES, here.point +
                             " admits only the group that its client was started with. Leave the "
                             "shell of `newgrp`, or see \"Other groups\" in docs/use/mount.md"};
  }
  const bool starts_on_share = is_within(cwd, here.point);
  std::erase_if(*mounts, [&](const MountEntry& one) { return one.device != here.device; });
  // What must wait goes through a mount of the whole share, where files can be named by number.
  const auto is_whole = [](const MountEntry& one) {
    return one.root == "/" && (!one.is_read_only || one.are_all_read_only);
  };
  const auto whole = is_whole(here) ? std::ranges::find(*mounts, here.point, &MountEntry::point)
                                    : std::ranges::find_if(*mounts, is_whole);
  if (whole == mounts->end()) {
    return Error{ENOENT, here.point +
                             " is read-only or shows only a part of the share, and `ahead run` "
                             "needs all of it to be mounted somewhere as well"};
  }
  MountEntry mount = *whole;
  mounts->erase(whole);
  auto socket = DaemonSocket::connect(mount.client_folder);
  AHEAD_TRY(socket);

  JobHello hello{.folder =
                     here.root + "/" +
                     std::string(cwd).substr(std::min(here.point.size() + 1, std::strlen(cwd)))};
  hello.folder.erase(0, hello.folder.find_first_not_of('/'));
  if (!starts_on_share) hello.folder.clear();
  for (const std::string& word : options.command)
    hello.command += (hello.command.empty() ? "" : " ") + word;
  hello.command.resize(std::min(hello.command.size(), kMaxPath));
  hello.is_patient = hello.takes_batches_back = true;
  AHEAD_TRY(socket->send(hello));
  AHEAD_TRY(await_first_word(*socket, options));
  auto answer = socket->receive();
  AHEAD_TRY(answer);
  auto* welcome = std::get_if<JobWelcome>(&*answer);
  if (!welcome) return Error{EPROTO, "the client daemon did not welcome the job"};
  return JobClient{std::move(mount),    std::move(*mounts), std::move(*socket),
                   std::move(*welcome), std::move(hello),   starts_on_share};
}

Result<Fd> JobClient::hold_exit(uint64_t flags) const {
  if (welcome.exit_ticket == 0) return Fd();
  return wire::hold_exit(socket.exit_file(), welcome.exit_ticket | flags);
}

Status JobClient::attach_supervisor() {
  if (welcome.exit_ticket == 0) return {};
  AHEAD_TRY(assign(mount_root, open_file(mount.point, O_PATH)));
  return assign(exit_hold, hold_exit());
}

Error lost_writes(int error) {
  return {EIO, std::string("not all that the command wrote to the share was saved: ") +
                   std::strerror(error)};
}

std::string JobClient::why_paths_need_kernel() const {
  std::vector<MountEntry> all = aliases;
  all.push_back(mount);
  for (const MountEntry& one : all) {
    if (!one.inner_mount.empty())
      return "something is mounted inside the share, at " + one.inner_mount;
    if (!one.follows_links) return one.point + " is mounted with nosymfollow";
  }
  struct statx cwd;
  if (starts_on_share &&
      ::statx(AT_FDCWD, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &cwd) == 0 &&
      makedev(cwd.stx_dev_major, cwd.stx_dev_minor) != mount.device)
    return "the current folder is on another file system than the share";
  return "";
}

}  // namespace ahead::run
