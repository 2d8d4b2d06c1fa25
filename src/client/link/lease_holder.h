// The client's side of read leases with one sequencer (docs/internals/leases.md): which folders it
// holds, and the true versions of their inodes. Like a Session it has no socket or clock, so that
// the simulator and the load generator run the real thing.
//
// A folder is wanted, then granted, then its versions are fetched, and only then does it count. A
// recall at any point on that way cancels the rest.
//
// The sequencer does not recall what a session changes itself, or every build would pay a round
// trip for its own output folders. So whatever a batch may change is *withheld* from the moment
// before it is sent until its verdict has brought the new versions.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/link/session.h"

namespace ahead::client {

class LeaseHolder {
 public:
  // Its surroundings. A reader may rely on what has been published until the latest extend().
  class Driver {
   public:
    virtual Time now() const = 0;  // by a clock that never stops
    virtual void send(KeepLeases message) = 0;
    virtual void ask(FetchVersions question, Session::OnReply on_reply) = 0;
    virtual void publish(const InodeVersions& versions) = 0;
    virtual void withdraw(Ino ino) = 0;
    virtual void extend(Time until) = 0;
    // No earlier than the last read of an inode that has just been withdrawn.
    virtual Time last_use(Ino) const { return now(); }
    // Likewise of a folder's listing, or of a name that it lacks.
    virtual Time last_listing(Ino) const { return now(); }
    // Whether the servers have reached kAnyFileLeasesVersion.
    virtual bool can_lease_any_file() const { return true; }
    virtual void leased(const FolderVersions&) {}

   protected:
    ~Driver() = default;
  };

  // What one batch withholds.
  struct Withheld {
    std::vector<Ino> inodes;
    std::vector<Ino> files_of;  // folders, since only the sequencer knows where a name will lead
  };

  explicit LeaseHolder(Driver& driver) : driver_(driver) {}

  // Leases belong to a connection, so this forgets them all.
  void welcomed(SessionId session, const Welcome& welcome);
  void receive(const LeaseNews& news);

  // Asks for these folders, and for a new term.
  void take(const std::vector<Ino>& folders);
  // The same for some files of one folder, which needs can_lease_any_file(). Those of a folder that
  // is not `wide` have been left out for being private to a colleague's job.
  void take_files(Ino folder, std::vector<Ino> files, bool is_wide);
  // As take_files(), in a folder that a colleague keeps changing. The sequencer may grant that now
  // and then, and its recall follows at once. So that is put off until end_turn(), as if it were
  // still on its way, and with it any later renewal. The writer waits for the term at most.
  void take_turn(Ino folder, std::vector<Ino> files);
  void end_turn();
  Ino folder_of_turn() const { return turn_.folder; }
  // Asks for a new term, unless the last such request is unanswered.
  void renew();
  void give_back(const std::vector<Ino>& folders);
  void give_back_all();

  Withheld withhold(std::string_view steps);
  Withheld withhold(Withheld withheld);
  // `judgement` is null if the batch's fate is unknown.
  void judged(const Withheld& withheld, const Judgement* judgement);

  Time until() const { return until_; }
  size_t folder_count() const { return folders_.size(); }
  size_t open_requests() const { return open_takes_ + open_fetches_; }
  bool holds(Ino ino) const { return inodes_.contains(ino); }
  void for_each_inode(const auto& visit) const {
    for (const auto& [ino, held] : inodes_) visit(ino);
  }
  void for_each_folder(const auto& visit) const {
    for (const auto& [ino, folder] : folders_) visit(ino, folder.files.size(), folder.asked_at);
  }
  // Has the driver publish again all that readers may rely on.
  void publish_all();
  bool covers_files_of(Ino folder) const;
  bool is_withheld(Ino ino) const { return withheld_.contains(ino); }
  // Whether take() would pass over the folder just now.
  bool is_pending(Ino folder) const;
  // The folders in which our own batches have cost us leases since the last call.
  absl::flat_hash_set<Ino> take_incomplete() { return std::exchange(incomplete_, {}); }

 private:
  struct Folder {
    Cover cover{};   // that counts
    Cover coming{};  // the most that the request which is under way may still bring
    Time asked_at = 0;
    absl::flat_hash_set<Ino> files;
    std::vector<Ino> wanted_files;    // by the request that is under way, if only some are
    bool has_left_out_files = false;  // of the last such
    // These are about the inodes that it has ceased to cover.
    Time last_use = 0, last_listing = 0;
    std::vector<std::pair<Time, Ino>> used_files;  // that the sequencer has not been told of
    Time last_use_of_other_files = 0;

    void keep_only_latest_uses(size_t count);
  };
  struct Held {
    InodeVersions versions;
    Ino home{};  // none for a folder
  };

  struct Turn {
    Ino folder{};
    std::optional<Cover> keeps;  // by the recalls that have been put off
  };

  Time next_asking_time();
  void ask_for(KeepLeases request);
  void fetch_versions(const LeaseNews& news);
  void install(const FolderVersions& versions, Time asked_at, uint64_t fetched_after);
  // Adds it to `message`.
  void lower(Ino folder, Cover keeps, KeepLeases& message);
  void forget_all();
  void hold(const InodeVersions& versions, Ino home);
  void drop(Ino ino);
  void take_verdict(const Withheld& withheld, const Judgement& judgement);
  void note_incomplete(Ino folder, size_t files);
  void refresh(Ino ino);
  void refresh_files_of(Ino folder);

  Driver& driver_;
  SessionId session_{};
  Identity user_;
  bool is_available_ = false;
  Time until_ = 0;
  Time granted_until_ = 0;  // later than that while a recall is put off
  Turn turn_;
  Time last_asked_ = 0, last_renewed_ = 0, welcomed_at_ = 0;
  size_t open_takes_ = 0, open_fetches_ = 0;
  absl::flat_hash_map<Ino, Folder> folders_;
  absl::flat_hash_map<Ino, Held> inodes_;
  absl::flat_hash_set<Ino> incomplete_;

  // How many open batches withhold each.
  absl::flat_hash_map<Ino, uint32_t> withheld_, withheld_files_of_;
  // While versions are being fetched: the count of verdicts when each inode was last let go.
  absl::flat_hash_map<Ino, uint64_t> changed_at_;
  uint64_t verdicts_ = 0;
  // While any batch is open: the newest version that a verdict has brought. One stream's verdict
  // can overtake another's, which may be waiting behind a batch in another volume.
  absl::flat_hash_map<Ino, Version> newest_;
};

}  // namespace ahead::client
