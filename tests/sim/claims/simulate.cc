// A job's processes use a mapped file beside a program on their mount and a colleague on another
// machine. No change may be lost or come back, and all on the job's machine see each other's at
// once.
#include <cstdlib>

#include "sim/claims/job.h"

namespace ahead::sim {
namespace {

constexpr int kProcesses = 3;

struct Change {
  size_t word = 0;
  bool is_saved = false, is_undone = false, is_on_machine = false;
};

std::vector<Change> changes;  // by their tokens
Job job;

void check_server() {
  for (Token token = 0; token < changes.size(); token++) {
    const Change& change = changes[token];
    const bool is_there = server.words[change.word].contains(token);
    expect(is_there || !change.is_saved, "change ", token, " was saved, and is lost");
    expect(!is_there || change.is_saved, "the servers have change ", token, ", which is a guess");
  }
}

Token change_on_server(size_t word) {
  const Token token = begin_change(word);
  server.words[word].insert(token), server.version++;
  return note_saved(token), token;
}

void use_open_file(bool writes, int calls) {
  if (calls == 0) return void((writes ? writers_on_mount : readers_on_mount)--);
  const size_t word = below(kWords);
  if (writes) {
    note_made_on_machine(change_on_server(word));
    cache = server;
  } else if (job.is_idle() || job.claim() == Job::Claim::none) {
    check_seen_on_machine(word, cache.words[word], "a program on the mount");
  }
  after(up_to(5 * kMillisecond), [=] { use_open_file(writes, calls - 1); });
}

void finish_open(bool writes) {
  if (job.claim() < (writes ? Job::Claim::shared : Job::Claim::sole) || breaks("recalls"))
    return use_open_file(writes, 3);
  count("opens that awaited a recall");
  job.move_to_mount();
  after(kMillisecond, [=] { finish_open(writes); });
}

void step_of(int process) {
  const size_t word = below(kWords);
  const uint64_t choice = below(10);
  if (choice < 3) return job.load(process, word);
  if (choice < 6) return job.store(process, word);
  if (choice < 8) return job.give_up(process);
  choice == 8 ? job.read(word) : job.write(process, word);
}

}  // namespace

bool breaks(std::string_view rule) {
  static const std::string_view broken = std::getenv("SIMULATE") ?: "";
  return rule == broken;
}

Token begin_change(size_t word) { return changes.push_back({word}), changes.size() - 1; }
void note_saved(Token token) { changes[token].is_saved = true; }
void note_undone(Token token) { changes[token].is_undone = true; }
void note_made_on_machine(Token token) { changes[token].is_on_machine = true; }

void check_seen_on_machine(size_t word, const Word& seen, const char* by) {
  for (Token token = 0; token < changes.size(); token++) {
    const Change& change = changes[token];
    if (change.word == word && change.is_on_machine && !change.is_undone)
      expect(seen.contains(token), by, " has missed change ", token, " of its own machine");
  }
}

void check_has_nothing_undone(const Word& seen) {
  for (const Token token : seen)
    expect(!changes[token].is_undone, "a process has seen change ", token, ", which is a guess");
}

void simulate() {
  const Time colleagues_gap = one_of({20, 200, 2000}) * kMillisecond;
  const Time neighbours_gap = one_of({100, 1000}) * kMillisecond;
  const uint64_t refusals = one_of({0, 20});
  for (int process = 0; process < kProcesses; process++)
    keep_doing(2 * kMillisecond, [=] { step_of(process); });
  keep_doing(10 * kMillisecond, [] { job.close_batch(); });
  keep_doing(6 * kMillisecond, [=] { job.send_batch(percent(refusals)), check_server(); });
  keep_doing(2 * kMillisecond, [] { job.look_after_claim(); });
  keep_doing(20 * kMillisecond, [] { job.map_again(); });
  // A process is pinned, or the pages are rewritten too fast.
  keep_doing(2 * kSecond, [] { job.move_to_mount(); });
  keep_doing(colleagues_gap, [] { change_on_server(below(kWords)); });
  keep_doing(50 * kMillisecond, [] { cache = server; });
  keep_doing(neighbours_gap, [] {
    const bool writes = percent(50);
    (writes ? writers_on_mount : readers_on_mount)++;
    finish_open(writes);
  });
  run_until(now() + kSecond, [] { return false; });
  check_server();
}

}  // namespace ahead::sim
