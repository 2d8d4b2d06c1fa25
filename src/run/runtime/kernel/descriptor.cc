#include "run/runtime/kernel/descriptor.h"

#include <sys/socket.h>

#include "run/runtime/kernel/program.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

void update_dup_group(Descriptor& what) {
  if (what.dup_group == 0) return;
  int count = 0;
  for (Descriptor& duplicate : std::span(program().descriptors, program().descriptor_end)) {
    if (duplicate.dup_group == what.dup_group)
      duplicate.own = what.own, duplicate.shared = what.shared, count++;
  }
  if (count == 1) what.dup_group = 0;
}

// One that has been killed holds nothing up.
bool is_another_living_process(pid_t pid) REQUIRES_JOB_LOCK {
  if (pid == 0 || pid == process().pid) return false;
  const Process* other = job().processes.find(pid);
  return other && other->state == Process::State::running;
}

// So that the supervisor can close its copies: see supervisor/output/channels.h.
void note_adopted_ends(std::span<const Descriptor> descriptors) {
  const JobLock lock;
  const Position now = job().journal.tail();
  for (Hold& hold : process().holds) {
    const Description& end = *hold.description;
    if (hold.adopted_at || !end.pipe || end.pipe->nature != Pipe::Nature::real || end.kernel_fd < 0)
      continue;
    const auto stands_in = [&](const Descriptor& one) {
      return one.shared == &end && one.kind == Descriptor::Kind::pipe;
    };
    if (std::ranges::none_of(descriptors, stands_in)) hold.adopted_at = now;
  }
}

}  // namespace

Descriptor& descriptor(int fd) {
  static Descriptor none;
  if (fd >= 0 && fd < program().descriptor_end) return program().descriptors[fd];
  // It stands for every number beyond the table, so a change to it would reach them all.
  if (job().settings.checks_invariants) AHEAD_CHECK(none == Descriptor{});
  return none;
}

void notice_locks() {
  Program& mine = program();
  const uint64_t taken = job().locks_taken;
  if (std::exchange(mine.locks_noticed, taken) == taken) return;
  for (Descriptor& file : std::span(mine.descriptors, mine.descriptor_end)) file.validated = {};
}

void notice_real_pipes() {
  Program& mine = program();
  if (mine.real_pipes_noticed == job().real_pipes) return;
  mine.real_pipes_noticed = job().real_pipes;
  bool has_adopted = false;
  for (int fd = 0; fd < mine.descriptor_end; fd++) {
    Descriptor& end = mine.descriptors[fd];
    if (end.kind != Descriptor::Kind::pipe || end.shared->pipe->nature != Pipe::Nature::real)
      continue;
    // Whoever has made it so may still have the lock, and be killed with it.
    if (const JobLock lock; end.shared->pipe->nature != Pipe::Nature::real) continue;
    if (end.shared->pipe->is_replaced()) {
      // A FIFO's writer that was still waiting for a reader has been given none.
      if (end.shared->kernel_fd < 0) continue;
      const OwnedFd real(retry_on_restart([&] { return fetch_description(*end.shared); }));
      if (real.get() < 0 || replace_descriptor(fd, real.get(), end.cloexec) < 0) {
        mine.real_pipes_noticed = kCouldNotAdopt;
        continue;
      }
      has_adopted = true;
    } else {
      const JobLock lock;
      // Whoever noticed first may have changed the kernel's flags since.
      if (!std::exchange(end.shared->handed_over, true)) sys(SYS_fcntl, fd, F_SETFL, end.flags());
    }
    end = {.cloexec = end.cloexec, .in_epoll = end.in_epoll, .shared = end.shared};
    mine.touches_outside = true;
  }
  if (has_adopted) note_adopted_ends({mine.descriptors, mine.descriptors + mine.descriptor_end});
}

long install(OwnedFd& fd, const Descriptor& what) {
  AHEAD_PASS(fd.get());
  if (fd.get() >= kMaxDescriptors) return -EMFILE;
  AHEAD_PASS(await_verdict());
  Program& mine = program();
  while (mine.descriptor_end <= fd.get()) mine.descriptors[mine.descriptor_end++] = {};
  mine.descriptors[fd.get()] = what;
  return fd.keep();
}

void share_description(Descriptor& what) {
  if (!what.is_ours() || what.shared) return;
  what.shared = &Description::open(actor(), process(), what.own);
  update_dup_group(what);
}

