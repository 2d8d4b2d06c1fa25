#include "client/fuse/inode/kernel_file.h"

#include <algorithm>

#include "client/fuse/inode/open_inode.h"

namespace ahead::client::mount {

void KernelFile::add_opener(const std::shared_ptr<OpenInode>& opener) {
  const MutexLock lock(mutex_);
  std::erase_if(openers_, [](const auto& one) { return one.expired(); });
  openers_.push_back(opener);
}

std::vector<std::shared_ptr<OpenInode>> KernelFile::openers() {
  std::vector<std::shared_ptr<OpenInode>> all;
  const MutexLock lock(mutex_);
  for (const auto& weak : openers_) {
    if (auto opener = weak.lock()) all.push_back(std::move(opener));
  }
  return all;
}

std::shared_ptr<OpenInode> KernelFile::furthest_opener() {
  const auto all = openers();
  if (all.size() < 2) return all.empty() ? nullptr : all.front();
  return std::ranges::max(
      all, {}, [](const auto& one) { return one->rough_attributes().value_or(Inode{}).size; });
}

void KernelFile::drain_all_but(const OpenInode* own) {
  for (const auto& opener : openers()) {
    if (opener.get() != own) opener->drain();
  }
}

bool KernelFile::has_unsaved() { return std::ranges::any_of(openers(), &OpenInode::has_unsaved); }

std::shared_ptr<KernelFile> KernelFiles::open(Ino ino) {
  const MutexLock lock(mutex_);
  std::shared_ptr<KernelFile> file = open_[ino].lock();
  if (!file) open_[ino] = file = std::make_shared<KernelFile>(ino);
  if (open_.size() < sweep_at_) return file;
  std::erase_if(open_, [](const auto& entry) { return entry.second.expired(); });
  sweep_at_ = 2 * open_.size() + 64;
  return file;
}

std::shared_ptr<KernelFile> KernelFiles::find(Ino ino) {
  const MutexLock lock(mutex_);
  const auto found = open_.find(ino);
  return found == open_.end() ? nullptr : found->second.lock();
}

void KernelFiles::add_writer(Ino ino) {
  const MutexLock lock(mutex_);
  written_.insert(ino);
}

void KernelFiles::remove_writer(Ino ino) {
  const MutexLock lock(mutex_);
  written_.erase(written_.find(ino));
}

bool KernelFiles::has_writers(Ino ino) {
  const MutexLock lock(mutex_);
  return written_.contains(ino);
}

std::optional<PageDrop> KernelFiles::check_pages(const Inode& file) {
  MutexLock lock(mutex_);
  const auto [known, added] = pages_.try_emplace(file.ino);
  Pages& pages = known->second;
  if (added || pages.version != file.content_version) pages = {file.content_version, ++last_drop_};
  const PageDrop drop{file.ino, pages.drop};
  lock.unlock();
  // Pages that are read now would hold writes that may yet be refused.
  if (const auto open = find(file.ino); open && open->has_unsaved()) forget_pages(file.ino);
  return drop.serial ? std::optional(drop) : std::nullopt;
}

void KernelFiles::note_dropped(const PageDrop& drop) {
  const MutexLock lock(mutex_);
  const auto known = pages_.find(drop.ino);
  if (known != pages_.end() && known->second.drop == drop.serial) known->second.drop = 0;
}

void KernelFiles::forget_pages(Ino ino) {
  const MutexLock lock(mutex_);
  pages_.erase(ino);
  least_sizes_.erase(ino);
}

void KernelFiles::note_size_given(Ino ino, uint64_t size) {
  if (const auto open = find(ino)) {
    const auto opener = open->furthest_opener();
    opener ? opener->note_size_given(size) : open->note_size_given(size, size);
  }
  const MutexLock lock(mutex_);
  uint64_t& least = least_sizes_.try_emplace(ino, size).first->second;
  least = std::min(least, size);
}

void KernelFiles::note_size_taken(Ino ino, uint64_t size) {
  if (const auto open = find(ino)) {
    if (const auto opener = open->furthest_opener()) opener->note_size_taken(size);
  }
  const MutexLock lock(mutex_);
  if (const auto least = least_sizes_.find(ino); least != least_sizes_.end()) least->second = size;
}

bool KernelFiles::may_lack_size(const Inode& file) {
  const MutexLock lock(mutex_);
  // A write makes the kernel ignore a reply too.
  const auto least = least_sizes_.find(file.ino);
  return least == least_sizes_.end() || least->second < file.size || written_.contains(file.ino);
}

bool KernelFiles::widen(Ino ino) {
  const MutexLock lock(mutex_);
  return widened_.insert(ino).second;
}

bool KernelFiles::is_widened(Ino ino) {
  const MutexLock lock(mutex_);
  return widened_.contains(ino);
}

void KernelFiles::note_known(Ino ino) {
  const MutexLock lock(mutex_);
  known_[ino]++;
}

bool KernelFiles::is_known(Ino ino) {
  const MutexLock lock(mutex_);
  return known_.contains(ino);
}

void KernelFiles::forget(Ino ino, uint64_t times) {
  forget_pages(ino);
  const MutexLock lock(mutex_);
  if (const auto known = known_.find(ino); known != known_.end()) {
    if ((known->second -= std::min(times, known->second)) == 0) known_.erase(known);
  }
  widened_.erase(ino);
}

}  // namespace ahead::client::mount
