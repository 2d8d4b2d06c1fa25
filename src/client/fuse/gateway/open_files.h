// The files that a gateway's NFS server has open, and its clients' locks on them.
//
// That server opens a file once for all its clients and users. So a lock goes by its owner, and by
// the user who asked for it, and not by the open file through which it came.
#pragma once

#include <unordered_map>

#include "client/fuse/gateway/lock_notes.h"
#include "client/fuse/share/share.h"

namespace ahead::client::mount {

// One user's locks on one file. They end with it, if not before.
class UsersLocks {
 public:
  UsersLocks(Share& user, Stream stream) : user_(user), stream_(stream) {}
  UsersLocks(const UsersLocks&) = delete;
  ~UsersLocks() { user_.client().close_stream(stream_.id); }

  Share& user() const { return user_; }
  StreamId stream() const { return stream_.id; }
  // A batch with these fails if the locks have been lost, as in a long outage.
  Guards guards() const { return has_had_any_ ? Guards{stream()} : Guards{}; }
  // Never waits for another's lock: NFS clients ask again.
  Status change(const Mutation& lock);
  bool has_any_of(uint64_t owner);

 private:
  Share& user_;
  std::mutex turn_;
  Stream stream_;
  std::vector<Lock> ranges_;
  std::atomic<bool> has_had_any_ = false;
};

// For any thread.
class OpenFiles {
 public:
  Status begin(std::string notes_folder) { return notes_.begin(std::move(notes_folder)); }
  void open(Share& opener, Ino file);
  void close(Ino file);
  void close_all();
  bool is_open(Ino file);

  // Whether the user may count on a lock on it that ended with an earlier daemon.
  bool is_fenced(Share& user, Ino file) { return notes_.is_fenced(file, user.user().uid); }
  // Null if the user has none.
  std::shared_ptr<UsersLocks> locks_of(Share& user, Ino file);
  // `lock` is a Verb::lock. An unlock needs no `asker`.
  Status lock(Share* asker, pid_t thread, const Mutation& lock);
  Result<std::optional<HeldLock>> test_lock(Share& asker, const Mutation& lock);

 private:
  struct File {
    Share* holder = nullptr;  // whose client keeps it, should it be removed
    size_t opens = 0;
    std::map<uint64_t, std::shared_ptr<UsersLocks>> owners;
    std::map<uint64_t, std::shared_ptr<void>> notes;  // by owner: see LockNotes
  };

  std::shared_ptr<UsersLocks> locks_of_owner(const Mutation& lock);
  // To the user's locks, which are begun if there are none.
  Result<std::shared_ptr<UsersLocks>> add_owner(Share& user, const Mutation& lock);
  void remove_owner(const Mutation& lock);

  LockNotes notes_;
  std::recursive_mutex mutex_;
  std::unordered_map<Ino, File> files_;
};

}  // namespace ahead::client::mount
