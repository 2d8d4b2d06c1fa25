// Three volumes on three groups of servers, and a few clients whose streams span them. Some seconds
// of faults; then perhaps one whole group is down, while work on the others must finish; then calm.
#include "sim/volumes/client.h"

namespace ahead::sim {

void simulate() {
  Judge judge;
  Network network(std::bind_front(&Judge::witness_of, &judge));
  std::deque<Client> clients;
  Client& bystander = clients.emplace_back(SessionId{1}, kVolumes - 1, network, judge);
  for (uint64_t id = 2 + below(kMostClients - 1); id > 1; id--)
    clients.emplace_back(SessionId{id}, kVolumes, network, judge);

  const Time calm = now() + 4 * kSecond;
  // Each seed has its own mixture, so that no kind of fault always hides another.
  const auto add_fault = [&](Time gap, Event fault) {
    if (percent(25)) return;
    keep_doing(gap * one_of({1, 2, 8}), [calm, fault = std::move(fault)] {
      if (now() < calm) fault();
    });
  };
  const auto some_server = [&]() -> Server& { return one_of(one_of(network.groups).servers); };
  add_fault(150 * kMillisecond, [&] { one_of(clients).suffer(); });
  add_fault(300 * kMillisecond, [&] { network.suffer(); });
  add_fault(800 * kMillisecond, [&] { one_of(network.groups).consensus.elect(); });
  add_fault(600 * kMillisecond, [&] { some_server().crash(); });
  add_fault(600 * kMillisecond, [&] { some_server().pause(up_to(3 * kSecond / 2)); });
  network.keep_electing();
  run_until(calm, [] { return false; });

  if (percent(25)) {
    constexpr Time kOutage = 60 * kSecond;
    count("outages of a whole group");
    std::deque<Server>& servers = network.groups.back().servers;
    run_until(calm + 2 * kSecond,
              [&] { return std::ranges::all_of(servers, &Server::is_running); });
    for (Server& server : servers) server.crash(kOutage);
    const Time end = now() + kOutage;
    run_until(now() + kSecond, [] { return false; });
    bystander.wind_down();
    expect(run_until(end, [&] { return bystander.finished(); }),
           "a group that was down stopped work that did not touch it");
    for (Server& server : servers) server.restart();
  }

  for (Client& client : clients) client.wind_down();
  const Time deadline = now() + 120 * kSecond;
  expect(run_until(deadline, [&] { return std::ranges::all_of(clients, &Client::finished); }),
         "a client never finished");
  for (const Network::Group& group : network.groups) {
    for (const Server& server : group.servers) {
      count("checks for other volumes", server.counters().foreign_checks);
      count("writers that waited for a read lock", server.counters().read_lock_waits);
      count("batches recognised as repeats", server.counters().batches_repeated);
    }
  }
}

}  // namespace ahead::sim
