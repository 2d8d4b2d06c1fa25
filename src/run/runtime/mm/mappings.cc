#include "run/runtime/mm/mappings.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <climits>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/claimed_mappings.h"
#include "run/runtime/mm/dead_mount.h"
#include "run/runtime/vfs/claimed_bytes.h"
#include "run/runtime/vfs/path.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

using State = Mapping::State;

constexpr const char* kCannotSave = "cannot save what was stored in a mapped file";

// Rises with every write that the job makes.
uint64_t count_of_writes() {
  return 1 + job().journal.last_change + job().journal.last_local + job().unseen_writes;
}

// Whether the call tells the process nothing about who holds a lock.
bool only_looks(const SyscallArgs& call) {
  constexpr long kLooks[] = {SYS_access, SYS_getpid, SYS_rt_sigprocmask, SYS_clock_gettime};
  if (call.number == SYS_lseek) return static_cast<int>(call.arguments[2]) < SEEK_DATA;
  if (call.number != SYS_read && call.number != SYS_pread64)
    return std::ranges::count(kLooks, call.number) > 0;
  return is_file(static_cast<int>(call.arguments[0]));
}

// Whose table is in use. A vfork child that touches shared memory acts for its parent, which keeps
// whatever the child maps.
Process& mapper() {
  return program().mappings && program().mappings == program().parents_mappings ? actor()
                                                                                : process();
}

// The journal's record that this process has the file mapped through the mount.
Description* find_real_file(Ino ino) {
  for (const Hold& hold : mapper().holds) {
    if (hold.description->mapped == ino) return hold.description;
  }
  return nullptr;
}

long open_through_mount(Ino ino, int access) {
  Path path;
  set_path_by_inode(path, ino);
  return open_own(path.c_str(), access | kKeepsLocks);
}

long await_held_writes() {
  for (const Mapping& mapping : all_mappings()) {
    if (mapping.state != State::real || !mapping.is_of_local_file() ||
        !job().sinks.might_have(mapping.id))
      continue;
    if (const JobLock lock; !job().sinks.find(mapping.id)) continue;
    AHEAD_PASS(wait_until_files_committed("a mapped file"));
  }
  return 0;
}

bool has_untold_loss() {
  if (job().stored_files.has_any &&
      lease_table().lost_pages.last != job().lost_stores.heard_through) {
    const JobLock lock;
    job().lost_stores.hear();
  }
  return job().lost_stores.untold > 0;
}

bool may_unlock_by_closing(const SyscallArgs& call) {
  if (call.number == SYS_close_range) return true;
  const bool replaces = call.number == SYS_dup2 || call.number == SYS_dup3;
  if (!replaces && call.number != SYS_close) return false;
  const Descriptor& file = descriptor(static_cast<int>(call.arguments[replaces]));
  return ino_on_share(file) != Ino::none &&
         (file.kind == Descriptor::Kind::inherited || job().locks.may_hold_any());
}

// Those that the call ends, or that a lock which it ends may stand for.
std::span<Mapping> mappings_to_save_before(const SyscallArgs& call) {
  const bool replaces = call.number == SYS_mmap && call.arguments[3] & MAP_FIXED;
  if (call.number == SYS_munmap || replaces)
    return mappings_in(reinterpret_cast<char*>(call.arguments[0]), call.arguments[1]);
  const bool ends = call.number == SYS_exit_group || call.number == SYS_execve ||
                    call.number == SYS_execveat || may_unlock_by_closing(call) ||
                    (call.number == SYS_exit && !program().is_threaded());
  return ends && !program().borrows_memory ? all_mappings() : std::span<Mapping>();
}

// The mount tells of a refused store only through the description that was mapped, which is none of
// the program's. So we ask whenever the kernel would write the pages back for it.
void save_real_stores(const SyscallArgs& call) {
  const Descriptor& file = descriptor(static_cast<int>(call.arguments[0]));
  const bool is_about_file = call.number == SYS_fsync || call.number == SYS_fdatasync ||
                             (call.number == SYS_close && file.may_write());
  const bool is_only_that = is_about_file && !may_unlock_by_closing(call);
  for (Mapping& mapping : is_about_file ? all_mappings() : mappings_to_save_before(call)) {
    if (!mapping.is_on_mount() || !mapping.was_writable) continue;
    if (is_only_that && mapping.ino != file.ino) continue;
    long saved;
    do saved = sync_mapping(mapping.start, mapping.length, MS_SYNC);
    while (saved == -EINTR);
    if (saved == 0 || saved == -ENOMEM) continue;
    const JobLock lock;
    job().lost_stores.add({mapping.ino, static_cast<int>(-saved), !mapping.has_told_of_loss});
  }
  if (is_about_file && call.number != SYS_close && lost_stores_of(file) < 0)
    note_told_of_loss(file.ino);
}

