#include "run/runtime/vfs/streams.h"

#include <asm/ioctls.h>
#include <asm/termbits.h>
#include <linux/kcmp.h>
#include <poll.h>
#include <sys/socket.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/mutate.h"

namespace ahead::run {
namespace {

// make with 32 slots prints up to half of this in one turn, when all link or archive at once.
constexpr uint64_t kMaxGuessedTerminalOutput = kMiB;

// What the kernel says of a stream just before a write.
struct Stream {
  FileId id;
  mode_t type = 0;
  bool is_inherited = false;
  bool is_standard = false;  // the job's own standard output or error
  StreamBuffer buffer;
};

// Whether a stream that the job has opened itself can be told by its inode, and written by the
// supervisor. Devices such as /dev/ptmx are one inode for many streams.
bool can_hold_for(int fd, const struct stat& status) {
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY || flags & O_DIRECT) return false;
  constexpr dev_t kPseudoTerminals = 136;
  return S_ISFIFO(status.st_mode) ||
         (S_ISCHR(status.st_mode) && (status.st_rdev >> 8 & 0xfff) == kPseudoTerminals);
}

bool is_relayed(const Stream& stream) {
  return job().copied.is_relayed(stream.id) && !job().copied.is_bypassed;
}

long examine(int fd, const Descriptor& descriptor, Stream& stream) {
  stream = {descriptor.id, descriptor.stream_type, descriptor.holds_output, descriptor.is_standard};
  if (stream.is_inherited && !descriptor.may_write()) return -EBADF;
  if (!stream.is_inherited) {
    // That may have been this stream's other end, which stays open while its batch is being made.
    if (std::min(job().journal.last_close, actor().horizon) > job().journal.released)
      return kMustWait;
    struct stat status;
    AHEAD_PASS(sys(SYS_fstat, fd, &status));
    if (!can_hold_for(fd, status)) return kMustWait;
    stream.id = FileId::of(status);
    stream.type = status.st_mode;
  }
  if (S_ISREG(stream.type) || job().copied.is_own_terminal(stream.id)) return 0;
  if (S_ISSOCK(stream.type) && (!is_relayed(stream) || takes_messages(fd, stream.type)))
    return kMustWait;
  // Only the kernel stops a writer in the background.
  if (termios modes;
      S_ISCHR(stream.type) && (sys(SYS_ioctl, fd, TCGETS, &modes) < 0 || modes.c_lflag & TOSTOP))
    return kMustWait;
  // An inherited stream may be full for a moment because the supervisor is writing to it.
  pollfd state{.fd = fd, .events = POLLOUT};
  sys(SYS_poll, &state, 1, 0);
  if (state.revents & ~POLLOUT) return kMustWait;
  if (!state.revents && !(stream.is_inherited && job().sinks.might_have(stream.id)) &&
      !is_relayed(stream))
    return kMustWait;
  stream.buffer = StreamBuffer::of(fd, stream.type);
  return stream.buffer.capacity > 0 ? 0 : kMustWait;
}

// Decides how a write of `size` bytes to anything but a file is treated.
long assess(const Stream& stream, uint64_t size, Risk& risk) REQUIRES_JOB_LOCK {
  Journal& journal = job().journal;
  const TroubledStream* trouble = job().streams.find(stream.id);
  if (trouble && trouble->is_broken) return kMustWait;
  const uint64_t backlog = trouble ? trouble->backlog : 0;
  const Sink* sink = job().sinks.find(stream.id);
  const uint64_t held = (sink ? sink->held_bytes : 0) + size;
  if (is_relayed(stream)) {
    risk = Risk::none;
    return held + backlog <= kMaxTerminalOutput ? 0 : kMustWait;
  }
  if (backlog > 0) return kMustWait;
  const bool is_terminal = S_ISCHR(stream.type);
  const uint64_t room = stream.buffer.room();
  const bool packs_tightly = S_ISFIFO(stream.type) && size <= StreamBuffer::kShortWrite && sink &&
                             sink->last_long_write <= journal.released;
  if (stream.is_standard && held <= (packs_tightly ? room + room / 2 : room)) {
    risk = Risk::none;
    return 0;
  }
  // Beyond its room, the guess is that the reader will have made more. That is not worth trying if
  // it has been slow, or if it is in the job and so waits for this very output. A terminal shows
  // all that is held before it shows the effect of Ctrl-C, so it is given less.
  const bool is_slow = trouble && read_clock() < trouble->slow_until;
  const bool is_line = stream.is_standard && size <= stream.buffer.capacity;
  const bool is_bulk = stream.is_inherited && !is_terminal && !journal.has_barriers();
  const uint64_t most = is_terminal ? kMaxGuessedTerminalOutput : kMaxGuessedOutput;
  if (held > room && (is_slow || held > most || !(is_line || is_bulk))) return kMustWait;
  const Process& me = actor();
  const bool fills_group =
      me.may_join_group() && me.group_stream_bytes + size > stream.buffer.capacity;
  risk = fills_group ? Risk::decisive : Risk::testable;
  return 0;
}

// For the hint at the job's end.
void note_in_step() REQUIRES_JOB_LOCK {
  CopiedOutput& copied = job().copied;
  const Position last = std::exchange(copied.last_in_step, job().journal.tail());
  copied.batches_in_step += last < job().journal.last_boundary();
}

// A busy job's batches stay open for up to 150 ms, in which a talkative make would use up the pipe.
void note_in_flight(const Stream& stream, Sink& sink, uint64_t bytes) REQUIRES_JOB_LOCK {
  Journal& journal = job().journal;
  if (journal.last_in_flight < journal.last_boundary()) sink.open_bytes = 0;
  note_in_step();
  journal.last_in_flight = journal.tail();
  job().streams.sure_bits |= sink.bit;
  sink.open_bytes += bytes;
  if (!S_ISREG(stream.type) && sink.open_bytes >= stream.buffer.capacity / 4)
    journal.ask_to_close_batch(Journal::Urgency::urgent);
}

long hold_part(int fd, const Stream& stream, std::span<const char> bytes) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Risk risk = Risk::testable;
    if (S_ISREG(stream.type) && job().settings.is_on_share(stream.id))
      AHEAD_PASS(require_known_quota(Ino{stream.id.inode}));
    if (!S_ISREG(stream.type)) {
      AHEAD_PASS(assess(stream, bytes.size(), risk));
    } else if (job().settings.is_on_share(stream.id) && !share_has_room()) {
      return kMustWait;  // a file on the mount cannot be given blocks beforehand
    } else if (stream.is_standard) {
      AHEAD_PASS(reserve_room(stream.id, kAtEndOfFile, bytes.size(), risk));
    }
    AHEAD_PASS(admit_effect(risk));
    Sink* sink;
    AHEAD_PASS(find_sink(fd, stream.id, sink));
    program().has_held_output |= stream.is_inherited;
    sink->is_standard |= stream.is_standard;
    const bool is_copied = risk == Risk::none && is_relayed(stream);
    is_copied ? hold_for_copier(*sink, bytes) : hold_write(*sink, bytes, risk);
    if (S_ISREG(stream.type) && job().settings.is_on_share(stream.id)) {
      job().journal.last_on_mount = job().journal.tail();
      job().has_output_on_share = true;
    }
    if (risk != Risk::none && !S_ISREG(stream.type)) actor().group_stream_bytes += bytes.size();
    if (risk != Risk::none && stream.is_standard) note_in_step();
    if (risk == Risk::none && !is_copied) note_in_flight(stream, *sink, bytes.size());
    if (!stream.is_inherited) job().journal.last_sent = job().journal.tail();
    return bytes.size();
  });
}

}  // namespace

