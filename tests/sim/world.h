// What both simulators stand on: one clock, one queue of events and one source of chance. A seed
// decides everything, and each seed runs in a process of its own.
#pragma once

#include <algorithm>
#include <functional>
#include <iterator>
#include <string>
#include <utility>

#include "base/log.h"
#include "fs/inode.h"

namespace ahead::sim {

// Defined by each simulator: sets the stage, runs the events and checks the outcome.
void simulate();

void begin(uint64_t seed, bool tracing);
// Sums up every choice and event so far.
uint64_t fingerprint();

uint64_t below(uint64_t limit);
inline bool percent(uint64_t chance) { return below(100) < chance; }
inline Time up_to(Time most) { return static_cast<Time>(below(most + 1)); }
// Mostly short, and now and then twenty times `usual`.
inline Time delay_of(Time usual) { return up_to(percent(5) ? 20 * usual : usual); }
auto& one_of(auto& items) { return *std::next(std::begin(items), below(std::size(items))); }
template <class T>
T one_of(std::initializer_list<T> items) {
  return items.begin()[below(items.size())];
}

using Event = std::function<void()>;

Time now();
void after(Time delay, Event event);
// Again and again, at gaps of up to `gap`.
void keep_doing(Time gap, Event event);
// False if `done` was still false at the deadline.
bool run_until(Time deadline, const std::function<bool()>& done);

// Delivers in the order sent.
class Channel {
 public:
  void send(Time delay, Event event);
  // What is sent next arrives no sooner.
  void stall_until(Time time) { free_at_ = std::max(free_at_, time); }
  Time free_at() const { return free_at_; }

 private:
  Time free_at_ = 0;
};

// Adds to a total over all seeds. `name` must be a literal.
void count(const char* name, uint64_t amount = 1);

// A folder for this seed alone, made on first use and removed when the seed ends.
std::string scratch_folder();
void remove_scratch_folder(pid_t seeds_process);

// While this is set, the job simulator's kernel gets every system call instead of the real one.
inline volatile char traps_system_calls = false;

// Lets the simulator's own code reach the real kernel.
class OnHost {
 public:
  OnHost() { traps_system_calls = false; }
  OnHost(const OnHost&) = delete;
  ~OnHost() { traps_system_calls = before_; }

 private:
  const char before_ = traps_system_calls;
};

bool tracing();
void write_trace(const std::string& line);
void trace(const auto&... pieces) {
  if (tracing()) write_trace(concat(pieces...));
}

[[noreturn]] void fail_with(const std::string& why);
void expect(bool holds, const auto&... otherwise) {
  if (!holds) fail_with(concat(otherwise...));
}

}  // namespace ahead::sim
