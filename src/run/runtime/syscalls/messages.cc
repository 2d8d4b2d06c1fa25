#include "run/runtime/syscalls/messages.h"

#include <sys/msg.h>
#include <sys/sem.h>

#include "run/runtime/kernel/guessed_bytes.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/semaphores.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

using Kind = SystemVObject::Kind;

constexpr char kReason[] = "a System V message";
constexpr size_t kLargestOffer = 8 * kKiB;
// A receiver that sleeps looks again sooner than this.
constexpr Time kTimeToWake = 10 * kMillisecond;
// Giving up would cost the lock's holder its checkpoints, so a busy receiver gets longer.
constexpr Time kPatienceInSection = 250 * kMillisecond;
constexpr uint32_t kMostWastedOffers = 3;

bool exists(const SystemVObject& object) {
  msqid_ds queue;
  return object.kind == Kind::queue ? sys(SYS_msgctl, object.id, IPC_STAT, &queue) != -EINVAL
                                    : object.kind == Kind::semaphores &&
                                          sys(SYS_semctl, object.id, 0, GETVAL, 0) != -EINVAL;
}

void note_made(Kind kind, int id) {
  const JobLock lock;
  SystemV& all = job().system_v;
  for (SystemVObject& object : all.objects) {
    bool has_steps = false;
    for (const SystemVStep& step : all.steps) has_steps |= step.object == &object;
    if (has_steps || exists(object)) continue;
    object.kind = kind, object.id = id, object.is_left_to_kernel = false;
    object.wasted_offers = 0, object.last_caller = 0;
    object.uses[0] = object.uses[1] = {};
    return;
  }
}

// Whether the kernel's queue is empty, and would take and give a message of that size.
bool is_clear(SystemVObject& queue, size_t size) REQUIRES_JOB_LOCK {
  msqid_ds status;
  if (queue.is_left_to_kernel || sys(SYS_msgctl, queue.id, IPC_STAT, &status) < 0) return false;
  queue.is_left_to_kernel = !may_use_fully(status.msg_perm) || is_outsider(status.msg_lspid, queue);
  return !queue.is_left_to_kernel && status.msg_qnum == 0 && size <= status.msg_qbytes;
}

bool is_small_enough(size_t size) {
  msginfo limits;
  return size <= kLargestOffer && sys(SYS_msgctl, 0, IPC_INFO, &limits) >= 0 &&
         size <= static_cast<size_t>(limits.msgmax);
}

bool has_waiting_receiver(const SystemVObject& queue) {
  return read_clock() - queue.receiver_slept_at < kTimeToWake;
}

// What the process's LastHearer is if that one hears from it now.
LastHearer heard_by(pid_t hearer) {
  return {hearer, actor().horizon, job().journal.last_rollback, thread().guesses};
}

long make_offer(int id, std::span<const char> message, SystemVStep*& offer) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    SystemVObject* queue = job().system_v.find(Kind::queue, id);
    if (!queue) return kUseMount;
    // A section had better wait for the job's own messages to be received than become real.
    const bool is_worth_it = is_clear(*queue, message.size() - sizeof(long)) &&
                             (!is_committed() || has_waiting_receiver(*queue));
    if (queue->is_left_to_kernel || (!is_worth_it && !program().section.id)) return kUseMount;
    offer = &job().system_v.begin_step(actor(), *queue, message.size());
    offer->section = program().section.id;
    offer->sender_has_talked = program().section.has_talked;
    memcpy(offer->message(), message.data(), message.size());
    queue->changes.notify();
    return 0;
  });
}

// 0 once it has been taken, and for good if that is asked for. kUseMount if it has been withdrawn.
// The offer stands through a rollback to a checkpoint that is later, so this cannot start over.
long await_taker(SystemVStep& offer, bool for_good) {
  return retry_on_restart([&] {
    const Time start = read_clock();
    return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      SystemVObject& queue = *offer.object;
      if (offer.state == SystemVStep::kUndone) return kUseMount;
      if (offer.state == SystemVStep::kTaken) {
        const bool may_be_undone =
            !offer.is_taken_for_good && offer.description->moved.at() > job().journal.confirmed;
        return may_be_undone && for_good ? need_progress(kReason) : 0;
      }
      const SystemVStep* section = job().system_v.find_step(offer.section);
      const Time waited = read_clock() - start;
      const Time patience = section ? kPatienceInSection : kTimeToWake;
      const bool is_in_vain = offer.needs_kernel || (section && section->needs_kernel) ||
                              (is_committed() && waited > patience);
      if (is_in_vain && ++queue.wasted_offers == kMostWastedOffers) queue.is_left_to_kernel = true;
      if (is_in_vain ||
          (!is_clear(queue, offer.text_size()) && (!section || queue.is_left_to_kernel)))
        return offer.description->edit(actor(), offer.state, SystemVStep::kUndone), kUseMount;
      if (waited > kTimeToWake) job().journal.ask_to_close_batch(Journal::Urgency::urgent);
      need_progress(kReason, queue.changes);
      thread().need.is_brief = true;
      return kAgain;
    });
  });
}