long hold_stream_write(int fd, const Descriptor& descriptor, std::span<const char> bytes) {
  Stream stream;
  AHEAD_PASS(examine(fd, descriptor, stream));
  if (bytes.empty() || !readable(bytes.data(), bytes.size())) return kMustWait;
  if (job().copied.is_own_terminal(stream.id)) return hold_for_own_terminal(fd, bytes);
  const bool is_whole = S_ISREG(stream.type) || (S_ISCHR(stream.type) && stream.is_standard);
  const uint64_t most = is_whole ? bytes.size() : std::max(stream.buffer.capacity, kAtomicWrite);
  return hold_part(fd, stream, bytes.first(std::min<uint64_t>(bytes.size(), most)));
}

long await_backlog(int fd, bool nonblocking) {
  if (!job().streams.has_backlog()) return 0;
  struct stat status;
  if (sys(SYS_fstat, fd, &status) < 0) return 0;
  nonblocking |= (sys(SYS_fcntl, fd, F_GETFL) & O_NONBLOCK) != 0;
  return retry_until_ready([&]() -> long {
    const JobLock lock;
    const TroubledStream* trouble = job().streams.find(FileId::of(status));
    if (!trouble || trouble->backlog == 0) return 0;
    if (!nonblocking) return need_event(job().streams.drained);
    // EAGAIN promises an edge, and the kernel gives one only to a stream that has been full. While
    // it has room, the supervisor is about to fill it or to finish.
    pollfd state{.fd = fd, .events = POLLOUT};
    if (sys(SYS_poll, &state, 1, 0) == 0) return -EAGAIN;
    need_progress("output that its reader has not taken", job().streams.drained);
    thread().need.is_brief = true;
    return kAgain;
  });
}

long await_true_room(int fd, const Descriptor& stream) {
  const bool has_buffer = S_ISFIFO(stream.stream_type) || S_ISSOCK(stream.stream_type);
  if (!has_buffer || !job().sinks.might_have(stream.id)) return 0;
  const uint64_t room = is_relayed({stream.id}) ? kMaxTerminalOutput
                                                : StreamBuffer::of(fd, stream.stream_type).room();
  Position last_held = 0;
  if (const JobLock lock; const Sink* sink = job().sinks.find(stream.id)) {
    if (sink->held_bytes + kAtomicWrite > room) last_held = sink->last_use;
  }
  return last_held ? wait_until_committed("room in an inherited pipe", last_held) : 0;
}

