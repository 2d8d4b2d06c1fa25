// Gets this server its vote and keeps it: founds the cluster, resumes or rejoins; runs and watches
// the etcd member; and takes the vote only once the server has caught up.
#pragma once

#include "server/cluster/admission.h"
#include "server/cluster/context.h"
#include "server/cluster/etcd/process.h"
#include "server/cluster/incarnation_file.h"

namespace ahead::server::cluster {

class LocalMember {
 public:
  struct Places {
    std::string data;  // where the operator leaves kFoundFile or kVouchFile
    std::string member;
    std::string credentials;
    std::string revoked;
  };

  // `doubt` is why the disk is not trusted, if it is not.
  LocalMember(const Context& context, IncarnationFile& incarnation, Places places,
              std::string doubt)
      : context_(context),
        incarnation_(incarnation),
        places_(std::move(places)),
        doubt_(std::move(doubt)) {}

  // Returns when asked to stop, or when the server cannot go on.
  Status run(std::stop_token stop, const std::function<void()>& on_checked);

 private:
  Status check_etcd(const std::stop_token& stop);
  Status check_outside_etcd(const std::stop_token& stop);
  // Decides whether this disk is to be trusted: by its own signs, or else by what the peers know.
  Status admit(std::stop_token stop);
  // Distrusts the disk if the others have turned out to be of another founding.
  Status check_founding();
  Status consult_peers(std::stop_token stop);
  Status keep_member(std::stop_token stop);
  // Runs the member until it must be started again.
  Status run_member(const std::string& members, std::stop_token stop);
  bool was_removed() const;
  // Swaps this server's member for a learner. Returns etcd's members, as "name=url,...".
  Result<std::string> rejoin();
  etcd::Process::Options member_options(std::string members) const;
  Result<std::unique_ptr<etcd::Process>> start_member(const etcd::Process::Options& options,
                                                      std::stop_token stop);
  bool is_overdue(Clock::duration grace = {});
  // Returns once the member must be started again.
  Status watch(etcd::Process& process, std::stop_token stop);
  void tend(const etcd::api::StatusResponse& status);
  // `learner` is the member's id if it is one.
  Status start_voting(uint64_t learner, bool etcd_works);
  void end_founding();
  void say(const std::string& trouble);
  std::string in_data(const char* name) const { return places_.data + "/" + name; }

  const Context context_;
  IncarnationFile& incarnation_;
  const Places places_;
  std::string doubt_;
  bool founding_ = false;
  Founding proposed_;              // while it is founding
  uint64_t sequencer_probes_ = 0;  // at the last look
  int good_looks_ = 0;  // in a row, at which the sequencer's disk had finished another probe
  Epoch handed_over_in_{};
  Clock::time_point handed_over_at_;
  int failures_ = 0;  // of the member, in a row
  Clock::time_point starting_since_, next_disarming_;
  int overdue_starts_ = 0;  // in a row
  std::optional<Position> goal_;
  etcd::Release release_;
  std::string said_;
  bool had_member_ = false;  // see finish_own_removal()
};

}  // namespace ahead::server::cluster
