// The job's unconfirmed changes to the share, laid over the client's cache. It is an index of the
// journal: after a rollback it is reset, and the surviving changes are applied again.
#pragma once

#include "run/state/body.h"
#include "run/state/writer_stamp.h"

namespace ahead::run {

struct Change;

class Overlay {
 public:
  struct Name {
    Entry<Name> entry;
    Link<Name> link;  // in its folder
    Ino folder{};
    Ino leads_to{};
    uint8_t length = 0;
    WriterStamp stamp;

    std::string_view text() const { return {reinterpret_cast<const char*>(this + 1), length}; }
  };

  struct Node {
    Entry<Node> entry;
    Link<Node> link;
    Inode saved;  // no inode number if its creation is unconfirmed
    Inode now;
    // Where the saved bytes are. Unlike `saved`, this is the server's word and not our prediction.
    Hash root;
    uint64_t root_size = 0;
    Body body;
    List<Name> names;
    WriterStamp stamp;
    Position created_at = 0;    // if the job made it
    bool version_seen = false;  // since its last change
  };

  bool might_have(Ino ino) const { return nodes_.might_have(key_of(ino, Aspect::attributes)); }
  bool might_have_name(Key key) const { return names_.might_have(key); }
  // Counts the changes that could lead a path to another folder, or bar the way. Needs no lock.
  uint64_t folders_changed() const { return folders_changed_; }
  // The last to set a folder's mode or owner. Needs no lock.
  Position last_change_of_rights() const { return last_change_of_rights_; }
  Node* find(Ino ino) const REQUIRES_JOB_LOCK {
    return nodes_.find(key_of(ino, Aspect::attributes));
  }
  Name* find(Ino folder, std::string_view name) const REQUIRES_JOB_LOCK;

  // Every inode that a change touches without creating it must be adopted first.
  void adopt(const Inode& saved) REQUIRES_JOB_LOCK;
  void apply(Change& change) REQUIRES_JOB_LOCK;

  // The server has passed this change; then, has left this inode so.
  void confirm(Change& change) REQUIRES_JOB_LOCK;
  void confirm(const Inode& saved) REQUIRES_JOB_LOCK;

  // Forgets every unconfirmed change. `refresh` may bring an inode up to date.
  void reset(auto refresh) REQUIRES_JOB_LOCK {
    for (Node& node : all_) {
      if (node.saved.ino != Ino::none) refresh(node.saved);
      reset(node);
    }
  }
  // Drops what reset() and apply() have left without a change.
  void drop_unchanged() REQUIRES_JOB_LOCK;

  // A file that some process has mapped through the mount is read and written through it by all.
  bool is_mapped(Ino ino) const;
  bool map(Ino ino);
  void unmap(Ino ino);

 private:
  static constexpr int kMaxMapped = 256;

  Node& add(Ino ino) REQUIRES_JOB_LOCK;
  void reset(Node& node) REQUIRES_JOB_LOCK;
  void set_name(Change& change, Ino folder, std::string_view text, Ino leads_to) REQUIRES_JOB_LOCK;
  void confirm_name(const Change& change, Ino folder, std::string_view text) REQUIRES_JOB_LOCK;
  void drop(Node& folder, Name& name) REQUIRES_JOB_LOCK;
  void drop(Node& node) REQUIRES_JOB_LOCK;

  List<Node> all_;
  Table<Node> nodes_;
  Table<Name> names_;
  alignas(64) std::atomic<uint64_t> folders_changed_;
  std::atomic<Position> last_change_of_rights_;
  std::atomic<int> mapped_end_;
  std::atomic<Ino> mapped_[kMaxMapped];
};

}  // namespace ahead::run
