#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "client/cache/index.h"

namespace ahead::client {

using namespace layout;

// Copies what is live to the other space, in the order in which it arrived, which keeps
// neighbours together. If there is too much, it leaves behind the oldest of what no job has used.
class Index::Compaction {
 public:
  Compaction(Index& index, std::optional<VolumeId> forgotten)
      : index_(index), forgotten_(forgotten) {}

  void run() {
    collect();
    shed();
    const uint64_t old_start = index_.start();
    index_.generation_++;
    index_.begin_space();
    for (const Record& record : records_) {
      if (record.kind == Kind::node) copy_node(index_.at<Node>(record.ref));
      if (record.kind == Kind::chunk) copy_chunk(index_.at<PlacedChunk>(record.ref));
    }
    index_.header().generation = index_.generation_;
    AHEAD_CHECK(fallocate(index_.file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, old_start,
                          kSpaceBytes - 4 * kKiB) == 0);
    index_.compact_at_ = std::max(index_.compact_at_, index_.bytes() * 2);
  }

 private:
  enum class Kind : uint8_t { node, chunk, shed };
  struct Record {
    Ref ref;
    uint32_t bytes;  // with its share of the tables
    Kind kind;
    bool used;
  };

  void collect_node(Ref ref) {
    const Node& node = index_.at<Node>(ref);
    if ((node.inode.links == 0 && !node.used) || volume_of(node.inode.ino) == forgotten_) return;
    uint32_t bytes = sizeof(Node) + 16;
    if (node.inode.is_folder() && node.below) {
      for_each(index_.base_, node.below + kNamesTable,
               [&](Ref entry) { bytes += index_.at<ListedName>(entry).bytes() + 16; });
    }
    records_.push_back({ref, bytes, Kind::node, node.used});
  }

  void collect() {
    for_each(index_.base_, index_.roots().groups, [&](Ref group) {
      for (const Ref ref : index_.at<Group>(group).nodes) {
        if (ref) collect_node(ref);
      }
    });
    for_each(index_.base_, index_.roots().chunks, [&](Ref ref) {
      if (!index_.is_kept(index_.at<PlacedChunk>(ref))) return;
      records_.push_back({ref, sizeof(PlacedChunk) + 32, Kind::chunk, false});
    });
    std::ranges::sort(records_, {}, &Record::ref);
  }

  void shed() {
    uint64_t live = 0;
    for (const Record& record : records_) live += record.bytes;
    for (const bool even_used : {false, true}) {
      for (Record& record : records_) {
        if (live <= index_.live_limit_ / 4 * 3) return;
        if (record.kind == Kind::shed || (record.used && !even_used)) continue;
        record.kind = Kind::shed;
        live -= record.bytes;
      }
    }
  }

  Ref copy_chunk(const PlacedChunk& chunk) {
    if (!index_.is_kept(chunk)) return 0;
    const Ref copied = probe_chunk(index_.base_, index_.roots(), chunk.hash).record;
    return copied ? copied : index_.add_chunk(chunk);
  }

  Ref copy_names(Ref old) {
    const NameTable& names = index_.at<NameTable>(old);
    std::vector<const ListedName*> kept;
    for_each(index_.base_, old + kNamesTable, [&](Ref ref) {
      if (matters(names, index_.at<ListedName>(ref))) kept.push_back(&index_.at<ListedName>(ref));
    });
    const Ref copy = index_.new_names(kept.size() + 1, &names);
    for (const ListedName* entry : kept) {
      const Ref ref = index_.new_entry({entry->name(), entry->ino, entry->type}, entry->seen_at);
      index_.place(copy + kNamesTable, tag_of(entry->name()), ref);
    }
    return copy;
  }

  void copy_node(const Node& node) {
    Ref below = node.below;
    if (below) {
      below =
          node.inode.is_folder() ? copy_names(below) : copy_chunk(index_.at<PlacedChunk>(below));
    }
    Node& copy = index_.add_node(node.inode, below);
    copy.wrong = node.wrong.load();
    copy.home = node.home;
  }

  Index& index_;
  const std::optional<VolumeId> forgotten_;
  std::vector<Record> records_;
};

void Index::compact(std::optional<VolumeId> forgotten) { Compaction(*this, forgotten).run(); }

}  // namespace ahead::client
