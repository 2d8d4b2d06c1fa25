#include "run/runtime/vfs/content.h"

#include <sys/mman.h>

#include "fs/blocks.h"
#include "fs/successors.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/claimed_bytes.h"

namespace ahead::run {
namespace {

// Saved content.
struct Tree {
  Ino ino;
  Hash root;
  uint64_t size;
  Version version = 0;  // of the content, if a successor would do
};

// Calls `use` with a descriptor for the segment. The last few stay open.
long with_segment(uint32_t segment, auto use) {
  const int slot = segment % Program::kSegmentFds;
  std::optional<uint32_t>& kept = program().segments[slot];
  if (kept == segment) return use(kFirstSegmentFd + slot);
  Path path;
  path.assign(job().settings.segments.text());
  path.append(Decimal(segment));
  const OwnedFd opened(open_own(path.c_str(), O_RDONLY));
  // Another daemon's segment of that number holds other chunks.
  if (program().restarts_followed != job().daemon.restarts) return -ENOENT;
  AHEAD_PASS(opened.get());
  const int place = kFirstSegmentFd + slot;
  if (!is_borrowed(place) && sys(SYS_dup3, opened.get(), place, 0) >= 0) kept = segment;
  return use(opened.get());
}

// A chunk reads as zeros beyond its end. -ENOENT if the cache has lost it.
long read_chunk(const ChunkPlace& place, uint64_t offset, std::span<char> bytes) {
  const uint64_t stored =
      std::min<uint64_t>(bytes.size(), place.length - std::min<uint64_t>(place.length, offset));
  const std::span<char> beyond = bytes.subspan(stored);
  if (!try_using(beyond, [&] { memset(beyond.data(), 0, beyond.size()); })) return -EFAULT;
  if (stored == 0) return 0;
  return with_segment(place.segment, [&](long fd) -> long {
    const long got = sys(SYS_pread64, fd, bytes.data(), stored, place.offset + offset);
    if (got < 0 && got != -EIO) return got;
    return static_cast<uint64_t>(got) == stored ? 0 : -ENOENT;
  });
}

// A hole has an empty place.
long find_chunk(const Tree& tree, const Hash& hash, ChunkPlace& place) {
  const std::optional<ChunkPlace> found =
      hash.empty() ? ChunkPlace{} : program().cache.find_chunk(hash, tree.ino);
  place = found.value_or(ChunkPlace{});
  return found ? 0 : -ENOENT;
}

// Of the index chunk at `height`, from its child that leads to `offset` on.
long read_hashes(const Tree& tree, Hash index, int height, uint64_t offset,
                 std::span<Hash> hashes) {
  ChunkPlace place;
  AHEAD_PASS(find_chunk(tree, index, place));
  return read_chunk(place, child_towards(offset, height) * sizeof(Hash),
                    {reinterpret_cast<char*>(hashes.data()), hashes.size_bytes()});
}

long find_block(const Tree& tree, uint64_t offset, ChunkPlace& place) {
  const int top = height_for(tree.size);
  if (top == 0) return find_chunk(tree, tree.root, place);
  auto& leaves = program().leaves;
  const uint64_t start = offset - offset % (std::size(leaves.hashes) * kBlockBytes);
  if (leaves.root != tree.root || leaves.height != top || leaves.start != start) {
    Hash index = tree.root;
    for (int height = top; height > 1; height--)
      AHEAD_PASS(read_hashes(tree, index, height, offset, {&index, 1}));
    leaves = {.root = tree.root, .start = start};
    AHEAD_PASS(read_hashes(tree, index, 1, start, leaves.hashes));
    leaves.height = top;
  }
  return find_chunk(tree, leaves.hashes[(offset - start) / kBlockBytes], place);
}

// How much of a read is in place. It is kept from one try to the next, since the cache may be too
// small to hold it all at once.
struct Progress {
  Hash root;
  uint64_t size = 0;  // of the tree
  size_t bytes = 0;
};

long need_content(const Tree& tree, uint64_t offset, uint64_t length) {
  return need_cached({.kind = Miss::Kind::content,
                      .ino = tree.ino,
                      .version = tree.version,
                      .root = tree.root,
                      .size = tree.size,
                      .offset = offset,
                      .length = length});
}

// Calls `visit(place, offset in the block, part of bytes)` for each block in turn that is not done.
long for_each_block(const Tree& tree, std::span<char> bytes, uint64_t start, Progress& done,
                    auto visit) {
  if (done.root != tree.root || done.size != tree.size) done = {tree.root, tree.size};
  while (done.bytes < bytes.size()) {
    const uint64_t offset = start + done.bytes, left = bytes.size() - done.bytes;
    const size_t size = std::min(left, kBlockBytes - offset % kBlockBytes);
    ChunkPlace place;
    long result = find_block(tree, offset, place);
    if (result == 0) result = visit(place, offset % kBlockBytes, bytes.subspan(done.bytes, size));
    if (result == -ENOENT) return need_content(tree, offset, left);
    AHEAD_PASS(result);
    done.bytes += size;
  }
  return 0;
}

uint64_t bytes_from(uint64_t offset, uint64_t file_size) {
  return file_size - std::min(file_size, offset);
}

// Maps runs of neighbouring chunks in one piece.
class Mapper {
 public:
  Mapper(uint32_t most_pieces, uint32_t& pieces) : most_pieces_(most_pieces), pieces_(pieces) {}

