#include "run/supervisor/undo/invariants.h"

#include <unordered_map>
#include <unordered_set>

namespace ahead::run {
namespace {

using State = Process::State;
using ProcessSet = std::unordered_set<const Process*>;

// A newborn is in no table until it has a pid, but its parent has it.
ProcessSet all_processes() REQUIRES_JOB_LOCK {
  ProcessSet all;
  job().processes.for_each([&](const Process& process) {
    all.insert(&process);
    for (const Process& child : process.children) all.insert(&child);
  });
  return all;
}

void check_journal(const ProcessSet& processes) REQUIRES_JOB_LOCK {
  const Journal& journal = job().journal;
  AHEAD_CHECK(journal.released <= journal.confirmed);
  AHEAD_CHECK(journal.confirmed <= journal.last_boundary());
  uint64_t bytes = 0;
  Position last = 0;
  for (Record* record = &journal.oldest(); record; record = record->next) {
    AHEAD_CHECK(record->at > last && record->at <= journal.tail());
    last = record->at;
    bytes += record->cost;
    if (!record->process || record->at <= journal.released) continue;
    AHEAD_CHECK(processes.contains(record->process));
    AHEAD_CHECK(record->at <= record->process->last_record);
    const Change* change = record->as<Change>();
    if (!change || change->undone || change->is_saved) continue;
    for (const Touch& touch : std::span(change->plan.touches, change->plan.touch_count))
      AHEAD_CHECK(job().overlay.find(touch.ino));
  }
  AHEAD_CHECK(bytes == journal.bytes());
}

void check_children(const Process& parent, const List<Process>& children, State state) {
  for (const Process& child : children)
    AHEAD_CHECK(child.parent == &parent && child.state == state);
}

void check_processes(const ProcessSet& processes) REQUIRES_JOB_LOCK {
  AHEAD_CHECK(processes.size() == job().processes.count());
  uint32_t spawning = 0;
  for (const Process* process : processes) {
    AHEAD_CHECK(!process->parent || processes.contains(process->parent));
    check_children(*process, process->children, State::running);
    check_children(*process, process->zombies, State::exited);
    check_children(*process, process->former_children, State::reaped);
    if (process->state == State::running) {
      AHEAD_CHECK(process->real_pid != 0 || process->being_born);
    } else {
      AHEAD_CHECK(process->real_pid == 0 && !process->spawning);
      AHEAD_CHECK(process->holds.empty());
    }
    if (process->pid && process->real_pid)
      AHEAD_CHECK(job().processes.find_real(process->real_pid) == process);
    spawning += process->spawning;
  }
  AHEAD_CHECK(spawning == job().processes.spawning);
  for (const Poller& poller : job().pollers)
    AHEAD_CHECK(processes.contains(poller.process) && poller.process->state == State::running);
}

void check_checkpoints(const ProcessSet& processes) REQUIRES_JOB_LOCK {
  std::unordered_set<const Checkpoint*> unclaimed;
  std::unordered_map<const Zygote*, uint32_t> users;
  uint64_t bytes = 0;
  for (const Checkpoint& checkpoint : job().checkpoints) {
    unclaimed.insert(&checkpoint);
    users[checkpoint.zygote]++;
    bytes += checkpoint.cost;
  }
  job().zygotes.for_each([&](const Zygote& zygote) {
    AHEAD_CHECK(zygote.users == users[&zygote]);
    bytes += zygote.cost;
  });
  AHEAD_CHECK(bytes == job().checkpoint_bytes);
  for (const Process* process : processes) {
    for (const Checkpoint* own = process->checkpoint; own; own = own->earlier) {
      AHEAD_CHECK(own->process == process && unclaimed.erase(own) == 1);
      AHEAD_CHECK(!own->earlier || own->earlier->at < own->at);
    }
  }
  AHEAD_CHECK(unclaimed.empty());
}

void check_descriptions(const ProcessSet& processes) REQUIRES_JOB_LOCK {
  std::unordered_map<const Description*, uint32_t> holders;
  for (const Process* process : processes) {
    for (const Hold& hold : process->holds) holders[hold.description]++;
  }
  for (const auto& [description, count] : holders) {
    // Whoever started the job counts as one more holder of what it passed on.
    AHEAD_CHECK(description->holders == count || description->holders == count + 1);
    if (description->pipe) description->pipe->check_invariants();
  }
  for (const Description& description : job().unheld) AHEAD_CHECK(description.listed);
}

}  // namespace

void check_invariants() {
  const ProcessSet processes = all_processes();
  check_journal(processes);
  check_processes(processes);
  check_checkpoints(processes);
  check_descriptions(processes);
}

void check_no_dependent_survives(std::span<Record* const> cancelled) {
  std::unordered_map<Key, Position> spoiled_since;
  ProcessSet unborn;
  for (Record* record : cancelled) {
    const auto spoil = [&](Key key) {
      Position& since = spoiled_since.try_emplace(key, record->at).first->second;
      since = std::min(since, record->at);
    };
    for (const Key key : record->affects) {
      if (key) spoil(key);
    }
    if (auto* change = record->as<Change>())
      for_each_changed_fact(change->mutation, change->plan, spoil);
    if (const Birth* birth = record->as<Birth>()) unborn.insert(birth->child);
  }
  const auto is_spoiled = [&](Key key, Position at) {
    return spoiled_since.contains(key) && spoiled_since.at(key) <= at;
  };
  for (Record* record = &job().journal.oldest(); record; record = record->next) {
    if (record->undone || record->at <= job().journal.confirmed) continue;
    if (auto* guesses = record->as<Guesses>()) {
      guesses->for_each([&](BufferedGuess& guess) {
        if (guess.undone()) return;
        AHEAD_CHECK(!unborn.contains(record->process));
        AHEAD_CHECK(!guess.from_overlay || !is_spoiled(key_of(guess.guess()), guess.after));
      });
      continue;
    }
    AHEAD_CHECK(!unborn.contains(record->process));
    if (const Edge* edge = record->as<Edge>()) AHEAD_CHECK(!is_spoiled(edge->key, edge->at));
  }
}

}  // namespace ahead::run