long count_holders(long fd, bool cloexec, bool has_peer) {
  if (fd < 0 || fd >= kMaxDescriptors) return fd;
  Descriptor counted{.cloexec = cloexec};
  {
    const JobLock lock;
    counted.shared = &Description::open(actor(), process(), {.flags = O_RDWR});
    counted.shared->has_outside_peer = has_peer;
  }
  program().touches_outside |= has_peer;
  OwnedFd real(fd);
  return install(real, counted);
}

void set_own_offset(Descriptor& what, uint64_t offset) {
  AHEAD_CHECK(!what.shared && !thread().waits_at_end);
  what.own.offset = offset;
  update_dup_group(what);
}

bool is_held(const Description& description, int except) {
  const Program& mine = program();
  for (int fd = 0; fd < mine.descriptor_end; fd++) {
    if (fd != except && mine.descriptors[fd].shared == &description) return true;
  }
  return mine.mappings && is_held_by_mapping(description);
}

Description* find_process_locks(Ino ino) {
  for (const Hold& hold : process().holds) {
    Description& held = *hold.description;
    if (held.role == Description::Role::process_locks && held.locked == ino) return &held;
  }
  return nullptr;
}

Description& process_locks_on(Ino ino) {
  Description* locks = find_process_locks(ino);
  if (!locks) locks = &Description::open(actor(), process(), {});
  locks->role = Description::Role::process_locks;
  locks->locked = ino;
  return *locks;
}

Description* find_lock_owner(const Mutation& lock) {
  if (lock.has(Mutation::kOnlyTests)) return nullptr;
  for (const Hold& hold : process().holds) {
    if (hold.description->opened_at == lock.owner) return hold.description;
  }
  return nullptr;
}

void forget(int fd, Descriptor becomes) {
  if (program().mappings) keep_description_for_mappings(fd);
  Descriptor unknown;
  Descriptor& closed = fd < program().descriptor_end ? program().descriptors[fd] : unknown;
  // Closing any descriptor of a file ends the process's fcntl locks on it.
  const Ino on_share = ino_on_share(closed);
  const Ino ino = becomes.id != FileId{} && becomes.id == closed.id ? Ino::none
                  : on_share != Ino::none                           ? on_share
                  : closed.id != FileId{} ? job().local.inos.find(closed.id)
                                          : Ino::none;
  Description* locks = ino == Ino::none ? nullptr : find_process_locks(ino);
  if (locks && closed.flags() & O_PATH) locks = nullptr;
  const bool last = closed.shared && !is_held(*closed.shared, fd);
  const bool is_new_and_unseen = closed.kind == Descriptor::Kind::outside && closed.shared &&
                                 !closed.shared->pipe && !closed.shared->has_outside_peer &&
                                 closed.shared->opened_at > actor().last_checkpoint_at;
  // A checkpoint keeps it open, so that must go before anything that follows reaches the world.
  // That of a vfork child is its parent's, and has only what the parent has yet to close itself.
  const bool kept = touches_outside() && closed.kind != Descriptor::Kind::share &&
                    closed.kind != Descriptor::Kind::harmless && actor().checkpoint &&
                    !is_new_and_unseen && !program().borrows_memory;
  if (locks || last || kept) {
    const JobLock lock;
    if (locks) locks->release(actor(), process());
    if (last) closed.shared->release(actor(), process());
    if (kept) {
      const Remark& remark = job().journal.append<Remark>(&actor());
      actor().note_effect(remark);
      actor().horizon = remark.at;
      const bool real = closed.kind == Descriptor::Kind::pipe &&
                        closed.shared->pipe->nature != Pipe::Nature::ours;
      if (real || closed.kind == Descriptor::Kind::outside)
        actor().antecedents.change = job().journal.last_sent = remark.at;
    }
  }
  const bool was_writable = on_share != Ino::none && closed.may_write();
  closed = becomes;
  if (was_writable) stop_writing_mounts();
  // A shell keeps a high descriptor or two, which its children would go on paying for.
  Program& mine = program();
  while (mine.descriptor_end > 0 && mine.descriptor_end <= kFirstHiddenFd &&
         mine.descriptors[mine.descriptor_end - 1] == Descriptor{})
    mine.descriptor_end--;
}

