#include "client/daemon/temp_errand.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "base/log.h"
#include "base/program.h"
#include "wire/protocol/codec.h"

namespace ahead::client {
namespace {

constexpr size_t kLargestPacket = 64 * kKiB;

// From the child: an errand's outcome, or its wish for a fence. To it: the fence's outcome.
struct Packet {
  Error error;
  TempSight sight;
  bool wants_fence = false;
  StreamId stream{};
  VolumeId volume{};
  uint64_t applied = 0;

  AHEAD_FIELDS(error.code, error.message, sight, wants_fence, stream, volume, applied)
};

// The same place under a path that means it for us, as long as this lives.
struct Reached {
  Fd parent;
  TempPlace place;
  uid_t owner = 0;
};

// It follows no link.
Result<Reached> reach(const SeenPlace& seen, dev_t barred) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  const std::string& path = seen.as_named.path;
  Reached reached;
  struct statx status {};
  Fd here(seen.view ? ::openat(seen.view->root.get(), ".", kFlags) : ::open("/", kFlags));
  for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
    if (name == "..") return Error{ENOENT, path};
    reached.parent = std::move(here);
    here = Fd(::openat(reached.parent.get(), name.c_str(), kFlags));
    if (!here || ::statx(here.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID | STATX_MODE,
                         &status) < 0)
      return system_error(path);
    if (makedev(status.stx_dev_major, status.stx_dev_minor) == barred) return Error{ENOENT, path};
    reached.place.path = concat("/proc/self/fd/", reached.parent.get(), "/", name.string());
    reached.owner = status.stx_uid;
  }
  // No job makes such a place. In /tmp itself, anybody could lay out one for root to recover.
  if (!reached.parent || status.stx_mode & (S_IWGRP | S_IWOTH)) return Error{ENOENT, path};
  return reached;
}

Status knock(const TempPlace& place) {
  // With a reader of our own, the supervisor's death raises no SIGPIPE. A full FIFO will do as
  // well.
  const auto door = open_file(place.door(), O_RDWR | O_NONBLOCK | O_NOFOLLOW);
  AHEAD_TRY(door);
  if (struct stat status; ::fstat(door->get(), &status) < 0 || !S_ISFIFO(status.st_mode))
    return Error{EIO, place.door() + " is no FIFO"};
  return ::write(door->get(), "", 1) < 0 && errno != EAGAIN ? system_error(place.door()) : Status();
}

Status recover(const TempErrand& errand, const FenceStreamIn& fence) {
  const auto reached = reach(errand.seen, errand.barred);
  // A job that ends well removes the place itself.
  if (!reached) return reached.error().code == ENOENT ? Status() : reached.error();
  if (reached->owner != errand.seen.user.uid) return {};
  // It has cleaned up, and what it left may be in its caller's hands by now.
  if (struct stat hidden; ::lstat(reached->place.hidden().c_str(), &hidden) < 0 && errno == ENOENT)
    return {};
  return recover_temp_folder(reached->place, fence);
}

bool send_packet(int socket, const auto& packet, int descriptor = -1) {
  const std::string bytes = encode(packet);
  return (descriptor < 0 ? ::send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL)
                         : send_with_descriptor(socket, bytes, descriptor, MSG_DONTWAIT)) > 0;
}

template <class T>
Result<T> receive_packet(int socket, int flags, Fd& descriptor) {
  char bytes[kLargestPacket];
  int received = -1;
  const long size = receive_with_descriptor(socket, bytes, received, flags);
  descriptor = Fd(received);
  if (size == -EAGAIN) return Error{EAGAIN};
  std::optional<T> packet = decode<T>({bytes, static_cast<size_t>(std::max(size, 0L))});
  if (!packet) return Error{EIO, concat("the process ", ErrandRunner::kName, " has been ended")};
  return std::move(*packet);
}

Result<uint64_t> ask_daemon_to_fence(StreamId stream, VolumeId volume) {
  send_packet(STDIN_FILENO, Packet{.wants_fence = true, .stream = stream, .volume = volume});
  Fd none;
  const auto answer = receive_packet<Packet>(STDIN_FILENO, 0, none);
  AHEAD_TRY(answer);
  if (answer->error.code != 0) return answer->error;
  return answer->applied;
}

}  // namespace

