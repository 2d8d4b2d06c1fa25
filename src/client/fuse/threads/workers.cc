#include "client/fuse/threads/workers.h"

#include <pthread.h>

#include <algorithm>
#include <memory>

#include "client/fuse/caller/system_call.h"
#include "client/fuse/kernel/succession.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;
using Effect = RequestQueue::Effect;
using Kind = RequestQueue::Kind;

// What this thread is serving.
thread_local struct {
  Workers* workers = nullptr;
  RequestQueue::Entry* entry = nullptr;
  bool is_put_back = false;
} current;

fuse_buf message_in(std::string& bytes) { return {.size = bytes.size(), .mem = bytes.data()}; }

// As for a request that has a thread: see Interruptible. The kernel has acted on a write or a close
// already, so those are always served.
bool may_give_eintr(const RequestQueue::Entry& queued) {
  if (queued.lane.kind == Kind::lock_wait) return true;
  if (queued.lane.kind == Kind::close || queued.opcode == FUSE_WRITE) return false;
  const bool may_stop = queued.opcode != FUSE_FSYNC && Clock::now() - queued.arrived > 2s;
  return ends_wait(pending_signals(queued.thread), may_stop);
}

}  // namespace

void Workers::run() {
  MutexLock lock(mutex_);
  while (!is_stopped_ && !(is_stopping_ && threads_.size() == idle_)) {
    if (idle_ == 0) start_thread(nullptr);
    start_queued();
    release_interrupted();
    for (std::thread& ended : std::exchange(ended_threads_, {})) ended.join();
    // The kernel reports only a caller's first signal, so the later ones have to be looked for.
    changed_.wait_for(lock, queue_.is_empty() && idle_ > 0 && !is_stopping_ ? 1000ms : 50ms);
  }
  is_stopped_ = true;
  for (std::thread& thread : threads_) pthread_cancel(thread.native_handle());
  std::list<std::thread> all = std::exchange(threads_, {});
  all.splice(all.end(), ended_threads_);
  lock.unlock();
  for (std::thread& thread : all) thread.join();
}

// The daemon's own requests change nothing: see echoes.h.
bool Workers::is_changing() const {
  return std::ranges::any_of(queue_.entries(), [this](const auto& one) AHEAD_REQUIRES(mutex_) {
    const Entry& entry = one.second;
    return entry.effect == Effect::change && !entry.is_answered && !queue_.is_own(entry.thread);
  });
}

bool Workers::finish_changes(Clock::time_point deadline) {
  MutexLock lock(mutex_);
  refuses_changes_ = true;
  while (is_changing() && Clock::now() < deadline) changed_.wait_for(lock, 2ms);
  return !is_changing();
}

void Workers::stop() {
  const MutexLock lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

void Workers::note_unmount() {
  fuse_session_exit(session_);
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  changed_.notify_all();
}

std::vector<UnplacedWait> Workers::waits_of(uid_t user) {
  std::vector<Entry> waiting;
  MutexLock lock(mutex_);
  for (const auto& [id, entry] : queue_.entries()) {
    if (entry.lane.user != user || entry.is_answered || !SlowCalls::is_slow(entry)) continue;
    waiting.emplace_back(entry).bytes = {};
    if (waiting.size() == kMountThreadsOfUser) break;
  }
  lock.unlock();
  return slow_calls_.report(user, waiting);
}

bool Workers::note_answer(fuse_out_header& answer) {
  if (!current.entry || current.entry->id != answer.unique) return true;
  if (SlowCalls::is_slow(*current.entry)) current.workers->slow_calls_.note_end(*current.entry);
  const MutexLock lock(current.workers->mutex_);
  current.entry->is_answered = true;
  if (current.workers->refuses_changes_ && current.entry->effect == Effect::none &&
      answer.error == -EIO)
    answer.error = -ENOTCONN;
  return answer.error != -ENOTCONN || current.workers->queue_.is_own(current.entry->thread) ||
         !succession::hold(answer.unique, current.entry->opcode);
}

bool Workers::is_wanted_elsewhere() {
  const MutexLock lock(current.workers->mutex_);
  const RequestQueue::Lane& lane = current.entry->lane;
  return lane.kind == Kind::lock_wait && current.workers->queue_.has_queued(lane.user, lane.kind);
}

void Workers::put_back() { current.is_put_back = true; }

bool Workers::has_overtaken_release(const std::function<bool(uint64_t)>& matters) {
  if (!current.entry) return false;
  const MutexLock lock(current.workers->mutex_);
  for (const auto& [id, entry] : current.workers->queue_.entries()) {
    if (entry.opcode == FUSE_RELEASE && id < current.entry->id && entry.is_running &&
        !entry.is_answered && matters(entry.node))
      return true;
  }
  return false;
}

bool Workers::start_thread(Entry* first) {
  if (is_stopped_) return false;
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = std::thread(&Workers::work, this, thread, first);
  } catch (const std::system_error&) {  // run() tries again
    threads_.erase(thread);
    return false;
  }
  if (!first) idle_++;
  return true;
}