// The lock may be on local disk, or a child may have taken it, as `flock 9` does for a shell.
void follow_locks(const SyscallArgs& call) {
  MappingTable& table = *program().mappings;
  if (!table.summary.has_real_share_files && !table.summary.has_claimed_files) return;
  const uint64_t taken = job().locks_taken;
  if (only_looks(call) || std::exchange(table.locks_followed, taken) == taken) return;
  // The call is over, so it cannot fail. The next one tries again.
  doubt_claimed_mappings();
  if (retry_on_restart(save_real_mappings) < 0) table.locks_followed = taken - 1;
}

bool may_destroy(const SyscallArgs& call) {
  constexpr long kCalls[] = {SYS_unlink,    SYS_unlinkat,  SYS_rename,
                             SYS_renameat,  SYS_renameat2, SYS_truncate,
                             SYS_ftruncate, SYS_fallocate, SYS_creat};
  if (call.number == SYS_open || call.number == SYS_openat)
    return call.arguments[call.number == SYS_open ? 1 : 2] & O_TRUNC;
  return std::ranges::count(kCalls, call.number) > 0;
}

// Logs and new files are spared, so that the program can say what has failed.
bool may_overwrite(const SyscallArgs& call) {
  constexpr long kWrites[] = {SYS_write,   SYS_writev,   SYS_pwrite64,
                              SYS_pwritev, SYS_pwritev2, SYS_sendfile};
  const bool copies = call.number == SYS_splice || call.number == SYS_copy_file_range;
  const bool maps = call.number == SYS_mmap && call.arguments[3] & MAP_SHARED;
  if (!copies && !maps && std::ranges::count(kWrites, call.number) == 0) return false;
  const int fd = static_cast<int>(call.arguments[maps ? 4 : copies ? 2 : 0]);
  const Descriptor& file = descriptor(fd);
  return is_file(fd) && file.may_write() && !file.was_created && !(file.flags() & O_APPEND);
}

// The lowest beyond `last` that another process may have stored to, or none.
Ino next_file_of_other_mappers(Ino last) {
  Ino next = Ino::none;
  if (!job().overlay.has_mappings()) return next;
  const JobLock lock;
  job().processes.for_each([&](const Process& other) {
    const bool is_us = &other == &process() && program().mappings;
    if (is_us || other.mount_of_stores == Process::kNoMount) return;
    for (const Hold& hold : other.holds) {
      const Ino ino = hold.description->mapped;
      if (!job().stored_files.filter.might_have(ino)) continue;
      if (ino > last && (next == Ino::none || ino < next)) next = ino;
    }
  });
  return next;
}

// Has the kernel read the pages that the call is going to send, if they are on the mount. One that
// it waited for during the call might come only after the job's locks had gone.
void touch_sent_pages(const SyscallArgs& call) {
  const auto touch = [](const iovec& part) {
    if (std::ranges::any_of(mappings_in(part.iov_base, part.iov_len), &Mapping::is_on_mount))
      readable_bytes(part.iov_base, part.iov_len);
  };
  const auto touch_all = [&](const iovec* parts, size_t count) {
    iovec part;
    for (size_t i = 0; i < std::min<size_t>(count, IOV_MAX); i++) {
      if (take_bytes(&part, parts + i, sizeof part) == 0) touch(part);
    }
  };
  constexpr long kWithBuffer[] = {SYS_write, SYS_pwrite64, SYS_sendto, SYS_mq_timedsend};
  constexpr long kWithParts[] = {SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_vmsplice};
  auto* const second = reinterpret_cast<void*>(call.arguments[1]);
  const auto third = static_cast<size_t>(call.arguments[2]);
  const MayWaitOnMount waiting;
  if (std::ranges::count(kWithBuffer, call.number) > 0) touch({second, third});
  if (std::ranges::count(kWithParts, call.number) > 0)
    touch_all(static_cast<const iovec*>(second), third);
  const size_t messages =
      call.number == SYS_sendmmsg ? std::min<size_t>(third, IOV_MAX) : call.number == SYS_sendmsg;
  msghdr message;
  for (size_t i = 0; i < messages; i++) {
    if (take_bytes(&message, static_cast<const mmsghdr*>(second) + i, sizeof message) == 0)
      touch_all(message.msg_iov, message.msg_iovlen);
  }
}

