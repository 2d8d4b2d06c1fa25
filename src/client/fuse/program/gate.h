// A second, small mount, through which outsiders come to jobs' guarded $TMPDIRs
// (wire/local/temp_folder.h). It holds one symbolic link for each, whose name says where the folder
// is. So it knows of no job, and a daemon that has been restarted serves the same links.
//
// All happens when a link is read. The job's own processes are led to the hidden folder. Anybody
// else waits until the supervisor has opened it, or the daemon has in its place.
//
// Its one thread waits for nobody: not for a supervisor, which may have to pass the gate itself,
// and on a shared host not for a user's files (client/daemon/temp_errand.h).
#pragma once

#include <fuse_lowlevel.h>

#include <deque>
#include <future>
#include <map>
#include <thread>

#include "base/clock.h"
#include "client/daemon/client.h"
#include "client/daemon/temp_errand.h"

namespace ahead::client::mount {

class Gate {
 public:
  static constexpr fuse_ino_t kLinksNode = FUSE_ROOT_ID + 1;

  // Null while that user's client is starting.
  using FindClient = std::function<Result<Client*>(const LocalUser& user)>;

  // `folder` is the client's. On a shared host every user may pass.
  static Result<std::unique_ptr<Gate>> start(const std::string& folder, bool is_shared,
                                             FindClient find_client);
  Gate(const Gate&) = delete;
  ~Gate();

 private:
  // Somebody who is reading a link.
  struct Visitor {
    fuse_req_t request;  // null once it has been answered
    fuse_ctx caller;
    TempPlace place;
    LocalUser user;  // the caller, or for root the place's owner
    TempErrand::Kind next_errand = TempErrand::Kind::look;
    Clock::time_point due;
    bool has_knocked = false;
    std::future<Status> recovery;
  };
  // What is done with one user's rights, and at that user's cost.
  struct Party {
    ErrandRunner runner;
    std::optional<Visitor> served;  // whose errand is under way
    std::deque<Visitor> waiting;
    Clock::time_point last_served;
  };

  Gate(bool is_shared, FindClient find_client)
      : is_shared_(is_shared), find_client_(std::move(find_client)) {}

  static Gate& of(fuse_req_t request) { return *static_cast<Gate*>(fuse_req_userdata(request)); }
  static void refuse(Visitor& visitor, int error);
  static void dismiss_if_killed(Visitor& visitor);
  void serve();
  // False if it is time to stop.
  bool await_events() const;
  void look_up(fuse_req_t request, fuse_ino_t folder, const char* name);
  void admit(fuse_req_t request, fuse_ino_t node);
  Status begin(Party& party, const TempErrand& errand);
  void advance(Party& party);
  void go_on(Visitor visitor, const Result<TempSight>& sight);
  // The link's text, or nothing if the visitor has to go on waiting.
  Result<std::optional<std::string>> find_way(Visitor& visitor, const Result<TempSight>& sight);
  Status recover(Visitor& visitor);

  const bool is_shared_;
  const FindClient find_client_;
  fuse_session* session_ = nullptr;
  dev_t device_ = 0;  // a path that led back here would have us wait for ourselves
  Fd stopping_;       // an eventfd
  std::thread thread_;
  std::map<uid_t, Party> parties_;

  // The kernel looks a link up before each use, so only each user's latest are needed.
  std::map<fuse_ino_t, TempPlace> places_;
  std::map<std::string, fuse_ino_t> nodes_;
  std::map<uid_t, std::deque<fuse_ino_t>> nodes_of_user_;
  fuse_ino_t last_node_ = kLinksNode;
};

}  // namespace ahead::client::mount
