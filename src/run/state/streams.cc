#include "run/state/streams.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "run/state/job.h"

namespace ahead::run {

int socket_option(int fd, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  sys(SYS_getsockopt, fd, SOL_SOCKET, name, &value, &size);
  return value;
}

TroubledStream* TroubledStreams::find(FileId id) {
  for (TroubledStream& stream : std::span(all_, std::min(added_, kMaxTroubledStreams))) {
    if (stream.id == id) return &stream;
  }
  return nullptr;
}

TroubledStream* TroubledStreams::find_or_add(FileId id) {
  if (TroubledStream* known = find(id)) return known;
  for (size_t tries = 0; tries < kMaxTroubledStreams; tries++) {
    TroubledStream& oldest = all_[added_++ % kMaxTroubledStreams];
    if (oldest.backlog == 0) return &(oldest = {.id = id});
  }
  return nullptr;
}

void TroubledStreams::add_backlog(TroubledStream& stream, int64_t bytes) {
  AHEAD_CHECK(bytes >= 0 || stream.backlog >= static_cast<uint64_t>(-bytes));
  stream.backlog += bytes;
  backlog_ += bytes;
  if (stream.backlog == 0) drained.notify();
}

bool TroubledStreams::holds_up(const Streamed& streamed) const {
  return has_backlog() && std::ranges::any_of(all_, [&](const TroubledStream& stream) {
           return stream.backlog > 0 && stream.bit & streamed.bits &&
                  stream.backlog_from <= streamed.last;
         });
}

uint64_t TroubledStreams::bit_of(FileId id) {
  uint64_t bit = 1;
  for (FileId& known : with_own_bit_) {
    if (known == FileId{}) known = id;
    if (known == id) break;
    bit <<= 1;
  }
  return bit;
}

StreamBuffer StreamBuffer::of(int fd, mode_t type) {
  int unread = 0;
  if (S_ISFIFO(type)) {
    sys(SYS_ioctl, fd, FIONREAD, &unread);
    // A pipe counts pages. A write that does not fit into the last begins another, so they may be
    // only half full, and the first may be all but read.
    const uint64_t half = std::max(0L, sys(SYS_fcntl, fd, F_GETPIPE_SZ)) / 2;
    return {half - std::min<uint64_t>(half, kPage), static_cast<uint64_t>(unread)};
  }
  // A pseudo-terminal takes 19 KiB of lines, and does not tell how much it has.
  if (!S_ISSOCK(type)) return {.capacity = 16 * kKiB};
  // Half of a socket's buffer is for the kernel's own bookkeeping.
  sys(SYS_ioctl, fd, SIOCOUTQ, &unread);
  return {static_cast<uint64_t>(socket_option(fd, SO_SNDBUF)) / 2, static_cast<uint64_t>(unread)};
}

bool takes_messages(int fd, mode_t type) {
  return S_ISSOCK(type) && socket_option(fd, SO_TYPE) != SOCK_STREAM;
}

}  // namespace ahead::run