long await_held_streams() {
  return job().journal.last_sent > job().journal.released
             ? wait_until_committed("held output to a socket, FIFO or terminal")
             : 0;
}

bool has_unseen_steps() {
  const Antecedents& past = actor().antecedents;
  return std::max(past.change, past.effect) > job().journal.confirmed || actor().last_untold();
}

// Pipes, terminals and watches count their bytes. An eventfd, a timer and an epoll set do not.
bool is_fed_by_outsiders(int fd) {
  struct stat status;
  int unread;
  if (own_pipe(fd)) return own_pipe(fd)->kind == Pipe::Kind::listener;
  return descriptor(fd).kind <= Descriptor::Kind::inherited && !is_hidden(fd) &&
         sys(SYS_fstat, fd, &status) == 0 &&
         (sys(SYS_fcntl, fd, F_GETFL) & O_ACCMODE) != O_WRONLY &&
         (S_ISSOCK(status.st_mode) ||
          (!S_ISREG(status.st_mode) && sys(SYS_ioctl, fd, FIONREAD, &unread) == 0));
}

long await_unseen_steps() {
  return has_unseen_steps() ? wait_until_committed("a look for input from outside") : 0;
}

Position last_unshown_output() {
  const CopiedOutput& copied = job().copied;
  const Position for_copier = std::max<Position>(copied.last_marked, copied.last_relayed);
  const Position last =
      std::max(actor().antecedents.told, std::min<Position>(for_copier, actor().horizon));
  return last > job().journal.released ? last : 0;
}

long await_shown_output() {
  return last_unshown_output() ? wait_until_committed("a question that has not been shown") : 0;
}

// Python asks too as it starts, when make has just printed its command. That is no question.
long await_question(int fd) {
  return fd == STDIN_FILENO && last_unshown_output() > actor().born_at && is_fed_by_outsiders(fd)
             ? await_shown_output()
             : 0;
}

bool may_time_question() { return last_unshown_output() && is_fed_by_outsiders(STDIN_FILENO); }

long stream_offset(int fd, const Descriptor& stream) {
  const long offset = sys(SYS_lseek, fd, 0, SEEK_CUR);
  if (offset < 0 || !job().sinks.might_have(stream.id)) return offset;
  // It asks where its own output ended, and an outsider may yet write before that.
  // Or the file is of the share, and the kernel may not know where an append begins.
  if (program().has_held_output || (job().settings.is_on_share(stream.id) && stream.may_read()))
    return wait_until_committed("where an append ended") ?: sys(SYS_lseek, fd, 0, SEEK_CUR);
  const bool appends = sys(SYS_fcntl, fd, F_GETFL) & O_APPEND;
  Position until = 0;
  const long known = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Sink* sink = job().sinks.find(stream.id);
    const long now = sys(SYS_lseek, fd, 0, SEEK_CUR);
    if (!sink || sink->kind != Sink::Kind::stream || sink->description != stream.description)
      return now;
    struct stat status {
      .st_size = now
    };
    if (appends) stat_without_asking(fd, status);
    if (sink->held_bytes > 0 && sink->has_other_writer(status.st_size))
      return until = sink->last_use, 0;
    return sink->stamp.observe(actor()) ? static_cast<long>(sink->saved_size + sink->held_bytes)
                                        : need_checkpoint();
  });
  if (known < 0 || until == 0) return known;
  return wait_until_committed("where an append ended", until) ?: sys(SYS_lseek, fd, 0, SEEK_CUR);
}

// Other processes share the description, so a Descriptor's own word counts only while it is held.
long stream_flags(int fd) {
  Descriptor& stream = descriptor(fd);
  Position held_at = 0;
  if (job().sinks.might_have(stream.id)) {
    const JobLock lock;
    if (const Sink* sink = job().sinks.find(stream.id)) held_at = sink->append_mode_at;
  }
  if (held_at > job().journal.released) {
    if (stream.own.flags & O_APPEND) return sys(SYS_fcntl, fd, F_GETFL) | O_APPEND;
    AHEAD_PASS(wait_until_committed("the flags of an inherited stream", held_at));
  }
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  if (flags >= 0) stream.own.flags = (stream.own.flags & ~O_APPEND) | (flags & O_APPEND);
  return flags;
}

long hold_append_mode(int fd, Descriptor& stream) {
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Sink* sink;
    AHEAD_PASS(find_sink(fd, stream.id, sink));
    sink->append_mode_at = hold(Output::Action::append_from_now, sink).at;
    return 0;
  }));
  const pid_t me = thread().real_tid;
  for (int other = 0; other < program().descriptor_end; other++) {
    Descriptor& same = descriptor(other);
    if (same.holds_output && same.id == stream.id &&
        (other == fd || sys(SYS_kcmp, me, me, KCMP_FILE, fd, other) == 0))
      same.own.flags |= O_APPEND;
  }
  return 0;
}

}  // namespace ahead::run