void end_offer(SystemVStep& offer) {
  const JobLock lock;
  offer.description->release(actor(), process());
}

long send_in_job(const SyscallArgs& call) {
  const auto id = static_cast<int>(call.arguments[0]);
  const auto size = static_cast<size_t>(call.arguments[2]);
  if (const JobLock lock; !job().system_v.find(Kind::queue, id)) return kUseMount;
  if (program().borrows_memory || !is_small_enough(size)) return kUseMount;
  AHEAD_PASS(settle_request());
  // The offer is taken only if no outsider's message has come first.
  AHEAD_PASS(order_look_for_news() ?: await_verdict());
  const std::span<char> message = scratch<char>(sizeof(long) + size);
  if (take_bytes(message.data(), reinterpret_cast<const char*>(call.arguments[1]), message.size()) <
          0 ||
      *reinterpret_cast<const long*>(message.data()) < 1)
    return kUseMount;
  SystemVStep* offer;
  AHEAD_PASS(make_offer(id, message, offer));
  LastHearer hearer = heard_by(0);
  ElidedSection& section = program().section;
  if (await_taker(*offer, !section.is_holder) < 0) return end_offer(*offer), kUseMount;
  hearer.pid = offer->taker;
  program().last_hearer = hearer;
  section.has_talked |= section.id != 0;
  if (section.is_holder) return section.request = offer->description->opened_at, 0;
  return end_offer(*offer), 0;
}

// Makes that call, which sends if `which` is 0 and otherwise receives.
long use_real_queue(const SyscallArgs& call, int which,
                    long (*make)(const SyscallArgs&) = call_outside) {
  const auto on_queue = [&](auto note) {
    const JobLock lock;
    SystemVObject* queue =
        job().system_v.find_any(Kind::queue, static_cast<int>(call.arguments[0]));
    if (queue) note(*queue), queue->changes.notify();
  };
  if (which == 0) on_queue([](SystemVObject& queue) { queue.last_caller = program().real_pid; });
  const long result = make(call);
  if (result >= 0)
    on_queue([&](SystemVObject& queue) REQUIRES_JOB_LOCK { note_real_use(queue, which); });
  return result;
}

// The arguments of msgrcv.
struct Reception {
  bool matches(long type) const {
    if (wanted <= 0) return wanted == 0 || -type >= wanted;
    return (type == wanted) != ((flags & MSG_EXCEPT) != 0);
  }
  long deliver(SystemVStep& offer) const {
    const size_t size = std::min(offer.text_size(), room);
    if (size < offer.text_size() && !(flags & MSG_NOERROR)) return -E2BIG;
    return give_bytes(buffer, offer.message(), sizeof(long) + size) ?: static_cast<long>(size);
  }

  int id;
  char* buffer;
  size_t room;
  long wanted;
  int flags;
};

// Whether the holder's request needs the kernel, since a rollback has left it untaken for long.
bool is_request_in_vain(Time waiting_since) REQUIRES_JOB_LOCK {
  const SystemVStep* request = job().system_v.find_step(program().section.request);
  return request && request->state == SystemVStep::kBegun &&
         (request->needs_kernel || request->object->is_left_to_kernel ||
          (is_committed() && read_clock() - waiting_since > kPatienceInSection));
}

// What taking an offer changes in the receiver's own memory.
struct Heard {
  ElidedSection section;
  LastHearer hearer;
};

long take(SystemVStep& offer, const Reception& reception, Heard& heard) REQUIRES_JOB_LOCK {
  Process& me = actor();
  const bool is_for_good = !me.speculative() || (!program().is_threaded() &&
                                                 program().last_hearer == heard_by(offer.maker));
  if (!offer.description->moved.observe(me)) return need_checkpoint();
  AHEAD_PASS(join_section_of(offer, heard.section));
  const long size = reception.deliver(offer);
  if (size < 0) return kUseMount;
  offer.taker = me.pid, offer.is_taken_for_good = is_for_good;
  offer.used_at = read_clock(CLOCK_REALTIME);
  offer.description->edit(me, offer.state, SystemVStep::kTaken);
  me.expire_checkpoint();  // or a later guess could undo this
  heard.hearer = heard_by(is_for_good ? offer.maker : 0);
  // We now go back whenever the taking of our request is undone.
  SystemVStep* request = job().system_v.find_step(heard.section.request);
  if (request && request->state == SystemVStep::kTaken && request->taker == offer.maker &&
      request->description->moved.at() < offer.description->opened_at)
    request->description->release(me, process()), heard.section.request = 0;
  return size;
}

long take_offer(const Reception& reception, Time start, Heard& heard) REQUIRES_JOB_LOCK {
  SystemVObject* queue = job().system_v.find(Kind::queue, reception.id);
  if (!queue || !is_clear(*queue, 0) || is_section_wanted_in_kernel() || is_request_in_vain(start))
    return kUseMount;
  for (SystemVStep& offer : job().system_v.steps) {
    if (offer.object != queue || !offer.is_open() || offer.state != SystemVStep::kBegun ||
        offer.needs_kernel || !reception.matches(offer.type()))
      continue;
    const long size = take(offer, reception, heard);
    if (size != kAgain) queue->changes.notify();
    if (size != kUseMount) return size;
    offer.needs_kernel = true;
  }
  if (reception.flags & IPC_NOWAIT) return kUseMount;
  queue->receiver_slept_at = read_clock();
  return need_event_or_pause(queue->changes);
}

}  // namespace

