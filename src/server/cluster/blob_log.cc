#include "server/cluster/blob_log.h"

#include <fcntl.h>

#include <random>

#include "base/durable.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

constexpr size_t kSmall = static_cast<size_t>(BlobLog::Kind::small),
                 kLarge = static_cast<size_t>(BlobLog::Kind::large);

constexpr uint64_t kSmallFileBytes = 16 * kMiB;  // one that has reached this takes no more
// Saved blobs stay in memory for the store, which would otherwise read them back a moment later.
constexpr uint64_t kMostKeptBytes = 32 * kMiB;
// Each write of small blobs begins a new block, so a torn one spoils nothing that was saved.
constexpr uint64_t kDiskBlockBytes = 4 * kKiB;
// A file is filled this far ahead at most, and only for writes so small that several will fit.
constexpr uint64_t kFillBytes = kMiB, kWritesPerFill = 8;

std::string new_small_name() {
  std::random_device random;
  return concat(kSmallBlobsPrefix, uint64_t{random()} << 32 | random());
}

}  // namespace

Blob Blob::own(const BlobName& name, std::string bytes) {
  auto owner = std::make_shared<const std::string>(std::move(bytes));
  return {name, *owner, std::move(owner)};
}

Blob BlobLog::take_kept(Held& held) {
  if (held.stage != Held::Stage::saved) return {};
  kept_bytes_ -= held.blob.bytes.size();
  return std::exchange(held.blob, {});
}

std::shared_ptr<BlobLog::Held> BlobLog::find_sound(const BlobName& name) const {
  for (auto [at, end] = held_.equal_range({name.last, name.hash}); at != end; ++at) {
    if (at->second->stage != Held::Stage::failed && !at->second->is_suspect) return at->second;
  }
  return nullptr;
}

std::shared_ptr<BlobLog::File> BlobLog::add_file(std::string name, std::shared_ptr<Pack> pack) {
  const auto file = std::make_shared<File>();
  file->name = std::move(name);
  file->pack = std::move(pack);
  return files_[file->name] = file;
}

void BlobLog::append(Blob blob, Done done) {
  AHEAD_CHECK(blob.owner && !blob.bytes.empty() && blob.bytes.size() <= kBlobBytes);
  std::unique_lock lock(mutex_);
  if (const std::shared_ptr<Held> known = find_sound(blob.name)) {
    if (known->stage == Held::Stage::unsaved) return known->waiting.push_back(std::move(done));
    lock.unlock();
    return done({});
  }
  // One that comes after its trimming would never commit, and the store would copy its whole pack.
  const bool is_large = blob.bytes.size() >= kLeastPackedPieceBytes && blob.name.last > trimmed_;
  const auto held = std::make_shared<Held>(Held{.frame = {blob.name, 0, blob.bytes.size()}});
  held->blob = std::move(blob);
  held->waiting.push_back(std::move(done));
  if (is_large) place_in_pack(*held);
  held_.emplace(Key{held->frame.name.last, held->frame.name.hash}, held);
  unsaved_bytes_ += held->frame.size;
  gathered_[is_large ? kLarge : kSmall].push_back(held);
  lock.unlock();
  has_gathered_[is_large ? kLarge : kSmall].notify_one();
}

// At once, since a sequencer's store may take the place before its disk has taken the bytes.
void BlobLog::place_in_pack(Held& held) {
  for (std::shared_ptr<File>& file = open_[kLarge];; file.reset()) {
    if (!file) {
      const auto pack = std::make_shared<Pack>(folder_);
      file = add_file(pack_name(pack->id()), pack);
    }
    const std::optional<uint64_t> offset =
        file->pack->append(held.blob.bytes, held.blob.owner, false,
                           frame_header(file->name, held.frame.name, held.frame.size));
    if (!offset) continue;
    held.frame.offset = *offset;
    held.file = file;
    file->blobs++;
    return;
  }
}

bool BlobLog::await_unsaved(Kind kind, std::stop_token stop) {
  const auto lane = static_cast<size_t>(kind);
  std::unique_lock lock(mutex_);
  return has_gathered_[lane].wait(lock, stop, [&] { return !gathered_[lane].empty(); });
}

uint64_t BlobLog::unsaved_bytes() const {
  const std::lock_guard lock(mutex_);
  return unsaved_bytes_;
}

void BlobLog::save(Kind kind, bool also_unframed) {
  kind == Kind::small ? save_small(also_unframed) : save_large(also_unframed);
}

