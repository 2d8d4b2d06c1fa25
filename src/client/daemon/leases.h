// The client's read leases (docs/internals/leases.md): the tables that the mount and jobs read, a
// LeaseHolder for each volume, and the choice of what to lease and for how long.
//
// Whatever has to be guessed shows what is in use, so its folder is asked for. A program on the
// mount waits for each guess, and `git status` would so learn of a tree one folder at a time. So
// while such misses keep coming, more and more of the folders ahead of the program are asked for
// too. When the table fills, the least used are given back. The term is renewed only while programs
// have lately been using the share.
#pragma once

#include <asio/steady_timer.hpp>
#include <map>

#include "client/daemon/walk_order.h"
#include "client/fetch/fetcher.h"
#include "client/link/lease_holder.h"
#include "client/link/link.h"
#include "wire/local/lease_table.h"

namespace ahead::client {

// The clock of leases. Unlike the steady one, it goes on while a laptop is suspended.
Time boot_time();

// Lives on the engine's thread, but for use().
class Leases {
 public:
  using LinkOf = std::function<Link&(VolumeId)>;
  // What one batch withholds, in each volume that it changes.
  using Withheld = std::map<VolumeId, LeaseHolder::Withheld>;

  Leases(asio::io_context& io, bool enabled, Fetcher& fetcher, LinkOf link_of);
  ~Leases();

  // Whether the guesses are sure to be right at this moment. The mount then relies on them.
  bool use(std::span<const Guess> guesses);
  bool are_on() const { return uses_ != nullptr; }
  // All that jobs may write: the LeaseUses. -1 if it could not be made.
  int uses_fd() const { return uses_file_.get(); }
  LeaseReader new_reader();

  void welcomed(const Welcome& welcome);
  void receive(VolumeId volume, const LeaseNews& news);
  // A program is about to use the share, or is using it.
  void note_groups(uint64_t generation) { table_.groups_generation = generation; }
  // `change` is 1 when the mount has taken writes to the file, and -1 once those have been judged.
  void count_unsaved_writes(Ino file, int change) {
    table_.unsaved.count(file, change, unsaved_counts_);
  }
  void count_mapped_file(Ino file, int change) {
    table_.mapped.count(file, change, mapped_counts_);
  }
  void note_read_on_mount();  // on any thread
  LostPages& lost_pages() { return table_.lost_pages; }
  void note_clock_offset(Time offset) { table_.clock_offset = offset; }
  void note_activity();
  bool was_read_within(VolumeId volume, Time time) const;
  // A program has had to ask the servers about the inode, or about a name in it.
  void note_miss(const Inode& inode, bool is_waiting);

  // Before a batch is sent. It adds the reads that others on this machine have made of what the
  // batch changes.
  Withheld withhold(Batch& batch, LeaseReader writer);
  // For writes that have been taken, and may not be in a batch yet.
  Withheld withhold(Ino file);
  // Once the cache shows the verdict. `judgement` is null if the batch's fate is unknown.
  void judged(const Withheld& withheld, const Judgement* judgement);
  // So that no writer waits for a client that has stopped.
  void stop();

  uint64_t folder_count() const;

 private:
  class Volume;
  // Of a program that is going through a tree.
  struct Walk {
    WalkOrder order;
    size_t rounds = 0;  // of asking
    Time last_round = 0;
    std::vector<Ino> ahead;    // some of the folders that were then asked for before any use
    Time last_progress = 0;    // when one of those was last used
    Ino top{};                 // the highest folder whose tree has been asked for after a miss
    Ino milestone{}, front{};  // the first and last folder of the last round, if more may follow
    absl::flat_hash_set<Ino> left_behind;  // given back by make_room()
  };
  // Of one that is going through a folder's files.
  struct Scan {
    WalkOrder order;
    size_t files = 0;  // that were last asked for
    Ino last_missed{};
    Time at = 0;
  };

  // A listing up to this size is fetched for a folder that is beside one in use.
  static constexpr uint64_t kMostNeighboursNames = 500;

  Volume& volume(VolumeId id);
  void publish(const InodeVersions& versions);
  void withdraw(Ino ino);
  // When the inode was last read under its lease, or 0 if that was before emptied_at().
  Time stamp_of(Ino ino) const;
  Time emptied_at() const { return uses_->emptied_at; }
  void refill_table();
  void fill_cache(const FolderVersions& versions);
  void add_reads(Batch& batch, LeaseReader writer) const;
  void give_back_moved_folders(const Batch& batch);

  // For a job's batch that changes nothing.
  void note_if_job_waits(const Batch& batch);
  void wake_at(Time time);
  void tick();
  void want_incomplete_folders();
  void make_room();
  bool is_asking() const;
  void take_wanted(Time now);
  void take(const std::vector<Ino>& folders);
  bool take_files(const Inode& folder, Ino missed, Time now);
  bool is_worth_asking(Ino folder, Time now);
  // How long a program that is going through a tree may pause.
  Time patience_in(Ino folder);
  std::function<bool(Ino)> was_used_lately(Time now) const;
  void follow_walk(Time now);
  void add_next_folders(Ino from, std::vector<Ino>& folders, Time now, bool only_onward = false);
  // False if its subfolders are not to be looked at.
  bool add_if_unleased(Ino folder, std::vector<Ino>& folders, uint64_t& files, Time now);
  void mark_used();

  Fetcher& fetcher_;
  Index& index_;
  const LinkOf link_of_;
  LeaseTable& table_;
  decltype(LeaseTable::unsaved)::Counts unsaved_counts_{};
  decltype(LeaseTable::mapped)::Counts mapped_counts_{};
  const LeaseView view_;
  static constexpr size_t kSharedBytes = sizeof(LeaseUses);
  Fd uses_file_;
  char* shared_ = nullptr;
  LeaseUses* uses_ = nullptr;
  uint32_t slots_taken_ = 0;
  uint16_t last_reader_ = static_cast<uint16_t>(LeaseReader::mount);
  std::map<VolumeId, std::unique_ptr<Volume>> volumes_;

  absl::flat_hash_map<Ino, Ino> wanted_;       // folders, each with a file that was missed there
  Ino waited_for_{};                           // the latest of those for which a program has waited
  Time last_verdict_ = 0;                      // on a change
  absl::flat_hash_map<Ino, Time> asked_at_;    // lately
  absl::flat_hash_map<Ino, uint32_t> misses_;  // how often a program has lately waited for each
  absl::flat_hash_map<Ino, Time> used_before_;  // each folder's last use before emptied_at()
  Walk walk_;
  absl::flat_hash_map<Ino, Scan> scans_;
  Time marked_at_ = 0;

  asio::steady_timer timer_;
  Time due_ = 0;  // 0 while the timer is idle
  bool stopped_ = false;
};

}  // namespace ahead::client