  long add(const ChunkPlace& place, uint64_t offset, std::span<char> memory) {
    if (place.length <= offset) return 0;
    if (place.offset % kPage != 0) {
      if (++pieces_ > most_pieces_) return kUseMount;
      AHEAD_PASS(read_chunk(place, offset, memory));
      return back_by_file(memory);
    }
    const uint64_t stored = std::min<uint64_t>(memory.size(), place.length - offset);
    if (place.segment != segment_ || place.offset + offset != offset_ + length_ ||
        memory.data() != memory_ + length_) {
      AHEAD_PASS(flush());
      if (++pieces_ > most_pieces_) return kUseMount;
      segment_ = place.segment;
      offset_ = place.offset + offset;
      memory_ = memory.data();
    }
    length_ += (stored + kPage - 1) / kPage * kPage;
    return 0;
  }

  long flush() {
    if (length_ == 0) return 0;
    AHEAD_PASS(with_segment(segment_, [&](long fd) -> long {
      // Pages beyond the end of a file that has been cut short would give SIGBUS.
      if (sys(SYS_lseek, fd, 0, SEEK_END) < static_cast<long>(offset_ + length_)) return -ENOENT;
      return sys(SYS_mmap, memory_, length_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, fd,
                 offset_);
    }));
    length_ = 0;
    return 0;
  }

  // Where the run starts that could not be flushed.
  const char* unflushed() const { return memory_; }

