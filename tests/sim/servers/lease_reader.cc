#include "sim/servers/lease_reader.h"

#include "server/frontend/reading/fetch.h"

namespace ahead::sim {

LeaseReader::LeaseReader(Identity user, History& history, std::function<void(ToServer)> send)
    : user_(user), history_(history), send_(std::move(send)) {
  history_.after_each_entry([this] { check(); });
  keep_doing(400 * kMillisecond, [this] {
    if (sim::now() < idle_until_) return;
    if (percent(3)) idle_until_ = sim::now() + up_to(3 * kSecond);
    if (percent(2)) holder.give_back_all();
    // A turn may be ended late, as by a daemon that was paused.
    if (percent(50)) holder.end_turn();
    if (percent(20)) return holder.take_turn(Ino::root, {ever_leased_.begin(), ever_leased_.end()});
    percent(50) ? holder.take({Ino::root}) : holder.renew();
  });
}

Time LeaseReader::now() const { return clock_error_ + sim::now() / 100 * clock_percent_; }

// Any server answers, from a state that is no older than the question, and in no order with what
// the sequencer sends.
void LeaseReader::ask(FetchVersions question, Session::OnReply on_reply) {
  after(delay_of(20 * kMillisecond), [this, question, on_reply] {
    server::Handles handles;
    const Reply reply = server::Fetch(history_.store(), user_, handles, question).next();
    after(delay_of(50 * kMillisecond), [reply, on_reply] { on_reply(reply); });
  });
}

void LeaseReader::publish(const InodeVersions& versions) {
  published_[versions.ino] = versions;
  count("inodes leased");
  ever_leased_.push_back(versions.ino);
  ever_leased_.pop_front();
  check();
}

void LeaseReader::extend(Time until) {
  until_ = until;
  check();
}

void LeaseReader::check() const {
  if (now() >= until_) return;
  for (const auto& [ino, versions] : published_) {
    const auto row = history_.store().get(server::inode_key(ino));
    expect(row && encode(InodeVersions::of(row->inode)) == encode(versions),
           "a client could read a stale inode under its lease");
  }
}

}  // namespace ahead::sim
