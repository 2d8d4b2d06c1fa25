#include "run/supervisor/output/streams.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <thread>

#include "run/supervisor/output/local_effects.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

// Every other output of the job waits meanwhile, so a reader gets this long to take something, and
// the readers of one batch this long in all.
constexpr Time kPatience = 200 * kMillisecond, kPatienceForBatch = kSecond;
// For so long after that, writes beyond the stream's room are not guessed.
constexpr Time kSlowFor = 5 * kSecond;

bool is_file(const Sink& sink) { return S_ISREG(sink.status.st_mode); }
bool is_terminal(const Sink& sink) { return S_ISCHR(sink.status.st_mode); }

// The kernel sets the offset after an append by the size that it last heard of, and the job's own
// changes to the share pass it by.
void tell_size_to_kernel(const Sink& file) {
  if (struct stat status; ::fcntl(file.fd, F_GETFL) & O_APPEND) ::fstat(file.fd, &status);
}

// The count written, or -1 with errno set: EOPNOTSUPP if the kernel cannot promise not to block.
// The description is shared with outsiders, so O_NONBLOCK must not be set on it.
ssize_t write_without_blocking(const Sink& sink, std::string_view bytes) {
  if (S_ISSOCK(sink.status.st_mode))
    return ::send(sink.fd, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (!S_ISFIFO(sink.status.st_mode)) return errno = EOPNOTSUPP, -1;
  const iovec all{const_cast<char*>(bytes.data()), bytes.size()};
  return ::pwritev2(sink.fd, &all, 1, -1, RWF_NOWAIT);
}

// What was on its way is lost, as it would have been in the kernel's buffer, and the next writer is
// left to find out. `lost` comes from the output at `from` or later. If the stream `was_full`,
// though, the kernel would never have taken it.
void note_broken(int fd, FileId stream, Position from, const std::deque<std::string>& lost,
                 bool was_full = false) {
  struct stat status {};
  ::fstat(fd, &status);
  const uint64_t room = StreamBuffer::of(fd, status.st_mode).room();
  const JobLock lock;
  if (TroubledStream* trouble = job().streams.find_or_add(stream)) trouble->is_broken = true;
  CopiedOutput& copied = job().copied;
  if (copied.is_relayed(stream)) {
    if (S_ISCHR(status.st_mode) || from > copied.last_relayed) return;
    for (const std::string& piece : lost) copied.lost_bytes += piece.size();
    was_full = copied.lost_bytes > room;
  }
  // How much a terminal would have taken depends on when its reader last read. One that hangs up
  // drops that, and tells no writer.
  pollfd state{.fd = fd};
  if (!was_full || (S_ISCHR(status.st_mode) && ::poll(&state, 1, 0) > 0 && state.revents & POLLHUP))
    return;
  copied.lost_bits |= job().streams.bit_of(stream);
  if (copied.first_lost == 0) copied.first_lost = from;
}

void write_pieces(int fd, FileId stream, Position from, std::deque<std::string>& pieces) {
  pollfd state{.fd = fd};
  const bool had_reader = ::poll(&state, 1, 0) == 0;
  while (!pieces.empty() && write_all(fd, pieces.front())) pieces.pop_front();
  if (!pieces.empty()) note_broken(fd, stream, from, pieces, had_reader);
}

// Under the job's lock, so that a process which peeks can tell whether the bytes have moved.
void take_input(Output& taking) {
  const JobLock lock;
  job().sinks.take_back(taking);
  for (uint64_t left = std::exchange(taking.patch.length, 0); left > 0;) {
    const long taken = sys(SYS_recvfrom, taking.sink->fd, 0, left, MSG_TRUNC | MSG_DONTWAIT, 0, 0);
    if (taken <= 0)
      abandon_job("somebody else has taken input that the job had read from a socket");
    left -= taken;
  }
}

}  // namespace

int Streams::test(std::span<Output* const> group) {
  std::map<const Sink*, uint64_t> bytes;
  for (const Output* output : group) bytes[output->sink] += output->patch.length;
  if (bytes.size() > 1 || (!bytes.empty() && !joins(*bytes.begin()->first, bytes.begin()->second)))
    write_gathered(false);
  for (const auto& [sink, count] : bytes) {
    if (!is_file(*sink)) {
      if (const int error = await_room(*sink, count)) return error;
    } else if (!job().settings.is_on_share(sink->id)) {
      struct stat status;
      if (::fstat(sink->fd, &status) < 0) return errno;
      const bool appends = ::fcntl(sink->fd, F_GETFL) & O_APPEND;
      const off_t start = appends ? status.st_size : ::lseek(sink->fd, 0, SEEK_CUR);
      if (const int error = allocate_blocks(sink->fd, start, promised_[sink] += count))
        return error;
    }
  }
  return 0;
}

