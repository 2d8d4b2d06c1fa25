#include "wire/local/cache_view.h"

#include "wire/local/cache_layout.h"

namespace ahead::inline wire {
namespace {

using namespace layout;

// Repeats `look` until no compaction has ended meanwhile. Compactions are far apart.
auto consistently(const char* index, auto look) {
  const Header& header = at<Header>(index, 0);
  while (true) {
    const uint64_t generation = header.generation.load(std::memory_order_acquire);
    const auto answer = look(header.roots[generation % 2]);
    std::atomic_thread_fence(std::memory_order_acquire);
    if (header.generation.load(std::memory_order_relaxed) == generation) return answer;
  }
}

Ref names_of(const char* index, const Roots& roots, Ino folder) {
  const Node* node = find_node(index, roots, folder);
  return node && node->inode.is_folder() ? node->below.load(std::memory_order_acquire) : 0;
}

}  // namespace

bool CacheView::find_inode(Ino ino, Inode& inode) const {
  return consistently(index_, [&](const Roots& roots) {
    const Node* node = find_node(index_, roots, ino);
    if (!node || node->wrong.load(std::memory_order_acquire)) return false;
    __builtin_memcpy(&inode, &node->inode, sizeof inode);
    return true;
  });
}

std::optional<Ino> CacheView::find_name(Ino folder, std::string_view name) const {
  return consistently(index_, [&](const Roots& roots) -> std::optional<Ino> {
    const Ref names = names_of(index_, roots, folder);
    if (!names) return std::nullopt;
    const bool whole = at<NameTable>(index_, names).whole.load(std::memory_order_acquire);
    const Ref entry = probe_name(index_, names, name).record;
    const Ino ino = entry ? at<ListedName>(index_, entry).ino : whole ? Ino::none : kUnknown;
    if (ino == kUnknown) return std::nullopt;
    return ino;
  });
}

std::optional<Version> CacheView::listed_version(Ino folder) const {
  std::atomic_thread_fence(std::memory_order_acquire);
  return consistently(index_, [&](const Roots& roots) -> std::optional<Version> {
    const Ref names = names_of(index_, roots, folder);
    const uint64_t exact = names ? at<NameTable>(index_, names).exact.load() : 0;
    return exact ? std::optional(exact - 1) : std::nullopt;
  });
}

std::optional<Listing> CacheView::list(Ino folder, std::span<char> buffer) const {
  return consistently(index_, [&](const Roots& roots) -> std::optional<Listing> {
    const Ref names = names_of(index_, roots, folder);
    if (!names) return std::nullopt;
    const auto& exact = at<NameTable>(index_, names).exact;
    const uint64_t before = exact.load(std::memory_order_acquire);
    if (before == 0) return std::nullopt;
    Listing listing{.version = before - 1};
    for_each(index_, names + kNamesTable, [&](Ref ref) {
      const ListedName& entry = at<ListedName>(index_, ref);
      if (entry.ino == Ino::none) return;
      const size_t bytes = ListedName(entry).bytes();  // read once: it may be rubbish
      if (listing.bytes + bytes <= buffer.size()) {
        __builtin_memcpy(buffer.data() + listing.bytes, &entry, bytes);
      }
      listing.bytes += bytes;
    });
    std::atomic_thread_fence(std::memory_order_acquire);
    if (exact.load(std::memory_order_relaxed) != before) return std::nullopt;
    return listing;
  });
}

std::optional<ChunkPlace> CacheView::find_chunk(const Hash& hash, Ino file) const {
  return consistently(index_, [&](const Roots& roots) -> std::optional<ChunkPlace> {
    const auto holds_it = [&](Ref ref) {
      const PlacedChunk& chunk = at<PlacedChunk>(index_, ref);
      return ref && chunk.hash == hash && at<Header>(index_, 0).has_segment(chunk.place.segment);
    };
    const Node* node = file == Ino::none ? nullptr : find_node(index_, roots, file);
    Ref ref = node && !node->inode.is_folder() ? node->below.load(std::memory_order_acquire) : 0;
    if (!holds_it(ref)) ref = probe_chunk(index_, roots, hash).record;
    if (!holds_it(ref)) return std::nullopt;
    return at<PlacedChunk>(index_, ref).place;
  });
}

}  // namespace ahead::inline wire
