#include "run/runtime/mm/mappings.h"

#include "fs/snapshot.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/leases.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/path.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

using State = Mapping::State;

// Rises with every write that the job makes.
uint64_t count_of_writes() {
  return 1 + job().journal.last_change + job().journal.last_local + job().unseen_writes;
}

// Whether the call tells nobody anything, and does not read a leased file. SQLite makes such calls
// between its stores, and each comparison of the pages costs as much as the call itself.
bool only_looks(const SyscallArgs& call) {
  constexpr long kLooks[] = {SYS_access, SYS_getpid, SYS_rt_sigprocmask, SYS_clock_gettime};
  if (call.number == SYS_lseek) return static_cast<int>(call.arguments[2]) < SEEK_DATA;
  if (call.number != SYS_read && call.number != SYS_pread64)
    return std::ranges::count(kLooks, call.number) > 0;
  const int fd = static_cast<int>(call.arguments[0]);
  return is_file(fd) && !has_lease_on(descriptor(fd).ino);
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

// The writer and the reader then take turns at the pages, and neither waits for the server.
bool replace_by_lease(Mapping& copy) {
  Inode file;
  {
    const JobLock lock;
    const Overlay::Node* node = job().overlay.find(copy.ino);
    if (!node && !program().cache.find_inode(copy.ino, file)) return false;
    if (node) file = node->now;
  }
  if (copy.must_stay_open || is_pinned() || map_leased(copy, file) < 0) return false;
  give_up(*copy.region, Access::none);  // it may have had the lease through another mapping
  release_unmapped_files();
  return true;
}

long replace_copy(Mapping& copy) {
  AHEAD_PASS(hold_real_file(copy.ino));
  AHEAD_PASS(wait_until_files_committed("a mapped file"));
  if (copy.only_seems_shared()) map_through_mount(copy);
  note_real_mapping();
  release_unmapped_files();
  return 0;
}

// With `confirm`, the cache's word is not enough: other clients' writes must show too.
long follow_file(Mapping& mapping, bool confirm) {
  if (mapping.state == State::leased) return follow_leased_file(mapping, confirm);
  if (mapping.state == State::real && mapping.is_of_local_file()) {
    if (!job().sinks.might_have(mapping.id)) return 0;
    if (const JobLock lock; !job().sinks.find(mapping.id)) return 0;
    return wait_until_files_committed("a mapped file");
  }
  if (!mapping.only_seems_shared() || is_frozen(mapping.ino)) return 0;
  Inode inode;
  const long known = confirm ? read_and_guess(mapping.ino, Aspect::content, inode)
                             : read_unguessed(mapping.ino, inode);
  if (known < 0) return known == kRestart ? known : 0;  // a file that is gone changes no more
  const bool has_changed =
      inode.content_version != mapping.validated.version || job().overlay.is_paged(mapping.ino);
  if (!has_changed) return 0;
  return await_verdict() ?: replace_by_lease(mapping) ? 0 : replace_copy(mapping);
}

// Changing a mapping's state moves no entry, and the Program's lock is kept throughout.
long follow_files(auto confirm) {
  for (Mapping& mapping : all_mappings()) AHEAD_PASS(follow_file(mapping, confirm(mapping)));
  return 0;
}

// An open shows what other clients had saved before, through mappings too.
Ino file_opened_by(const SyscallArgs& call, long result) {
  const bool opens = call.number == SYS_open || call.number == SYS_openat;
  return opens && result >= 0 ? descriptor(static_cast<int>(result)).ino : Ino::none;
}

std::span<Mapping> mappings_ended_by(const SyscallArgs& call) {
  const bool replaces = call.number == SYS_mmap && call.arguments[3] & MAP_FIXED;
  if (call.number == SYS_munmap || replaces)
    return mappings_in(reinterpret_cast<char*>(call.arguments[0]), call.arguments[1]);
  const bool ends = call.number == SYS_exit_group || call.number == SYS_execve ||
                    call.number == SYS_execveat ||
                    (call.number == SYS_exit && !program().is_threaded());
  return ends && !program().borrows_memory ? all_mappings() : std::span<Mapping>();
}

// The mount tells of a refused store only through the description that was mapped, which is none of
// the program's. So we ask whenever the kernel would write the pages back for it.
void save_real_stores(const SyscallArgs& call) {
  const Descriptor& file = descriptor(static_cast<int>(call.arguments[0]));
  const bool is_about_file = call.number == SYS_fsync || call.number == SYS_fdatasync ||
                             (call.number == SYS_close && file.may_write());
  for (const Mapping& mapping : is_about_file ? all_mappings() : mappings_ended_by(call)) {
    if (mapping.state != State::real || !mapping.is_of_share() || !mapping.may_write) continue;
    if (is_about_file && mapping.ino != file.ino) continue;
    const MayWaitOnMount waiting;
    long saved;
    do saved = sys(SYS_msync, mapping.start, mapping.length, MS_SYNC);
    while (saved == -EINTR);
    if (saved == 0 || saved == -ENOMEM) continue;
    const JobLock lock;
    auto& [count, latest] = job().lost_stores;
    latest[count % std::size(latest)] = {mapping.ino, static_cast<int>(-saved)};
    count++;
  }
}

// The lock may be on local disk, or a child may have taken it, as `flock 9` does for a shell.
void follow_locks(const SyscallArgs& call) {
  MappingTable& table = *program().mappings;
  const MappingTable::Summary& summary = table.summary;
  if (!summary.has_leases && !summary.has_shared_copies && !summary.has_real_share_files) return;
  const uint64_t taken = job().locks_taken;
  if (only_looks(call) || std::exchange(table.locks_followed, taken) == taken) return;
  // The call is over, so it cannot fail. The next one tries again.
  if (retry_on_restart(refresh_mappings) < 0) table.locks_followed = taken - 1;
}

}  // namespace