 private:
  const uint32_t most_pieces_;
  uint32_t& pieces_;
  uint32_t segment_ = 0;
  uint64_t offset_ = 0;
  uint64_t length_ = 0;
  char* memory_ = nullptr;
};

long read_patched(Overlay::Node& node, UserBuffer& room, uint64_t offset,
                  Progress& done) REQUIRES_JOB_LOCK {
  const long size = room.fit(bytes_from(offset, node.now.size));
  AHEAD_PASS(size);
  const std::span<char> bytes = room.first(size);
  const uint64_t saved = node.body.showing_through(offset, bytes.size(), node.root_size);
  AHEAD_PASS(for_each_block({node.now.ino, node.root, node.root_size}, bytes.first(saved), offset,
                            done, read_chunk));
  const auto lay_over = [&]() REQUIRES_JOB_LOCK {
    memset(bytes.data() + saved, 0, bytes.size() - saved);
    node.body.lay_over(bytes, offset);
  };
  return try_using(bytes, lay_over) ? std::ssize(bytes) : -EFAULT;
}

long read_saved(const Tree& tree, std::span<char> bytes, uint64_t offset, Progress& done) {
  const long size = UserBuffer(bytes).fit(bytes_from(offset, tree.size));
  AHEAD_PASS(size);
  AHEAD_PASS(for_each_block(tree, bytes.first(size), offset, done, read_chunk));
  return size;
}

bool keeps_changing(Ino ino, Aspect aspect) {
  return actor().back_off_for > 0 || job().contended.has(key_of(ino, aspect));
}

// A log can grow while the server is being asked about it, so a reader who asked at each call would
// never reach its end. For a second after asking, a descriptor therefore goes by the client's
// cache, as one on the mount does. That has all that this client has saved or seen.
bool find_lately_asked(Ino ino, const ValidatedVersion& validated, Inode& inode) {
  return validated.asked_at != 0 &&
         read_clock() - validated.asked_at <
             kOpenFileRefreshSeconds * kSecond + 2 * job().round_trip &&
         !job().locks.may_hold_any() && !job().overlay.might_have(ino) &&
         !lease_table().unsaved.might_have(ino) && program().cache.find_inode(ino, inode) &&
         inode.content_version >= validated.version;
}

// See Program::pinned. Having waited until all is committed, we may count any change that the
// overlay has as later than this look. kAgain if the bytes cannot be had this way.
long read_pinned(Ino ino, ValidatedVersion& validated, std::span<char> bytes, uint64_t offset) {
  // Other threads run during each fetch.
  auto pinned = std::exchange(program().pinned, {});
  const uint64_t calls_ended = program().calls_ended;
  if (pinned.ino != ino) {
    Inode inode;
    if (!find_lately_asked(ino, validated, inode)) {
      AHEAD_PASS(fetch_fresh({.kind = Miss::Kind::inode, .ino = ino}));
      if (!program().cache.find_inode(ino, inode)) return kAgain;
      validated = {.version = inode.content_version, .asked_at = read_clock()};
    }
    pinned = {ino, inode.content, inode.size, inode.content_version};
  }
  Progress done;
  const auto read = [&] {
    return read_saved({ino, pinned.root, pinned.size, pinned.version}, bytes, offset, done);
  };
  constexpr int kMaxFetches = 16;
  bool is_successor = false;
  long got = read();
  for (int fetches = 0; got == kAgain && fetches < kMaxFetches; fetches++) {
    const Hash name = name_of_successor(ino, pinned.version, thread().need.miss.offset);
    if (satisfy_need() != 0 || (got = read()) != kAgain) break;
    Successor next;
    if (read_cached_chunk(name, {reinterpret_cast<char*>(&next), sizeof next}) != sizeof next)
      break;
    pinned = {ino, next.root, next.size, next.version};
    is_successor = true;
    // The cache may still have an older version, and a reader must never go back to that.
    if (validated.asked_at != 0) validated.version = next.version;
    got = read();
  }
  // The sequencer must hear of a read that is no guess, and this version is later than it knows.
  if (Inode cached; is_successor && got >= 0 && !find_lately_asked(ino, validated, cached)) {
    if (const long told = fetch_fresh({.kind = Miss::Kind::inode, .ino = ino}); told < 0)
      got = told;
  }
  pinned.reader = &thread();
  if (got > 0 && program().unclonable == CloneObstacle::none &&
      program().calls_ended == calls_ended)
    program().pinned = pinned;
  return got;
}

// Calls `use_saved(tree, progress)` if the job has not changed the file, and otherwise reads it
// into `bytes`.
long with_content(Ino ino, ValidatedVersion& validated, std::span<char> bytes, uint64_t offset,
                  auto use_saved) {
  // Each try after the first follows a fetch, which a cache too small or too sick keeps losing.
  constexpr int kMaxTries = 1000, kMaxTriesInOverlay = 8;
  uint64_t stuck_at = 0;
  int tries = 0;
  Progress done;
  std::optional<Version> version = validated.version;
  bool in_overlay = validated.in_overlay;
  Time asked_at = 0;
  // Only a guess makes the job come after those writes.
  const bool is_unsaved = lease_table().unsaved.might_have(ino);
  if (is_unsaved) version.reset(), in_overlay = false;
  // Trying memory is cheap only until the job's lock is first taken, which is before we know the
  // size.
  UserBuffer room(bytes);
  if (bytes.size() <= 2 * kPage && job().overlay.might_have(ino)) room.fit(bytes.size());
  const long result = retry_until_ready([&]() -> long {
    if (thread().need.miss.offset != stuck_at) {
      tries = 0;
      stuck_at = thread().need.miss.offset;
    }
    if (++tries > kMaxTries) return -EIO;
    Inode inode;
    AHEAD_PASS(read_unguessed(ino, inode));
    if (version != inode.content_version) {
      const bool asks = keeps_changing(ino, Aspect::content);
      AHEAD_PASS(read_and_guess(ino, Aspect::content, inode));
      asked_at = asks ? read_clock() : 0;
      version = inode.content_version;
      in_overlay = false;
    }
    if (job().overlay.might_have(ino)) {
      room.fit(bytes_from(offset, inode.size));
      const JobLock lock;
      if (Overlay::Node* node = job().overlay.find(ino)) {
        // The servers may have passed a change of ours, and dropped the tree that we read. The
        // overlay gets the new one only once that batch's local effects have been made.
        if (tries > kMaxTriesInOverlay)
          return tries = 0, need_progress("a file that is being saved");
        AHEAD_PASS(require_sealed(ino, {offset, offset + bytes.size()}));
        if (!in_overlay || version != node->now.content_version)
          AHEAD_PASS(read_and_guess_locked(ino, Aspect::content, inode));
        version = node->now.content_version;
        in_overlay = true;
        return read_patched(*node, room, offset, done);
      }
    }
    // What we saw may have been the overlay's, which has no root; it has been confirmed since.
    if (!program().cache.find_inode(ino, inode))
      return need_cached({.kind = Miss::Kind::inode, .ino = ino});
    if (version != inode.content_version) return need_nothing();
    return use_saved(Tree{ino, inode.content, inode.size}, done);
  });
  AHEAD_PASS(result);
  // A path of forty links must not take forty verdicts, of which any could start it over.
  if (is_unsaved || validated != ValidatedVersion{version, in_overlay}) AHEAD_PASS(await_verdict());
  validated = {version, in_overlay, asked_at};
  return result;
}

}  // namespace

long read_share(Ino ino, ValidatedVersion& validated, std::span<char> bytes, uint64_t offset) {
  const auto read = [&](const Tree& tree, Progress& done) {
    return read_saved(tree, bytes, offset, done);
  };
  if (Inode cached; program().pinned.ino == ino ||
                    job().contended.has(key_of(ino, Aspect::content)) ||
                    find_lately_asked(ino, validated, cached)) {
    if (const long got = read_pinned(ino, validated, bytes, offset); got != kAgain) return got;
  }
  return with_content(ino, validated, bytes, offset, read);
}

long read_version(Ino ino, Version version, std::span<char> bytes, uint64_t offset) {
  ValidatedVersion validated{version, true};
  const long got = with_content(
      ino, validated, bytes, offset,
      [&](const Tree& tree, Progress& done) { return read_saved(tree, bytes, offset, done); });
  return got < 0 || validated.version == version ? got : kRestart;
}

long read_status(Ino ino, ValidatedVersion& validated, Inode& inode) {
  if (find_lately_asked(ino, validated, inode)) return 0;
  const bool asks = keeps_changing(ino, Aspect::attributes);
  AHEAD_PASS(read_and_guess(ino, Aspect::attributes, inode));
  AHEAD_PASS(await_verdict());
  validated = {.version = inode.content_version,
               .asked_at = asks && inode.is_file() ? read_clock() : 0};
  return 0;
}

long read_cached_chunk(const Hash& name, std::span<char> room) {
  const std::optional<ChunkPlace> place = program().cache.find_chunk(name);
  if (!place || place->length > room.size()) return -ENOENT;
  return read_chunk(*place, 0, room.first(place->length)) ?: place->length;
}

long read_symlink(const Inode& link, Path& target) {
  // A link's target never changes, so the guess that led here covers it.
  ValidatedVersion validated{link.content_version, true};
  const long length = read_share(link.ino, validated, {target.bytes, kMaxPath - 1}, 0);
  AHEAD_PASS(length);
  target.cut_to(length);
  return 0;
}

long map_share(Ino ino, ValidatedVersion& validated, std::span<char> memory, uint64_t offset,
               uint32_t most_pieces, uint32_t& pieces) {
  if (validated.in_overlay) validated = {};  // or our next write could leave the version as it is
  std::optional<Hash> started_with;
  const long copied =
      with_content(ino, validated, memory, offset, [&](const Tree& tree, Progress& done) -> long {
        // Part of another version is in place, so the memory is no longer fresh.
        if (std::exchange(started_with, tree.root).value_or(tree.root) != tree.root)
          return kRestart;
        Mapper mapper(most_pieces, pieces);
        const size_t size = std::min(memory.size(), bytes_from(offset, tree.size));
        const long visited = for_each_block(tree, memory.first(size), offset, done,
                                            [&](auto... block) { return mapper.add(block...); });
        const long flushed = mapper.flush();
        if (flushed != -ENOENT) return flushed ?: visited;
        done.bytes = mapper.unflushed() - memory.data();
        return need_content(tree, offset + done.bytes, size - done.bytes);
      });
  return copied > 0 ? back_by_file(memory.first(copied)) : copied;
}

long copy_share(Ino ino, ValidatedVersion& validated, std::span<char> memory, uint64_t offset) {
  if (validated.in_overlay) validated = {};
  std::optional<Hash> started_with;
  const long copied =
      with_content(ino, validated, memory, offset, [&](const Tree& tree, Progress& done) {
        const bool is_fresh =
            std::exchange(started_with, tree.root).value_or(tree.root) == tree.root;
        return is_fresh ? read_saved(tree, memory, offset, done) : kRestart;
      });
  return copied > 0 ? back_by_file(memory.first(copied)) : copied;
}

long back_by_file(std::span<char> memory) {
  if (exceeds_size_limit(memory.size())) return 0;
  // Checkpoints keep the copy once it is unmapped, and no footprint counts it.
  if (memory.size() >= kMiB && actor().speculative()) {
    const JobLock lock;
    Journal& journal = job().journal;
    journal.charge(journal.append<Remark>(&actor()), std::min(memory.size(), 2 * kMaxJournalBytes));
  }
  const OwnedFd file(open_own([] { return sys(SYS_memfd_create, "ahead-copy", MFD_CLOEXEC); }));
  AHEAD_PASS(file.get());
  if (sys(SYS_write, file.get(), memory.data(), memory.size()) != as_word(memory.size()))
    return -ENOMEM;
  return std::min(0L, sys(SYS_mmap, memory.data(), memory.size(), PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_FIXED, file.get(), 0));
}

}  // namespace ahead::run