long sys_get_ipc_object(const SyscallArgs& call) {
  const size_t last = call.number == SYS_msgget ? 1 : 2;
  const long flags = call.arguments[last];
  if (static_cast<key_t>(call.arguments[0]) != IPC_PRIVATE &&
      (flags & (IPC_CREAT | IPC_EXCL)) != (IPC_CREAT | IPC_EXCL)) {
    SyscallArgs look = call;
    look.arguments[last] &= ~IPC_CREAT;
    AHEAD_PASS(order_look_for_news());
    if (const long found = call_now(look); found != -ENOENT || !(flags & IPC_CREAT)) return found;
  }
  const long id = pass(call, "", "making a System V object");
  if (id >= 0 && call.number != SYS_shmget)
    note_made(call.number == SYS_msgget ? Kind::queue : Kind::semaphores, static_cast<int>(id));
  return id;
}

long sys_msgsnd(const SyscallArgs& call) {
  if (const long sent = send_in_job(call); sent != kUseMount) return sent;
  AHEAD_PASS(leave_section());
  AHEAD_PASS(wait_until_committed(kReason));
  return use_real_queue(call, 0);
}

long settle_request() {
  SystemVStep* request;
  if (const JobLock lock; !(request = job().system_v.find_step(program().section.request)))
    return 0;
  AHEAD_PASS(await_taker(*request, true));
  end_offer(*request);
  return program().section.request = 0;
}

void send_request_by_kernel(Position id) {
  SystemVStep* request;
  if (const JobLock lock; !(request = job().system_v.find_step(id))) return;
  const SyscallArgs call = syscall_args(SYS_msgsnd, request->object->id, request->message(),
                                        request->text_size(), IPC_NOWAIT);
  // Its msgsnd has returned long ago, so a signal must wait. It fails only if the queue has gone.
  constexpr timespec kPause = to_span(kMillisecond);
  while (use_real_queue(call, 0, call_now) == -EAGAIN) sys(SYS_nanosleep, &kPause, 0);
  end_offer(*request);
}

long sys_msgctl(const SyscallArgs& call) {
  const int command = static_cast<int>(call.arguments[1]);
  auto* status = reinterpret_cast<msqid_ds*>(call.arguments[2]);
  Position last_step = 0;
  if (const JobLock lock; const SystemVStep* step = job().system_v.steps.last())
    last_step = step->description->last_use;
  AHEAD_PASS(wait_until_committed(kReason, last_step));
  const long result = call_outside(call);
  if (result < 0 || (command != IPC_STAT && command != MSG_STAT && command != MSG_STAT_ANY))
    return result;
  const auto id = static_cast<int>(command == IPC_STAT ? call.arguments[0] : result);
  msqid_ds shown;
  AHEAD_PASS(take_bytes(&shown, status, sizeof shown));
  show_last_use(Kind::queue, id, 0, shown.msg_lspid, shown.msg_stime);
  show_last_use(Kind::queue, id, 1, shown.msg_lrpid, shown.msg_rtime);
  return give(status, shown) ?: result;
}

long sys_msgrcv(const SyscallArgs& call) {
  const long* a = call.arguments;
  const Reception reception{static_cast<int>(a[0]), reinterpret_cast<char*>(a[1]),
                            static_cast<size_t>(a[2]), a[3], static_cast<int>(a[4])};
  if (a[2] >= 0 && !(reception.flags & ~(IPC_NOWAIT | MSG_NOERROR | MSG_EXCEPT)) &&
      !program().borrows_memory) {
    Heard heard;
    const Time start = read_clock();
    const auto receive = [&] {
      return with_job_lock([&]() REQUIRES_JOB_LOCK { return take_offer(reception, start, heard); });
    };
    const long got =
        fill_buffer({reception.buffer, sizeof(long) + reception.room}, receive, sizeof(long));
    if (got >= 0) AHEAD_PASS(await_verdict());
    if (got >= 0) program().section = heard.section, program().last_hearer = heard.hearer;
    if (got != kUseMount) return got;
  }
  const bool has_slept = thread().has_blocked;
  AHEAD_PASS(leave_section());
  AHEAD_PASS(wait_until_committed(kReason));
  SyscallArgs look = call;
  look.arguments[4] |= IPC_NOWAIT;
  const long got = use_real_queue(look, 1);
  if (got == -EINVAL && has_slept) return -EIDRM;
  if (got != -ENOMSG || reception.flags & IPC_NOWAIT) return got;
  if (const JobLock lock; SystemVObject* queue = job().system_v.find(Kind::queue, reception.id)) {
    if (!program().borrows_memory && is_clear(*queue, 0)) return kRestart;
    queue->is_left_to_kernel = true;  // it has messages of other types
  }
  return use_real_queue(call, 1);
}

}  // namespace ahead::run
