// The job's unconfirmed changes to files, laid over the client's cache for the share and over the
// kernel for local disk. It is keyed by inode, and by folder and name. It is an index of the
// journal: after a rollback it is reset, and the surviving changes are applied again.
//
// A change to the share leaves it when the server confirms the change, and a local one when it has
// been made and its batch is released.
#pragma once

#include "run/state/body.h"
#include "run/state/local_disk.h"
#include "run/state/writer_stamp.h"

namespace ahead::run {

struct Change;
struct LocalChange;
struct Writing;

class Overlay {
 public:
  struct Name {
    Entry<Name> entry;
    Link<Name> link;  // in its folder
    Ino folder{};
    Ino leads_to{};
    uint8_t length = 0;
    bool moves_paths = false;  // a local name that has led to a folder or link, or does now
    bool is_public = false;    // a local name that outsiders may change too
    bool is_new = false;       // it was free, and all that the job has done is to create it
    Time time = 0;             // of its last change
    WriterStamp stamp;

    std::string_view text() const { return {reinterpret_cast<const char*>(this + 1), length}; }
  };

  struct Node {
    bool has_new_time() const {
      return now.content_version != saved.content_version || now.mtime != saved.mtime;
    }

    Entry<Node> entry;
    Link<Node> link;
    Inode saved;  // no inode number if its creation is unconfirmed
    Inode now;
    // Where the saved bytes are. Unlike `saved`, this is the server's word and not our prediction.
    Hash root;
    uint64_t root_size = 0;
    bool root_is_newer = false;  // it may show changes that `saved` does not
    Body body;
    const Mutation* xattrs = nullptr;  // the last unconfirmed one to set them
    List<Name> names;
    WriterStamp stamp;
    Position created_at = 0;  // if the job made it
    Position last_change = 0;
    // When its times were first asked for after a change. For a private file, `last_change` then.
    Position time_shown_at = 0;
    bool version_seen = false;  // since its last change
    bool is_announced = false;  // the job holds AdvisoryLock::written for it

    // The rest is for local files.
    Name* home = nullptr;  // the held name that it was last given, while that leads to it
    Position mode_changed_at = 0;
    bool was_shown_in_temp_folder = false;  // at `time_shown_at`
    // A folder in which all processes make files, as compilers do in $TMPDIR. It has no stamp,
    // which would cost each of them a checkpoint, and so whoever looks at it goes by its names'
    // stamps.
    bool is_busy = false;
    // The kernel's copy has changed under the held writes, so only the kernel will know the result.
    // Nobody uses the node any more, but waits for it to go.
    bool outdated = false;
  };

  // These only ever rise.
  struct Counts {
    std::atomic<uint64_t> folders_changed;
    alignas(64) ChangeClock retired;
  };

  const Counts& counts() const { return counts_; }
  bool might_have(Ino ino) const { return nodes_.might_have(key_of(ino, Aspect::attributes)); }
  bool might_have_name(Key key) const { return names_.might_have(key); }
  // Counts the changes that could lead a path to another folder, or bar the way. Needs no lock.
  uint64_t folders_changed() const { return counts_.folders_changed; }
  // The last to set a folder's mode or owner. Needs no lock.
  Position last_change_of_rights() const { return last_change_of_rights_; }
  // These need no lock either. A name is tested by its text alone, so that most paths are ruled out
  // without finding their folder.
  bool has_local_names() const { return local_names_ > 0; }
  bool has_local_folder_names() const { return local_path_names_ > 0; }
  bool might_have_local_name(std::string_view text) const {
    return has_local_names() && local_name_counts_[slot_of(text)] > 0;
  }
  Position last_change_of_local_mode() const { return last_change_of_local_mode_; }
  // Moves on for each inode of a local change as that leaves the overlay.
  const ChangeClock& retired() const { return counts_.retired; }
  // To those who have just asked the kernel, a change that it has made directly is much the same.
  void note_kernel_change(Ino ino) REQUIRES_JOB_LOCK { counts_.retired.note_change(ino); }

  Node* find(Ino ino) const REQUIRES_JOB_LOCK {
    return nodes_.find(key_of(ino, Aspect::attributes));
  }
  Name* find(Ino folder, std::string_view name) const REQUIRES_JOB_LOCK;

  // Every inode that a change touches without creating it must be adopted first.
  Node& adopt(const Inode& saved) REQUIRES_JOB_LOCK;
  void apply(Change& change) REQUIRES_JOB_LOCK;
  void apply(LocalChange& change) REQUIRES_JOB_LOCK;
  // The supervisor has made this change, and its batch is being released.
  void retire(LocalChange& change) REQUIRES_JOB_LOCK;

