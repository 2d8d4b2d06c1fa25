#include "client/daemon/exit_table.h"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <vector>

#include "base/check.h"
#include "wire/local/exit_hold.h"

namespace ahead::client {

int ExitTable::memory_of_daemon() {
  static const int memory = [] {
    const int made = ::memfd_create("ahead-exits", MFD_CLOEXEC);
    AHEAD_CHECK(made >= 0 && ::ftruncate(made, sizeof(ExitTable)) == 0);
    return made;
  }();
  return memory;
}

ExitTable& ExitTable::map(int memory) {
  void* const mapped =
      ::mmap(nullptr, sizeof(ExitTable), PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  AHEAD_CHECK(mapped != MAP_FAILED);
  return *static_cast<ExitTable*>(mapped);
}

ExitTable& ExitTable::of_daemon() {
  static ExitTable& table = map(memory_of_daemon());
  return table;
}

Fd& ExitTable::exit_file() {
  static Fd file;
  return file;
}

std::shared_ptr<ExitTable::Sender> ExitTable::add_sender() {
  static auto& mutex = *new std::mutex;  // a client that is starting may outlive main()
  static auto& vacant = *new std::vector<uint64_t>;
  ExitTable& table = of_daemon();
  const std::lock_guard lock(mutex);
  AHEAD_CHECK(table.used < kSenders);
  if (vacant.empty()) vacant.push_back(table.used++);
  const uint64_t place = vacant.back();
  vacant.pop_back();
  std::random_device random;
  std::uniform_int_distribution<uint64_t> secrets(1, kForRequests / kSenders - 2);
  Sender& sender = table.senders[place];
  sender.quiet_at = Clock::time_point();
  sender.has_ended = sender.is_fenced = sender.is_detached = false;
  sender.ticket = secrets(random) * kSenders + place;
  return {&sender, [place](Sender* gone) {
            const std::lock_guard freeing(mutex);
            gone->ticket = 0;
            vacant.push_back(place);
          }};
}

ExitTable::Sender* ExitTable::find(uint64_t ticket) {
  Sender& sender = senders[ticket % kSenders];
  return ticket != 0 && ticket % kSenders < used && sender.ticket == ticket ? &sender : nullptr;
}

Clock::time_point ExitTable::all_quiet_at() const {
  Clock::time_point last;
  for (const Sender& sender : std::span(senders, used))
    last = std::max(last, sender.quiet_at.load());
  return last;
}

}  // namespace ahead::client
