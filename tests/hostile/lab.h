// Drives ahead-lab from a GoogleTest case, as tests/harness/lab.py does for the system tests.
// AHEAD_BIN names the folder of the programs to use; by default they are those of this build.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "hostile/raw_client.h"

namespace ahead::hostile {

struct Output {
  int status = 0;
  std::string text;  // standard output and error together
};

// Runs a script with sh, with the project's programs first in its PATH.
Output shell(const std::string& script);

// A cluster on loopback, which lasts as long as this object. The share's root is open to all, like
// /tmp. The test fails if a server's log shows a crash.
class Lab {
 public:
  // `options` are further words for `ahead-lab up`, such as "--set 'orphan_grace = \"1s\"'".
  explicit Lab(int servers = 1, const std::string& options = "");
  Lab(const Lab&) = delete;
  ~Lab();

  const std::string& folder() const { return folder_; }
  const std::string& scratch() const { return scratch_; }  // an empty local folder

  // Runs `ahead-lab VERB DIR WORDS`, which must succeed.
  std::string command(const std::string& verb, const std::string& words = "") const;
  int leader() const;
  std::string address(int server) const;
  std::string log(int server) const;

  // Issues new credentials for `ids`, which are "UID:GID[:GROUP...]". Earlier ones stay valid.
  void add_user(const std::string& name, const std::string& ids);
  void revoke(const std::string& name) const;
  const std::string& credentials(const std::string& name) const { return credentials_.at(name); }

  // A connection with the user's latest credentials, which has not said Hello.
  std::unique_ptr<RawClient> connect(const std::string& name, int server) const;
  // A new session with the sequencer. Given `ids`, it adds the user first.
  std::unique_ptr<RawClient> session(const std::string& name, const std::string& ids = "");

  // Starts a stock client with credentials of its own. `options` are for `ahead-lab client`.
  void mount(const std::string& name, const std::string& ids, const std::string& options = "");
  // Runs a script at the top of that client's mount.
  Output on_mount(const std::string& name, const std::string& script) const;

 private:
  const int servers_;
  std::string top_, folder_, scratch_;
  std::map<std::string, std::string> credentials_;
  int issued_ = 0;
};

}  // namespace ahead::hostile