// The frames and files of a batch do not change any more, so they are read without the lock.
void BlobLog::save_large(bool also_unframed) {
  std::unique_lock lock(mutex_);
  const Batch batch = std::exchange(gathered_[kLarge], {});
  lock.unlock();
  for (auto from = batch.begin(), to = from; from != batch.end(); from = to) {
    File& file = *(*from)->file;
    to = std::find_if(from, batch.end(), [&](const auto& one) { return one->file.get() != &file; });
    const Frame& last = to[-1]->frame;
    Status saved = file.pack->sync(last.offset + last.size);
    if (saved) saved = save_name(file);
    if (saved && also_unframed) saved = save_unframed({from, to});
    if (!saved) file.pack->seal();
    settle({from, to}, saved);
  }
}

void BlobLog::save_small(bool also_unframed) {
  const std::lock_guard saving(saving_small_);
  std::unique_lock lock(mutex_);
  const Batch batch = std::exchange(gathered_[kSmall], {});
  if (batch.empty()) return;
  if (!open_[kSmall]) open_[kSmall] = add_file(new_small_name(), nullptr);
  const std::shared_ptr<File> file = open_[kSmall];
  file->blobs += batch.size();
  size_t bytes = kDiskBlockBytes;
  for (const auto& held : batch) held->file = file, bytes += held->frame.size + kFrameHeaderSize;
  lock.unlock();

  std::string frames;
  frames.reserve(bytes);
  for (const auto& held : batch) {
    frames += frame_header(file->name, held->frame.name, held->frame.size);
    held->frame.offset = file->end + frames.size();  // nobody looks at it until it is saved
    frames += held->blob.bytes;
  }
  frames.resize((frames.size() + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes);
  Status saved = write_small(*file, frames);
  if (saved) saved = save_name(*file);
  if (saved && also_unframed) saved = save_unframed(batch);

  // After a failure the kernel may have dropped pages, which a later sync would not report.
  if (!saved || file->end >= kSmallFileBytes) {
    file->fd = Fd();
    lock.lock();
    if (open_[kSmall] == file) open_[kSmall].reset();
    lock.unlock();
  }
  settle(batch, saved);
}

Status BlobLog::save_unframed(std::span<const std::shared_ptr<Held>> batch) {
  for (const std::lock_guard lock(mutex_); const auto& held : batch) held->has_unframed_copy = true;
  for (const auto& held : batch)
    AHEAD_TRY(write_unframed(folder_, held->frame.name, held->blob.bytes));
  return sync_path(folder_);
}

Status BlobLog::write_small(File& file, std::string_view frames) {
  const std::string path = folder_ + "/" + file.name;
  if (!file.fd) AHEAD_TRY(assign(file.fd, open_file(path, O_WRONLY | O_CREAT | O_EXCL)));
  if (const Status written = write_all(file.fd.get(), frames); !written)
    return Error{written.error().code, path + ": " + written.error().message};
  file.end += frames.size();
  // No further ahead than it has come, so that a volume that writes little takes little room.
  const uint64_t ahead = std::min(file.end, kFillBytes);
  if (file.end >= file.filled && ahead >= kWritesPerFill * frames.size()) {
    static const std::string zeros(kFillBytes, '\0');
    // If it fails, the next writes grow the file instead.
    const ssize_t filled =
        ::pwrite(file.fd.get(), zeros.data(), ahead, static_cast<off_t>(file.end));
    file.filled = file.end + std::max<ssize_t>(filled, 0);
  }
  if (::fdatasync(file.fd.get()) != 0) return system_error(path);
  return {};
}

Status BlobLog::save_name(File& file) const {
  const std::lock_guard naming(file.naming);
  if (file.named) return *file.named;
  if (!links_.empty())
    std::ignore = ::link((folder_ + "/" + file.name).c_str(), (links_ + "/" + file.name).c_str());
  return file.named.emplace(sync_path(folder_));
}

void BlobLog::settle(std::span<const std::shared_ptr<Held>> batch, const Status& saved) {
  std::vector<Done> waiting;
  std::vector<Blob> blobs;  // to be freed without the lock
  for (const std::lock_guard lock(mutex_); const auto& held : batch) {
    held->stage = saved ? Held::Stage::saved : Held::Stage::failed;
    unsaved_bytes_ -= held->frame.size;
    if (saved && !held->is_committed && kept_bytes_ < kMostKeptBytes) {
      kept_bytes_ += held->frame.size;
    } else {
      blobs.push_back(std::exchange(held->blob, {}));
    }
    std::ranges::move(std::exchange(held->waiting, {}), std::back_inserter(waiting));
  }
  for (const Done& done : waiting) done(saved);
}

Result<Blob> BlobLog::get(const BlobName& name, bool accepts_unsaved) {
  Batch saved;
  Error why{ENOENT, {}};
  {
    const std::lock_guard lock(mutex_);
    for (auto [at, end] = held_.equal_range({name.last, name.hash}); at != end; ++at) {
      Held& held = *at->second;
      if (Blob kept = take_kept(held); kept.owner) return kept;
      if (held.stage == Held::Stage::saved) saved.push_back(at->second);
      if (held.stage != Held::Stage::unsaved) continue;
      if (accepts_unsaved) return held.blob;
      return Error{EAGAIN, concat("its disk has yet to save entry ", name.last)};
    }
  }
  // A suspect one too: the read may work this time, and this may be the last copy.
  for (const auto& held : saved) {
    auto bytes = read_blob(folder_ + "/" + held->file->name, held->frame);
    if (bytes) return Blob::own(name, std::move(*bytes));
    if (why.code != EIO) why = bytes.error();
    const std::lock_guard lock(mutex_);
    held->is_suspect = true;
  }
  const std::lock_guard tidying(tidying_);
  const auto others = earlier();
  AHEAD_TRY(others);
  auto bytes = (*others)->get(name);
  if (bytes) return Blob::own(name, std::move(*bytes));
  return why.code == EIO ? why : bytes.error();
}

Result<EarlierBlobs*> BlobLog::earlier() {
  if (earlier_) return &*earlier_;
  auto names = list_folder(folder_);
  AHEAD_TRY(names);
  // A file is in `files_` before it is made, and nothing has been swept yet.
  std::unique_lock lock(mutex_);
  std::erase_if(*names, [this](const std::string& name) { return files_.contains(name); });
  lock.unlock();
  return &earlier_.emplace(folder_, *names);
}

std::vector<Stretch> BlobLog::note_committed(std::span<const BlobName> names, Position first,
                                             std::span<const std::string> entries) {
  std::vector<Stretch> blobs;  // without a pack if it is in none
  for (const std::lock_guard lock(mutex_); const BlobName& name : names) {
    Stretch& blob = blobs.emplace_back();
    const std::shared_ptr<Held> held = find_sound(name);
    if (!held) continue;
    held->is_committed = true;
    take_kept(*held);
    if (!held->file || !held->file->pack) continue;
    blob = {.size = held->frame.size, .pack = held->file->pack, .offset = held->frame.offset};
    blob.pack->note_committed(blob.offset);
  }
  std::vector<Stretch> stretches;
  if (blobs.empty()) return stretches;
  size_t at = encode(entries.size()).size();
  for (const std::string& entry : entries) {
    at += encode(entry.size()).size();
    for (size_t from = 0, size = 0; from < entry.size(); from += size, at += size) {
      size = std::min(entry.size() - from, kBlobBytes - at % kBlobBytes);
      const Stretch& blob = blobs.at(at / kBlobBytes);
      if (!blob.pack) continue;
      AHEAD_CHECK(at % kBlobBytes + size <= blob.size);
      stretches.push_back({first, from, size, blob.pack, blob.offset + at % kBlobBytes});
    }
    first++;
  }
  // A mistake in these offsets would be the same on every server, so no peer could mend it.
  AHEAD_CHECK(!blobs.back().pack || at == (blobs.size() - 1) * kBlobBytes + blobs.back().size);
  return stretches;
}

void BlobLog::sweep(Position trimmed) {
  const std::lock_guard tidying(tidying_);
  const auto others = earlier();
  if (!others) return;
  (*others)->sweep(trimmed);

  std::vector<std::shared_ptr<File>> unneeded;
  std::vector<BlobName> unframed;
  std::unique_lock lock(mutex_);
  trimmed_ = trimmed;
  for (auto at = held_.begin(); at != held_.end() && at->first.first <= trimmed;) {
    Held& held = *at->second;
    if (held.stage == Held::Stage::unsaved) {
      ++at;
      continue;
    }
    File& file = *held.file;
    // Its commit was cut short. The store gets rid of those bytes once the pack is finished.
    if (file.pack && !file.pack->is_committed(held.frame.offset)) file.pack->seal();
    // Or a trickle of blobs would keep all the earlier ones on the disk.
    if (open_[kSmall] == held.file) open_[kSmall].reset();
    take_kept(held);
    if (held.has_unframed_copy) unframed.push_back(held.frame.name);
    file.blobs--;
    at = held_.erase(at);
  }
  for (const auto& [name, file] : files_) {
    if (file->blobs > 0) continue;
    if (file->pack) file->pack->release();
    unneeded.push_back(file);
  }
  lock.unlock();

  for (const BlobName& name : unframed) remove_unframed(folder_, name);
  for (const auto& file : unneeded) {
    if (::unlink((folder_ + "/" + file->name).c_str()) != 0 && errno != ENOENT) continue;
    const std::lock_guard again(mutex_);
    files_.erase(file->name);
  }
}

}  // namespace ahead::server::cluster
