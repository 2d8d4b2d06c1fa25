// All that a server does as part of a cluster, beside serving clients. It outlives the store, which
// may have to be replaced with a copy of a peer's.
//
//   <data>/cluster/memory     see incarnation_file.h
//                  etcd/      its member's files
//                  revoked    the removed servers' certificates, for its member
//                  parcels/   see blob_log.h
//                  probe      see disk_health.h
//                  passing/   stores on their way in or out; emptied at each start. It lies in
//                             <data>/store if either folder has a disk of its own
//                  filling/   see shelf.h; it lies beside `passing`
//
// Each further volume of the group has a Node too, called a guest, in a data folder of its own. It
// has its own log, blobs and sequencer, but no etcd member and no say in who votes: in those things
// it follows the group's own Node on the same server, its host.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "server/cluster/peers/config.h"
#include "server/cluster/peers/messages.h"
#include "server/log/log.h"
#include "server/store/store.h"
#include "wire/net/tls.h"

namespace ahead::server::cluster {

class Node {
 public:
  struct Options {
    ClusterConfig config;
    std::string data;
    std::string credentials;
    std::string client_address;
    std::shared_ptr<Tls> tls;
    // The server must end: it was removed from the cluster, or its disk has failed. On any thread.
    std::function<void(Error)> failed;
    Node* host = nullptr;                                  // for a guest, which it must outlive
    std::function<Slumbers(const AskSlumbers&)> slumbers;  // for a host; on any thread
  };

  // Call this before the process starts any thread.
  static void prepare();
  static Result<std::unique_ptr<Node>> start(Options options);
  ~Node();

  // The log to feed `store`, which peers may copy until that log is destroyed.
  std::unique_ptr<Log> open_log(Store& store);

  // Replaces the closed store in `folder` with a verified copy of a peer's that is no older. The
  // old one stays if it fails, unless it had to make room and a majority hold newer ones.
  Status replace_store(const std::string& folder, std::stop_token stop);

  // Whether its store has, since it was opened, got as far as the log then reached.
  bool has_caught_up() const;
  bool votes() const;
  bool has_checked_etcd() const;  // and found a release that it can use
  Report report() const;
  // False if its disk was from before the group was founded again. Nothing until that is known.
  std::optional<bool> started_in_this_founding() const;

  // How many entries the store had that this server has helped to found its group on. 0 if it has
  // not, and an error while it is still at it. A restart changes nothing until finish_founding().
  Result<Position> founded_on();
  Status finish_founding();
  // Of all the members; none unless they all answer.
  std::vector<std::string> client_addresses() const;
  std::vector<std::string> client_addresses_heard() const;  // of those that answer

  // The rest are for a host. A server that has lost its disk does not vote while it lacks volumes.
  void set_guests(unsigned count, bool have_all_caught_up);
  struct Heard {
    std::vector<Slumbers> answers;
    bool is_majority = false;  // with this server
    bool lacks_some = false;   // a peer that is up has not answered
  };
  Heard ask_peers(const AskSlumbers& question);
  Status erase_log_of_guest(const std::string& name);

 private:
  struct Parts;
  explicit Node(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace ahead::server::cluster
