#include "client/cache/cache.h"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/durable.h"
#include "base/log.h"
#include "base/private_folder.h"
#include "fs/blocks.h"
#include "fs/content/walk.h"

namespace ahead::client {
namespace {

constexpr uint32_t kSnapshotFormat = 6;
constexpr size_t kMostHeadBytes = 1 * kMiB;

// The file holds a checksum of this, this, and the index's bytes.
struct Snapshot {
  uint32_t format = kSnapshotFormat;
  std::string owner;
  bool synced = false;
  std::vector<SegmentSize> segments;
  Index::Image image;
  uint64_t image_bytes = 0;
  uint64_t image_checksum = 0;
  std::vector<VolumePoint> seen;

  AHEAD_FIELDS(format, owner, synced, segments, image.generation, image.groups, image.chunks,
               image.inode_count, image_bytes, image_checksum, seen)
};

uint64_t checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::optional<Snapshot> parse_head(std::string_view file) {
  uint64_t expected = 0;
  std::string_view head;
  Decoder decoder(file);
  decoder(expected, head);
  if (!decoder.ok() || checksum(head) != expected) return std::nullopt;
  auto snapshot = decode<Snapshot>(head);
  if (!snapshot || snapshot->format != kSnapshotFormat) return std::nullopt;
  snapshot->image.bytes = file.substr(head.end() - file.begin());
  return snapshot;
}

std::optional<Snapshot> parse_snapshot(std::string_view file) {
  const auto snapshot = parse_head(file);
  const bool whole = snapshot && snapshot->image.bytes.size() == snapshot->image_bytes &&
                     checksum(snapshot->image.bytes) == snapshot->image_checksum;
  return whole ? snapshot : std::nullopt;
}

}  // namespace

Result<std::unique_ptr<Cache>> Cache::open(const std::string& folder, uint64_t capacity,
                                           uint64_t index_bytes, std::optional<uid_t> reader) {
  AHEAD_TRY(open_private_folder(folder));
  if (!reader && chmod(folder.c_str(), 0700) < 0) return system_error(folder);
  auto index = Index::create(index_bytes);
  AHEAD_TRY(index);
  std::unique_ptr<Cache> cache(new Cache(folder, capacity, std::move(*index)));
  if (reader) AHEAD_TRY(cache->segments_.admit_reader(*reader));
  return cache;
}

Cache::Cache(const std::string& folder, uint64_t capacity, std::unique_ptr<Index> index)
    : snapshot_path_(folder + "/index"),
      folder_for_jobs_(folder),
      index_(std::move(index)),
      segments_(folder, capacity, *index_) {
  read_saved_points();
}

Status Cache::name_this_run() {
  const std::filesystem::path folder = segments_.folder(), above = folder.parent_path();
  const std::string prefix = folder.filename().string() + "-of-run-";
  const auto names = list_folder(above);
  AHEAD_TRY(names);
  std::random_device random;
  const std::string own = above / concat(prefix, std::hex, random(), random());
  // An old name is used if there is one, since a new one needs room on the disk.
  bool has_name = false;
  for (const std::string& name : *names) {
    if (!name.starts_with(prefix)) continue;
    if (rename((above / name).c_str(), own.c_str()) < 0) return system_error(own);
    has_name = true;
  }
  if (!has_name && symlink(folder.filename().c_str(), own.c_str()) < 0) return system_error(own);
  folder_for_jobs_ = own;
  return {};
}

void Cache::read_saved_points() {
  const auto file = open_file(snapshot_path_, O_RDONLY);
  std::string front(file ? kMostHeadBytes : 0, '\0');
  if (file) front.resize(std::max<ssize_t>(::read(file->get(), front.data(), front.size()), 0));
  const auto snapshot = parse_head(front);
  if (!snapshot) return;
  saved_points_.emplace();
  for (const auto& [volume, point] : snapshot->seen) (*saved_points_)[volume].push_back(point);
}

void Cache::restore(std::string owner) {
  owner_ = std::move(owner);
  const auto file = read_file(snapshot_path_);
  const auto snapshot = file ? parse_snapshot(*file) : std::nullopt;
  if (!snapshot || !saved_points_ || snapshot->owner != owner_) {
    if (file) log_info("the cache is damaged, or from another share, user or version: emptying it");
    unlink(snapshot_path_.c_str());
    std::ignore = sync_path(segments_.folder());  // it must not come back and describe new segments
    return segments_.adopt({});
  }
  index_->restore(snapshot->image);
  segments_.adopt(snapshot->segments);
  if (!snapshot->synced) unchecked_ = index_->doubt_chunks();
}

bool Cache::is_sound(const layout::PlacedChunk& chunk, std::string& buffer) {
  const ChunkPlace& place = chunk.place;
  // The zeros after a chunk that can be mapped are served too.
  const bool paged = place.offset % kPage == 0;
  buffer.resize(place.length + (paged ? -uint64_t{place.length} % kPage : 0));
  return segments_.read(place, 0, buffer) && hash_chunk(buffer) == chunk.hash;
}

std::optional<ChunkPlace> Cache::find_checked(const Hash& hash) {
  if (const std::optional<ChunkPlace> place = view().find_chunk(hash)) return place;
  const std::optional<ChunkPlace> place = index_->find_unchecked(hash);
  if (!place) return std::nullopt;
  std::string buffer;
  index_->note_checked({hash, *place}, is_sound({hash, *place}, buffer));
  return view().find_chunk(hash);
}

std::jthread Cache::check_in_background(std::function<void(std::function<void()>)> post) {
  if (unchecked_.empty()) return {};
  auto check = [this, post, chunks = std::move(unchecked_)](const std::stop_token& stop) mutable {
    // Small ones first: they are the sources and headers, of which a build reads thousands.
    std::ranges::sort(chunks, {}, [](const layout::PlacedChunk& chunk) {
      return std::tuple(chunk.place.length == kBlockBytes, chunk.place.segment, chunk.place.offset);
    });
    constexpr size_t kChunksAtOnce = 256;
    std::string buffer;
    for (size_t next = 0; next < chunks.size() && !stop.stop_requested();) {
      std::vector<std::pair<layout::PlacedChunk, bool>> checked;
      for (; next < chunks.size() && checked.size() < kChunksAtOnce; next++) {
        const layout::PlacedChunk& chunk = chunks[next];
        if (!view().find_chunk(chunk.hash)) checked.emplace_back(chunk, is_sound(chunk, buffer));
      }
      post([this, checked = std::move(checked)] {
        for (const auto& [chunk, is_sound] : checked) index_->note_checked(chunk, is_sound);
      });
    }
  };
  try {
    return std::jthread(std::move(check));
  } catch (const std::system_error&) {
    return {};  // each chunk is then checked at its first use
  }
}

Status Cache::save(bool final, const std::map<VolumeId, LogPoints>& seen) {
  Snapshot snapshot{.owner = owner_,
                    .synced = final && segments_.sync(),
                    .segments = segments_.sizes(),
                    .image = index_->image()};
  for (const auto& [volume, points] : seen) {
    for (const LogPoint& point : points) snapshot.seen.push_back({volume, point});
  }
  snapshot.image_bytes = snapshot.image.bytes.size();
  snapshot.image_checksum = checksum(snapshot.image.bytes);
  const std::string head = encode(snapshot);
  std::string front;
  Encoder{front}(checksum(head), head);

  // Renaming over the old one would wait for the disk, and losing both costs only time.
  std::ignore = segments_.make_folder();
  unlink(snapshot_path_.c_str());
  const auto file = open_file(snapshot_path_, O_WRONLY | O_CREAT | O_EXCL);
  AHEAD_TRY(file);
  AHEAD_TRY(write_all(file->get(), front));
  return write_all(file->get(), snapshot.image.bytes);
}

Result<std::string> Cache::read_chunk(const Hash& hash) {
  const auto place = view().find_chunk(hash);
  std::string bytes(place ? place->length : 0, '\0');
  if (!place || !segments_.read(*place, 0, bytes)) return Error{ENOENT, "a chunk is not cached"};
  return bytes;
}

bool Cache::read(const Inode& file, uint64_t offset, std::span<char> buffer) {
  size_t filled = 0;
  TreeWalk walk(file.content, file.size, offset, buffer.size());
  while (const auto node = walk.next()) {
    if (node->height > 0) {
      const auto index = read_chunk(node->hash);
      if (!index) return false;
      walk.enter(*node, *index);
      continue;
    }
    const auto place = view().find_chunk(node->hash, file.ino);
    if (!place) return false;
    const uint64_t from = std::max(offset, node->offset);
    const uint64_t to = std::min(offset + buffer.size(), node->offset + place->length);
    if (from >= to) continue;
    std::ranges::fill(buffer.subspan(filled, from - offset - filled), 0);
    if (!segments_.read(*place, from - node->offset, buffer.subspan(from - offset, to - from))) {
      return false;
    }
    filled = to - offset;
  }
  std::ranges::fill(buffer.subspan(filled), 0);
  return true;
}

}  // namespace ahead::client