SeenPlace SeenPlace::by(pid_t process, LocalUser user, TempPlace place) {
  SeenPlace seen{std::move(place), std::move(user)};
  auto mounts = open_file(concat("/proc/", process, "/ns/mnt"), O_RDONLY);
  struct stat theirs, ours;
  if (!mounts || ::fstat(mounts->get(), &theirs) < 0 || ::stat("/proc/self/ns/mnt", &ours) < 0 ||
      theirs.st_ino == ours.st_ino)
    return seen;
  if (auto root = open_file(concat("/proc/", process, "/root"), O_PATH))
    seen.view = std::make_shared<View>(View{std::move(*root), std::move(*mounts)});
  return seen;
}

Result<TempSight> run_errand(const TempErrand& errand, const FenceStreamIn& fence) {
  if (errand.kind == TempErrand::Kind::recover) {
    AHEAD_TRY(recover(errand, fence));
    return TempSight{};
  }
  const auto reached = reach(errand.seen, errand.barred);
  AHEAD_TRY(reached);
  if (reached->owner != errand.seen.user.uid) return TempSight{reached->owner};
  const TempPlace& place = reached->place;
  const Result<pid_t> supervisor = RedoLog::find_supervisor(place);
  const bool knocks = errand.kind == TempErrand::Kind::knock && supervisor && *supervisor != 0;
  const Status knocked = knocks ? knock(place) : Status();
  // Last, since opening the folder removes what those two look for.
  if (!place.is_guarded()) return TempSight{reached->owner};
  AHEAD_TRY(supervisor);
  AHEAD_TRY(knocked);
  return TempSight{reached->owner, true, *supervisor};
}

void ErrandRunner::serve() {
  close_other_descriptors();
  ::prctl(PR_SET_NAME, kName);
  std::optional<Status> has_become;
  for (Fd root; auto errand = receive_packet<TempErrand>(STDIN_FILENO, 0, root);) {
    if (!has_become) has_become = errand->seen.user.become();
    if (root)
      errand->seen.view = std::make_shared<SeenPlace::View>(SeenPlace::View{Fd(root.release())});
    const Result<TempSight> sight =
        *has_become ? run_errand(*errand, ask_daemon_to_fence) : has_become->error();
    send_packet(STDIN_FILENO, sight ? Packet{.sight = *sight} : Packet{sight.error()});
  }
  ::_exit(0);
}

Status ErrandRunner::start_child() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) < 0) return system_error(kName);
  Fd ours(ends[0]);
  const Fd theirs(ends[1]);
  std::vector<std::string> words{kName};
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  errno = ::posix_spawn_file_actions_adddup2(&actions, theirs.get(), STDIN_FILENO)
              ?: ::posix_spawn(&child_, "/proc/self/exe", &actions, nullptr,
                               pointers_to(words).data(), environ);
  Status started = errno ? system_error(concat("cannot start ", kName)) : Status();
  ::posix_spawn_file_actions_destroy(&actions);
  if (started) socket_ = std::move(ours);
  return started;
}

Status ErrandRunner::begin(const TempErrand& errand) {
  const Error busy{EBUSY, concat("an earlier process ", kName, " has yet to end")};
  const bool needs_child = !socket_ || errand.seen.user != user_;
  if (needs_child) {
    if (!end()) return busy;
    AHEAD_TRY(start_child());
    user_ = errand.seen.user;
  }
  if (send_packet(socket(), errand, errand.seen.view ? errand.seen.view->root.get() : -1))
    return {};
  end();
  return needs_child ? Error{EIO, concat("cannot reach the process ", kName)} : busy;
}

std::optional<Result<TempSight>> ErrandRunner::advance(const FenceStreamIn& fence) {
  Fd none;
  const auto packet = receive_packet<Packet>(socket(), MSG_DONTWAIT, none);
  if (!packet && packet.error().code == EAGAIN) return std::nullopt;
  if (!packet) return end(), packet.error();
  if (packet->error.code != 0) return packet->error;
  if (!packet->wants_fence || !fence) return packet->sight;
  const Result<uint64_t> applied = fence(packet->stream, packet->volume);
  send_packet(socket(), applied ? Packet{.applied = *applied} : Packet{applied.error()});
  return std::nullopt;
}

bool ErrandRunner::end() {
  socket_ = Fd();
  if (child_ != 0) ::kill(child_, SIGKILL);
  if (child_ != 0 && ::waitpid(child_, nullptr, WNOHANG) != 0) child_ = 0;
  return child_ == 0;
}

}  // namespace ahead::client
