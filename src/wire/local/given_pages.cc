#include "wire/local/given_pages.h"

#define XXH_INLINE_ALL
#define XXH_NO_XXH3  // which uses the vector registers
#include <xxhash.h>

#include <cstring>

namespace ahead::inline wire {

struct GivenPages::Entry {
  uint64_t hash_of(const Page& page) const { return XXH64(page.data(), kPage, seed) | 1; }
  void give(const Page& page, uint64_t hash) const {
    copies.given = page;
    hashes.given = hash;
    hashes.sent = 0;
  }
  const Page* find(uint64_t hash, const Page& in_file) const {
    for (const Page* page :
         std::initializer_list<const Page*>{&in_file, &copies.given, &copies.sent}) {
      if (hash_of(*page) == hash) return page;
    }
    return nullptr;
  }

  uint64_t seed;
  Versions<std::atomic<uint64_t>>& hashes;
  Versions<Page>& copies;
};

// The pages of one file are consecutive, so that they do not take each other's places.
GivenPages::Entry GivenPages::entry_of(Ino file, uint64_t offset) {
  const uint64_t seed = XXH64(&file, sizeof file, 0) + offset / kPage;
  return {seed, hashes_[seed % kHashedPages], copies_[seed % kCopiedPages]};
}

void GivenPages::for_each_page(Ino file, uint64_t offset, std::string_view bytes, auto visit) {
  for (size_t at = 0; at < bytes.size(); at += kPage) {
    Page page{};
    bytes.copy(page.data(), kPage, at);
    const Entry entry = entry_of(file, offset + at);
    visit(entry, page, entry.hash_of(page));
  }
}

void GivenPages::note_given(Ino file, uint64_t offset, std::string_view bytes) {
  for_each_page(file, offset, bytes, [](const Entry& entry, const Page& page, uint64_t hash) {
    entry.give(page, hash);
  });
}

void GivenPages::note_sending(Ino file, uint64_t offset, std::string_view bytes) {
  for_each_page(file, offset, bytes, [](const Entry& entry, const Page& page, uint64_t hash) {
    entry.copies.sent = page;
    entry.hashes.sent = hash;
  });
}

// A killed writer's page may have been let go, and read again.
void GivenPages::note_saved(Ino file, uint64_t offset, std::string_view bytes) {
  for_each_page(file, offset, bytes, [](const Entry& entry, const Page& page, uint64_t hash) {
    if (entry.hashes.sent == hash) entry.give(page, hash);
  });
}

void GivenPages::forget(Ino file, uint64_t offset, size_t size) {
  for (uint64_t at = offset - offset % kPage; at < offset + size; at += kPage) {
    const Entry entry = entry_of(file, at);
    entry.hashes.given = entry.hashes.sent = 0;
  }
}

GivenPages::Move GivenPages::move_stores(Ino file, uint64_t offset, const char* dead,
                                         char* living) {
  const Entry entry = entry_of(file, offset);
  Page ours, in_file;
  memcpy(ours.data(), dead, kPage);  // a sibling may still be storing, and will bring the rest
  const uint64_t hash = entry.hash_of(ours), given_hash = entry.hashes.given;
  const uint64_t sent_hash = entry.hashes.sent.load() ?: given_hash;
  if (hash == given_hash && hash == sent_hash) return Move::done;

  memcpy(in_file.data(), living, kPage);
  if (ours != in_file) {
    const Page *given = entry.find(given_hash, in_file), *sent = entry.find(sent_hash, in_file);
    if (given == &in_file || sent == &in_file) given = sent = &in_file;
    if (!given || !sent) return Move::unknown;
    const auto is_to_bring = [&](size_t i) {
      return ours[i] != in_file[i] && (ours[i] != (*given)[i] || ours[i] != (*sent)[i]);
    };
    for (size_t i = 0; i < kPage; i++) {
      if (is_to_bring(i) && in_file[i] != (*given)[i] && in_file[i] != (*sent)[i])
        return Move::clashes;
    }
    for (size_t i = 0; i < kPage; i++) {
      if (is_to_bring(i)) living[i] = ours[i];
    }
  }
  entry.give(ours, hash);
  return Move::done;
}

}  // namespace ahead::inline wire
