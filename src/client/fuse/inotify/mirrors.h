// What a job watches on a shared host, in place of a file or folder of the share.
//
// The kernel tells every watcher of an inode the same, and a shared host's users have one inode for
// each file. So an echo there could reach a user who has since been shut out. A *mirror* is a
// further node that only one user can reach, by the name in wire/local/watch_probe.h. It has no
// content. All that its user's client hears of the real inode is echoed on it, this host's own
// calls included.
#pragma once

#include <span>

#include "client/fuse/inotify/echoes.h"

struct fuse_in_header;

namespace ahead::client::mount {

// Those of all users. For any thread.
class Mirrors {
 public:
  static bool is_mirror(uint64_t node) { return node >> kNumberBits == kFirstNode >> kNumberBits; }

  // Before any request is served. `device` is the mount's /dev/fuse.
  void begin(int device) { device_ = device; }
  // For the answer to a look-up, which the kernel counts until it forgets the node.
  fuse_entry_param entry_for(const MountParts& user, const Inode& watched);
  void forget(uint64_t node, uint64_t times);
  // Answers this request of the kernel's, if it is about a mirror or belongs to an echo on one.
  bool intercept(std::span<const char> request);

 private:
  friend class MirrorEchoes;

  // Above the barriers' numbers, and below those of writer_file.h. A phantom, which an echo finds
  // within a mirror, has one too.
  static constexpr int kNumberBits = 60;
  static constexpr uint64_t kFirstNode = uint64_t{0b1101} << kNumberBits;
  static constexpr uint64_t kFolderBit = 1;

  using Key = std::pair<const Share*, Ino>;
  struct Mirror {
    Key key;
    uint64_t times = 0;
  };
  // What one thread's look-ups find. Other names are absent.
  struct Play {
    uint64_t mirror = 0;  // under any name in kByInodeFolder
    std::map<std::string, uint64_t, std::less<>> phantoms;
  };

  uint64_t new_node(bool is_folder) AHEAD_REQUIRES(mutex_);
  void answer(const fuse_in_header& header, const char* arguments, const Play* play)
      AHEAD_REQUIRES(mutex_);
  void give_entry(uint64_t request, uint64_t node) AHEAD_REQUIRES(mutex_);
  uint64_t inode_number_of(uint64_t node) const AHEAD_REQUIRES(mutex_);

  int device_ = -1;
  Mutex mutex_;
  uint64_t last_node_ AHEAD_GUARDED_BY(mutex_) = kFirstNode;
  std::map<Key, uint64_t> nodes_ AHEAD_GUARDED_BY(mutex_);
  std::map<uint64_t, Mirror> mirrors_ AHEAD_GUARDED_BY(mutex_);
  std::map<pid_t, Play> plays_ AHEAD_GUARDED_BY(mutex_);
};

// One user's echoes on their mirrors. An inode of which they have none needs no echo.
class MirrorEchoes final : public EchoPlayer {
 public:
  MirrorEchoes(const MountParts& mount, Mirrors& mirrors) : mount_(mount), mirrors_(mirrors) {}

  bool plays_on_mirrors() const override { return true; }
  Status new_name(const Folder& folder, const std::string& name, bool is_folder,
                  const std::string& former_name) override;
  Status removed_name(const Folder& folder, const std::string& name, bool is_folder) override;
  Status change(const Folder& folder, const std::string& name, Ino ino,
                SavedChange::Kind kind) override;
  Status change(Ino file, SavedChange::Kind kind) override;
  Status end(Ino ino, bool is_folder, const std::map<std::string, bool>& names) override;
  Status look_up(const std::string&) override { return {}; }

 private:
  // `call` is given the mirror's path, and is otherwise as for SelfAccess::run. Each of the
  // `phantoms` says whether it is a folder.
  Status play(Ino watched, const std::map<std::string, bool>& phantoms,
              const std::function<bool(const std::string& mirror)>& call);

  const MountParts mount_;
  Mirrors& mirrors_;
};

}  // namespace ahead::client::mount