long require_offset(Description& description) {
  if (description.is_kernel_file)
    return program().handed_over_files_noticed == kCouldNotAdopt ? -EMFILE : kRestart;
  if (is_another_living_process(description.writer)) {
    description.writer_is_awaited = true;
    // Linux stops nobody in the middle of a write, so it goes on to the end: see direct_write.h.
    Process& writer = *job().processes.find(description.writer);
    if (writer.is_stopped && !std::exchange(writer.stops_again, true)) {
      writer.told_of_continue = true;
      sys(SYS_kill, writer.real_pid, SIGCONT);
    }
    return need_progress_or_pause("another process's write");
  }
  return description.frozen_after
             ? need_progress("a file that is shared with a process outside the job")
             : 0;
}

long admit_supervisor_file() {
  using enum SupervisorFiles::Claim;
  if (job().supervisor_files.has_room(brief)) return 0;
  const bool has_room = job().supervisor_files.has_room(needed);
  bool is_worth_waiting = !has_room && !job().sinks.empty();
  for (const Description& closed : job().unheld) {
    is_worth_waiting |=
        closed.is_counted && closed.holders == 0 && closed.last_use > job().journal.released;
  }
  return is_worth_waiting ? need_progress("the supervisor's limit on open files")
         : has_room       ? 0
                          : -ENFILE;
}

static long try_to_deliver(const Delivery& delivery, int fd) REQUIRES_JOB_LOCK {
  job().wakeups.supervisor = true;
  const long sent = send_to_supervisor(delivery, fd);
  return sent == -EAGAIN ? need_progress("too many local files with held changes") : sent;
}

long deliver_to_supervisor(const Delivery& delivery, int fd) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK { return try_to_deliver(delivery, fd); });
}

long fetch_description(Description& description) {
  DescriptorFetch fetch;
  AHEAD_PASS(fetch.prepare());
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK { return fetch.ask(description); }));
  return fetch.take();
}

long DescriptorFetch::prepare() {
  int ends[2];
  const auto make_pair = [&] {
    return sys(SYS_socketpair, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends);
  };
  if (const long made = make_pair(); made == -EMFILE) {
    const SpareNumbers numbers;
    AHEAD_PASS(make_pair());
    for (int& end : ends) end = static_cast<int>(SpareNumbers::keep(end));
  } else {
    AHEAD_PASS(made);
  }
  ours_.reset(ends[0]), theirs_.reset(ends[1]);
  return std::min({ends[0], ends[1], 0});
}

long DescriptorFetch::ask(Description& description) {
  return try_to_deliver({.wanted = &description}, static_cast<int>(theirs_.get()));
}

long DescriptorFetch::take() {
  theirs_.reset(-1);
  const auto socket = static_cast<int>(ours_.get());
  char byte;
  if (!is_borrowed(socket)) return receive_descriptor(socket, &byte, sizeof byte);
  const SpareNumbers numbers;
  return SpareNumbers::keep(receive_descriptor(socket, &byte, sizeof byte));
}

long observe_state(Description& description) {
  AHEAD_PASS(require_offset(description));
  return description.moved.observe(actor()) && description.written.observe(actor())
             ? 0
             : need_checkpoint();
}

long get_offset(Descriptor& what, uint64_t& offset) {
  offset = what.own.offset;
  if (!what.shared) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    offset = what.shared->state.offset;
    return observe_state(*what.shared);
  });
}

long set_offset(Descriptor& what, uint64_t offset, std::optional<uint64_t> expected,
                std::optional<uint32_t> seeks) {
  if (!what.shared) {
    AHEAD_PASS(await_verdict());
    set_own_offset(what, offset);
    return 0;
  }
  constexpr long kIsKernels = 1;
  const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (what.shared->is_kernel_file) return expected ? -EBUSY : kIsKernels;
    const Description::State state = what.shared->state;
    if ((expected && state.offset != *expected) || (seeks && what.shared->seeks != *seeks))
      return -EBUSY;
    AHEAD_PASS(observe_state(*what.shared));
    if (offset != state.offset) what.shared->move(actor(), {offset, state.flags});
    return 0;
  });
  if (result != kIsKernels) return result;
  // It has been handed over during a call, such as sendfile, that can no longer start over.
  AHEAD_PASS(wait_until_committed("seeking outside"));
  const OwnedFd real(fetch_description(*what.shared));
  AHEAD_PASS(real.get());
  return std::min(sys(SYS_lseek, real.get(), offset, SEEK_SET), 0L);
}

long set_flags(Descriptor& what, int flags) {
  if (flags == what.flags()) return 0;
  what.own.flags = flags;
  update_dup_group(what);
  if (!what.shared) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_state(*what.shared));
    what.shared->move(actor(), {what.shared->state.offset, flags});
    return 0;
  });
}

}  // namespace ahead::run
