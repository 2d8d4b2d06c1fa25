// An etcd member, run as a child of this process.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "server/cluster/etcd/release.h"

namespace ahead::server::etcd {

class Process {
 public:
  struct Options {
    std::string program;
    Release release;  // of that program
    std::string name;
    std::string folder;
    std::string credentials;  // a folder
    std::string revoked;      // a list of certificates, which it reads for each new connection
    std::string peer_url, peer_listen_url;
    std::string client_url, client_listen_url;
    std::chrono::milliseconds election_timeout{};
    // These two matter only while `folder` is empty.
    std::string initial_members;  // "name=url,..."
    bool founding = false;
  };

  // EAGAIN if the program has not said, as on a machine that is short of threads. Any other error
  // means that no member can be run with it.
  static Result<Release> check_release(const std::string& program, const std::stop_token& stop);
  // Fails if the member in `folder` may not go straight to `release` from the one last noted.
  static Status check_upgrade(const std::string& folder, const Release& release);
  static Status note_release(const std::string& folder, const Release& release);

  // The member is killed when the calling thread ends, however that happens.
  static Result<std::unique_ptr<Process>> start(const Options& options);
  // The same for any program, with those as its standard output and error.
  static Result<std::unique_ptr<Process>> spawn(std::vector<std::string> words, int output,
                                                int errors = 2);
  // Gives the member a moment to hand over its leadership.
  ~Process();

  // How it ended, for a person; empty while it runs.
  std::optional<std::string> ending();

  // Whether a member has ever started in `folder`.
  static bool has_state(const std::string& folder);
  // Before each start. A member ends at a failed fsync. The next would read that record from memory
  // and append to it, and after a power cut the log would end at the hole.
  static Status make_durable(const std::string& folder);
  // Whether it has one, and is not in the middle of putting another in place.
  static bool has_snapshot(const std::string& folder);

 private:
  explicit Process(pid_t pid) : pid_(pid) {}

  const pid_t pid_;
  std::optional<std::string> ending_;
};

}  // namespace ahead::server::etcd