long lost_stores_of(const Descriptor& file) {
  auto& [count, latest] = job().lost_stores;
  if (file.kind != Descriptor::Kind::share || file.earlier_losses == count) return 0;
  const JobLock lock;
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
  heed_recalls();
  if (table.summary.has_leases && !only_looks(call)) write_stores();
  if (table.summary.has_real_share_files) save_real_stores(call);
}

void mappings_after_call(const SyscallArgs& call, long result) {
  heed_recalls();
  follow_writes();
  if (const Ino opened = file_opened_by(call, result);
      opened != Ino::none && mapping_summary().has_shared_copies) {
    retry_on_restart([&] { return follow_files([&](auto& one) { return one.ino == opened; }); });
  }
  follow_locks(call);
  settle_shared_memory();
}

bool has_writes_to_follow() {
  const MappingTable* table = program().mappings;
  if (!table) return false;
  const MappingTable::Summary& summary = table->summary;
  return (summary.has_leases || summary.has_shared_copies || summary.has_real_local_files) &&
         table->writes_followed != count_of_writes();
}

void follow_writes() {
  if (!has_writes_to_follow()) return;
  program().mappings->writes_followed = count_of_writes();
  if (retry_on_restart([] { return follow_files([](auto&) { return false; }); }) < 0)
    die("cannot bring a shared mapping up to date");
}

void heed_reminder() {
  // The owner of a lease that is asked for nothing has merely been silent for a while.
  const bool has_recalls = process().has_recalls;
  heed_recalls();
  if (!has_recalls) write_stores();
  follow_writes();
}

// Opening a file on the mount drops the pages that another client has changed, and fsync saves
// those that we have.
long save_real_mappings() {
  if (!mapping_summary().has_real_share_files) return 0;
  AHEAD_PASS(wait_until_files_committed("a mapped file"));
  for (const Hold& hold : process().holds) {
    const Ino ino = hold.description->mapped;
    if (ino == Ino::none) continue;
    const MayWaitOnMount waiting;
    const long writable = open_through_mount(ino, O_RDWR);
    const OwnedFd file(writable == -EACCES ? open_through_mount(ino, O_RDONLY) : writable);
    if (file.get() == -ENOENT || file.get() == -ESTALE) continue;  // removed long ago
    AHEAD_PASS(file.get());
    AHEAD_PASS(sys(SYS_fsync, file.get()));
  }
  return 0;
}

