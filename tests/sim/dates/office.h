// One client of all the volumes: a real BatchRouter over a real Session and LeaseHolder for each,
// and a real WarningRelay.
#pragma once

#include "client/daemon/warning_relay.h"
#include "client/link/batch_router.h"
#include "client/link/lease_holder.h"
#include "sim/servers/plain_client.h"
#include "sim/volumes/network.h"

namespace ahead::sim {

// What a volume's log has committed, which is what any of its servers would answer a fetch from.
struct Committed final : LogWitness {
  void committed(std::string_view entry) override { store.apply(entry); }

  MemoryStore store;
};

class Office {
 public:
  Office(uint32_t uid, Network& network, const std::array<Committed, kVolumes>& committed);

  void submit(Batch batch, client::Session::OnJudgement done);
  void end_stream(StreamId stream) { router_.end_stream(stream); }
  void hang_up() { one_of(links_).client.hang_up(); }
  void cut_off() { one_of(links_).client.cut_off(); }
  size_t connections() const {
    size_t made = 0;
    for (const Link& link : links_) made += link.client.connections();
    return made;
  }

  void lease(Ino folder) { link_to(folder).holder.take({folder}); }
  // Whether the folder has that name, if a lease tells.
  std::optional<bool> has_under_lease(Ino folder, const std::string& name);
  void give_back(Ino folder) { link_to(folder).holder.give_back({folder}); }

  const Time latency = one_of({kMillisecond, 5 * kMillisecond, 30 * kMillisecond});
  client::WarningRelay warnings{
      {.tell = [this](VolumeId volume,
                      const ToServer& message) { link_to(root_of(volume)).client.send(message); },
       .after = sim::after}};
  std::function<void(const Facts&)> on_new_values;  // at the end of a warning

 private:
  struct Link final : client::LeaseHolder::Driver {
    Link(uint32_t uid, std::deque<Server>& servers, const MemoryStore& its_store, Time latency);

    Time now() const override { return sim::now(); }
    void send(KeepLeases message) override { client.send(std::move(message)); }
    void ask(FetchVersions question, client::Session::OnReply on_reply) override;
    void publish(const InodeVersions& versions) override;
    void withdraw(Ino ino) override { listings.erase(ino); }
    void extend(Time end) override { until = end; }
    Time last_use(Ino ino) const override;
    Time last_listing(Ino ino) const override { return last_use(ino); }

    const Identity user;
    const MemoryStore& store;
    PlainClient client;
    client::LeaseHolder holder{*this};
    Time until = 0;
    // Of each leased folder, as of the version that was published.
    std::map<Ino, std::map<std::string, Ino>> listings;
    std::map<Ino, Time> last_uses;
  };

  Link& link_to(Ino ino) { return links_[uint32_t(volume_of(ino))]; }
  client::BatchRouter::Volumes sessions();

  std::deque<Link> links_;
  client::BatchRouter router_{sessions()};
};

// A random mixture, of clients, networks and servers, which lasts until `calm`.
void add_faults(Network& network, std::deque<Office>& offices, Time calm);

}  // namespace ahead::sim
