// Three servers and a few clients: some seconds of faults, then calm, in which all must finish.
#include "sim/servers/client.h"
#include "sim/servers/consensus.h"

namespace ahead::sim {

void simulate() {
  History history;
  Consensus consensus(history);
  std::deque<Server> servers;
  std::deque<Client> clients;
  for (int i = 0; i < 3; i++) servers.emplace_back(consensus.add_member(), history);
  for (uint64_t id = 2 + below(3); id > 0; id--)
    clients.emplace_back(SessionId{id}, servers, history);

  const Time calm = now() + (with_leases() ? 30 : 4) * kSecond;
  // Each seed has its own mixture, so that no kind of fault always hides another.
  const auto add_fault = [&](Time gap, Event fault) {
    if (percent(25)) return;
    keep_doing(gap * (with_leases() ? 6 : 1) * one_of({1, 2, 8}), [calm, fault = std::move(fault)] {
      if (now() < calm) fault();
    });
  };
  add_fault(150 * kMillisecond, [&] { one_of(clients).suffer(); });
  add_fault(800 * kMillisecond, [&] { consensus.elect(); });
  add_fault(800 * kMillisecond, [&] { one_of(servers).crash(); });
  add_fault(kSecond, [&] { one_of(servers).pause(up_to(kSecond)), count("pauses"); });
  keep_doing(100 * kMillisecond, [&] {
    if (!consensus.has_leader()) consensus.elect();
  });
  run_until(calm, [] { return false; });

  for (Client& client : clients) client.wind_down();
  const Time deadline = calm + 120 * kSecond;
  expect(run_until(deadline, [&] { return std::ranges::all_of(clients, &Client::finished); }),
         "a client never finished");
  const auto agrees = [&](const Server& server) { return server.store() == history.store(); };
  const auto all_agree = [&] {
    return history.store().rows_in(Table::streams) == 0 && std::ranges::all_of(servers, agrees);
  };
  run_until(deadline, all_agree);
  history.check_the_end();
  expect(all_agree(), "the servers' stores differ");
  for (const Server& server : servers) {
    count("batches that waited for a reserved file", server.counters().content_waits);
    count("guesses passed by a stamp", server.counters().guesses_stamped);
    count("leases recalled", server.counters().leases_recalled);
    count("recalls unanswered", server.counters().recalls_unanswered);
    count("batches recognised as repeats", server.counters().batches_repeated);
  }
}

}  // namespace ahead::sim
