// Litmus tests between the share and one local disk, under the real sequencer's dates and holds.
// The servers and their faults are those of simulate-servers.
#include "sim/dates/actor.h"
#include "sim/servers/consensus.h"

namespace ahead::sim {
namespace {

struct NoWitness final : LogWitness {
  void committed(std::string_view) override {}
};

}  // namespace

void simulate() {
  NoWitness witness;
  Consensus consensus(witness);
  consensus.begin_with(entry_for_open_share());
  std::deque<Server> servers;
  std::deque<PlainClient> clients;
  for (int i = 0; i < 3; i++)
    servers.emplace_back(consensus.add_member(), witness, Server::Place{.keeps_dates = true});
  uint64_t numbers[Trial::kActors] = {};
  for (uint64_t& first : numbers) {
    const Time latency = one_of({kMillisecond, 5 * kMillisecond, 30 * kMillisecond});
    clients.emplace_back(clients.size() + 1, servers, latency)
        .session.ask({.question = LeaseInos{}},
                     [&first](const Reply& reply) { first = uint64_t(*reply.lease); });
  }

  const Time calm = now() + 15 * kSecond;
  std::deque<Trial> trials;
  std::deque<Actor> actors;
  keep_doing(200 * kMillisecond, [&] {
    if (now() >= calm || std::ranges::count(numbers, 0) > 0) return;
    Trial& trial = trials.emplace_back(trials.size());
    for (size_t i = 0; i < Trial::kActors; i++)
      actors.emplace_back(clients[i], trial, i, numbers[i] += Actor::kNumbers);
  });
  const auto add_fault = [&](Time gap, Event fault) {
    if (percent(40)) return;
    keep_doing(gap * one_of({1, 4}), [calm, fault = std::move(fault)] {
      if (now() < calm) fault();
    });
  };
  add_fault(kSecond, [&] { one_of(clients).hang_up(); });
  add_fault(8 * kSecond, [&] { consensus.elect(); });
  add_fault(8 * kSecond, [&] { one_of(servers).crash(); });
  add_fault(2 * kSecond, [&] { one_of(servers).pause(up_to(500 * kMillisecond)); });
  keep_doing(100 * kMillisecond, [&] {
    if (!consensus.has_leader()) consensus.elect();
  });
  run_until(calm, [] { return false; });
  const auto is_running = [](const Trial& trial) { return trial.running > 0; };
  expect(run_until(calm + 120 * kSecond, [&] { return std::ranges::none_of(trials, is_running); }),
         "an actor never finished");
}

}  // namespace ahead::sim
