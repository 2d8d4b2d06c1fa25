#include "run/state/description.h"

#include <fcntl.h>

#include <bit>

#include "run/state/job.h"

namespace ahead::run {
namespace {

template <class R>
R& record_use(Description& description, Process& actor) REQUIRES_JOB_LOCK {
  R& record = job().journal.append<R>(&actor);
  record.description = &description;
  description.last_use = record.at;
  actor.note_effect(record);
  return record;
}

void announce_close(Pipe& pipe) REQUIRES_JOB_LOCK {
  pipe.announce();
  if (pipe.partner) pipe.partner->announce();
}

// What cannot be freed until its closing has been released. The heap gives out powers of two.
uint32_t bytes_kept_for(const Description& description) {
  uint64_t bytes = std::bit_ceil(sizeof description);
  if (const Pipe* pipe = description.pipe) {
    bytes += std::bit_ceil(sizeof(Pipe)) + std::bit_ceil(sizeof(Piece));
    if (pipe->socket) bytes += std::bit_ceil(sizeof(Socket));
  }
  if (const Region* region = description.region)
    bytes += std::bit_ceil(sizeof(Region)) + region->length;
  return std::min(bytes, 2 * kMaxJournalBytes);
}

// Whether an outsider who came to look for its close would first wait for that.
bool is_out_of_sight(const Description& description) REQUIRES_JOB_LOCK {
  const LocalDisk& local = job().local;
  return description.guarded_file != FileId{} && local.keeps_outsiders_from_temp() &&
         !local.has_lost_privacy && job().processes.outside == 0 &&
         !local.exposures.is_exposed(description.guarded_file, 0);
}

}  // namespace

Description& Description::open(Process& actor, Process& holder, State state) {
  Description& description = job().heap.make<Description>();
  description.state = state;
  description.opened_at = description.hold(actor, holder).at;
  return description;
}

void Description::join(Process& holder) { hold(holder, holder); }

bool Description::is_held_by(const Process& process) const {
  for (const Hold& hold : process.holds) {
    if (hold.description == this) return true;
  }
  return false;
}

Record& Description::hold(Process& actor, Process& holder) {
  Holding& record = record_use<Holding>(*this, actor);
  record.holder = &holder;
  add_holder(holder);
  return record;
}

Record& Description::edit(Process& actor, uint64_t& setting, uint64_t value) {
  Edit& record = record_use<Edit>(*this, actor);
  record.setting = &setting;
  record.before = std::exchange(setting, value);
  moved.supersede(record);
  return record;
}

void Description::release(Process& actor, Process& holder) {
  Release& record = record_use<Release>(*this, actor);
  record.holder = &holder;
  if (role == Role::mount_writers) {
    // Its holders learn nothing of each other. But a script that closes its file and then asks for
    // a remount must find the real file closed.
    remove_holder(holder);
    if (holders == 0) actor.horizon = record.at;
    return;
  }
  was_held_jointly |= released.maker() != nullptr;
  released.affect(record);
  remove_holder(holder);
  if (holders > 0) return;
  job().journal.charge(record, bytes_kept_for(*this));
  if (pipe && pipe->kind == Pipe::Kind::listener) pipe->give_up_queue();
  const bool is_unseen = pipe && pipe->is_connection() && pipe->close_connection();
  // The kernel keeps it open for as long as any checkpoint of any earlier holder has it.
  if (has_kernel_lock || (has_outside_peer && !is_unseen)) record_visible_close(actor);
  const bool owns_local_locks = locked != Ino::none && LocalInos::is_local(locked);
  if (is_deferred || is_kernel_file || frozen_after || is_lent || owns_local_locks) {
    const Mutation unlock{.verb = Verb::lock, .ino = locked, .mode = F_UNLCK, .owner = opened_at};
    // Who sees a later change to the share must find the lock free.
    const bool is_seen =
        has_public_lock && (!owns_local_locks || job().local_locks.holds_any(locked, opened_at));
    const Position last_seen_step = actor.antecedents.change;
    closing = &append_local_change(actor, Output::Action::close_local,
                                   owns_local_locks ? unlock : Mutation{},
                                   is_seen ? Risk::unguarded : Risk::none);
    if (is_out_of_sight(*this)) actor.antecedents.change = last_seen_step;
    closing->is_unseen = is_out_of_sight(*this) && !is_seen;
    closing->opened = this;
    last_use = closing->at;
    if (owns_local_locks) job().local_locks.add(*closing);
  }
  for (const bool is_flock : {false, true}) {
    if (!locks[is_flock].taken) continue;
    // The lock has protected what every earlier holder did to local files, not only the last.
    released.inform(actor);
    // A process that ends releases all its files at once, which may be too much for one batch.
    if (job().journal.cost.is_full()) job().journal.close_batch();
    locks[is_flock].unlock = &record_change(actor,
                                            {.verb = Verb::lock,
                                             .flags = is_flock ? Mutation::kFlock : 0u,
                                             .ino = locked,
                                             .mode = F_UNLCK,
                                             .owner = opened_at},
                                            {});
  }
}

void Description::move(Process& actor, State to) {
  AHEAD_CHECK(holders > 0);
  Move& record = record_use<Move>(*this, actor);
  record.before = state;
  if (to.flags != state.flags) flagged.affect(record);
  record.after = state = to;
  moved.supersede(record);
}

void Description::count_kernel_fd() {
  if (!std::exchange(is_counted, true)) job().supervisor_files.add(1);
}

Hold& Description::add_holder(Process& holder) {
  Hold& hold = job().heap.make<Hold>();
  hold.description = this;
  holder.holds.push(hold);
  holders++;
  // A release has been undone, so the description was not closed after all.
  AHEAD_CHECK(!closing || !closing->is_made);
  if (closing) std::exchange(closing, nullptr)->undone = true;
  for (auto& [taken, unlock] : locks) {
    AHEAD_CHECK(!unlock || !unlock->is_saved);
    if (unlock) unlock->undone = true, job().locks.forget_owner(opened_at);
    unlock = nullptr;
  }
  return hold;
}

void Description::end_write(const Process& holder) {
  if (writer != holder.pid) return;
  writer = 0;
  if (std::exchange(writer_is_awaited, false)) job().journal.progress.notify();
}

void Description::remove_holder(Process& holder) {
  end_write(holder);  // it may have been killed in the middle of one
  Hold* hold = holder.holds.first();
  while (hold && hold->description != this) hold = hold->link.next;
  AHEAD_CHECK(hold && holders > 0);
  holder.holds.remove(*hold);
  job().heap.destroy(*hold);
  if (--holders > 0) return;
  if (pipe) announce_close(*pipe);
  if (!listed) job().unheld.push(*this);
  listed = true;
}

void sweep_descriptions() {
  for (Description& description : job().unheld) {
    if (description.frozen_after || description.is_queued ||
        (description.holders == 0 && job().mount_writers.lists(description)) ||
        (description.holders == 0 && description.last_use > job().journal.released))
      continue;
    // The bytes of a connection that nobody has accepted yet would go with it.
    if (const Pipe* pipe = description.pipe;
        pipe && pipe->is_connection() && pipe->nature == Pipe::Nature::turning_real)
      continue;
    job().unheld.remove(description);
    description.listed = false;
    if (description.holders > 0) continue;
    if (description.pipe && description.kernel_fd >= 0)
      sys(SYS_close, description.kernel_fd.load());
    if (description.pipe) description.pipe->forget(description);
    if (description.mapped != Ino::none) {
      job().lost_stores.hear();
      job().overlay.unmap(description.mapped);
    }
    if (description.system_v) job().system_v.destroy(*description.system_v);
    if (description.region) job().regions.end(*description.region);
    // It was lent for a lock that has been undone, or its last holder was killed in a hand-over.
    if ((description.is_lent || description.is_kernel_file) && description.kernel_fd >= 0)
      sys(SYS_close, description.kernel_fd.load());
    job().supervisor_files.remove(description.is_counted);
    job().heap.destroy(description);
  }
}

}  // namespace ahead::run
