#include "server/store/packs.h"

#include <fcntl.h>
#include <xxh_x86dispatch.h>

#include <filesystem>

#include "base/durable.h"

namespace ahead::server {
namespace {

// An empty file stands beside each of the log's packs until all its pieces have committed.
constexpr std::string_view kMarkEnding = ".unsettled";

uint64_t checksum_of(const Hash& hash, std::string_view bytes) {
  uint64_t seed = 0;
  std::memcpy(&seed, hash.bytes.data(), sizeof seed);
  return XXH3_64bits(bytes.data(), bytes.size()) ^ seed;
}

Status remove_file(const std::string& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) return system_error(path);
  return {};
}

}  // namespace

bool Place::holds(const Hash& hash, std::string_view bytes) const {
  return bytes.size() == size && checksum_of(hash, bytes) == checksum;
}

std::optional<Place> place_in(std::string_view value) {
  if (!value.ends_with('\0')) return std::nullopt;
  // One that is malformed is still no chunk, and nothing can be read from pack 0.
  return decode<Place>(value.substr(0, value.size() - 1)).value_or(Place{});
}

Packs::~Packs() {
  for (const auto& [id, open] : open_) open.pack->seal();
  std::ignore = settle();  // a mark that stays only has its pack copied
}

Status Packs::load() {
  const auto names = list_folder(folder_);
  AHEAD_TRY(names);
  for (const std::string& name : *names) {
    const auto marked = pack_named(name, kMarkEnding), id = marked ? marked : pack_named(name);
    if (!id) continue;
    // The log may still be writing a pack of which this is a copy that has come back from a peer.
    held_[*id].is_condemned = true;
    if (marked) {
      with_strays_.insert(*id);
      continue;
    }
    std::error_code why;
    bytes_ += held_[*id].bytes = std::filesystem::file_size(path_of(*id), why);
    if (why) return system_error(path_of(*id), why);
  }
  return {};
}

std::string Packs::mark_of(PackId id) const { return folder_ + "/" + pack_name(id, kMarkEnding); }

std::string Packs::put(const Hash& hash, std::string_view bytes, const InLog& in_log) {
  AHEAD_CHECK(!bytes.ends_with('\0'));
  if (bytes.size() < kLeastPackedChunkBytes) return std::string(bytes);
  Place place{.size = static_cast<uint32_t>(bytes.size()), .checksum = checksum_of(hash, bytes)};
  const std::lock_guard lock(mutex_);
  const bool stays_in_log = in_log.pack && !held_[in_log.pack->id()].is_condemned;
  std::optional<uint64_t> offset = in_log.offset;
  if (!stays_in_log) {
    const auto copy = std::make_shared<const std::string>(bytes);
    while (!own_ || !(offset = own_->append(*copy, copy, true)))
      own_ = std::make_shared<Pack>(folder_);
    in_memory_ += bytes.size();
  }
  const std::shared_ptr<Pack>& pack = stays_in_log ? in_log.pack : own_;
  place.pack = pack->id();
  place.offset = *offset;
  hold(pack, place.offset + place.size, stays_in_log);
  return encode(place) + '\0';
}

void Packs::hold(const std::shared_ptr<Pack>& pack, uint64_t end, bool is_the_logs) {
  Open& open = open_[pack->id()];
  if (!open.pack) open = {pack, is_the_logs};
  open.needed = std::max(open.needed, end);
  const uint64_t size = pack->size(), grown = size - std::exchange(held_[pack->id()].bytes, size);
  bytes_ += grown;
  added_ += grown;
}

Result<std::string> Packs::read(const Hash& hash, const Place& place) const {
  std::unique_lock lock(mutex_);
  const auto found = open_.find(place.pack);
  const Open open = found == open_.end() ? Open{} : found->second;
  lock.unlock();
  Result<std::string> bytes = Error{EIO};
  if (auto unwritten =
          open.pack ? open.pack->read_unwritten(place.offset, place.size) : std::nullopt) {
    bytes = std::move(*unwritten);
  } else if (open.is_the_logs && open.durable == 0) {
    // It has only the log's name so far, which goes only once it has ours.
    bytes = read_pack(open.pack->path(), place.offset, place.size);
  }
  if (!bytes) bytes = read_pack(path_of(place.pack), place.offset, place.size);
  if (bytes && !place.holds(hash, *bytes))
    return Error{EIO, path_of(place.pack) + " is damaged at byte " + std::to_string(place.offset)};
  return bytes;
}

bool Packs::covers(const Place& place) const {
  const std::lock_guard lock(mutex_);
  const auto held = held_.find(place.pack);
  return held != held_.end() && place.offset + place.size <= held->second.bytes;
}

// RocksDB flushes once more as it closes, and a second sync of the folder would prove nothing.
Status Packs::sync() {
  const std::lock_guard syncing(syncing_);
  if (synced_) synced_ = sync_open_packs();
  return synced_;
}

