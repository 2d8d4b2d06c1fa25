#include "run/supervisor/claims.h"

#include "run/state/job.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

bool is_reminding = false;  // some process has yet to give up a grant

// False if it has yet to end.
bool end_claim(ClaimedFile& file) REQUIRES_JOB_LOCK {
  if (file.recall(nullptr, Access::read)) return is_reminding = true, false;
  // A program on the mount must find all that the job's processes may have seen in the pages.
  const bool has_changes = file.claim == Claim::sole && job().overlay.find(file.ino);
  if (has_changes && job().overlay.find(file.ino)->last_change > job().journal.last_boundary())
    job().journal.ask_to_close_batch(Journal::Urgency::urgent);
  file.let_go_down_to(has_changes ? Claim::sole : Claim::none);
  if (file.filled.count() > 0) file.drop_pages();
  return !has_changes;
}

}  // namespace

bool awaits_sealing(Position boundary) {
  if (!job().claimed.has_open_writes()) return false;
  const JobLock lock;
  bool awaits = false;
  for (ClaimedFile& file : job().claimed.all()) {
    if (file.first_open && file.first_open->at < boundary)
      awaits |= file.recall(nullptr, Access::own);
  }
  is_reminding |= awaits;
  return awaits;
}

bool claims_need_watching() { return is_reminding; }

void watch_claims() {
  is_reminding = false;
  if (!job().claimed.needs_supervisor) return;
  const JobLock lock;
  bool is_done = true;
  for (ClaimedFile& file : job().claimed.all()) {
    if (file.is_on_mount && file.claim != Claim::none) is_done &= end_claim(file);
    if (job().daemon.is_away) is_reminding |= file.recall(nullptr, Access::read);
  }
  job().claimed.needs_supervisor = !is_done || is_reminding;
}

void look_for_recalls() {
  if (job().claimed.empty()) return;
  const JobLock lock;
  for (ClaimedFile& file : job().claimed.all()) {
    if (lease_table().recalled.might_have(file.ino)) file.move_to_mount();
  }
}

void expire_claimed_pages(Time now) {
  static Time next = 0;
  if (job().claimed.empty() || now < next) return;
  next = now + kOpenFileRefreshSeconds * kSecond;
  look_for_recalls();  // a claim may have been taken just as the daemon's news came
  const JobLock lock;
  for (ClaimedFile& file : job().claimed.all()) {
    file.serial++;
    if (!file.first_open) file.recall(nullptr, Access::read);
  }
}

void suspend_claims() {
  if (!job().claimed.empty()) job().claimed.needs_supervisor = true;
}

}  // namespace ahead::run