// A load is no guess, which would fail with the job's locks. So a mapper makes one before it can
// pass on what may be the next holder's bytes.
long confirm_locks(const SyscallArgs& call) {
  if (!mapping_summary().has_real_share_files || !job().locks.may_hold_any()) return 0;
  touch_sent_pages(call);
  if (lease_table().read_on_mount_at <= job().locks.held_until) return 0;
  const Time asked_at = read_clock(CLOCK_BOOTTIME);
  for (const Mapping& mapping : all_mappings()) {
    if (!mapping.is_on_mount()) continue;
    const long guessed = with_job_lock([&]() REQUIRES_JOB_LOCK {
      Inode inode;
      return read_and_guess_locked(mapping.ino, Aspect::access, inode);
    });
    if (guessed == kRestart) return kRestart;
  }
  AHEAD_PASS(await_verdict());
  AHEAD_PASS(wait_until_committed("a mapped file"));
  job().locks.held_until = asked_at + kSecond / 2;  // half the shortest `lock_lease`
  return 0;
}

// In `ahead shell`: see LostStores::add_for_ended_mount().
void end_if_beside_lost_stores() {
  if (!job().lost_stores.has_marked_processes) return;
  bool is_marked = false;
  {
    const JobLock lock;
    for (const Process* one = &process(); one && one->group == process().group; one = one->parent)
      is_marked |= one->is_beside_lost_stores;
  }
  if (is_marked) end_in_doubt(MountLoss::stores);
}

bool ends_command_with_success(const SyscallArgs& call) {
  return call.number == SYS_exit_group && call.arguments[0] == 0 &&
         &process() == job().first_process;
}

}  // namespace

long await_killed_mappers() {
  if (job().lost_stores.killed_mappers == 0) return 0;
  return with_job_lock([]() REQUIRES_JOB_LOCK {
    return job().lost_stores.killed_mappers > 0 ? need_progress("a killed process's stores") : 0;
  });
}

long lost_stores_of(const Descriptor& file) {
  const auto& count = job().lost_stores.count;
  const auto& latest = job().lost_stores.latest;
  if (file.kind != Descriptor::Kind::share || (!has_untold_loss() && file.earlier_losses == count))
    return 0;
  const JobLock lock;
  for (const auto& loss : latest) {
    if (loss.is_untold && loss.ino == file.ino) return -loss.error;
  }
  for (uint32_t i = file.earlier_losses; i < count; i++) {
    const auto& loss = latest[i % std::size(latest)];
    const bool is_forgotten = count - i > std::size(latest);
    if (is_forgotten || loss.ino == file.ino) return -loss.error;
  }
  return 0;
}

void mappings_before_call(const SyscallArgs& call) {
  MappingTable& table = *program().mappings;
  table.has_made_call |= call.number != SYS_futex;
  table.claims.keeps_until = 0;
  if (call.number == SYS_exit || call.number == SYS_execve || call.number == SYS_execveat)
    leave_claimed_files(call.number != SYS_exit);
  follow_mount();
  heed_recalls();
  if (table.summary.has_real_share_files || has_untold_loss()) save_real_stores(call);
}

void mappings_after_call(const SyscallArgs& call) {
  follow_mount();
  heed_recalls();
  follow_writes();
  follow_locks(call);
  settle_shared_memory();
}

bool has_writes_to_follow() {
  const MappingTable* table = program().mappings;
  return table && table->summary.has_real_local_files &&
         table->writes_followed != count_of_writes();
}

void follow_writes() {
  if (!has_writes_to_follow()) return;
  program().mappings->writes_followed = count_of_writes();
  if (retry_on_restart(await_held_writes) < 0) die("cannot bring a shared mapping up to date");
}

void heed_reminder() {
  heed_recalls();
  follow_writes();
}

static long save_pages(const OwnedFd& file) {
  const TimeOnMount counted("a mapped file");
  return sys(SYS_fsync, file.get());
}

