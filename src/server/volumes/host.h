// A whole server: the group's own log, and whichever volumes the table places on its group. See
// docs/internals/volumes.md.
//
//   <data>/store, log or cluster   the group's own log and store; in group 1, the root volume
//          volumes/table           the newest table of volumes that this server has seen
//                  volume-V-G/     generation G of volume V, laid out like <data> itself
//
// The true table is a row of the root volume. Servers pass newer ones to each other, and each keeps
// its copy on disk, so a group starts and works while the first group is down. Nothing that keeps
// data safe depends on the copy being up to date: see mover.h.
//
// One thread starts and stops the residents to match the table. `mutex_` guards the table and the
// list of residents, and is held for no call that can wait.
#pragma once

#include <condition_variable>

#include "server/volumes/inquiry.h"
#include "server/volumes/main_site.h"
#include "server/volumes/resident.h"
#include "server/volumes/sleep.h"

namespace ahead::server::volumes {

class Host final : private Directory {
 public:
  Host(ServerConfig config, std::optional<cluster::ClusterConfig> cluster,
       std::shared_ptr<Tls> tls);

  // Returns when asked to stop, or when the server cannot go on.
  Status run(std::stop_token stop);

 private:
  using Residents = std::map<std::string, std::shared_ptr<Resident>>;  // by name

  std::shared_ptr<const VolumeTable> table() const override;
  std::vector<VolumeStatus> hosted() const override;
  bool may_serve() const override { return inquiry_.may_serve_root(); }
  std::string_view why_closed(VolumeId volume) const override;
  bool has_heard_every_group() const override { return inquiry_.has_heard_every_group(); }
  uint64_t highest_lease() const override { return inquiry_.highest_lease(); }
  bool may_have_lost_leases() const override {
    return !premises_.cluster && table()->version > 0 && !inquiry_.has_heard_every_volume();
  }
  bool votes() const override { return !premises_.node || premises_.node->votes(); }
  bool has_hung_disk() const override {
    return premises_.node && premises_.node->report().has_hung_disk;
  }
  std::vector<std::string> members() const override;
  std::optional<AtStandby> at_standby(VolumeId volume) const override {
    return site_.at_standby(volume);
  }
  void hear_of_later_site(const std::string& writ) const override {
    std::ignore = site_.halt(writ);
  }
  Residents residents() const;
  std::shared_ptr<const Resident> find_resident(VolumeId volume) const;
  bool awaits_revocations() const;

  Status open();
  bool has_started() const;
  Status take_over_from_single_server();
  Status keep_residents(std::stop_token stop);
  void read_true_table();
  void match(const VolumeTable& table);
  bool can_start_another(const Residents& present);
  void remove_obsolete(const VolumeTable& table);
  void mend_true_table();
  void keep_walls(std::stop_token stop);
  void keep_ghosts_true(std::stop_token stop);
  void keep_asking_for_table(std::stop_token stop);
  void ask_for_missed_revocations();
  void adopt(const VolumeTable& table);
  void fail(Error why);

  // These are in host_sleep.cc.
  void wake(Sleep::Asker asker, VolumeId volume);
  std::string path_of_note(VolumeId volume, uint32_t generation) const;
  bool may_volumes_sleep(const VolumeTable& table);
  std::set<VolumeId> volumes_to_open(const VolumeTable& table);
  FoundingId founding() const;
  void watch_for_idleness(Resident& volume);
  void leave_note(const Resident& volume, const VolumeEntry& entry, bool has_done_chores);
  void keep_comparing_sleep(std::stop_token stop);
  void share_out_room(const VolumeTable& table, const Residents& present);

  // These are in host_clients.cc.
  std::vector<ClientLoad> clients() const;
  Result<cluster::HeldLocks> locks(const cluster::AskLocks& ask) const;

  bool is_served(VolumeId volume) const;
  Result<std::string> control(const std::string& name, const cluster::PeerCall& call);

  Result<std::string> feed(const std::string& name, const cluster::PeerCall& call);

  // These are in host_cuts.cc.
  void each_server(const std::function<void(VolumeId, Server&)>& visit) const;
  std::vector<VolumeAtCut> pause(const cluster::PauseVolumes& order);
  std::vector<VolumeAtCut> release(const cluster::ReleaseVolumes& order);
  Result<Cut> take_cut(const cluster::TakeCut& wish);
  void keep_schedules(std::stop_token stop);

  Sleep sleep_;  // outlives the node, which answers the peers from it
  Premises premises_;
  std::stop_source ending_;  // requested when run() is about to return
  const std::stop_token stop_ = ending_.get_token();
  std::mutex cutting_;
  const std::string folder_ = premises_.config.data + "/volumes";
  std::shared_ptr<Resident> base_;
  mutable MainSite site_{premises_, stop_, std::bind_front(&Host::each_server, this)};
  Inquiry inquiry_{premises_, [this](const VolumeTable& table) { adopt(table); },
                   std::bind_front(&Host::find_resident, this)};
  std::shared_ptr<const VolumeTable> table_at_start_;  // as its disk had it
  std::atomic<bool> has_asked_for_table_ = false;      // and been answered, since it started
  bool has_dropped_table_ = false;                     // because its disk was from another founding
  std::atomic<bool> has_logged_founding_ = false, store_awaits_revocations_ = false;
  Clock::time_point next_word_of_descriptors_, next_look_at_use_;
  bool is_before_sleep_version_ = false, has_reservations_ = false;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::shared_ptr<const VolumeTable> table_ = std::make_shared<VolumeTable>();
  Residents residents_;
  Status failure_;
  bool has_news_of_sleep_ = false;
};

}  // namespace ahead::server::volumes
