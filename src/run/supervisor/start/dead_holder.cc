#include "run/supervisor/start/dead_holder.h"

#include <vector>

#include "run/state/job.h"

namespace ahead::run {
namespace {

struct Serials {
  uint64_t after, last;
};
std::vector<Serials> deliveries_taken_back;  // guarded by the job's lock

bool lies_in(const void* place, const auto&... parts) {
  return ((place >= &parts && place < &parts + 1) || ...);
}

// What others may have read or written without the lock since. A counter that went back would come
// to the same number twice, and whoever had seen the first would miss the second change. None of
// this does harm by having changed without cause.
bool stays(const void* place) {
  const Job& all = job();
  if (lies_in(place, all.local.name_changer)) return false;
  return lies_in(place, all.settings, all.failure, all.has_exit_holds, all.locks_taken,
                 all.real_pipes, all.handed_over_files, all.has_guessed_foreground,
                 all.has_changed_signalfd, all.has_run_out_of_signals, all.questions,
                 all.untracked_state_tags, all.unseen_writes, all.lost_stores, all.statistics.waits,
                 all.leases_paused_until, all.has_output_on_share, all.patched_code, all.contended,
                 all.overlay.counts(), all.local, all.looks.last_look, all.mounts);
}

}  // namespace

bool take_back_unfinished_section() {
  Job& all = job();
  const Position tail = all.journal.tail();
  const uint64_t deliveries = all.deliveries;
  const Ino announced = all.overlay.last_announced;
  const Ino claimed = all.claimed.last_claimed;
  if (!all.stores.put_back(stays)) return false;
  all.claimed.note_dead_holder(claimed);
  if (announced != Ino::none) all.overlay.withdraw_unused_announcement(announced);
  if (deliveries != all.deliveries) deliveries_taken_back.push_back({all.deliveries, deliveries});
  all.deliveries = deliveries;
  // Somebody may have seen one of its positions, and be waiting for that to be released.
  if (all.journal.tail() < tail) all.journal.ask_to_close_batch(Journal::Urgency::due);
  while (all.journal.tail() < tail) all.journal.tick();
  all.local.folders_changed++;  // it may have noted a new mount, and no more
  // A process may have taken its reminder meanwhile. One that is reminded twice does not mind.
  all.processes.for_each([](Process& process) { process.reminded = false; });
  return true;
}

bool was_taken_back(const Delivery& delivery) {
  return std::ranges::any_of(deliveries_taken_back, [&](Serials serials) {
    return delivery.serial > serials.after && delivery.serial <= serials.last;
  });
}

}  // namespace ahead::run