// Opening a file on the mount drops the pages that another client has changed, and fsync saves
// those that we have.
long save_mapped_file(Ino ino) {
  for (;;) {
    const MayWaitOnMount waiting;
    const OwnedFd file(outlast_outage(ino, [&] {
      AHEAD_PASS(wait_until_files_committed("a mapped file"));
      const long writable = open_through_mount(ino, O_RDWR);
      const bool only_reads = writable == -EACCES || writable == -EROFS || writable == -ETXTBSY;
      return only_reads ? open_through_mount(ino, O_RDONLY) : writable;
    }));
    if (file.get() == -ENOENT || file.get() == -ESTALE) return 0;  // removed long ago
    if (file.get() == -EACCES && !job().stored_files.filter.might_have(ino)) return 0;
    AHEAD_PASS(file.get());
    const long saved = save_pages(file);
    if (!is_daemons_end(saved)) return saved;
    AHEAD_PASS(await_servers_of(ino));
    follow_mount();
  }
}

void note_told_of_loss(Ino file) {
  for (Mapping& mapping : all_mappings()) mapping.has_told_of_loss |= mapping.ino == file;
  const JobLock lock;
  job().lost_stores.hear();
  job().lost_stores.note_told(file);
}

long save_stores_before(const SyscallArgs& call) {
  if (!only_looks(call) && call.number != SYS_rt_sigreturn) AHEAD_PASS(confirm_locks(call));
  if (job().lost_stores.killed_mappers > 0 &&
      (may_destroy(call) || may_overwrite(call) || ends_command_with_success(call)))
    AHEAD_PASS(await_killed_mappers());
  if (has_untold_loss() && may_overwrite(call)) die(kCannotSave);
  if (job().lost_stores.has_marked_processes && (may_destroy(call) || may_overwrite(call)))
    end_if_beside_lost_stores();
  const bool may_have_stores = job().overlay.has_mappings() || job().lost_stores.untold;
  return may_have_stores && may_destroy(call) ? save_all_stores() : 0;
}

long save_all_stores() {
  if (has_untold_loss()) die(kCannotSave);
  for (const Mapping& mapping : all_mappings()) {
    if (!mapping.is_on_mount() || !mapping.was_writable) continue;
    const long saved = sync_mapping(mapping.start, mapping.length, MS_SYNC);
    if (saved == -EINTR) return kRestart;
    // One that msync has told may be removing its own broken copy.
    if (saved < 0 && !mapping.has_told_of_loss) die(kCannotSave);
  }
  for (Ino ino{}; (ino = next_file_of_other_mappers(ino)) != Ino::none;) {
    const long saved = save_mapped_file(ino);
    if (saved == kRestart || saved == -EINTR) return kRestart;
    if (saved < 0) die(kCannotSave);
  }
  AHEAD_PASS(await_killed_mappers());
  if (has_untold_loss()) die(kCannotSave);
  end_if_beside_lost_stores();
  return 0;
}

long save_real_mappings() {
  if (!mapping_summary().has_real_share_files) return 0;
  AHEAD_PASS(wait_until_files_committed("a mapped file"));
  for (const Hold& hold : process().holds) {
    const Ino ino = hold.description->mapped;
    if (ino != Ino::none) AHEAD_PASS(save_mapped_file(ino));
  }
  return 0;
}

long catch_up_mapped_file(Ino file) {
  AHEAD_PASS(refresh_claimed_file(file));
  if (!job().overlay.is_mapped(file)) return 0;
  if (const JobLock lock; !job().overlay.has_mappers(file)) return 0;
  AHEAD_PASS(wait_until_files_committed("a mapped file"));
  const MayWaitOnMount waiting;
  // It is for the mapper's own calls to tell of lost stores.
  const OwnedFd opened(outlast_outage(file, [&] { return open_through_mount(file, O_RDONLY); }));
  if (opened.get() == kRestart) return kRestart;
  return save_pages(opened), 0;
}

// A lock often stands for other files than its own, as SQLite's does for its index.
long refresh_mappings() { return save_real_mappings() ?: refresh_claimed_mappings(); }

void note_lock_taken(bool has_refreshed) {
  const uint64_t before = job().locks_taken++;
  MappingTable* const table = program().mappings;
  if (has_refreshed && table && table->locks_followed == before) table->locks_followed++;
}

bool is_mapped_for_writing(Ino ino) {
  return std::ranges::any_of(all_mappings(), [&](const Mapping& one) {
    return one.ino == ino && one.is_shared && one.protection & PROT_WRITE;
  });
}

// The kernel was never given this advice, since checkpoints must have all of the memory.
void begin_mappings_of_child() {
  MappingTable* const table = program().mappings;
  if (!table) return;
  forget_grants();
  for (size_t i = table->all().size(); i-- > 0;) {
    const Mapping mapping = table->all()[i];
    if (mapping.dont_fork) {
      sys(SYS_munmap, mapping.start, mapping.length);
      forget_range(mapping.start, mapping.length);
    } else if (mapping.wipe_on_fork) {
      sys(SYS_madvise, mapping.start, mapping.length, MADV_DONTNEED);
    }
  }
  table->summarise();
}