Status Packs::sync_open_packs() {
  std::unique_lock lock(mutex_);
  std::map<PackId, Open> due = open_;
  const uint64_t in_memory = in_memory_;
  lock.unlock();
  bool has_new_names = false;
  for (const auto& [id, open] : due) {
    AHEAD_TRY(open.pack->sync(open.needed));
    has_new_names |= open.durable == 0;
    if (open.durable > 0 || !open.is_the_logs) continue;
    AHEAD_TRY(open_file(mark_of(id), O_WRONLY | O_CREAT));
    if (::link(open.pack->path().c_str(), path_of(id).c_str()) != 0 && errno != EEXIST)
      return system_error(path_of(id));
  }
  if (has_new_names) AHEAD_TRY(sync_path(folder_));
  lock.lock();
  for (const auto& [id, open] : due) open_.at(id).durable = open.needed;
  in_memory_ -= in_memory;
  return {};
}

// Lets go of the packs that will never change again.
Status Packs::settle() {
  const std::lock_guard syncing(syncing_);
  std::vector<PackId> clean;
  std::unique_lock lock(mutex_);
  std::erase_if(open_, [&](const auto& entry) {
    const auto& [id, open] = entry;
    const bool is_over = open.is_the_logs ? open.pack->is_released() : open.pack->is_sealed();
    const bool is_clean = open.pack->is_sealed() && open.pack->is_all_committed();
    if (open.durable < open.needed || (!is_over && !is_clean)) return false;
    hold(open.pack, 0, open.is_the_logs);
    if (!is_clean) with_strays_.insert(id);
    if (is_clean && open.is_the_logs) clean.push_back(id);
    return true;
  });
  lock.unlock();
  for (const PackId id : clean) AHEAD_TRY(remove_file(mark_of(id)));
  return {};
}

std::map<PackId, Packs::Summary> Packs::collectable() const {
  const std::lock_guard lock(mutex_);
  std::map<PackId, Summary> packs;
  for (const auto& [id, held] : held_) {
    if (!open_.contains(id) || open_.at(id).pack->is_all_committed())
      packs[id] = {held.bytes, with_strays_.contains(id)};
  }
  for (const auto& [id, sequence] : retired_) packs.erase(id);
  return packs;
}

bool Packs::has_strays() const {
  const std::lock_guard lock(mutex_);
  return !with_strays_.empty();
}

void Packs::note_damage(PackId id) {
  const std::lock_guard lock(mutex_);
  damaged_.insert(id);
}

std::set<PackId> Packs::take_damaged() {
  const std::lock_guard lock(mutex_);
  return std::exchange(damaged_, {});
}

void Packs::condemn(PackId id) {
  const std::lock_guard lock(mutex_);
  held_.at(id).is_condemned = true;
  if (open_.contains(id)) open_.at(id).pack->seal();
}

void Packs::retire(PackId id, uint64_t sequence) {
  const std::lock_guard removing(removing_), syncing(syncing_), lock(mutex_);
  AHEAD_CHECK(held_.at(id).is_condemned);
  AHEAD_CHECK(!open_.contains(id) || open_.at(id).durable == open_.at(id).needed);
  open_.erase(id);
  with_strays_.erase(id);
  retired_[id] = sequence;
}

uint64_t Packs::retired_bytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (const auto& [id, sequence] : retired_) bytes += held_.at(id).bytes;
  return bytes;
}

Status Packs::tidy(const std::function<uint64_t()>& oldest_snapshot) {
  const std::lock_guard removing(removing_);
  AHEAD_TRY(settle());  // it removes marks, which link_into() may have listed
  const uint64_t oldest = retired_.empty() ? 0 : oldest_snapshot();
  for (const auto& [id, sequence] : std::map(retired_)) {
    if (oldest < sequence) continue;
    AHEAD_TRY(remove_file(path_of(id)));
    AHEAD_TRY(remove_file(mark_of(id)));
    const std::lock_guard lock(mutex_);
    bytes_ -= held_.extract(id).mapped().bytes;
    retired_.erase(id);
  }
  return {};
}

Status Packs::link_into(const std::string& folder, const std::function<Status()>& make) {
  const std::lock_guard removing(removing_);
  AHEAD_TRY(make());
  const auto names = list_folder(folder_);
  AHEAD_TRY(names);
  for (const std::string& name : *names) {
    const auto id = name.ends_with(kMarkEnding) ? pack_named(name, kMarkEnding) : pack_named(name);
    if (!id || retired_.contains(*id)) continue;
    const std::filesystem::path from = folder_, to = folder;
    std::error_code why;
    std::filesystem::create_hard_link(from / name, to / name, why);
    // As RocksDB does with its own files.
    if (why == std::errc::cross_device_link)
      std::filesystem::copy_file(from / name, to / name, why);
    if (why) return system_error(folder, why);
  }
  return sync_path(folder);
}

}  // namespace ahead::server
