#include "client/fuse/caller/holders.h"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sched.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cinttypes>
#include <cstring>
#include <filesystem>
#include <future>
#include <sstream>

#include "base/durable.h"
#include "base/log.h"
#include "base/proc.h"
#include "client/daemon/held_locks.h"
#include "client/fuse/caller/system_call.h"

namespace ahead::client::mount {
namespace {

bool has_uid(const std::string& thread, uid_t uid) {
  const auto status = ProcStatus::read(thread);
  // Real, effective, saved, and for files.
  return status && std::ranges::count(status->numbers("Uid"), uid) > 0;
}

bool maps(const std::string& thread, dev_t device, Ino file) {
  const Result<std::string> text = read_file(thread + "/maps");
  std::istringstream lines(text ? *text : "");
  for (std::string line; std::getline(lines, line);) {
    unsigned high = 0, low = 0;
    uint64_t ino = 0;
    if (std::sscanf(line.c_str(), "%*s %*s %*s %x:%x %" SCNu64, &high, &low, &ino) == 3 &&
        makedev(high, low) == device && Ino{ino} == file)
      return true;
  }
  return false;
}

std::vector<std::string> paths_in(const std::string& folder) {
  const auto names = list_folder(folder);  // a process may end at any time
  std::vector<std::string> paths;
  for (const std::string& name : names ? *names : std::vector<std::string>())
    paths.push_back(concat(folder, "/", name));
  return paths;
}

bool can_map(const std::string& thread, dev_t device, Ino file) {
  return std::ranges::any_of(paths_in(thread + "/fd"), [&](const std::string& descriptor) {
    const std::optional<KernelInode> open = kernel_inode(descriptor);
    struct stat link;  // whose own mode says whether the descriptor reads
    return open && open->device == device && open->ino == file &&
           ::lstat(descriptor.c_str(), &link) == 0 && (link.st_mode & S_IRUSR);
  });
}

// By its folder in /proc, which no later process with that id can have.
void kill_process(pid_t process, const Fd& folder) {
  constexpr long kPidfdSendSignal = 424;  // from Linux 5.1 on
  if (syscall(kPidfdSendSignal, folder.get(), SIGKILL, nullptr, 0) != 0 && errno != ESRCH)
    ::kill(process, SIGKILL);
}

// As the kernel packs it, in fdinfo and for sock_diag.
uint32_t kernel_number_of(dev_t device) { return major(device) << 20 | minor(device); }

// The threads of the daemon stay in its own network namespace, so another makes this.
Result<Fd> open_sock_diag(const std::string& network_namespace) {
  const auto open_there = [&]() -> Result<Fd> {
    const Result<Fd> place = open_file(network_namespace, O_RDONLY);
    AHEAD_TRY(place);
    if (setns(place->get(), CLONE_NEWNET) != 0) return system_error(network_namespace);
    Fd diag(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
    if (!diag) return system_error("sock_diag");
    return diag;
  };
  try {
    return std::async(std::launch::async, open_there).get();
  } catch (const std::system_error& failure) {
    return Error{EAGAIN, failure.what()};
  }
}

struct UnixSocket {
  ino_t inode = 0;
  uint32_t device = 0;       // of its name. An accepted socket has its listener's
  std::vector<ino_t> peers;  // with those that have yet to be accepted
};

UnixSocket parse_socket(nlmsghdr& header) {
  auto* const message = static_cast<unix_diag_msg*>(NLMSG_DATA(&header));
  UnixSocket found{.inode = message->udiag_ino};
  auto length = header.nlmsg_len - NLMSG_LENGTH(sizeof *message);
  for (auto* at = reinterpret_cast<rtattr*>(message + 1); RTA_OK(at, length);
       at = RTA_NEXT(at, length)) {
    const std::span numbers(static_cast<const uint32_t*>(RTA_DATA(at)), RTA_PAYLOAD(at) / 4);
    if (at->rta_type == UNIX_DIAG_VFS)
      found.device = static_cast<const unix_diag_vfs*>(RTA_DATA(at))->udiag_vfs_dev;
    if (at->rta_type == UNIX_DIAG_PEER || at->rta_type == UNIX_DIAG_ICONS)
      found.peers.insert(found.peers.end(), numbers.begin(), numbers.end());
  }
  return found;
}

Result<std::vector<UnixSocket>> list_unix_sockets(const std::string& network_namespace) {
  const Result<Fd> diag = open_sock_diag(network_namespace);
  AHEAD_TRY(diag);
  const struct {
    nlmsghdr header;
    unix_diag_req body;
  } request = {{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP},
               {.sdiag_family = AF_UNIX,
                .udiag_states = ~0u,
                .udiag_show = UDIAG_SHOW_VFS | UDIAG_SHOW_PEER | UDIAG_SHOW_ICONS}};
  if (send(diag->get(), &request, sizeof request, 0) < 0) return system_error("sock_diag");
  std::vector<UnixSocket> sockets;
  for (alignas(nlmsghdr) char buffer[1 << 15];;) {
    ssize_t length = recv(diag->get(), buffer, sizeof buffer, 0);
    if (length <= 0) return system_error("sock_diag");
    for (auto* at = reinterpret_cast<nlmsghdr*>(buffer); NLMSG_OK(at, length);
         at = NLMSG_NEXT(at, length)) {
      if (at->nlmsg_type == NLMSG_DONE) return sockets;
      if (at->nlmsg_type == NLMSG_ERROR) return Error{ENOTSUP, "the kernel lacks unix_diag"};
      sockets.push_back(parse_socket(*at));
    }
  }
}

}  // namespace

// A holder may fork meanwhile, so this goes on until it finds no new one.
void kill_holders(uid_t uid, const Holds& holds, const std::string& reason) {
  std::set<pid_t> killed;
  for (bool has_found = true; std::exchange(has_found, false);) {
    for (const pid_t process : all_processes()) {
      const std::string path = concat("/proc/", process);
      if (process == ::getpid() || killed.contains(process) || !has_uid(path, uid)) continue;
      const Fd folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      if (!folder || std::ranges::none_of(paths_in(path + "/task"), holds)) continue;
      log_warning("killing process ", process, " of uid ", uid, ", who has been revoked: ", reason);
      kill_process(process, folder);
      has_found = killed.insert(process).second;
    }
  }
}

// One that maps the file and then closes it is found by the second look.
bool can_use_pages(const std::string& thread, dev_t device, Ino file) {
  return can_map(thread, device, file) || maps(thread, device, file);
}

bool ListenerSearch::is_listener(const std::string& thread) {
  std::ostringstream mark;
  mark << " sdev:" << std::hex << kernel_number_of(device_) << " ";
  return std::ranges::any_of(paths_in(thread + "/fd"), [&](const std::string& descriptor) {
    const std::optional<KernelInode> open = kernel_inode(descriptor);
    if (!open) return false;
    if (open->device == device_) return S_ISFIFO(open->mode);
    std::error_code closed;
    const std::string kind = std::filesystem::read_symlink(descriptor, closed);
    if (kind == "anon_inode:[io_uring]") return may_hide_;
    const bool is_socket = kind.starts_with("socket:");
    if (!is_socket && kind != "anon_inode:inotify" && kind != "anon_inode:[fanotify]") return false;
    const auto info = read_file(thread + "/fdinfo" + descriptor.substr(descriptor.rfind('/')));
    if (!info) return false;
    if (!is_socket) return info->find(mark.view()) != std::string::npos;
    const size_t queued = info->find("scm_fds: ");  // from Linux 5.6 on
    const bool has_queued = queued != info->npos && (*info)[queued + strlen("scm_fds: ")] != '0';
    return (may_hide_ && has_queued) || is_socket_on_device(thread, static_cast<ino_t>(open->ino));
  });
}

bool ListenerSearch::is_socket_on_device(const std::string& thread, ino_t socket) {
  const std::string network_namespace = thread + "/ns/net";
  struct stat place {};
  if (::stat(network_namespace.c_str(), &place) != 0) return false;  // the thread has ended
  if (!by_network_namespace_.contains(place.st_ino)) {
    const auto listed = list_unix_sockets(network_namespace);
    if (!listed) return may_hide_;  // it cannot be ruled out
    std::set<ino_t>& on_device = by_network_namespace_[place.st_ino];
    for (const UnixSocket& one : *listed) {
      if (one.device != kernel_number_of(device_)) continue;
      on_device.insert(one.inode);
      on_device.insert(one.peers.begin(), one.peers.end());
    }
  }
  return by_network_namespace_[place.st_ino].contains(socket);
}

}  // namespace ahead::client::mount
