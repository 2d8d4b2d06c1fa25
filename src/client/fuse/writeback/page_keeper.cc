#include "client/fuse/writeback/page_keeper.h"

#include <linux/fuse.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

#include "base/limits.h"
#include "client/fuse/kernel/nodes.h"
#include "client/fuse/kernel/traits.h"
#include "client/fuse/share/share.h"

namespace ahead::client::mount {
namespace {

// If the kernel has forgotten the private folder, the keeper's open needs the lock on the root,
// which the very request that waits for it may hold.
constexpr std::chrono::seconds kPatienceForOpen(2);

}  // namespace

struct PageKeeper::Grip {
  bool is_ready() const {
    return descriptor.wait_for(kPatienceForOpen) == std::future_status::ready;
  }

  std::shared_future<Result<int>> descriptor;  // in SelfAccess's table
  std::atomic<uint64_t> last_single_page = UINT64_MAX;
  // Apart, since SelfAccess's threads cannot wake the client, as the end of a grip does.
  std::shared_ptr<std::atomic<bool>> is_sending_rest = std::make_shared<std::atomic<bool>>(false);
  std::mutex listing;  // for the next, and held until jobs are kept to the pages
  std::optional<std::shared_ptr<void>> listed;  // see Client::note_mapped_file
  std::atomic<bool> are_jobs_kept = false;
};

static void start_sending(SelfAccess& self_access, const PageKeeper::Grip& grip, off_t from) {
  if (grip.is_sending_rest->exchange(true)) return;
  self_access.start([descriptor = grip.descriptor, is_sending = grip.is_sending_rest, from] {
    // If it has been closed meanwhile, this at worst starts another file's writing.
    if (descriptor.get()) sync_file_range(*descriptor.get(), from, 0, SYNC_FILE_RANGE_WRITE);
    *is_sending = false;
  });
}

PageKeeper::~PageKeeper() {
  const std::lock_guard lock(self_->in_use);
  self_->keeper = nullptr;
}

std::shared_ptr<PageKeeper::Grip> PageKeeper::grip(Ino file) {
  const auto let_go = [this, file](Grip* ended) {
    self_access_.close_later(ended->descriptor);
    // The stores that the kernel has as the daemon stops are lost.
    if (ended->listed && !MountTraits::is_exported && !self_access_.has_ended())
      untold_losses_.end_stores(file);
    delete ended;
    const MutexLock lock(mutex_);
    if (const auto kept = grips_.find(file); kept != grips_.end() && kept->second.expired())
      grips_.erase(kept);
  };
  MutexLock lock(mutex_);
  std::shared_ptr<Grip> grip = grips_[file].lock();
  if (grip) return grip;
  grips_[file] = grip = {new Grip{self_access_.open_later(file, kOpenFlag, true)}, let_go};
  lock.unlock();
  // Otherwise the program could take a write lease first, and our open would break that.
  std::ignore = grip->is_ready();
  return grip;
}

std::shared_ptr<PageKeeper::Grip> PageKeeper::find(Ino file) {
  const MutexLock lock(mutex_);
  const auto found = grips_.find(file);
  return found == grips_.end() ? nullptr : found->second.lock();
}

void PageKeeper::keep_jobs_to_pages(Ino file) {
  const std::shared_ptr<Grip> grip = find(file);
  if (!grip || grip->are_jobs_kept) return;
  const std::lock_guard lock(grip->listing);
  if (grip->listed) return;
  // The kernel's NFS server reads pages, and maps none.
  if (!MountTraits::is_exported) untold_losses_.begin_stores(file);
  grip->listed = client_.note_mapped_file(file, saver_of(file));
  // A job locks first and looks at the list afterwards, so at least one of us sees the other.
  while (advisory_locks_.is_held(AdvisoryLock::written, file) ||
         !client_.try_to_close_to_jobs(file)) {
    if (self_access_.has_ended()) return;  // and nothing more will be saved
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  grip->are_jobs_kept = true;
  if (const MutexLock all(mutex_); std::exchange(is_writing_back_, true)) return;
  keep_writing_back();
}

// The kernel would leave stores for half a minute. A store to a page that is being sent waits, so a
// large file, which may take longer than that to send, is left to the kernel's pace.
void PageKeeper::keep_writing_back() {
  client_.after(std::chrono::seconds(1), [this, self = self_] {
    constexpr uint64_t kLargestFile = 32 * kMiB;
    const std::shared_lock in_use(self->in_use);
    if (!self->keeper) return;
    MutexLock lock(mutex_);
    const auto all = grips_;
    is_writing_back_ = !all.empty();
    lock.unlock();
    for (const auto& [file, weak] : all) {
      const std::shared_ptr<Grip> grip = weak.lock();
      if (Inode inode; grip && grip->are_jobs_kept && !client_.is_cut_off(file) &&
                       client_.cache().find_inode(file, inode) && inode.size <= kLargestFile)
        start_sending(self_access_, *grip, 0);
    }
    if (!all.empty()) keep_writing_back();
  });
}

bool PageKeeper::are_jobs_kept_to_pages(Ino file) {
  const std::shared_ptr<Grip> grip = find(file);
  return grip && grip->are_jobs_kept;
}

// A job has one batch waiting at a time, so there is at most a thread for each job and mapped file.
// Stores that are lost make the file one of the LossyFiles, which the batch then meets.
SaveStores PageKeeper::saver_of(Ino file) {
  const auto save = [self = self_, file](std::shared_ptr<void> saving) {
    const std::shared_lock lock(self->in_use);
    if (self->keeper) std::ignore = self->keeper->write_back(file);
    saving.reset();
  };
  return [save, &client = client_](std::shared_ptr<void> saving) {
    start_when_possible(client,
                        [save, saving = std::move(saving)]() mutable { save(std::move(saving)); });
  };
}

Status PageKeeper::write_back(Ino file) {
  const std::shared_ptr<Grip> grip = find(file);
  if (!grip) return {};
  if (!grip->is_ready()) return Error{ESTALE};
  if (const Result<int> kept = grip->descriptor.get(); kept || kept.error().code != EMFILE)
    return write_back(file, kept);
  // More files are open than the daemon may have descriptors, so this one has one only meanwhile.
  const Grip brief{self_access_.open_later(file, kOpenFlag, false)};
  Status written = brief.is_ready() ? write_back(file, brief.descriptor.get()) : Error{ESTALE};
  self_access_.close_later(brief.descriptor);
  return written;
}

Status PageKeeper::write_back(Ino file, const Result<int>& descriptor) {
  AHEAD_TRY(descriptor);
  constexpr unsigned kAll =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  // Its only errors are those of our own answers, perhaps to somebody's earlier stores.
  AHEAD_TRY(self_access_.run([&] { return sync_file_range(*descriptor, 0, 0, kAll), true; }));
  reader_->barriers_.await_probe();
  if (reader_->barriers_.does_kernel_await_pages()) return {};
  // A page that was stored to while it was being written is sent only once that is answered.
  AHEAD_TRY(reader_->await_page_writes(file));
  return reader_->await_page_writes(file);
}

// The kernel has queued copies of the pages, and a marker comes out of that queue after them.
Status PageKeeper::await_page_writes(Ino file) {
  AHEAD_TRY(barriers_.pass_marker(self_access_));
  MutexLock lock(mutex_);
  std::vector<uint64_t> requests;
  for (const auto& [request, written] : page_writes_) {
    if (written == file) requests.push_back(request);
  }
  for (const uint64_t request : requests)
    answered_.wait(lock, [&]() AHEAD_REQUIRES(mutex_) { return !page_writes_.contains(request); });
  return {};
}

void PageKeeper::note_page_write(Ino file, uint64_t offset, size_t size) {
  const std::shared_ptr<Grip> grip = size == kPage ? find(file) : nullptr;
  // This page itself stays locked until it has its answer.
  if (grip && grip->last_single_page.exchange(offset) < offset)
    start_sending(self_access_, *grip, static_cast<off_t>(offset + size));
}

std::unique_lock<std::mutex> PageKeeper::turn_to_read() {
  if (barriers_.does_kernel_await_pages()) return {};
  return std::unique_lock(reading_);
}

void PageKeeper::note_request(const fuse_in_header& request) {
  if (request.opcode != FUSE_WRITE || barriers_.does_kernel_await_pages() ||
      SyncBarriers::is_barrier(request.nodeid))
    return;
  if (!(reinterpret_cast<const fuse_write_in*>(&request + 1)->write_flags & FUSE_WRITE_CACHE))
    return;
  const MutexLock lock(mutex_);
  page_writes_[request.unique] = ino_of(request.nodeid);
}

void PageKeeper::note_reply(uint64_t request) {
  if (barriers_.does_kernel_await_pages()) return;
  const MutexLock lock(mutex_);
  if (page_writes_.erase(request) > 0) answered_.notify_all();
}

}  // namespace ahead::client::mount
