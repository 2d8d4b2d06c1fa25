#include "run/runtime/vfs/held.h"

#include <poll.h>
#include <sys/socket.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/mm/borrowed.h"

namespace ahead::run {
namespace {

bool takes_output(int fd) {
  pollfd ready{.fd = fd, .events = POLLOUT};
  return sys(SYS_poll, &ready, 1, 0) == 1 && ready.revents == POLLOUT;
}

// How much can be held for a stream that the job opened itself. Its reader may be in the job, and
// waiting for this very output to leave, so the supervisor must never block on it.
uint64_t room_in(int fd, const struct stat& status) {
  if (!takes_output(fd)) return 0;
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY) return 0;
  if (S_ISSOCK(status.st_mode)) {
    sockaddr_storage peer;
    socklen_t length = sizeof peer;
    return sys(SYS_getpeername, fd, &peer, &length) == 0 ? 4 * kKiB : 0;
  }
  // Other devices, such as /dev/ptmx, are one inode for many streams.
  constexpr dev_t kPseudoTerminals = 136;
  const bool is_terminal =
      S_ISCHR(status.st_mode) && (status.st_rdev >> 8 & 0xfff) == kPseudoTerminals;
  return S_ISFIFO(status.st_mode) || is_terminal ? 4 * kKiB : 0;
}

}  // namespace

long find_outlet(int fd, FileId id, Outlet::Kind kind, Outlet*& outlet) {
  outlet = job().outlets.find(id);
  if (outlet) AHEAD_PASS(recall_loan(*outlet));
  if (outlet)
    return outlet->kind == kind && !outlet->outdated
               ? 0
               : need_progress("a file that is written in two ways");
  outlet = job().outlets.open(fd, id, kind);
  return outlet ? 0 : need_progress("too many local files with held writes");
}

void note_direct_change(FileId id) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!job().outlets.might_have(id)) return;
  const JobLock lock;
  Outlet* outlet = job().outlets.find(id);
  if (outlet && outlet->kind == Outlet::Kind::file) outlet->outdated = true;
}

Output& hold(Output::Action action, Outlet* outlet, std::string_view data) {
  Journal& journal = job().journal;
  Output& output = journal.append<Output>(&actor(), data.size() + 1);
  output.action = action;
  output.outlet = outlet;
  output.data()[data.copy(output.data(), data.size())] = '\0';
  actor().note_effect(output);
  actor().horizon = output.at;
  if (outlet) outlet->last_use = output.at;
  if (outlet && !S_ISREG(outlet->status.st_mode)) return output;
  output.time = read_clock(CLOCK_REALTIME);
  if (outlet) outlet->stamp.affect(output);
  if (!outlet || outlet->kind == Outlet::Kind::file) journal.last_local = output.at;
  return output;
}

void hold_write(Outlet& outlet, std::span<const char> bytes, uint64_t offset, bool appends,
                Description* through) {
  for (size_t done = 0; done < bytes.size(); done += kMaxRecordData) {
    const std::string_view part(bytes.data() + done, std::min(bytes.size() - done, kMaxRecordData));
    Output& output = hold(Output::Action::patch, &outlet, part);
    output.patch = {
        .verb = Verb::write, .offset = offset + done, .length = part.size(), .data = output.data()};
    output.appends = appends;
    if (through) output.write_through(*through);
    job().outlets.apply(output);
  }
}

long await_held_streams() {
  return job().journal.last_sent > job().journal.released
             ? wait_until_committed("held output to a socket, FIFO or terminal")
             : 0;
}

long stream_offset(int fd, const Descriptor& stream) {
  const long offset = sys(SYS_lseek, fd, 0, SEEK_CUR);
  if (offset < 0 || !job().outlets.might_have(stream.id)) return offset;
  // It asks where its own output ended, and an outsider may yet write before that.
  if (program().has_held_output)
    return wait_until_committed("where an append ended") ?: sys(SYS_lseek, fd, 0, SEEK_CUR);
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Outlet* outlet = job().outlets.find(stream.id);
    if (!outlet || outlet->kind != Outlet::Kind::stream) return sys(SYS_lseek, fd, 0, SEEK_CUR);
    return outlet->stamp.observe(actor())
               ? static_cast<long>(outlet->saved_size + outlet->held_bytes)
               : need_checkpoint();
  });
}

long hold_append_mode(int fd, Descriptor& stream) {
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Outlet* outlet;
    AHEAD_PASS(find_outlet(fd, stream.id, Outlet::Kind::stream, outlet));
    hold(Output::Action::append_from_now, outlet);
    return 0;
  }));
  stream.own.flags |= O_APPEND;
  return 0;
}

long hold_stream_write(int fd, const Descriptor& stream, std::span<const char> bytes) {
  const bool inherited = stream.holds_output;
  FileId id = stream.id;
  uint64_t room = UINT64_MAX;
  if (inherited && !stream.may_write()) return -EBADF;
  if (!inherited) {
    struct stat status;
    AHEAD_PASS(sys(SYS_fstat, fd, &status));
    id = FileId::of(status);
    room = room_in(fd, status);
  }
  if (bytes.size() > room || !readable(bytes.data(), bytes.size())) return -EWOULDBLOCK;
  const bool would_be_taken = !inherited || takes_output(fd);
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Outlet* known = job().outlets.find(id);
    if (job().outlets.is_broken(id) || (known && known->held_bytes > room - bytes.size()))
      return -EWOULDBLOCK;
    Outlet* outlet;
    AHEAD_PASS(find_outlet(fd, id, Outlet::Kind::stream, outlet));

    program().has_held_output |= inherited;
    hold_write(*outlet, bytes, 0, false, nullptr);
    outlet->is_inherited |= inherited;
    if (!inherited) job().journal.last_sent = job().journal.tail();
    if (S_ISREG(outlet->status.st_mode) || !would_be_taken)
      job().journal.last_at_risk = job().journal.tail();
    // A terminal keeps nothing.
    if (!S_ISCHR(outlet->status.st_mode)) actor().copies.stream = job().journal.tail();
    return bytes.size();
  });
}

}  // namespace ahead::run
