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

long find_sink(int fd, FileId id, Sink::Kind kind, Sink*& sink) {
  sink = job().sinks.find(id);
  if (sink) AHEAD_PASS(recall_loan(*sink));
  if (sink)
    return sink->kind == kind && !sink->outdated
               ? 0
               : need_progress("a file that is written in two ways");
  sink = job().sinks.open(fd, id, kind);
  return sink ? 0 : need_progress("too many local files with held writes");
}

void note_direct_change(FileId id) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!job().sinks.might_have(id)) return;
  const JobLock lock;
  Sink* sink = job().sinks.find(id);
  if (sink && sink->kind == Sink::Kind::file) sink->outdated = true;
}

Output& hold(Output::Action action, Sink* sink, std::string_view data) {
  Journal& journal = job().journal;
  Output& output = journal.append<Output>(&actor(), data.size() + 1);
  output.action = action;
  output.sink = sink;
  output.data()[data.copy(output.data(), data.size())] = '\0';
  actor().note_effect(output);
  actor().horizon = output.at;
  if (sink) sink->last_use = output.at;
  if (sink && !S_ISREG(sink->status.st_mode)) return output;
  output.time = read_clock(CLOCK_REALTIME);
  if (sink) sink->stamp.affect(output);
  if (!sink || sink->kind == Sink::Kind::file) journal.last_local = output.at;
  return output;
}

void hold_write(Sink& sink, std::span<const char> bytes, uint64_t offset, bool appends,
                Description* through) {
  for (size_t done = 0; done < bytes.size(); done += kMaxRecordData) {
    const std::string_view part(bytes.data() + done, std::min(bytes.size() - done, kMaxRecordData));
    Output& output = hold(Output::Action::patch, &sink, part);
    output.patch = {
        .verb = Verb::write, .offset = offset + done, .length = part.size(), .data = output.data()};
    output.appends = appends;
    if (through) output.write_through(*through);
    job().sinks.apply(output);
  }
}

long await_held_streams() {
  return job().journal.last_sent > job().journal.released
             ? wait_until_committed("held output to a socket, FIFO or terminal")
             : 0;
}

long stream_offset(int fd, const Descriptor& stream) {
  const long offset = sys(SYS_lseek, fd, 0, SEEK_CUR);
  if (offset < 0 || !job().sinks.might_have(stream.id)) return offset;
  // It asks where its own output ended, and an outsider may yet write before that.
  if (program().has_held_output)
    return wait_until_committed("where an append ended") ?: sys(SYS_lseek, fd, 0, SEEK_CUR);
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Sink* sink = job().sinks.find(stream.id);
    if (!sink || sink->kind != Sink::Kind::stream) return sys(SYS_lseek, fd, 0, SEEK_CUR);
    return sink->stamp.observe(actor()) ? static_cast<long>(sink->saved_size + sink->held_bytes)
                                        : need_checkpoint();
  });
}

long hold_append_mode(int fd, Descriptor& stream) {
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Sink* sink;
    AHEAD_PASS(find_sink(fd, stream.id, Sink::Kind::stream, sink));
    hold(Output::Action::append_from_now, sink);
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
    const Sink* known = job().sinks.find(id);
    if (job().sinks.is_broken(id) || (known && known->held_bytes > room - bytes.size()))
      return -EWOULDBLOCK;
    Sink* sink;
    AHEAD_PASS(find_sink(fd, id, Sink::Kind::stream, sink));

    program().has_held_output |= inherited;
    hold_write(*sink, bytes, 0, false, nullptr);
    sink->is_inherited |= inherited;
    if (!inherited) job().journal.last_sent = job().journal.tail();
    if (S_ISREG(sink->status.st_mode) || !would_be_taken)
      job().journal.last_at_risk = job().journal.tail();
    // A terminal keeps nothing.
    if (!S_ISCHR(sink->status.st_mode)) actor().copies.stream = job().journal.tail();
    return bytes.size();
  });
}

}  // namespace ahead::run
