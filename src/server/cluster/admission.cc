#include "server/cluster/admission.h"

#include "base/log.h"

namespace ahead::server::cluster {
namespace {

using enum Admission::Verdict;

const Report* accuser(const PeerView& view) {
  const auto peer = std::ranges::find_if(
      view.heard, [&](const Report& peer) { return peer.mark_of(view.self.id) > view.self.mark; });
  return peer == view.heard.end() ? nullptr : &*peer;
}

// Every server answers, but one may have forgotten its last moments without anyone knowing. So only
// a bare majority resumes, the longest log first: whoever they elect needs that one's vote. The
// rest come in once these work.
Admission take_turn(const PeerView& view) {
  const auto merit = [](const Report& r) { return std::tuple(r.tip_term, r.tip_index, r.id); };
  size_t admitted = 0;
  for (const Report& peer : view.heard) {
    if (!peer.trusted || !view.membership().votes(peer.id)) continue;
    admitted += peer.admitted;
    if (!peer.admitted && merit(peer) > merit(view.self)) {
      return {wait, concat("server ", peer.id, " may have more of the log, and goes first")};
    }
  }
  if (view.membership().votes(view.self.id) && admitted <= view.membership().members.size() / 2) {
    return {resume};
  }
  return {wait, "the others must first work without it"};
}

}  // namespace

bool others_work(const PeerView& view) {
  return view.majority([&](const Report& voter) { return voter.votes && &voter != &view.self; });
}

std::string why_no_majority(const PeerView& view) {
  if (!view.hears_majority()) return "no majority: no answer from server " + view.silent_servers();
  if (view.majority(&Report::votes)) return {};
  const auto blame = [](const Report& r) { return r.trouble.empty() ? 0 : r.admitted ? 1 : 2; };
  const Report* culprit = &view.self;
  for (const Report& peer : view.heard) {
    if (blame(peer) > blame(*culprit)) culprit = &peer;
  }
  if (culprit->trouble.empty()) return {};
  return concat("no majority: server ", culprit->id, ": ", culprit->trouble);
}

Admission judge_return(const PeerView& view, bool wait_for_all) {
  if (const Report* peer = accuser(view)) {
    return {rejoin, concat("its disk is older than server ", peer->id, " has seen it")};
  }
  if (!view.settled) return {wait, "it is asking the other servers about its disk"};
  if (others_work(view)) return {resume};

  // Whichever of the two foundings is the later, this server cannot tell.
  if (!view.strangers.empty()) {
    return {wait, concat("the disk of server ", view.strangers.front(),
                         " is of another founding: empty the data folder of whichever is older")};
  }

  size_t members = 0, witnesses = 0;
  for (const Member& member : view.membership().members) {
    if (!member.votes && member.id != view.self.id) continue;
    members++;
    witnesses += view.find(member.id) && view.find(member.id)->trusted;
  }
  const std::string silent = view.silent_servers();
  if (witnesses <= members / 2) {
    return {wait, silent.empty() ? "too few servers have the disk that they had"
                                 : "no answer from server " + silent};
  }
  if (!wait_for_all) return {resume};
  if (silent.empty()) return take_turn(view);
  return {wait,
          concat("it needs server ", silent,
                 " to tell that its disk is not old; if you know that the disk was not "
                 "rolled back, run `ahead cluster vouch`, or create the file '",
                 kVouchFile, "' in server ", view.self.id, "'s data folder"),
          true};
}

Admission judge_founding(const PeerView& view, bool runs_member) {
  if (accuser(view) || !view.membership().votes(view.self.id)) {
    return {rejoin, "its disk is empty, and the cluster exists already"};
  }
  const bool all_here = std::ranges::all_of(view.membership().members, [&](const Member& member) {
    return view.find(member.id) && view.find(member.id)->store_open;
  });
  // New members that start together each wait a second for every other, so they take turns. One
  // that has done its part and been restarted starts its member only once the rest have done
  // theirs.
  const bool my_turn = !runs_member || std::ranges::all_of(view.heard, [&](const Report& peer) {
    return peer.id > view.self.id || peer.member_made || peer.trusted;
  });
  if (all_here && my_turn) return {resume};
  return {wait, "every server must be up to found the cluster"};
}

LogPoint newest_store(const PeerView& view) {
  // The store of a lost volume has no root, and yet grows by an entry with each sequencer.
  const auto has_root = [](const Report& server) { return server.applied > 0 && server.opened_at; };
  // A member that was cut off may end with entries that a later leader of etcd has replaced with
  // saved ones. By Raft's rule, a log that ends in a later term has all that this one had
  // committed.
  const auto is_overruled = [&](const Report& server) {
    const auto overrules = [&](const Report& other) {
      return other.store_open && other.recovery && other.recovery->is_whole && has_root(other) &&
             other.recovery->founding == server.recovery->founding &&
             other.recovery->raft_term > server.recovery->raft_term;
    };
    return server.recovery && server.recovery->has_unconfirmed &&
           (overrules(view.self) || std::ranges::any_of(view.heard, overrules));
  };
  // One from before the last founding may be longer, and still lacks all that was saved since.
  const auto merit = [&](const Report& server) {
    return std::tuple(has_root(server), server.store_foundings, !is_overruled(server),
                      server.applied);
  };
  const Report* newest = &view.self;
  for (const Report& peer : view.heard) {
    if (peer.store_open && merit(peer) > merit(*newest)) newest = &peer;
  }
  if (!has_root(*newest)) return {};
  return {newest->opened_at.value_or(LogPoint{}).term, newest->applied};
}

std::optional<LogPoint> start_of_volume(const PeerView& view, const ClusterConfig::Guest& volume) {
  const LogPoint newest = newest_store(view);
  const bool has_just_come =
      newest.position == volume.first_position && (newest.position > 0 || !volume.is_attached);
  const bool hears_all = std::ranges::all_of(view.membership().members, [&](const Member& member) {
    return view.find(member.id) && view.find(member.id)->store_open;
  });
  return has_just_come || hears_all ? std::optional(newest) : std::nullopt;
}

}  // namespace ahead::server::cluster
