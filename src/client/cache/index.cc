#include "client/cache/index.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace ahead::client {

using namespace layout;

namespace {

constexpr uint32_t kFirstTableCount = 1000;

}  // namespace

// In memory rather than on disk: nobody can delete it, a full disk cannot fault its readers, and
// writing it never waits for the disk. Its mode lets a job reopen the descriptor that it is given,
// even on a shared host, where the daemon is root; nobody else has a path to it.
Result<std::unique_ptr<Index>> Index::create(uint64_t live_bytes) {
  Fd file(memfd_create("ahead-index", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || fchmod(file.get(), 0444) < 0 || ftruncate(file.get(), kIndexBytes) < 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) < 0) {
    return system_error("making the cache's index");
  }
  void* base = mmap(nullptr, kIndexBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (base == MAP_FAILED) return system_error("mapping the cache's index");
  madvise(base, kIndexBytes, MADV_DONTDUMP);
  return std::unique_ptr<Index>(new Index(std::move(file), static_cast<char*>(base), live_bytes));
}

Index::Index(Fd file, char* base, uint64_t live_bytes)
    : file_(std::move(file)), base_(base), live_limit_(std::min(live_bytes, kMaxIndexLiveBytes)) {
  begin_space();
}

Index::~Index() { munmap(base_, kIndexBytes); }

std::string Index::path() const {
  return "/proc/" + std::to_string(getpid()) + "/fd/" + std::to_string(file_.get());
}

uint64_t Index::start() const {
  static_assert(sizeof(Header) <= 4 * kKiB);
  return generation_ % 2 * kSpaceBytes + 4 * kKiB;
}

void Index::begin_space() {
  end_ = start();
  compact_at_ = live_limit_ / 4;
  inode_count_ = 0;
  roots().groups = new_table(0, kFirstTableCount);
  roots().chunks = new_table(0, kFirstTableCount);
}

void Index::make_room() {
  if (bytes() > compact_at_) compact();
}

// The memory is zero.
Ref Index::allocate(size_t bytes) {
  const Ref ref = end_ / 8;
  end_ += (bytes + 7) & ~size_t{7};
  AHEAD_CHECK(this->bytes() < kSpaceBytes - 4 * kKiB);
  return ref;
}

Ref Index::new_table(size_t header_bytes, size_t count) {
  const uint32_t capacity = std::bit_ceil(count + count / 3 + 2);
  const Ref ref = allocate(header_bytes + sizeof(Table) + capacity * sizeof(Slot));
  at<Table>(ref + header_bytes / 8).capacity = capacity;
  return ref;
}

// The key is not in the table, which has room.
void Index::place(Ref table, uint32_t tag, Ref record) {
  const Ref slot = probe(base_, table, tag, [](Ref) { return false; }).slot;
  at<Slot>(slot).store(uint64_t{tag} << 32 | record, std::memory_order_release);
  at<Table>(table).count++;
}

void Index::insert(std::atomic<Ref>& table, Probe probe, uint32_t tag, Ref record) {
  at<Slot>(probe.slot).store(uint64_t{tag} << 32 | record, std::memory_order_release);
  Table& full = at<Table>(table);
  if (probe.record || ++full.count < full.capacity / 4 * 3) return;
  const Ref larger = new_table(0, full.capacity);
  for (uint32_t i = 0; i < full.capacity; i++) {
    const uint64_t held = at<Slot>(table + 1 + i);
    if (held) place(larger, held >> 32, Ref(held));
  }
  table.store(larger, std::memory_order_release);
}

Node* Index::node(Ino ino) const { return const_cast<Node*>(find_node(base_, roots(), ino)); }

Node& Index::add_node(const Inode& inode, Ref below) {
  const uint64_t number = static_cast<uint64_t>(inode.ino);
  const Probe found = probe_group(base_, roots(), inode.ino);
  Ref group = found.record;
  if (!group) {
    group = allocate(sizeof(Group));
    at<Group>(group).number = number / Group::kSize;
    insert(roots().groups, found, tag_of(number / Group::kSize), group);
  }
  auto& member = at<Group>(group).nodes[number % Group::kSize];
  const Ref ref = allocate(sizeof(Node));
  Node& added = at<Node>(ref);
  added.inode = inode;
  added.below.store(below, std::memory_order_relaxed);
  added.home = member ? at<Node>(member).home : Ino::none;
  added.used = member && at<Node>(member).used;
  inode_count_ += !member;
  member.store(ref, std::memory_order_release);
  return added;
}

void Index::put_inode(const Inode& inode) {
  make_room();
  Node* old = node(inode.ino);
  const bool reveals = old && old->inode.version == inode.version &&
                       old->inode.content == kHiddenContent && inode.content != kHiddenContent;
  // The user has joined or left a group that its access list names.
  const bool is_rejudged =
      old && old->inode.version == inode.version && old->inode.granted != inode.granted;
  if (old && old->inode.version >= inode.version && !reveals && !is_rejudged) {
    if (old->inode.version == inode.version) old->wrong = false;
    return link_root(inode.ino);
  }
  Node& added = add_node(inode, old ? old->below.load() : 0);
  if (!inode.is_folder()) return link_root(inode.ino);
  if (inode.size == 0) {
    put_listing(inode.ino, inode.content_version, {});
  } else if (added.below && at<NameTable>(added.below).exact <= inode.content_version) {
    at<NameTable>(added.below).exact = 0;
  }
}

void Index::forget_inode(Ino ino) {
  if (Node* found = node(ino)) found->wrong = true;
}

void Index::forget_hidden_content() {
  for_each(base_, roots().groups, [&](Ref group) {
    for (const Ref ref : at<Group>(group).nodes) {
      if (ref && at<Node>(ref).inode.content == kHiddenContent) at<Node>(ref).wrong = true;
    }
  });
}

std::set<VolumeId> Index::volumes() const {
  std::set<VolumeId> found;
  for_each(base_, roots().groups, [&](Ref group) {
    found.insert(volume_of(Ino{at<Group>(group).number * Group::kSize}));
  });
  return found;
}

void Index::mark_used(Ino ino) {
  // Written only once, since readers share the cache line.
  if (Node* found = node(ino); found && !found->used) found->used = true;
}

std::optional<Inode> Index::last_known(Ino ino) const {
  const Node* found = node(ino);
  return found ? std::optional(found->inode) : std::nullopt;
}

Ref Index::add_chunk(const PlacedChunk& chunk) {
  const Ref ref = allocate(sizeof chunk);
  at<PlacedChunk>(ref) = chunk;
  insert(roots().chunks, probe_chunk(base_, roots(), chunk.hash), tag_of(chunk.hash), ref);
  return ref;
}

void Index::put_chunk(const Hash& hash, const ChunkPlace& place) {
  make_room();
  add_chunk({hash, place});
}

void Index::forget_chunk(const Hash& hash) {
  if (const Ref ref = probe_chunk(base_, roots(), hash).record)
    at<PlacedChunk>(ref).place.segment = 0;
}

// Only before there are readers.
std::vector<PlacedChunk> Index::doubt_chunks() {
  std::vector<PlacedChunk> chunks;
  for_each(base_, roots().chunks, [&](Ref ref) {
    PlacedChunk& chunk = at<PlacedChunk>(ref);
    if (!is_kept(chunk)) return;
    chunks.push_back(chunk);
    chunks.back().place.segment &= ~kUnchecked;
    chunk.place.segment |= kUnchecked;
  });
  return chunks;
}

std::optional<ChunkPlace> Index::find_unchecked(const Hash& hash) const {
  const Ref ref = probe_chunk(base_, roots(), hash).record;
  if (!ref || !is_kept(at<PlacedChunk>(ref))) return std::nullopt;
  ChunkPlace place = at<PlacedChunk>(ref).place;
  if (!(place.segment & kUnchecked)) return std::nullopt;
  place.segment &= ~kUnchecked;
  return place;
}

void Index::note_checked(const PlacedChunk& chunk, bool is_sound) {
  const std::optional<ChunkPlace> place = find_unchecked(chunk.hash);
  if (!place || place->segment != chunk.place.segment || place->offset != chunk.place.offset)
    return;
  uint32_t& segment = at<PlacedChunk>(probe_chunk(base_, roots(), chunk.hash).record).place.segment;
  std::atomic_ref(segment).store(is_sound ? place->segment : 0, std::memory_order_release);
}

void Index::link_root(Ino file) {
  Node* found = node(file);
  if (!found || found->inode.is_folder() || found->inode.content.empty()) return;
  const Ref chunk = probe_chunk(base_, roots(), found->inode.content).record;
  found->below.store(chunk, std::memory_order_release);
}

void Index::set_segment(uint32_t number, bool live) {
  header().segments[number % kMaxSegments].store(live ? number : 0, std::memory_order_release);
}

Index::Image Index::image() const {
  return {generation_, roots().groups, roots().chunks, inode_count_, {base_ + start(), bytes()}};
}

// Only before there are readers, and before anything has been put.
void Index::restore(const Image& image) {
  std::memset(base_ + start(), 0, bytes());
  header().generation = generation_ = image.generation;
  end_ = start();
  image.bytes.copy(&at<char>(allocate(image.bytes.size())), image.bytes.size());
  roots().groups = image.groups;
  roots().chunks = image.chunks;
  inode_count_ = image.inode_count;
}

}  // namespace ahead::client
