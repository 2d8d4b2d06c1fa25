// Writes that must not land on what another machine has saved meanwhile: those that may be appends,
// and a mapping's pages. The servers refuse such a batch, and a thread then looks at the bytes to
// see whether it can be sent again.
#include <algorithm>
#include <thread>

#include "base/log.h"
#include "client/fuse/inode/open_inode.h"

namespace ahead::client::mount {
namespace {

// A colleague who writes elsewhere in the file without a pause refutes every guess.
constexpr int kMostLooksAtPages = 32;

bool is_pages(const Write& write) { return write.thread == 0 && !write.data.empty(); }

}  // namespace

// `before` is the file as it was when the first of sent_ left.
std::optional<Guess> OpenInode::guess_for(const Parcel& parcel, const Inode& before) {
  bool guesses = false, can_hold = true;
  for (const Write& write : parcel.writes) {
    if (write.is_cached_append()) {
      guesses = true;
      can_hold &= before.size == write.offset;
    } else if (is_pages(write) && kernel->seen_pages.is_locked_in_part) {
      guesses = true;
      can_hold &=
          std::max(write.has_seen, kernel->seen_pages.seen_by(write.offset, write.data.size())) >=
          before.content_version;
    }
  }
  if (!guesses) return std::nullopt;
  return Guess{
      .aspect = Aspect::content, .ino = ino_, .value = can_hold ? next_version_ : INT64_MAX};
}

bool OpenInode::begin_look(const Verdict& refusal) {
  Parcel& first = sent_.front();
  const bool is_for_pages = has_refuted_guess(refusal) && !first.is_awaited;
  if (!is_for_pages &&
      (first_error(refusal) != EEXIST || std::exchange(first.has_looked_for_holes, true)))
    return false;
  try {
    std::thread([self = shared_from_this(), is_for_pages] {
      is_for_pages ? self->look_under_pages() : self->look_for_holes();
    }).detach();
  } catch (const std::system_error&) {
    return false;
  }
  budget_.count_batches(+1);  // so that the daemon waits for it as it stops
  return is_looking_ = true;
}

void OpenInode::end_look(Lock& lock) {
  is_looking_ = false;
  if (stream_) send_again();
  // The stream was lost meanwhile, and no verdict will come for these.
  for (size_t left = stream_ ? 0 : sent_.size(); left > 0; left--) {
    budget_.count_batches(+1);
    const uint64_t attempt = attempt_;
    lock.unlock();
    on_verdict(Error{EIO, "their stream has ended"}, attempt);
    lock.lock();
  }
  budget_.count_batches(-1);
}

// Machines that fill their own parts of one file find it longer than they knew, and must go on.
void OpenInode::look_for_holes() {
  const Result<Inode> saved = share_.inode(ino_, true);
  Lock lock(mutex_);
  std::vector<Write*> unsure;  // they stay where they are until sent_ is sent again
  for (Parcel& parcel : sent_) {
    for (Write& write : parcel.writes) {
      if (write.may_be_append && saved && write.offset + write.data.size() <= saved->size)
        unsure.push_back(&write);
    }
  }
  for (Write* write : unsure) {
    lock.unlock();
    std::string there(write->data.size(), '\0');
    const bool is_hole = share_.client().read(*saved, write->offset, there) &&
                         there.find_first_not_of('\0') == there.npos;
    lock.lock();
    write->may_be_append = !is_hole;
    if (is_hole) sent_.front().has_looked_for_holes = false;
  }
  end_look(lock);
}

// The verdict has corrected the cache. If the bytes cannot be read, the batch is refuted again.
void OpenInode::look_under_pages() {
  const Result<Inode> saved = share_.inode(ino_);
  Lock lock(mutex_);
  const bool gives_up = ++sent_.front().looks_at_pages > kMostLooksAtPages;
  std::vector<std::pair<Parcel*, Write*>> all;  // they stay where they are, as above
  for (Parcel& parcel : sent_) {
    for (Write& write : parcel.writes) {
      if (is_pages(write)) all.emplace_back(&parcel, &write);
    }
    // Later pages may have been filled with such a write. Their own guess will bring them here.
    if (!std::ranges::all_of(parcel.writes, is_pages)) break;
  }
  for (const auto& [parcel, write] : all) {
    bool clashes = gives_up;
    if (saved && !gives_up) {
      lock.unlock();
      const size_t size = write->data.size();
      std::string there((size + kPage - 1) / kPage * kPage, '\0');
      const Result<size_t> length = share_.client().read(*saved, write->offset, there);
      clashes = length && !kernel->seen_pages.have_seen(
                              write->offset, size, {there.data(), *length}, saved->content_version);
      lock.lock();
      if (length && !clashes) write->has_seen = saved->content_version;
    }
    if (clashes) refuse_pages(*parcel, *write);
  }
  // An empty write may yet have to end a call that the pages came in the middle of.
  const auto is_left_out = [](const Write& write) { return write.is_refused && write.flags == 0; };
  for (Parcel& parcel : sent_) std::erase_if(parcel.writes, is_left_out);
  end_look(lock);
}

// The batch's other writes may have returned, so they are sent again without these.
void OpenInode::refuse_pages(const Parcel& parcel, Write& pages) {
  SetAside aside = spool_.set_aside(ino_);
  const Status added = aside.add(false, pages.offset, pages.data);
  const auto paths = added ? aside.finish(
                                 "they are whole pages of a mapping, and another machine "
                                 "may have changed those since they were read")
                           : added.error();
  if (!paths) {
    log_warning("stores to inode ", uint64_t(ino_),
                " were not saved, and cannot be set aside: ", paths.error().message);
  }
  losses_++;
  loss_error_ = EIO;
  note_loss({.writes = {{}},
             .guards = parcel.guards,
             .handles = {pages.handle},
             .lineages = parcel.lineages});
  pages = {.time = pages.time, .flags = pages.flags, .handle = pages.handle, .is_refused = true};
}

}  // namespace ahead::client::mount
