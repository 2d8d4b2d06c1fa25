// The daemon's side of the index in wire/local/cache_layout.h. One thread writes. Facts may arrive
// in any order: none replaces a newer one.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/fd.h"
#include "fs/volume.h"
#include "wire/local/cache_layout.h"
#include "wire/protocol/facts.h"

namespace ahead::client {

struct NameFact {
  std::string_view name;
  Ino ino{};  // Ino::none: the name is absent
  uint8_t type = 0;
};

class Index {
 public:
  // Past `live_bytes` the index forgets the oldest files that no job has used.
  static Result<std::unique_ptr<Index>> create(uint64_t live_bytes = kMaxIndexLiveBytes);
  ~Index();

  CacheView view() const { return CacheView(base_); }
  LeaseTable& lease_table() { return *reinterpret_cast<LeaseTable*>(base_ + kLeaseTableOffset); }
  std::string path() const;  // by which this user's other processes open it
  uint64_t bytes() const { return end_ - start(); }
  uint64_t inode_count() const { return inode_count_; }

  void put_inode(const Inode& inode);
  void forget_inode(Ino ino);
  // Of the files that the user was not allowed to read, and may be now.
  void forget_hidden_content();
  void mark_used(Ino ino);
  // The last version known, even if it has since been forgotten.
  std::optional<Inode> last_known(Ino ino) const;
  Ino home_of(Ino ino) const;  // a folder that it was in, or Ino::none
  void set_home(Ino ino, Ino folder);
  // For the inode and the folders above it, as they were last known.
  std::vector<SignedHandle> handles_for(Ino ino) const;
  // From a job that has outlasted a daemon, which was killed before it had saved its index.
  void keep_handle(const SignedHandle& handle, Ino home);

  // Each of these does nothing unless the folder's inode has been put. A version is the folder's
  // content_version. put_listing() is false if the listing is too large to keep.
  bool put_listing(Ino folder, Version version, std::span<const NameFact> names);
  void put_name(Ino folder, Version version, const NameFact& name);
  // `changes` has every name that was touched between the two versions, as it was at `to`.
  void change_names(Ino folder, Version from, Version to, std::span<const NameFact> changes);
  void forget_name(Ino folder, std::string_view name);
  void forget_listing(Ino folder);
  // Whatever name is not known to have been so at this version, present or absent, is asked again.
  void forget_names_before(Ino folder, Version version);
  std::optional<Version> listed_version(Ino folder) const;
  // Whether all its names were fetched, even if some changes have been missed since.
  bool was_listed(Ino folder) const;
  std::vector<Ino> folders_with_names() const;
  // Visits the present names that are known. `visit` must not change the index.
  void for_each_name(Ino folder, auto visit) const;

  void put_chunk(const Hash& hash, const ChunkPlace& place);
  void forget_chunk(const Hash& hash);  // only while there are no other readers
  // Lets readers find the file's root chunk from its inode.
  void link_root(Ino file);
  // An *unchecked* chunk is from an earlier run, and may have been damaged since. Readers do not
  // find it until it has been hashed. The first returns all chunks, which it makes so.
  std::vector<layout::PlacedChunk> doubt_chunks();
  std::optional<ChunkPlace> find_unchecked(const Hash& hash) const;
  // Does nothing unless it is unchecked, and in that place.
  void note_checked(const layout::PlacedChunk& chunk, bool is_sound);
  void set_segment(uint32_t number, bool live);

  // The space in use, which restore() takes back after a restart.
  struct Image {
    uint64_t generation = 0;
    layout::Ref groups = 0, chunks = 0;
    uint64_t inode_count = 0;
    std::string_view bytes;
  };
  Image image() const;
  void restore(const Image& image);

  // With `forgotten`, it keeps nothing of that volume's inodes, not even their versions.
  void compact(std::optional<VolumeId> forgotten = {});
  std::set<VolumeId> volumes() const;  // of which it has inodes

 private:
  using Ref = layout::Ref;
  class Compaction;

  // In ChunkPlace::segment. No live segment has such a number, so readers pass the chunk over.
  static constexpr uint32_t kUnchecked = uint32_t{1} << 31;
  bool is_kept(const layout::PlacedChunk& chunk) const {
    return header().has_segment(chunk.place.segment & ~kUnchecked);
  }

  Index(Fd file, char* base, uint64_t live_bytes);

  template <class T>
  T& at(Ref ref) const {
    return const_cast<T&>(layout::at<T>(base_, ref));
  }
  layout::Header& header() const { return at<layout::Header>(0); }
  layout::Roots& roots() const { return header().roots[generation_ % 2]; }
  uint64_t start() const;
  layout::Node* node(Ino ino) const;
  Ref names_of(Ino folder) const;

  void begin_space();
  void make_room();
  Ref allocate(size_t bytes);
  Ref new_table(size_t header_bytes, size_t count);
  void place(Ref table, uint32_t tag, Ref record);
  void insert(std::atomic<Ref>& table, layout::Probe probe, uint32_t tag, Ref record);
  layout::Node& add_node(const Inode& inode, Ref below);
  Ref add_chunk(const layout::PlacedChunk& chunk);
  Ref new_names(size_t count, const layout::NameTable* like);
  Ref new_entry(const NameFact& name, Version seen_at);
  ListedName known(Ref names, std::string_view name) const;
  void set_name(layout::Node& folder, const NameFact& name, Version seen_at);
  void set_listed(layout::Node& folder, std::optional<Version> version);

  Fd file_;
  char* base_;
  uint64_t live_limit_;
  uint64_t generation_ = 0;  // ahead of the header's during a compaction
  uint64_t end_ = 0;
  uint64_t compact_at_ = 0;
  uint64_t inode_count_ = 0;
  std::map<Ino, std::pair<SignedHandle, Ino>> kept_handles_;
};

void Index::for_each_name(Ino folder, auto visit) const {
  const Ref names = names_of(folder);
  if (!names) return;
  layout::for_each(base_, names + layout::kNamesTable, [&](Ref ref) {
    const ListedName& entry = at<ListedName>(ref);
    if (entry.ino == Ino::none || entry.ino == layout::kUnknown) return;
    visit(NameFact{entry.name(), entry.ino, entry.type});
  });
}

}  // namespace ahead::client
