// One daemon and one mount for every user of a machine: see docs/operate/shared-hosts.md.
//
// Each user gets a client of their own inside the daemon, at their first call: its own thread,
// connection, index and working cache, under a proxy certificate that the host signs for them. So
// the servers judge every user as they would on a workstation, and nothing here decides who may
// read what. The clients share content through an office cache that lives in the daemon.
//
// They have one inode in the kernel for each file, as on a local disk: see other_users.h. The
// kernel is told to remember no name and no attribute, so that every path is looked up as its
// caller, and it checks modes too: see kernel_checks.h.
#pragma once

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <future>
#include <shared_mutex>

#include "client/fuse/state/host_roll_keeper.h"
#include "client/fuse/state/revoked_users.h"
#include "client/fuse/writeback/spool_replay.h"
#include "client/office/office_cache.h"
#include "wire/trust/credentials.h"

namespace ahead::client::mount {

class SharedHost {
 public:
  // Returns once the servers have accepted the host, and root's client is ready.
  static Result<std::unique_ptr<SharedHost>> start(const ClientConfig& config,
                                                   const Credentials& credentials);
  ~SharedHost();

  Client& roots_client() { return *roots_client_; }
  // Once it is mounted at `path`, and before any request is served. `own` is root's.
  Status serve(MountState& own, const std::string& path);
  // Takes no more users or jobs, and fails the requests that wait for a client to start.
  void stop();

  // Whose request it is. One that names an open file, `handle`, is its opener's, whoever makes it:
  // the kernel writes pages back and closes files in nobody's name.
  Result<MountState*> find(const fuse_ctx& caller, uint64_t handle);
  // Null while the user's client is starting.
  Result<MountState*> try_find(const LocalUser& caller);
  // All who have come so far. They stay for as long as the daemon.
  std::vector<MountState*> users() const;
  // Whether any of those but root is `nobody` on the share.
  bool has_squashed_users() const { return has_squashed_users_; }
  RevokedUsers& revoked_users() { return *revoked_users_; }
  HostRollKeeper& roll() { return *roll_; }

 private:
  struct Started {
    std::shared_ptr<Tls> tls;
    std::unique_ptr<OwnRevocation> revocation;
    std::unique_ptr<Client> client;
    std::unique_ptr<SpoolReplay> replay;
  };

  struct User : Started {
    std::future<Result<Started>> starting;
    Clock::time_point next_try;
    Error error;  // of the last try
    std::unique_ptr<MountState> mount;
  };

  SharedHost(const ClientConfig& config, const Credentials& credentials);

  static Result<Started> start_client(ClientConfig config, Credentials host,
                                      const LocalUser& caller, const std::string& folder,
                                      std::weak_ptr<RevokedUsers> revoked_users,
                                      const std::shared_ptr<HostRollKeeper>& roll);
  void set_barred(uint32_t uid, bool is_barred);
  // A client is one uid on the share all its life. If renewed credentials make its user somebody
  // else there, this ends it, and their next call starts another.
  void follow_renewal();
  void keep_following_renewals();
  Status open_folder();
  Status start_office_cache();
  Result<MountState*> try_to_start(User& user, const LocalUser& caller);
  void accept_jobs();
  void place_job(const std::shared_ptr<Fd>& socket, const LocalUser& peer, pid_t pid);

  ClientConfig config_;
  Credentials credentials_;  // the newest that were usable
  Fd folder_;                // locked
  std::string mount_path_;

  asio::io_context io_{1};  // for the office cache, and for jobs until their client has them
  std::unique_ptr<Cache> cache_;
  std::optional<office::OfficeCache> office_;
  asio::local::stream_protocol::acceptor office_acceptor_{io_}, job_acceptor_{io_};
  std::map<uid_t, size_t> waiting_jobs_;  // for their client, or to read that they are refused
  std::thread thread_;

  const std::shared_ptr<RevokedUsers> revoked_users_ = std::make_shared<RevokedUsers>();
  const std::shared_ptr<HostRollKeeper> roll_ = std::make_shared<HostRollKeeper>();
  std::unique_ptr<OwnRevocation> roots_revocation_;
  std::unique_ptr<Client> roots_client_;
  mutable std::shared_mutex mutex_;
  bool is_stopped_ = false;
  std::atomic<bool> has_squashed_users_ = false;
  std::atomic<Time> credentials_changed_ = 0;
  std::vector<User> replaced_;
  std::map<uid_t, size_t> replacements_;
  std::map<uid_t, User> users_;       // root's first client is apart, and has only its `tls` here
  std::vector<MountState*> arrived_;  // a handle's high bits are its user's place in this
};

}  // namespace ahead::client::mount
