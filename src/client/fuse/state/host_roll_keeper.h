// Keeps a shared host's roll on the servers: see wire/protocol/host_roll.h.
//
// A user is on the roll before they can open anything. So when `ahead user revoke` has barred a
// uid, it finds every host where that user may have a mapping, and waits until each roll says that
// the user's holders have been ended.
#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "client/daemon/client.h"

namespace ahead::client::mount {

// For any thread.
class HostRollKeeper {
 public:
  // These are called on the keeper's own thread.
  struct Host {
    std::function<void(uint32_t uid, bool is_barred)> set_barred;
    std::function<void()> end_holders;  // of all who are barred
  };

  // `client` is root's, and `folder` the daemon's.
  void begin(Client& client, const std::string& folder, Host host);
  // Tells the servers that the host acts for nobody, if they answer soon.
  void leave();
  // Once the client has stopped.
  void end();

  // Does not wait, so that the user's client can connect meanwhile.
  void enrol(uint32_t uid);
  // Until the servers have the user on the roll. EACCES if they are barred.
  Status await_enrolment(uint32_t uid);
  // Somebody has been revoked.
  void wake();

 private:
  struct User {
    uint64_t enrolled_after = 0;  // that many rounds had begun
    uint32_t barred_by = 0, ended_for = 0;
  };

  void run(const std::stop_token& stop, Client& client, TellHostRoll roll, const Host& host);
  // These two are for the keeper's thread.
  Status tell(Client& client, const TellHostRoll& roll, const Host& host);
  void heed(const TellHostRoll& roll, const std::vector<Revoke>& bars, const Host& host);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<uint32_t, User> users_;
  uint64_t rounds_begun_ = 0, rounds_ended_ = 0;
  Status outcome_;  // of the last round
  bool is_due_ = true, is_leaving_ = false;
  std::jthread thread_;
};

}  // namespace ahead::client::mount