// No call waits for a given amount of room in a pipe, so this looks again and again.
int Streams::await_room(const Sink& sink, uint64_t bytes) {
  const mode_t type = sink.status.st_mode;
  const Time start = read_clock();
  Time last_progress = start;
  uint64_t unread = UINT64_MAX;
  for (Time now = start;; now = read_clock()) {
    pollfd state{.fd = sink.fd, .events = POLLOUT};
    ::poll(&state, 1, 0);
    if (state.revents & ~POLLOUT) return EPIPE;
    const StreamBuffer buffer = StreamBuffer::of(sink.fd, type);
    const bool has_backlog = [&] {
      const std::lock_guard lock(mutex_);
      return busy_writer_of(sink.id) != nullptr;
    }();
    if (state.revents && !has_backlog && buffer.room() >= std::min(bytes, buffer.capacity)) {
      waited_ += now - start;
      return 0;
    }
    if (buffer.unread < std::exchange(unread, buffer.unread)) last_progress = now;
    if (now - last_progress > kPatience || waited_ + now - start > kPatienceForBatch) break;
    std::this_thread::sleep_for(std::chrono::nanoseconds(20 * kMicrosecond + (now - start) / 8));
  }
  const JobLock lock;
  waited_ = 0;
  if (TroubledStream* trouble = job().streams.find_or_add(sink.id))
    trouble->slow_until = read_clock() + kSlowFor;
  return EAGAIN;
}

int Streams::make(Output& output) {
  Sink& sink = *output.sink;
  if (output.action == Output::Action::take_input) return take_input(output), 0;
  // This may be the "ok" that follows a close of that file, which in a run that waited saves it.
  if (has_unsaved() && !unsaved_.contains(sink.id.key())) save_to_share();
  if (output.action == Output::Action::patch && job().copied.is_own_terminal(sink.id))
    return copier_.add(output), 0;
  // One long write() to a file is held as several records, and nobody's bytes may come between.
  const bool goes_on = is_file(sink) && output.has_patch() && output.patch.offset > 0;
  const bool is_first_of_group = output.group == output.at && !goes_on;
  if (&sink != gathered_for_ || (is_first_of_group && !is_terminal(sink))) write_gathered(false);
  if (output.action == Output::Action::append_from_now) {
    write_gathered(false);
    ::fcntl(sink.fd, F_SETFL, ::fcntl(sink.fd, F_GETFL) | O_APPEND);
    return 0;
  }
  if (output.action == Output::Action::follow_append) {
    write_gathered(false);
    const uint64_t end = output.appended->append_end;
    const bool is_lost = end == Description::kEndLost;
    ::lseek(sink.fd, is_lost ? 0 : static_cast<off_t>(end), is_lost ? SEEK_END : SEEK_SET);
    appended_to_.insert(&sink);
    return 0;
  }
  if (const auto promised = promised_.find(&sink); promised != promised_.end() && output.group)
    promised->second -= std::min(promised->second, output.patch.length);
  if (is_file(sink) && (job().settings.is_on_share(sink.id) || saves_at_close(sink.fd, sink.id))) {
    Unsaved& kept = unsaved_[sink.id.key()];
    if (!kept.file) kept.file = Fd(::fcntl(sink.fd, F_DUPFD_CLOEXEC, 0));
    if (!kept.file) abandon_job("the supervisor has too many files open");
    if (!kept.on_share && job().settings.is_on_share(sink.id))
      kept.on_share.emplace(kept.file, Ino{sink.id.inode});
    is_awaited_by_share_ |= output.risk != Risk::none;
  }
  if (gathered_.empty()) first_gathered_ = output.at;
  gather(sink, {output.patch.data, output.patch.length}, goes_on);
  return is_first_of_group && !is_file(sink) && !is_terminal(sink) ? write_gathered(true) : 0;
}

// Each write to a terminal goes through a thread, and cannot be refused. So groups share one, as
// long as they are no more together than one of them may be.
bool Streams::joins(const Sink& sink, uint64_t bytes) const {
  for (const std::string& piece : gathered_) bytes += piece.size();
  return &sink == gathered_for_ && is_terminal(sink) &&
         bytes <= StreamBuffer::of(sink.fd, sink.status.st_mode).capacity;
}

// A write of up to PIPE_BUF is never split, which keeps the lines of parallel writers whole. As
// part of a larger write it could be, if the pipe fills while another process writes directly.
void Streams::gather(Sink& sink, std::string_view bytes, bool goes_on) {
  const size_t most = S_ISFIFO(sink.status.st_mode)   ? StreamBuffer::kShortWrite
                      : S_ISSOCK(sink.status.st_mode) ? kAtomicWrite
                                                      : kMiB;
  if (gathered_.empty() || (!goes_on && gathered_.back().size() + bytes.size() > most))
    gathered_.emplace_back();
  gathered_.back() += bytes;
  gathered_for_ = &sink;
}

// Later changes to the share wait for a write that was a guess, so it counts as made only once
// saved.
void Streams::flush() {
  write_gathered(false);
  for (const Sink* log : std::exchange(appended_to_, {})) tell_size_to_kernel(*log);
  if (std::exchange(is_awaited_by_share_, false)) save_to_share();
}

