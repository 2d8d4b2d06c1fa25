// One system call's way through the mount, which may take several FUSE requests.
//
// The kernel caches no name, so it asks for each. While another request is sure to follow
// (lookup_prediction.h) a look-up is answered from the cache, and its guesses stay open. The
// request that may be the last sends them all in one batch. If one was wrong it fails with ESTALE,
// on which the kernel walks the path again; that time each answer is confirmed before it is given.
#pragma once

#include <memory>
#include <span>
#include <unordered_map>

#include "base/mutex.h"
#include "client/fuse/lookup/dot_dot.h"
#include "client/fuse/lookup/open_guesses.h"

namespace ahead::client::mount {

class Walk {
 public:
  Walk(Share& share, DentryTracker& dentries, const SelfAccess& self_access, pid_t thread)
      : share_(share),
        dentries_(dentries),
        mount_path_(self_access.mount_path()),
        device_(self_access.device()),
        thread_(thread),
        caller_(thread),
        dot_dot_(share, dentries, self_access.device(), thread) {}

  // Begins each request. Forgets the earlier ones unless they belong to the same system call.
  void resume(const Place& looked_up);
  const std::optional<SystemCall>& call() const { return call_; }
  bool on_descriptor() const { return call_ && call_->on_descriptor; }
  // So it may be if the call cannot be seen.
  bool may_be_by_path() const { return !call_ || (!call_->paths.empty() && !on_descriptor()); }
  // A stat has its answer. The thread's next call may look the same, and yet send no look-up.
  void note_shown() {
    if (call_ && call_->shows_attributes && call_->only_looks()) answer_ = Answer::none;
  }

  // What the latest look-up found, or else the folder in which it looked.
  Ino reached() const { return found_.ino != Ino::none ? found_.ino : folder_; }

  // Whether the kernel looks this name up under its lock for moves between folders.
  bool may_hold_move_lock(std::string_view name) const;

  // An Inode without a number if the name is absent.
  Result<Inode> look_up(Ino folder, std::string_view name);
  Result<Inode> look_up(Ino ino);
  // The kernel fails a look-up with ESTALE if it cannot at once move the folder that it is told of.
  // Whether to risk that, as it will walk again. A working folder is always worth the risk.
  Result<bool> may_move_folder();
  // Whether the latest look-up may be that of a rename's target, and found its source's file. The
  // kernel would say that there is nothing to do, though somebody else may have just moved it
  // there.
  bool met_source_again() const;
  // Whether the latest look-up found an empty folder that the call may remove, on the kernel's last
  // walk. It must then be given a stand-in to mark as dead: see guess_about_victim().
  bool met_last_victim() const { return met_last_victim_; }
  // Whether a look-up of this call may have given the kernel this inode.
  bool has_reached(Ino ino) const { return open_guesses_.has_reached(ino); }
  // Whether the latest look-up found this inode, and confirmed its attributes.
  bool has_confirmed(Ino ino) const { return answer_ == Answer::confirmed && found_.ino == ino; }
  // Whether the latest look-up found this inode by its number.
  bool came_by_number(Ino ino) const { return by_number_ && found_.ino == ino; }
  // The latest look-up's name, if it found this inode.
  Place place_of(Ino ino) const {
    return !by_number_ && (call_ ? found_ : last_found_).ino == ino ? Place{folder_, name_}
                                                                    : Place{};
  }
  // The name by which the call's first path has led to this regular file, if that is known.
  Place source_of(Ino ino) const;
  // The latest regular file that a look-up found. The cache forgets a colleague's once it is
  // removed.
  const Inode& last_file() const { return last_file_; }
  // Whether another name is sure to be looked up in what the latest look-up found.
  bool passes_through() const { return goes_on(folder_, name_, found_); }
  // The kernel is about to walk the target of the symlink that was looked up last.
  void follow(std::string target);

  // How far the call has got, at a GETATTR of this inode. It is asked once for each.
  enum class Stage : uint8_t {
    searching,  // it is a folder on the way, and another name is sure to be looked up
    arrived,    // it is what the call's path leads to
    unknown,
  };
  Stage stage_at(Ino ino);
  // The latest name was said to be absent only so that change() could send the kernel round again.
  bool is_doomed() const { return doomed_; }
  // Does that now.
  Error give_up_doomed();

  // With that aspect as the server had it at some moment of this call.
  Result<Inode> confirmed(Ino ino, Aspect aspect = Aspect::attributes);
  // As confirmed(), or else its mode and owner are among the open guesses.
  Result<Inode> presumed(Ino ino);
  // Whether the sequencer has heard, in this call, that the folder is being listed. It needs to for
  // the times of late changes: see server/sequencer/timestamps.h.
  bool has_listed(Ino folder) const { return listed_ == folder; }
  // Sees to that, and leaves the folder's present names in the cache.
  Status list(Ino folder);
  // Confirms the open guesses.
  Status settle();
  // For change(): the kernel's latest look-up, if another Walk has answered that.
  void recall(const Place& place, const Inode& found) {
    folder_ = place.folder;
    name_ = place.name;
    last_found_ = found;
  }
  // Saves the mutations if the open guesses hold. Gives them their time.
  Status change(std::vector<Mutation> mutations, const DeliverChange& deliver);
  // Whether the kernel may have begun the path again already, and would pass ESTALE to the caller.
  bool may_be_last() const { return careful_; }
  // The error on which the kernel walks the path once more.
  Error start_again();