  // The kernel gives a file a new change time when a held change is made. Where only the job looks,
  // it goes on seeing the one that it has been shown, for as long as the kernel's stays `real`.
  bool might_have_shown_time(Ino ino) const {
    return shown_times_.might_have(key_of(ino, Aspect::attributes));
  }
  Time shown_time(Ino ino, Time real) const REQUIRES_JOB_LOCK;
  // Once outsiders can look in $TMPDIR, the job sees the kernel's times there, as they do.
  enum class ShownTimes : uint8_t { all, in_temp_folder };
  void forget_shown_times(ShownTimes which = ShownTimes::all) REQUIRES_JOB_LOCK;

  // The server has passed this change; then, has left this inode so.
  void confirm(Change& change) REQUIRES_JOB_LOCK;
  void confirm(const Inode& saved) REQUIRES_JOB_LOCK;

  // Forgets every unconfirmed change. `refresh` may bring an inode up to date.
  void reset(auto refresh) REQUIRES_JOB_LOCK {
    for (Node& node : all_) {
      if (node.saved.ino != Ino::none && !LocalInos::is_local(node.saved.ino)) refresh(node.saved);
      reset(node);
    }
    restore_confirmed_local_changes();
  }
  // Drops what reset() and apply() have left without a change.
  void drop_unchanged() REQUIRES_JOB_LOCK;

  // A file that some process has mapped through the mount is read and written through it by all.
  // Needs no lock, and may say yes without cause.
  bool is_mapped(Ino ino) const;
  // That, or a program outside the job may have mapped it: see client/mount_state/mapped_files.h.
  bool is_paged(Ino ino) const;
  // Before a write that no checkpoint can take back, and Node::is_announced is to be set after it.
  // False if the file may be paged by then, so that the write may be refused.
  bool announce_write(Ino ino) REQUIRES_JOB_LOCK;
  bool has_mappers(Ino ino) const REQUIRES_JOB_LOCK;
  bool has_mappings() const { return mappings_ > 0; }  // on the mount; needs no lock
  void announce_writes_again() REQUIRES_JOB_LOCK;      // to a new daemon
  void withdraw_unused_announcement(Ino ino) REQUIRES_JOB_LOCK;
  void map(Ino ino) REQUIRES_JOB_LOCK;
  void unmap(Ino ino) REQUIRES_JOB_LOCK;
  // Like map() for the rest of the job, and for a file that it has inherited for writing.
  void keep_on_mount(Ino ino) REQUIRES_JOB_LOCK;
  // The same, unless many are kept already.
  bool keep_on_mount_if_spare(Ino ino) REQUIRES_JOB_LOCK;

  Ino last_announced;  // by a process that may have been killed before it had noted its lock

 private:
  struct MountFile {
    Entry<MountFile> entry;
    Ino ino{};
    uint32_t mappers = 0;
    bool is_kept = false;
  };

  MountFile* find_on_mount(Ino ino) const REQUIRES_JOB_LOCK;
  MountFile& put_on_mount(Ino ino) REQUIRES_JOB_LOCK;

  static constexpr size_t kNameSlots = 4096;

  struct ShownTime {
    Entry<ShownTime> entry;
    Time real = 0, shown = 0;
    bool is_in_temp_folder = false;
  };

  void note_shown_time(const Node& node) REQUIRES_JOB_LOCK;
  Node& add(Ino ino) REQUIRES_JOB_LOCK;
  void reset(Node& node) REQUIRES_JOB_LOCK;
  void restore_confirmed_local_changes() REQUIRES_JOB_LOCK;
  void edit_nodes(Writing& change, const Mutation& mutation, const Plan& plan) REQUIRES_JOB_LOCK;
  void set_name(Writing& change, const Mutation& mutation, Ino folder, std::string_view text,
                Ino leads_to, bool moves_paths) REQUIRES_JOB_LOCK;
  void forget(Writing& change, const Mutation& mutation, const Plan& plan) REQUIRES_JOB_LOCK;
  void forget_name(const Writing& change, Ino folder, std::string_view text) REQUIRES_JOB_LOCK;
  void leave_home(const Name& name) REQUIRES_JOB_LOCK;
  static size_t slot_of(std::string_view text) { return hash_text(text) % kNameSlots; }
  void drop(Node& folder, Name& name) REQUIRES_JOB_LOCK;
  void drop(Node& node) REQUIRES_JOB_LOCK;

  List<Node> all_;
  Table<Node> nodes_;
  Table<Name> names_;
  Counts counts_;
  std::atomic<Position> last_change_of_rights_;
  std::atomic<Position> last_change_of_local_mode_;
  alignas(64) std::atomic<uint32_t> local_names_;
  std::atomic<uint32_t> local_path_names_;       // those of them that move paths
  alignas(64) List<LocalChange> local_changes_;  // that have been applied and not retired
  std::atomic<uint32_t> local_name_counts_[kNameSlots];
  Table<MountFile> on_mount_;
  std::atomic<size_t> mappings_;
  size_t kept_;
  size_t shown_time_count_;
  Table<ShownTime> shown_times_;
};

}  // namespace ahead::run
