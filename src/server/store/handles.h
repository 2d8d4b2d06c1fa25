// Signed file handles: how a client shows that it came by an inode honestly.
//
// The servers hear of no open or close, and keep nothing about who has looked at what. Instead
// each inode that they tell comes with a signature of its number and version, made with the share's
// secret. A client that is refused an inode presents the handles that it has for it and for the
// folders above it, and asks again. That works on any server, and after any failover.
//
// A handle matters only where a path would need more than permissions: for a removed file, and for
// a name in a folder that cannot be listed. access.h has the rules.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>

#include "server/store/state.h"

namespace ahead::server {

// The handles that one user has presented on one connection, or earned on it by giving a name.
// Safe on any thread. Its lock is a leaf, and ordinary access never takes it to check a handle.
class Handles {
 public:
  // Until it has the share's secret, it signs nothing and accepts nothing.
  void set_secret(const Hash& secret);
  void load_secret(const State& state);

  // Sets Inode::signature in each.
  void sign(std::span<Inode> inodes) const;

  // False if one is forged. The stock client never sends such a one, and signatures are short, so
  // from then on all are ignored: each further guess costs the forger a new connection.
  bool present(std::span<const SignedHandle> handles);
  // The user has just given a name of the inode, which is at this version.
  void add(Ino ino, Version version);

  // A gateway's users hold NFS handles instead, on other machines, and so count as having all.
  void make_a_gateways() { are_a_gateways_ = true; }
  bool are_a_gateways() const { return are_a_gateways_; }

  // Whether the user has been shown the inode at that version or a later one.
  bool holds(Ino ino, Version since) const;
  // For that volume's sequencer, which takes our word for them.
  std::vector<SignedHandle> in_volume(VolumeId volume) const;

 private:
  using Versions = absl::flat_hash_map<Ino, Version>;

  Hash secret() const;

  bool are_a_gateways_ = false;  // set before any other thread has them
  mutable std::mutex mutex_;
  Hash secret_;
  bool saw_forgery_ = false;
  // When `newer_` is full it replaces `older_`. A client presents again whatever it still needs.
  Versions newer_, older_;
};

}  // namespace ahead::server