void Workers::start_queued() {
  while (Entry* const next = queue_.start_next()) {
    if (!start_thread(next)) return queue_.put_back(*next, next->bytes);
  }
}

void Workers::work(Thread self, Entry* next) {
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  fuse_buf message{};
  const auto free_buffer = [](fuse_buf* buffer) { free(buffer->mem); };
  const std::unique_ptr<fuse_buf, decltype(free_buffer)> owner(&message, free_buffer);
  for (bool is_idle = !next;; is_idle = false) {
    while (next) next = serve(*next, next->bytes.empty() ? message : message_in(next->bytes));
    if (!is_idle) {
      const MutexLock lock(mutex_);
      if (is_stopped_) return;
      if (idle_ >= kIdleMountThreads) {
        ended_threads_.splice(ended_threads_.end(), threads_, self);
        return changed_.notify_all();
      }
      idle_++;
    }
    do {
      pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, nullptr);
      const int length = fuse_session_receive_buf(session_, &message);
      pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
      if (length <= 0 && length != -EINTR) return note_unmount();
      if (length > 0) next = admit(message);
    } while (!next);
  }
}

Workers::Entry* Workers::admit(const fuse_buf& message) {
  const std::span bytes(static_cast<const char*>(message.mem), message.size);
  const auto* const header = static_cast<const fuse_in_header*>(message.mem);
  const uint32_t opcode = header->opcode;
  if (opcode == FUSE_INTERRUPT) {
    const MutexLock lock(mutex_);
    Entry* const entry =
        queue_.find(reinterpret_cast<const fuse_interrupt_in*>(header + 1)->unique);
    if (entry) entry->interrupt.assign(bytes.data(), bytes.size());
    if (entry && !entry->is_running) return nullptr;
  }
  // These wait for nothing. The last answers a question of ours, and bears our number for that,
  // which may be the kernel's for a request too.
  if (opcode == FUSE_INTERRUPT || opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET ||
      opcode == FUSE_NOTIFY_REPLY) {
    fuse_session_process_buf(session_, &message);
    return nullptr;
  }
  const MutexLock lock(mutex_);
  if (is_stopping_ || (refuses_changes_ && RequestQueue::effect_of(bytes) == Effect::change &&
                       !queue_.is_own(static_cast<pid_t>(header->pid)))) {
    // A change that waited here would keep its file locked: see finish_changes().
    if (!is_stopping_ || queue_.is_own(static_cast<pid_t>(header->pid)) ||
        !succession::hold(header->unique, opcode))
      fail_(header->unique, ENOTCONN);
    return nullptr;
  }
  const bool was_empty = queue_.is_empty();
  Entry& entry = queue_.add(bytes);
  if (!entry.is_running) {
    if (was_empty) changed_.notify_all();
    return nullptr;
  }
  if (--idle_ == 0 && !start_thread(nullptr)) changed_.notify_all();
  return &entry;
}

Workers::Entry* Workers::serve(Entry& entry, const fuse_buf& message) {
  if (!entry.bytes.empty()) {
    MutexLock lock(mutex_);
    std::string interrupt = entry.interrupt;
    lock.unlock();
    // libfuse keeps it for the request that comes next, or else has the kernel send it again.
    if (const fuse_buf early = message_in(interrupt); !interrupt.empty())
      fuse_session_process_buf(session_, &early);
  }
  current = {this, &entry};
  fuse_session_process_buf(session_, &message);
  current.entry = nullptr;
  const MutexLock lock(mutex_);
  if (current.is_put_back) {
    queue_.put_back(entry, {static_cast<const char*>(message.mem), message.size});
  } else {
    queue_.end(entry);
  }
  if (is_stopped_) return nullptr;
  Entry* const next = queue_.start_next();
  if (next) start_queued();
  return next;
}

void Workers::release_interrupted() {
  queue_.withdraw_interrupted([this](const Entry& queued) {
    if (!may_give_eintr(queued)) return false;
    fail_(queued.id, EINTR);
    return true;
  });
}

}  // namespace ahead::client::mount
