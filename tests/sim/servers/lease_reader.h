#pragma once

#include <deque>
#include <map>

#include "client/link/lease_holder.h"
#include "sim/servers/history.h"

namespace ahead::sim {
using namespace client;

// Whether this run has read leases: AHEAD_LEASES=on. Writes are then rare enough for some to be
// held.
inline bool with_leases() {
  const char* const wish = std::getenv("AHEAD_LEASES");
  return wish && wish == std::string_view("on");
}

// A real LeaseHolder, and a program that could read under its leases at any instant. So whatever
// the holder has published must be what the log says, for as long as its term lasts by its own
// clock. That is checked whenever either side changes.
class LeaseReader final : LeaseHolder::Driver {
 public:
  LeaseReader(Identity user, History& history, std::function<void(ToServer)> send);

  LeaseHolder holder{*this};

 private:
  Time now() const override;
  void send(KeepLeases message) override { send_(std::move(message)); }
  void ask(FetchVersions question, Session::OnReply on_reply) override;
  void publish(const InodeVersions& versions) override;
  void withdraw(Ino ino) override { published_.erase(ino); }
  void extend(Time until) override;
  void check() const;

  const Identity user_;
  History& history_;
  const std::function<void(ToServer)> send_;
  const int clock_percent_ = one_of({91, 100, 110});
  const Time clock_error_ = kSecond + up_to(1000 * kSecond);
  Time idle_until_ = 0;
  Time until_ = 0;
  std::map<Ino, InodeVersions> published_;
  std::deque<Ino> ever_leased_ = std::deque<Ino>(32, Ino::root);  // the latest
};

}  // namespace ahead::sim