void Streams::save_to_share() {
  if (!has_unsaved()) return;
  write_gathered(false);
  is_saving_ = true;
  for (auto& [key, unsaved] : std::exchange(unsaved_, {})) {
    Fd& file = unsaved.file;
    if (unsaved.on_share)
      unsaved.on_share->save();
    else if ((::fsync(file.get()) < 0 && errno != EINVAL) || ::close(file.release()) < 0)
      abandon_job(system_error("cannot save the job's output").message);
  }
  is_saving_ = false;
}

// Gives an error only if it `may_refuse`, and then has written nothing.
int Streams::write_gathered(bool may_refuse) {
  const Sink* sink = std::exchange(gathered_for_, nullptr);
  Pieces pieces = std::exchange(gathered_, {});
  if (!sink) return 0;
  if (is_file(*sink) && job().settings.is_on_share(sink->id)) {
    is_saving_ = true;
    tell_size_to_kernel(*sink);
    for (const std::string& piece : pieces) unsaved_.at(sink->id.key()).on_share->write(piece);
    is_saving_ = false;
    return 0;
  }
  if (is_file(*sink)) {
    for (const std::string& piece : pieces) write_to_file(*sink, piece);
    return 0;
  }
  if (const std::lock_guard lock(mutex_); !busy_writer_of(sink->id)) {
    for (; !pieces.empty(); pieces.pop_front(), may_refuse = false) {
      const ssize_t written = write_without_blocking(*sink, pieces.front());
      const int error = written < 0 && errno != EOPNOTSUPP ? errno : 0;
      if (error && may_refuse) return error;
      if (error && error != EAGAIN)
        return note_broken(sink->fd, sink->id, first_gathered_, pieces), 0;
      if (!pieces.front().erase(0, std::max<ssize_t>(written, 0)).empty()) break;
    }
  }
  if (!pieces.empty()) write_in_background(*sink, std::move(pieces));
  return 0;
}

// There is room for it, either in a reserve or in blocks that test() has allocated.
void Streams::write_to_file(const Sink& sink, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(sink.fd, bytes.data(), bytes.size());
    const int error = written < 0 ? errno : 0;
    if (error && !((error == ENOSPC || error == EDQUOT) && reserves_.give_up()))
      abandon_job(std::string("cannot write the job's output: ") + std::strerror(error));
    bytes.remove_prefix(std::max<ssize_t>(written, 0));
  }
}

// Usually the write is over at once, and then it is not counted as a backlog.
void Streams::write_in_background(const Sink& sink, Pieces pieces) {
  struct Task {
    Fd fd;  // the sink may be gone before a backlog is
    Pieces pieces;
    bool is_done = false;
    TroubledStream* backlog_of = nullptr;
  };
  int64_t size = 0;
  for (const std::string& piece : pieces) size += std::ssize(piece);
  const auto task =
      std::make_shared<Task>(Task{Fd(::fcntl(sink.fd, F_DUPFD_CLOEXEC, 0)), std::move(pieces)});
  if (!task->fd) abandon_job("the supervisor has too many files open");

  std::unique_lock lock(mutex_);
  Writer* writer = busy_writer_of(sink.id);
  const Time patience = writer ? 0 : kPatience;
  if (!writer) {
    const auto idle = std::ranges::find(writers_, 0, &Writer::unfinished);
    writer = idle == writers_.end() ? &writers_.emplace_back() : &*idle;
    writer->stream = sink.id;
  }
  if (!writer->thread.try_to_start()) {
    lock.unlock();
    return write_pieces(task->fd.get(), sink.id, first_gathered_, task->pieces);
  }
  writer->unfinished++;
  writer->thread.post([this, task, writer, size, stream = sink.id, from = first_gathered_] {
    write_pieces(task->fd.get(), stream, from, task->pieces);
    task->fd = Fd();
    const std::lock_guard done(mutex_);
    task->is_done = true;
    writer->unfinished--;
    finished_.notify_all();
    if (!task->backlog_of) return;
    const JobLock job_lock;
    job().streams.add_backlog(*task->backlog_of, -size);
  });
  const auto is_done = [&] { return task->is_done; };
  if (finished_.wait_for(lock, std::chrono::nanoseconds(patience), is_done)) return;
  if (const JobLock job_lock; (task->backlog_of = job().streams.find_or_add(sink.id))) {
    if (task->backlog_of->backlog == 0) task->backlog_of->backlog_from = first_gathered_;
    task->backlog_of->bit = sink.bit;
    job().streams.add_backlog(*task->backlog_of, size);
    return;
  }
  finished_.wait(lock, is_done);  // there are too many backlogs to keep track of another
}

// Needs mutex_.
Streams::Writer* Streams::busy_writer_of(FileId stream) {
  for (Writer& writer : writers_) {
    if (writer.unfinished > 0 && writer.stream == stream) return &writer;
  }
  return nullptr;
}

void Streams::when_drained(std::function<void()> done) {
  waited_ = 0;
  promised_.clear();
  // Whoever lets go of this last makes the call.
  const std::shared_ptr<void> caller(nullptr, [done = std::move(done)](void*) { done(); });
  copier_.note_release(caller);
  const std::lock_guard lock(mutex_);
  for (Writer& writer : writers_) {
    if (writer.unfinished > 0) writer.thread.post([caller] {});
  }
}

}  // namespace ahead::run