void release_mappings_at_exec() {
  using Role = Description::Role;
  process().mount_of_stores = Process::kNoMount;
  job().regions.leave(process());
  for (const Hold& hold : process().holds) {
    Description& held = *hold.description;
    const bool kept_by_mapping =
        held.role == Role::descriptor && held.locked != Ino::none && !is_held(held);
    if (kept_by_mapping || held.role == Role::shared_mapping || held.region)
      held.release(actor(), process());
  }
}

// A linker closes each of thousands of files as soon as it has mapped it. Those entries are the
// last, so this stops early.
void keep_description_for_mappings(int fd) {
  MappingTable& table = *program().mappings;
  const std::span<Mapping> entries = table.all();
  const std::span descriptors(program().descriptors, program().descriptor_end);
  const Descriptor& closed = descriptor(fd);
  for (size_t i = entries.size(), left = table.open_descriptors; left > 0 && i-- > 0;) {
    Mapping& mapping = entries[i];
    left -= mapping.fd >= 0;
    if (mapping.fd != fd) continue;
    const auto duplicate = std::ranges::find_if(descriptors, [&](const Descriptor& other) {
      return &other != &closed && !closed.shared && closed.dup_group != 0 &&
             other.dup_group == closed.dup_group;
    });
    mapping.description = closed.shared;
    mapping.fd = duplicate == descriptors.end() ? -1 : duplicate - descriptors.begin();
    table.open_descriptors -= mapping.fd < 0;
  }
}

bool is_held_by_mapping(const Description& description) {
  return !description.pipe &&
         std::ranges::count(all_mappings(), &description, &Mapping::description) > 0;
}

long hold_real_file(Ino ino) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK {
    if (job().overlay.is_mapped(ino) && find_real_file(ino)) return 0;
    job().lost_stores.hear();  // of earlier mappers
    job().overlay.map(ino);
    Description& hold = Description::open(actor(), mapper(), {});
    hold.role = Description::Role::shared_mapping;
    hold.mapped = ino;
    return 0;
  });
}

void release_unmapped_files(const Mapping* only) {
  const JobLock lock;
  for (const Hold& hold : mapper().holds) {
    Description& held = *hold.description;
    const Ino ino = held.mapped;
    if (only && (held.region != only->region || (!held.region && ino != only->ino))) continue;
    const auto maps_it = [&](const Mapping& one) {
      if (held.region) return one.region == held.region;
      return one.state == State::real && one.ino == ino;
    };
    if ((ino == Ino::none && !held.region) || std::ranges::any_of(all_mappings(), maps_it))
      continue;
    if (Grant* mine = held.region ? held.region->grant_of(mapper()) : nullptr)
      held.region->lower(*mine, Access::none);
    held.release(actor(), mapper());
  }
}

long make_real(char* start, size_t length) {
  move_to_mount(start, length);
  for (Mapping& mapping : mappings_in(start, length)) {
    if (mapping.region) AHEAD_PASS(expose(*mapping.region));
  }
  return 0;
}

void note_real_mapping() {
  program().mappings->summarise();
  if (!program().shares_memory) return;
  program().touches_outside |= std::ranges::any_of(all_mappings(), [](const Mapping& one) {
    return one.state == State::real && (one.is_of_share() || one.shows_stores()) &&
           !(one.region && one.region->privacy == Region::Privacy::job_only);
  });
  if (thread().tid != thread().real_tid) {
    program().may_hold_renamed_mutexes = true;
    catch_endings();
  }
}

void forget_range(char* start, size_t length, bool releases) {
  if (mappings_in(start, length).empty()) return;
  MappingTable& table = *program().mappings;
  const std::span<Mapping> gone = table.split_out(start, length);
  bool had_holds = false;
  for (Mapping& mapping : gone) {
    had_holds |= mapping.region || (mapping.is_shared && mapping.is_of_share());
    Description* const description = std::exchange(mapping.description, nullptr);
    if (!description || is_held(*description)) continue;
    const JobLock lock;
    description->release(actor(), process());
  }
  const Mapping first = gone[0];
  table.erase(gone);
  if (had_holds && releases) release_unmapped_files(gone.size() == 1 ? &first : nullptr);
  if (had_holds && releases) stop_writing_mounts();
}

}  // namespace ahead::run
