#include "run/runtime/syscalls/messages.h"

#include <sys/msg.h>
#include <sys/sem.h>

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

long make_offer(int id, long type, std::span<const char> text, SystemVStep*& offer) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    SystemVObject* queue = job().system_v.find(Kind::queue, id);
    if (!queue || !is_clear(*queue, text.size()) ||
        (is_committed() && !program().section.id && !has_waiting_receiver(*queue)))
      return kUseMount;
    offer = &job().system_v.begin_step(actor(), *queue, text.size());
    offer->type = type;
    offer->section = program().section.id;
    offer->sender_has_talked = program().section.has_talked;
    memcpy(offer->text(), text.data(), text.size());
    queue->changes.notify();
    return 0;
  });
}

// A rollback may bring the sender back into this wait, so the call must not start over.
long await_taker(SystemVStep& offer) {
  return retry_on_restart([&] {
    const Time start = read_clock();
    return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      SystemVObject& queue = *offer.object;
      const bool is_taken = offer.state == SystemVStep::kTaken;
      if (is_taken && !offer.description->moved.observe(actor())) return need_checkpoint();
      const SystemVStep* section = job().system_v.find_step(offer.section);
      const Time waited = read_clock() - start;
      const Time patience = section ? kPatienceInSection : kTimeToWake;
      const bool is_in_vain = offer.needs_kernel || (section && section->needs_kernel) ||
                              (is_committed() && waited > patience);
      if (is_taken || is_in_vain || !is_clear(queue, offer.size)) {
        if (!is_taken && is_in_vain && ++queue.wasted_offers == kMostWastedOffers)
          queue.is_left_to_kernel = true;
        offer.description->release(actor(), process());
        return is_taken ? 0 : kUseMount;
      }
      if (waited > kTimeToWake) job().journal.ask_to_close_batch(Journal::Urgency::urgent);
      need_progress(kReason, queue.changes);
      thread().need.is_brief = true;
      return kAgain;
    });
  });
}

long send_in_job(const SyscallArgs& call) {
  const auto id = static_cast<int>(call.arguments[0]);
  const auto* message = reinterpret_cast<const char*>(call.arguments[1]);
  const auto size = static_cast<size_t>(call.arguments[2]);
  if (const JobLock lock; !job().system_v.find(Kind::queue, id)) return kUseMount;
  if (program().borrows_memory || !is_small_enough(size)) return kUseMount;
  // The offer is taken only if no outsider's message has come first.
  AHEAD_PASS(order_look_for_news() ?: await_verdict());
  long type;
  const std::span<char> text = scratch<char>(size);
  if (take_bytes(&type, message, sizeof type) < 0 || type < 1 ||
      take_bytes(text.data(), message + sizeof type, size) < 0)
    return kUseMount;
  SystemVStep* offer;
  AHEAD_PASS(make_offer(id, type, text, offer));
  AHEAD_PASS(await_taker(*offer));
  program().section.has_talked |= program().section.id != 0;
  return 0;
}

// The arguments of msgrcv.
struct Reception {
  bool matches(long type) const {
    if (wanted <= 0) return wanted == 0 || -type >= wanted;
    return (type == wanted) != ((flags & MSG_EXCEPT) != 0);
  }
  long deliver(SystemVStep& offer) const {
    const size_t size = std::min(offer.size, room);
    if (size < offer.size && !(flags & MSG_NOERROR)) return -E2BIG;
    return give_bytes(buffer, &offer.type, sizeof offer.type)
               ?: give_bytes(buffer + sizeof offer.type, offer.text(), size)
                      ?: static_cast<long>(size);
  }

  int id;
  char* buffer;
  size_t room;
  long wanted;
  int flags;
};

long take_offer(const Reception& reception, ElidedSection& section) REQUIRES_JOB_LOCK {
  SystemVObject* queue = job().system_v.find(Kind::queue, reception.id);
  if (!queue || !is_clear(*queue, 0) || is_section_wanted_in_kernel()) return kUseMount;
  for (SystemVStep& offer : job().system_v.steps) {
    if (offer.object != queue || !offer.is_open() || offer.state != SystemVStep::kBegun ||
        offer.needs_kernel || !reception.matches(offer.type))
      continue;
    if (!offer.description->moved.observe(actor())) return need_checkpoint();
    const long joined = join_section_of(offer, section);
    if (joined == kAgain) return joined;
    const long size = joined ?: reception.deliver(offer);
    queue->changes.notify();
    offer.needs_kernel = size < 0;
    if (size >= 0) return offer.description->edit(actor(), offer.state, SystemVStep::kTaken), size;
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
  const auto tell = [&] {
    const JobLock lock;
    SystemVObject* queue = job().system_v.find(Kind::queue, static_cast<int>(call.arguments[0]));
    if (queue) queue->last_caller = program().real_pid, queue->changes.notify();
  };
  tell();
  const long result = call_outside(call);
  return tell(), result;
}

long sys_msgrcv(const SyscallArgs& call) {
  const long* a = call.arguments;
  const Reception reception{static_cast<int>(a[0]), reinterpret_cast<char*>(a[1]),
                            static_cast<size_t>(a[2]), a[3], static_cast<int>(a[4])};
  if (a[2] >= 0 && !(reception.flags & ~(IPC_NOWAIT | MSG_NOERROR | MSG_EXCEPT)) &&
      !program().borrows_memory) {
    ElidedSection section;
    const long got =
        with_job_lock([&]() REQUIRES_JOB_LOCK { return take_offer(reception, section); });
    if (got >= 0) return await_verdict() ?: (program().section = section, got);
    if (got != kUseMount) return got;
  }
  const bool has_slept = thread().has_blocked;
  AHEAD_PASS(leave_section());
  AHEAD_PASS(wait_until_committed(kReason));
  SyscallArgs look = call;
  look.arguments[4] |= IPC_NOWAIT;
  const long got = call_outside(look);
  if (got == -EINVAL && has_slept) return -EIDRM;
  if (got != -ENOMSG || reception.flags & IPC_NOWAIT) return got;
  if (const JobLock lock; SystemVObject* queue = job().system_v.find(Kind::queue, reception.id)) {
    if (!program().borrows_memory && is_clear(*queue, 0)) return kRestart;
    queue->is_left_to_kernel = true;  // it has messages of other types
  }
  return call_outside(call);
}

}  // namespace ahead::run