// A lock often stands for other files than its own, as SQLite's does for its index.
long refresh_mappings() {
  return follow_files([](const Mapping&) { return true; }) ?: save_real_mappings();
}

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
  process().has_shared_copies = false;
  job().regions.leave(process());
  for (const Hold& hold : process().holds) {
    Description& held = *hold.description;
    const bool kept_by_mapping =
        held.role == Role::descriptor && held.locked != Ino::none && !is_held(held);
    if (kept_by_mapping || held.role == Role::shared_mapping || held.region || held.copy)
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

long hold_real_file_locked(Ino ino) {
  if (find_real_file(ino)) return 0;
  if (!job().overlay.map(ino)) return -ENFILE;
  Description& hold = Description::open(actor(), mapper(), {});
  hold.role = Description::Role::shared_mapping;
  hold.mapped = ino;
  return 0;
}

long hold_real_file(Ino ino) {
  return with_job_lock(
      [&]() REQUIRES_JOB_LOCK { return break_leases(ino) ?: hold_real_file_locked(ino); });
}

long hold_shared_copy(Ino ino) {
  // A vfork child has no table that could outlive it.
  if (program().borrows_memory) return kUseMount;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    bool is_leased = false;
    job().regions.for_each_lease(
        ino, [&](const Region& one) { is_leased |= one.description->holders > 0; });
    if (is_leased || job().overlay.is_paged(ino)) return kUseMount;
    for (const Hold& hold : process().holds) {
      if (hold.description->copy && hold.description->copy->ino == ino) return 0;
    }
    job().regions.add_copy(process(), ino);
    return 0;
  });
}

void replace_breaking_copies() {
  const auto is_breaking = [](const Mapping& one) {
    if (one.state != State::copy || !one.is_shared) return false;
    const JobLock lock;
    for (const Hold& hold : process().holds) {
      const SharedCopy* copy = hold.description->copy;
      if (copy && copy->ino == one.ino && copy->is_breaking) return true;
    }
    return false;
  };
  if (!mapping_summary().has_shared_copies) return release_unmapped_files();
  for (Mapping& mapping : all_mappings()) {
    if (!is_breaking(mapping) || replace_by_lease(mapping)) continue;
    // It must not wait for the other copies, whose holders would wait for this one.
    const long result = retry_on_restart([&] {
      return with_job_lock([&]() REQUIRES_JOB_LOCK {
        return job().regions.break_leases(mapping.ino, nullptr)
                   ? need_recall()
                   : hold_real_file_locked(mapping.ino);
      })
                 ?: wait_until_files_committed("a mapped file");
    });
    if (result < 0) die("the job has too many files of the share mapped");
    if (mapping.only_seems_shared()) map_through_mount(mapping);
    note_real_mapping();
  }
  release_unmapped_files();
}

void release_unmapped_files() {
  const JobLock lock;
  for (const Hold& hold : mapper().holds) {
    Description& held = *hold.description;
    const Ino ino = held.copy ? held.copy->ino : held.mapped;
    const auto maps_it = [&](const Mapping& one) {
      if (held.region) return one.region == held.region;
      return one.is_shared && one.state == (held.copy ? State::copy : State::real) &&
             one.ino == ino;
    };
    if ((ino == Ino::none && !held.region) || std::ranges::any_of(all_mappings(), maps_it))
      continue;
    if (Grant* mine = held.region ? held.region->grant_of(mapper()) : nullptr)
      held.region->lower(*mine, Access::none);
    if (held.copy) job().regions.changes.notify();
    held.release(actor(), mapper());
  }
}

void map_through_mount(Mapping& mapping) {
  AHEAD_CHECK(mapping.only_seems_shared() && find_real_file(mapping.ino));
  const int access = mapping.may_write ? O_RDWR : O_RDONLY;
  const MayWaitOnMount waiting;
  const OwnedFd file(open_through_mount(mapping.ino, access));
  const long result = sys(SYS_mmap, mapping.start, mapping.length, mapping.protection,
                          MAP_SHARED | MAP_FIXED, file.get(), mapping.offset);
  if (result < 0) die("cannot map a file of the share through the mount");
  mapping.state = State::real;
  mapping.region = nullptr;
  mapping.access = Access::write;
}

long make_real(char* start, size_t length) {
  for (Mapping& mapping : mappings_in(start, length)) {
    if (mapping.state == State::leased) AHEAD_PASS(map_lease_for_real(*mapping.region));
    if (mapping.only_seems_shared()) AHEAD_PASS(replace_copy(mapping));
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
  table.erase(gone);
  if (had_holds && releases) release_unmapped_files();
}

}  // namespace ahead::run
