// A second, small mount, through which outsiders come to jobs' guarded $TMPDIRs
// (wire/local/temp_folder.h). It holds one symbolic link for each, whose name says where the folder
// is. So it knows of no job, and a daemon that has been restarted serves the same links.
//
// All happens when a link is read. The job's own processes are led to the hidden folder. Anybody
// else waits until the supervisor has opened it, or the daemon has in its place.
#pragma once

#include <fuse_lowlevel.h>

#include <future>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "client/daemon/client.h"
#include "wire/local/temp_folder.h"

namespace ahead::client::mount {

class Gate {
 public:
  static constexpr fuse_ino_t kLinksNode = FUSE_ROOT_ID + 1;

  // It may wait for that user's client to start.
  using FindClient = std::function<Result<Client*>(uid_t user, pid_t caller)>;

  // `folder` is the client's. On a shared host every user may pass.
  static Result<std::unique_ptr<Gate>> start(const std::string& folder, bool is_shared,
                                             FindClient find_client);
  Gate(const Gate&) = delete;
  ~Gate();

 private:
  struct Link {
    TempPlace place;
    uid_t owner = 0;
    uint64_t lookups = 0;  // that the kernel has yet to forget
  };
  // Somebody who is reading a link.
  struct Visitor {
    fuse_req_t request;
    Link link;
    std::optional<SeenPlace> seen;
    bool has_knocked = false;
    std::future<Status> recovery;
  };

  explicit Gate(FindClient find_client) : find_client_(std::move(find_client)) {}

  static Gate& of(fuse_req_t request) { return *static_cast<Gate*>(fuse_req_userdata(request)); }
  void serve();
  void look_up(fuse_req_t request, fuse_ino_t folder, const char* name);
  void forget(fuse_ino_t node, uint64_t lookups);
  Link link_of(fuse_ino_t node);
  // The link's text, or nothing if the visitor has to go on waiting.
  Result<std::optional<std::string>> find_way(Visitor& visitor);
  Status recover(Visitor& visitor);
  bool try_to_answer(Visitor& visitor);

  const FindClient find_client_;
  fuse_session* session_ = nullptr;
  dev_t device_ = 0;  // a path that led back here would have us wait for ourselves
  Fd stopping_;       // an eventfd
  std::vector<std::thread> threads_;
  // Those that this thread has taken on. No thread ever waits for one, since the supervisor that it
  // would wait for may have to pass the gate itself.
  static thread_local std::list<Visitor> visitors_;

  std::mutex mutex_;
  std::map<fuse_ino_t, Link> links_;
  std::map<std::pair<std::string, uid_t>, fuse_ino_t> nodes_;
  fuse_ino_t last_node_ = kLinksNode;
};

}  // namespace ahead::client::mount
