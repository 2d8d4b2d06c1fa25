// Users' groups, from this machine's name service (NSS), and so from LDAP or SSSD.
//
// A certificate of the directory's says only who its holder is. Their groups are looked up when
// they connect, and again every so often for as long as they stay. A connection keeps one identity
// all its life, so a change closes it: that ends its leases and its change stream, and the client
// comes back as what it is now.
//
// NSS cannot tell a directory that is down from one that no longer has the user, and a look-up can
// hang for minutes. So look-ups have threads of their own, and a failed one changes nothing. An
// answer just grows old, and once it is too old its user is refused. Their work then waits, as in
// any outage, which is better than failing with EACCES for want of groups that they really have.
#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"
#include "server/frontend/whole_account.h"
#include "wire/trust/credentials.h"

namespace ahead::server {

class UserDirectory {
 public:
  using LookUp = std::function<Result<Account>(uint32_t uid)>;
  using Hear = std::function<void(Result<Identity>)>;

  // An answer is asked for again after `refresh`, and is too old after two and a half times that.
  explicit UserDirectory(Clock::duration refresh, LookUp look_up = look_up_whole_account);
  ~UserDirectory() { stop(); }
  // Nobody hears anything after this.
  void stop();

  // Tells `hear` who the holder is, or why that is unknown: as soon as can be, and then at each
  // change, until the result is dropped. It runs on any thread, and must not wait or call back.
  [[nodiscard]] std::shared_ptr<void> follow(const Principal& holder, Hear hear);

 private:
  class State;

  const std::shared_ptr<State> state_;  // also held by look-ups, which may outlast the server
};

}  // namespace ahead::server
