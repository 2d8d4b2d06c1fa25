#include "client/fuse/inode/kept_attributes.h"

#include "client/fuse/kernel/nodes.h"
#include "client/fuse/kernel/self_access.h"
#include "fs/snapshot.h"

namespace ahead::client::mount {
namespace {

// The kernel counts in ticks of up to 10 ms.
constexpr double kSeconds = 0.02;

}  // namespace

KeptAttributes::~KeptAttributes() {
  if (session_) share_.client().hear_of_inodes({});
}

void KeptAttributes::begin(fuse_session* session, dev_t device) {
  share_.client().hear_of_inodes(std::bind_front(&KeptAttributes::hear_of_change, this));
  last_job_start_ = Clock::now();
  device_ = device;
  session_ = session;
}

bool KeptAttributes::lend(const Inode& file, pid_t thread) {
  // Older kernels take a reply that is on its way as the attributes are invalidated. A snapshot's
  // file has a node for each snapshot.
  if (!session_ || !SelfAccess::can_skip_flush || in_snapshot(file.ino)) return false;
  take_back_if_older(file);
  MutexLock lock(mutex_);
  if (loans_.try_emplace(file.ino, file.version, thread).first->second.version != file.version)
    return false;
  lock.unlock();
  Inode now;
  return share_.cache().find_inode(file.ino, now) && now.version == file.version &&
         !share_.client().earlier_writes().has(file.ino);
}

double KeptAttributes::lend_to_stat(const Inode& file, pid_t thread) {
  if (files_.find(file.ino) || !lend(file, thread) || files_.find(file.ino)) return 0;
  const MutexLock lock(mutex_);
  return shortcuts_.contains(file.ino) ? 0 : kSeconds;
}

double KeptAttributes::lend_to_reader(const Inode& file, KernelFile& open, pid_t thread) {
  // After a restart, a job learns from ENOTCONN that it must open its files again.
  const auto may_lend = [&] {
    return !files_.has_writers(file.ino) && !open.must_see_each_read &&
           (!share_.client().has_jobs() || open.opened_at > last_job_start_.load());
  };
  if (!session_ || !may_lend() || !open.allow_unseen_reads(file, device_)) return 0;
  if (const MutexLock lock(mutex_); true) read_.insert(file.ino);
  return lend(file, thread) && may_lend() ? kSeconds : 0;
}

void KeptAttributes::take_back_if_older(const Inode& file) {
  MutexLock lock(mutex_);
  const auto loan = loans_.find(file.ino);
  if (loan == loans_.end() || loan->second.version >= file.version) return;
  if (const pid_t borrower = loan->second.thread; !invalidate(file.ino)) {
    // The borrower's LOOKUP, of another of the file's names, has yet to make the inode.
    lock.unlock();
    await_turn_of(borrower, [this] { return fuse_session_exited(session_); });
    lock.lock();
    invalidate(file.ino);
  }
  loans_.erase(file.ino);
}

void KeptAttributes::take_back(Ino file) {
  const MutexLock lock(mutex_);
  if (loans_.erase(file) > 0) invalidate(file);
}

// On the client's thread. Nothing that is done under the mutex waits.
void KeptAttributes::hear_of_change(Ino file) {
  if (file == Ino::none) last_job_start_ = Clock::now();
  const MutexLock lock(mutex_);
  const auto end_reads = [this](Ino read) AHEAD_REQUIRES(mutex_) {
    if (files_.find(read) && loans_.erase(read) > 0) invalidate(read);
  };
  if (file == Ino::none) {
    std::ranges::for_each(read_, end_reads);
    absl::erase_if(read_, [this](Ino read) { return !files_.find(read); });
  } else if (read_.contains(file)) {
    end_reads(file);
  }
}

void KeptAttributes::note_shortcut(Ino file) {
  if (!session_) return;
  const MutexLock lock(mutex_);
  if (shortcuts_.insert(file).second && loans_.erase(file) > 0) invalidate(file);
}

void KeptAttributes::forget(Ino file) {
  const MutexLock lock(mutex_);
  if (files_.is_known(file)) return;  // a LOOKUP has overtaken the FORGET
  loans_.erase(file);
  shortcuts_.erase(file);
  read_.erase(file);
}

bool KeptAttributes::invalidate(Ino file) const {
  return fuse_lowlevel_notify_inval_inode(session_, number_of({file}), -1, 0) == 0;
}

}  // namespace ahead::client::mount
