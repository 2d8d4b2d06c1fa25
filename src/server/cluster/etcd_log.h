// What the cluster keeps in etcd, and the transactions on it. See docs/internals/cluster.md.
//
//   sequencer    the server that last claimed the office; the key's revision is its epoch
//   head         where the log ends
//   trimmed      the log holds only what comes after this position
//   founding     what the log began with; absent if that was before version 8
//   roster       the servers
//   log/<last>   a record: consecutive entries, up to position <last>
//
// etcd's members agree on the order of transactions, but each works out their outcomes from its own
// file, which has no checksums. One with a flipped bit skips some, and from then on numbers its
// revisions, and so the epochs, unlike the others. Hence no epoch is believed on one member's word.
#pragma once

#include <atomic>
#include <span>

#include "server/cluster/etcd/client.h"
#include "server/cluster/peers/messages.h"

namespace ahead::server::cluster {

// What a record adds to Head::offset beside its entries: about what a key costs etcd.
inline constexpr uint64_t kRecordOverheadBytes = 1 * kKiB;

// Whether the first holds the entry after `applied`, each of the others follows on from the one
// before, and none is at odds with `head`. A record's key has no checksum, so a flipped bit can put
// it in another place, or even in another volume's log.
bool are_in_sequence(std::span<const LogRecord> records, Position applied, Head head);

// A store belongs to a log if it is the one that the log began with, or has an entry from it.
struct Founding {
  FoundingId id{};  // the same for all the logs of a group
  LogPoint start;

  AHEAD_FIELDS(id, start)
};

struct Control {
  Epoch epoch{};
  ServerId holder = 0;
  Head head;
  Position trimmed = 0;
  Membership membership;
  Founding founding;
};

class EtcdLog {
 public:
  using Timeout = etcd::Timeout;

  // `home` is the address of this server's own member, if it has one.
  // A volume's log has keys of its own under its `name`, but for the roster, which is the group's.
  EtcdLog(etcd::Client& client, const std::string& prefix, std::string home,
          const std::string& name = "")
      : client_(client),
        prefix_(name.empty() ? prefix : prefix + name + "/"),
        roster_key_(prefix + "roster"),
        home_(std::move(home)) {}

  // Makes the keys, with a log that starts after `founding.start`, unless they exist.
  Status found(const Membership& membership, const Founding& founding);

  // As it was at some moment during the call. It goes through Raft's log, and so costs a write:
  // before 3.4.42 a member that has been paused can answer a "linearizable" read from the past.
  Result<Control> control(Timeout timeout);
  // For polling. It writes nothing and needs a majority, but may be out of date.
  Result<Control> recent_control(Timeout timeout);

  struct Claim {
    bool won = false;
    Control control;
  };
  // Starts a new epoch, unless `known` is already over.
  Result<Claim> claim(Epoch known, ServerId claimant, Timeout timeout);

  // False if `epoch` is over. Safe to repeat after an error, which leaves the outcome unknown.
  Result<bool> append(Epoch epoch, Head head, std::span<const LogRecord> records, Timeout timeout);

  // One or more records, of which the first holds the entry after `applied`. ESTALE if that has
  // been trimmed, EAGAIN if no member has it yet.
  Result<std::vector<LogRecord>> read(Position applied, Timeout timeout);

  // The bytes between the first record that is kept and the head.
  Result<uint64_t> retained_bytes(const Control& control);
  // Takes one short step from `trimmed` towards `goal`, and returns where it got to. At the goal it
  // also drops etcd's history, if the members are our own.
  Result<Position> trim(Epoch epoch, Position trimmed, Position goal);

  // For a volume that has moved away. The other keys stay, so that a server that has not heard of
  // the move cannot found the log again and serve an old store.
  Status erase_records();

  // Commits a write that changes nothing.
  Status barrier();
  // etcd's members, as they were at some moment during the call.
  Result<etcd::api::MemberListResponse> members();

  // Calls `change` on the true membership, again if somebody else gets in first.
  Result<Membership> change_membership(const std::function<Status(Membership&)>& change);

  // Compares this server's own member with two others, and tells the client if it is damaged. Call
  // it often: it does so only now and then, or after an answer that was odd.
  void audit_home();

 private:
  template <class T>
  using Parse = std::function<Result<T>(const etcd::api::TxnResponse&)>;

  // A member whose answer does not parse is passed over for the next.
  template <class T>
  Result<T> run(const etcd::api::TxnRequest& request, Timeout timeout, const Parse<T>& parse);
  Status run(const etcd::api::TxnRequest& request);

  // Adds the reads to `request`.
  Result<Control> control_after(etcd::api::TxnRequest request, Timeout timeout);
  // One member's view, on its word alone. `answer` gets all that it said.
  Result<Control> control_at(etcd::Endpoint& member, Timeout timeout,
                             etcd::api::TxnResponse* answer = nullptr) const;
  // Succeeds once two members have shown this epoch and holder, or the only sound one has.
  Status corroborate(const Control& control, Timeout timeout);
  bool has_one_member(Timeout timeout);

  std::string key(std::string_view name) const { return prefix_ + std::string(name); }
  std::string record_key(Position last) const;
  // A transaction that could write is ordered by Raft. This one erases a key that never exists.
  etcd::api::TxnRequest empty_write() const;
  void require_epoch(etcd::api::TxnRequest& request, Epoch epoch) const;
  void get_control(google::protobuf::RepeatedPtrField<etcd::api::Operation>* operations) const;
  void get_records(etcd::api::TxnRequest& request, Position after, int limit) const;

  etcd::Client& client_;
  const std::string prefix_;
  const std::string roster_key_;
  const std::string home_;
  std::atomic<Epoch> corroborated_ = Epoch::none;
  std::atomic<bool> is_home_suspect_ = false;
  Clock::time_point next_audit_;
};

}  // namespace ahead::server::cluster