  bool was_naming_refused = false;  // see kWasNamingRefused; it outlasts the call

 private:
  std::optional<Inode> cached_name(const Inode& folder, std::string_view name) const;
  bool goes_on(Ino folder, std::string_view name, const Inode& found) const;
  bool is_last_name(std::string_view name) const;  // of any of the paths
  // A shared host's kernel compares owners before a chmod, a link, or a removal from a sticky
  // folder, and its refusal comes with no request that could check the guesses.
  bool may_kernel_refuse(const Inode& folder, std::string_view name, const Inode& found) const;
  // False if the kernel may walk a symlink outside the mount, whose target we never hear of. Its
  // names could then pass for others in the call's paths that are spelt the same.
  bool knows_every_name() const;
  // The kernel refuses a change on a read-only mount by itself, and crosses to another file system
  // at a mount point. Either way it sends no request that could check the guesses.
  bool may_meet_other_mount(std::string_view name, bool has_looked);
  // Linux holds a folder's lock during the first look-up of a name in it. If that is another
  // volume's root, the caller had better wait for that volume in its next request. This says
  // whether the kernel is sure to make one before it uses more than the root's number.
  bool may_sketch(Ino folder, std::string_view name) const;
  // Whether the name is a folder on the way of a call that changes nothing, and needs no guess.
  bool is_leased_passage(const Inode& folder, std::string_view name, const Inode& found) const;
  Result<Inode> answer(Ino folder, std::string_view name);
  Result<Inode> fetch(Ino folder, std::string_view name);
  // After ESTALE from a folder. True if its path has ceased to lead to it, and false if it has come
  // back within reach. Otherwise the error that the path now meets.
  Result<bool> has_left_path(Ino folder, size_t depth = 0);
  // The same after ESTALE from a change of names.
  Result<bool> has_folder_left_path(const Mutation& refused);
  bool is_move() const;  // a rename, between folders as far as its paths tell
  bool may_be_victim() const;
  // For a caller whose call cannot be seen.
  Result<Inode> notice_move(const Place& before, const Inode& found);
  std::optional<Guess> guess_about_victim(const Mutation& mutation) const;
  // How many of `more` held too, from the first on.
  Result<size_t> settle_with(std::span<const Guess> more);
  // See OpenGuesses::renew. For an ESTALE from a look-up, the kernel would drop the name, and
  // unmount whatever is on it or below it.
  bool renews(const Verdict& verdict);
  bool opens_folder() const { return call_ && call_->opens_folder; }
  Status guess_dot_dots();
  // Of what the latest look-up found. EACCES if it is closed, and the path has "." or ".." in it.
  Result<Inode> check_search_for_dots(const Inode& folder);
  bool is_astray(Ino ino) const;

  Share& share_;
  DentryTracker& dentries_;
  const std::string& mount_path_;
  const dev_t device_;
  const pid_t thread_;
  Caller caller_;
  DotDotGuesses dot_dot_;
  std::optional<SystemCall> call_;
  std::vector<CallPath> paths_;  // the call's, and the targets of the symlinks on the way
  OpenGuesses open_guesses_;
  int renewals_ = 0;  // in a row
  MountsSeen mounts_;
  Ino listed_{};
  bool some_confirmed_ = false;
  bool careful_ = false;         // this is the walk after an ESTALE
  bool is_at_start_ = false;     // no name has been looked up in this call
  bool may_have_ended_ = false;  // with the latest look-up

  // The latest look-up.
  Ino folder_{};
  std::string name_;
  Inode found_;
  bool by_number_ = false;
  bool is_again_ = false;  // the one before it was of the same name
  Place next_;             // the look-up that is sure to follow it, if it was under a lease
  Ino found_before_{};     // under another name
  enum class Answer : uint8_t { none, guessed, confirmed } answer_{};
  // These outlast a call, since it may not be known where one ends.
  Inode last_found_;
  Inode last_file_;
  bool has_moved_ = false;  // `last_found_`, from the name that was looked up before
  bool met_last_victim_ = false;
  Place moved_victim_;  // for whose sake the kernel is walking again
  // A guess was wrong, and the name was said to be absent so that change() could give the ESTALE.
  bool doomed_ = false;
};

// Keeps each thread's Walk between its requests.
class Walks {
 public:
  Walks(Share& share, DentryTracker& dentries, const SelfAccess& self_access)
      : share_(share), dentries_(dentries), self_access_(self_access) {}

  std::unique_ptr<Walk> take(pid_t thread);
  void keep(pid_t thread, std::unique_ptr<Walk> walk);
  // Walk::reached() of a thread that is between two requests of that call. Otherwise Ino::none.
  Ino reached_by(pid_t thread, const std::optional<SystemCall>& call);

 private:
  Share& share_;
  DentryTracker& dentries_;
  const SelfAccess& self_access_;
  Mutex mutex_;
  std::unordered_map<pid_t, std::unique_ptr<Walk>> walks_ AHEAD_GUARDED_BY(mutex_);
  size_t sweep_at_ AHEAD_GUARDED_BY(mutex_) = 0;
};

}  // namespace ahead::client::mount
