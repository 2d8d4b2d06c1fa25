#include "run/runtime/syscalls/memory.h"

#include "fs/blocks.h"
#include "fs/snapshot.h"
#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/checkpoint/locked_pages.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/claimed_mappings.h"
#include "run/runtime/mm/dead_mount.h"
#include "run/runtime/mm/huge_heaps.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/mm/patch.h"
#include "run/runtime/syscalls/inherited_calls.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/local_locks.h"
#include "run/runtime/syscalls/options.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/table.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/mounts.h"
#include "run/runtime/vfs/path.h"
#include "run/state/mount_errors.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;
using State = Mapping::State;

constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kPlacing = MAP_FIXED | MAP_FIXED_NOREPLACE | MAP_32BIT;

// Before a range is put in the table.
long keep_track_of(const char* start, size_t length) {
  if (is_in_wide_arena(start)) AHEAD_PASS(trap_wide_arena());
  return is_in_arena(start) && is_in_arena(start + length - 1) ? 0 : trap_all_memory_calls();
}

// The addresses for a new mapping. They are taken from the start, since filling them may mean
// waiting while other threads run, and are given up again unless the call succeeds.
class Place {
 public:
  Place(char* wanted, size_t length, int flags) : length_(length) {
    if (flags & MAP_FIXED) {
      // An address in the kernel's half would pass for an error, or for a result of our own.
      result_ = as_word(wanted) % kPage != 0 ? -EINVAL
                : as_word(wanted) < 0        ? -ENOMEM
                                             : as_word(wanted);
      return;
    }
    char* const free = wanted || flags & kPlacing ? nullptr : program().mappings->reserve(length);
    result_ = free ? as_word(free)
                   : sys(SYS_mmap, wanted, length, PROT_NONE,
                         MAP_PRIVATE | MAP_ANONYMOUS | (flags & kPlacing), -1, 0);
    is_reserved_ = result_ >= 0;
  }
  Place(const Place&) = delete;
  ~Place() {
    if (is_reserved_) sys(SYS_munmap, result_, length_);
  }

  long error() const { return std::min(result_, 0L); }
  char* start() const { return reinterpret_cast<char*>(result_); }
  long keep() { return is_reserved_ = false, result_; }

 private:
  const size_t length_;
  long result_;
  bool is_reserved_ = false;
};

long read_all(int fd, std::span<char> memory, uint64_t offset) {
  size_t done = 0;
  for (long got = 1; got > 0 && done < memory.size(); done += got) {
    got = read_at(fd, memory.subspan(done), offset + done);
    AHEAD_PASS(got);
  }
  return done > 0 ? back_by_file(memory.first(done)) : 0;
}

// How many pieces of the cache a new mapping may be made of. The kernel allows a process 65,530
// mappings, and never lets it run code from a file on a noexec disk.
uint32_t pieces_left(const Mapping& added) {
  if (job().settings.is_cache_noexec) return 0;
  uint32_t& used = program().mapped_pieces;
  if (added.length > kBlockBytes && used + added.length / kBlockBytes >= kMaxMappedPieces) {
    used = 0;
    for (const Mapping& one : all_mappings())
      used += std::min<uint64_t>(one.pieces, one.length / kBlockBytes + 2);
  }
  return std::max(kMaxMappedPieces - std::min(used, kMaxMappedPieces), 1u);
}

long clear(const Mapping& mapping, int flags) {
  return sys(SYS_mmap, mapping.start, mapping.length, kReadWrite,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | (flags & MAP_NORESERVE), -1, 0);
}

long fill_from_cache(Mapping& mapping, int flags, uint64_t most_read) {
  const std::span memory(mapping.start, mapping.length);
  mapping.pieces = 0;
  const long mapped = map_share(mapping.ino, mapping.validated, memory, mapping.offset,
                                pieces_left(mapping), mapping.pieces);
  program().mapped_pieces += mapping.pieces;
  if (mapped != kUseMount) return mapped;
  mapping.pieces = 0;
  if (mapping.length > most_read) return kUseMount;
  AHEAD_PASS(clear(mapping, flags));
  return copy_share(mapping.ino, mapping.validated, memory, mapping.offset);
}

// Puts the file's bytes, as the job sees them now, at mapping.start. A file of the share that is in
// the cache needs no descriptor. kUseMount if the cache cannot be mapped, and more than `most_read`
// would have to be read instead.
long fill_copy(Mapping& mapping, int fd, int flags = 0, uint64_t most_read = UINT64_MAX) {
  const std::span memory(mapping.start, mapping.length);
  AHEAD_PASS(clear(mapping, flags));
  const bool is_cached = mapping.is_of_share() && (fd < 0 || !job().overlay.is_paged(mapping.ino));
  AHEAD_PASS(is_cached ? fill_from_cache(mapping, flags, most_read)
                       : read_all(fd, memory, mapping.offset));
  AHEAD_PASS(await_verdict());
  mapping.state = State::copy;
  if (mapping.protection == kReadWrite) return 0;
  return sys(SYS_mprotect, mapping.start, mapping.length, mapping.protection);
}

// Whether the file lives in memory, and so could be the job's alone: a memfd, or one in /dev/shm.
bool is_in_memory(FileId file) {
  struct stat folder;
  return file.device == job().reserves.memory_device ||
         (sys(SYS_stat, "/dev/shm", &folder) == 0 && folder.st_dev == file.device);
}

// A new mapping of a region starts without access.
long finish_with_region(Mapping& mapping, int fd) {
  AHEAD_PASS(join_memory(mapping, fd));
  if (mapping.region) protect(mapping, Access::none);
  return 0;
}

// Anonymous shared memory is a file in memory, and the supervisor needs that file to undo stores.
// kUseMount if the kernel must make the call as it is.
long map_anonymous(Mapping& mapping, int flags) {
  constexpr int kHarmless = MAP_NORESERVE | MAP_POPULATE | MAP_STACK | kPlacing;
  if ((flags & ~kHarmless) != (MAP_SHARED | MAP_ANONYMOUS) || exceeds_size_limit(mapping.length) ||
      mapping.length > kMaxRegionBytes || program().borrows_memory)
    return kUseMount;
  const OwnedFd file(sys(SYS_memfd_create, "ahead-shared", MFD_CLOEXEC));
  if (file.get() < 0 || sys(SYS_ftruncate, file.get(), mapping.length) < 0) return kUseMount;
  mapping.offset = 0;
  AHEAD_PASS(sys(SYS_mmap, mapping.start, mapping.length, mapping.protection,
                 MAP_SHARED | MAP_FIXED | (flags & MAP_NORESERVE), file.get(), 0));
  return finish_with_region(mapping, static_cast<int>(file.get()));
}

// Leaves the call to the kernel, at mapping.start.
long map_real(Mapping& mapping, SyscallArgs call) {
  const int fd = static_cast<int>(call.arguments[4]);
  call.arguments[0] = as_word(mapping.start);
  call.arguments[3] = (call.arguments[3] & ~kPlacing) | MAP_FIXED;
  mapping.state = mapping.is_shared ? State::real : State::plain;
  const bool is_anonymous = call.arguments[3] & MAP_ANONYMOUS;
  if (!mapping.is_shared) return pass(call, "----f", "a very large mapping");
  AHEAD_PASS(await_verdict());  // or a rollback could take the region from under its mapping
  if (is_anonymous) {
    const long made = map_anonymous(mapping, static_cast<int>(call.arguments[3]));
    if (made != kUseMount) return made;
  }
  if (mapping.is_of_local_file() && is_in_memory(mapping.id)) {
    // A held write, or the supervisor's open, must come before any store.
    AHEAD_PASS(replace_stand_in(fd));
    if (job().sinks.might_have(mapping.id)) AHEAD_PASS(wait_until_files_committed("shared memory"));
    AHEAD_PASS(call_now(call));
    return finish_with_region(mapping, fd);
  }
  if (mapping.is_of_local_file() && !mapping.may_write) return call_now(call);
  if (mapping.is_of_share()) AHEAD_PASS(hold_real_file(mapping.ino));
  // If the daemon is replaced during the call, the mapping is at worst moved or lost without need.
  if (mapping.is_of_share()) AHEAD_PASS(await_daemon());
  if (!mapping_summary().has_real_share_files) program().mappings->mount = present_mount();
  const long result = pass(call, is_anonymous ? "" : "----f", "shared memory");
  if (!mapping.is_of_share()) return result;
  // Another thread may have unmapped the same file meanwhile, and so have let go of it.
  if (result >= 0) return retry_on_restart([&] { return hold_real_file(mapping.ino); });
  const long verdict = await_verdict();
  release_unmapped_files();
  return verdict ?: result;
}

// Gives a new mapping the cheapest state that will do.
long establish(Mapping& mapping, const SyscallArgs& call, int fd) {
  const int flags = static_cast<int>(call.arguments[3]);
  if (!mapping.is_shared) {
    if (mapping.is_of_share() && mapping.length > kMaxCopiedMapping) return map_real(mapping, call);
    checkpoint_before_growing(mapping.is_of_share() ? mapping.length : 0);
    const long filled = fill_copy(mapping, fd, flags, kMaxReadMapping);
    if (filled == kUseMount) return map_real(mapping, call);
    AHEAD_PASS(filled);
    if (mapping.is_of_share()) descriptor(fd).validated = mapping.validated;
    return 0;
  }
  constexpr int kHarmless = MAP_NORESERVE | MAP_POPULATE | kPlacing;
  // Nobody can write a snapshot's file, so a copy shows all that the kernel's pages would.
  if (mapping.is_of_share() && is_frozen(mapping.ino) && descriptor(fd).kind == Kind::share &&
      (flags & ~kHarmless) == MAP_SHARED && mapping.length <= kMaxCopiedMapping) {
    const long filled = fill_copy(mapping, fd, flags, kMaxReadMapping);
    if (filled != kUseMount) return filled;
  }
  if (mapping.is_of_share() && descriptor(fd).kind == Kind::share) {
    if (const long claimed = map_claimed(mapping, flags); claimed != kUseMount) return claimed;
    if (mapping.may_write) AHEAD_PASS(stop_relaying_copies());
  }
  return map_real(mapping, call);
}

long map_and_track(const SyscallArgs& call, Mapping mapping, int fd) {
  const int flags = static_cast<int>(call.arguments[3]);
  if (mapping.offset % kPage != 0) return -EINVAL;
  if (mapping.length == 0 || !MappingTable::with_room()) return -ENOMEM;
  Place place(mapping.start, mapping.length, flags);
  AHEAD_PASS(place.error());
  mapping.start = place.start();
  // The dynamic loader may lay a library over memory of its own. That is never remapped, and is not
  // worth the traps.
  const bool is_tracked =
      mapping.is_shared || is_in_arena(mapping.start) || !(flags & MAP_DENYWRITE);
  if (is_tracked) AHEAD_PASS(keep_track_of(mapping.start, mapping.length));
  mapping.must_stay_open = !is_in_arena(mapping.start) || !is_in_arena(mapping.end() - 1);
  AHEAD_PASS(establish(mapping, call, fd));
  forget_range(mapping.start, mapping.length, false);
  if (mapping.is_of_share() && descriptor(fd).ino == mapping.ino) mapping.fd = fd;
  if (mapping.state == State::copy && mapping.is_of_local_file() && owns_locks(descriptor(fd)))
    mapping.fd = fd;
  if (mapping.is_installed) {
    mapping.logged_as = program().mappings->looks.reserve(fd, mapping.id);
    mapping.may_change_outside = !mapping.logged_as;
  }
  if (is_tracked) program().mappings->insert(mapping);
  if (flags & MAP_FIXED) release_unmapped_files();
  // All of a region's mappings have the same access.
  if (mapping.region && !close_region(*mapping.region)) open_guarded_memory();
  if (mapping.is_claimed()) let_all_threads_fault();
  if (mapping.state == State::real) note_real_mapping();
  return place.keep();
}

// Private memory, and private mappings of local files that have no held writes, are the kernel's.
long map_untracked(const SyscallArgs& call, const Descriptor& file) {
  const auto [address, length, protection, flags, fd, offset] = call.arguments;
  auto* const start = reinterpret_cast<char*>(address);
  const bool is_code = file.kind == Kind::local && protection == (PROT_READ | PROT_EXEC) &&
                       (flags & ~MAP_DENYWRITE) == (MAP_PRIVATE | MAP_FIXED);
  const long result = is_code ? map_code(start, length, fd, offset) : call_now(call);
  if (result >= 0 && flags & MAP_FIXED) forget_range(start, whole_pages(length));
  return result;
}

// As a simulator allocates its state. Its checkpoint may be its shell's, which the next batch
// boundary ends, and a fork after it has filled a gigabyte costs a second. Stacks and reservations
// mostly stay empty, and less than this is not worth asking about.
bool is_about_to_grow(size_t length, int protection, int flags) {
  return length >= 32 * kMiB && protection & PROT_WRITE && !(flags & (MAP_NORESERVE | MAP_STACK));
}

// A copy is made of several of the kernel's mappings, and mremap moves only one at a time.
long move_pages(char* from, char* to, size_t length) {
  const long moved = sys(SYS_mremap, from, length, length, MREMAP_MAYMOVE | MREMAP_FIXED, to);
  if (moved != -EFAULT || length == kPage) return std::min(moved, 0L);
  const size_t half = length / kPage / 2 * kPage;
  return move_pages(from, to, half) ?: move_pages(from + half, to + half, length - half);
}

// The part of the file that a private copy gains as it grows.
long fill_extension(Mapping more) {
  more.validated = {};
  const std::span descriptors(program().descriptors, program().descriptor_end);
  const auto open = std::ranges::find_if(descriptors, [&](const Descriptor& file) {
    return file.may_read() && (more.is_of_share() ? file.ino == more.ino : file.id == more.id);
  });
  if (open != descriptors.end()) return fill_copy(more, open - descriptors.begin());
  if (more.is_of_share()) return fill_copy(more, -1);
  complain("a mapping of a local file cannot grow once the file is closed; use `ahead run --wait`");
  return -ENOMEM;
}

long remap_copy(const Mapping& old, size_t wanted, int flags, char* target) {
  if (flags & MREMAP_DONTUNMAP || old.length == 0) return -EINVAL;
  const size_t kept = std::min(old.length, wanted);
  Mapping more = old;
  more.length = wanted - kept;
  more.offset += kept;
  if (!target && more.length == 0) {
    if (kept < old.length) AHEAD_PASS(sys(SYS_munmap, old.start + kept, old.length - kept));
    return as_word(old.start);
  }
  if (Place beside(old.end(), more.length, target ? MAP_FIXED : MAP_FIXED_NOREPLACE);
      !target && beside.error() == 0) {
    more.start = beside.start();
    AHEAD_PASS(fill_extension(more));
    return beside.keep(), as_word(old.start);
  }
  if (!(flags & MREMAP_MAYMOVE)) return -ENOMEM;
  Place place(target, wanted, target ? MAP_FIXED : 0);
  AHEAD_PASS(place.error());
  more.start = place.start() + kept;
  if (more.length > 0) AHEAD_PASS(fill_extension(more));
  AHEAD_PASS(move_pages(old.start, place.start(), kept));
  if (kept < old.length) sys(SYS_munmap, old.start + kept, old.length - kept);
  return place.keep();
}

// Left to itself, the kernel would move the mapping out of the arena.
long remap_by_kernel(const Mapping& old, size_t wanted, int flags, char* target) {
  if (target || !(flags & MREMAP_MAYMOVE) || !is_in_arena(old.start))
    return sys(SYS_mremap, old.start, old.length, wanted, flags, target);
  if (old.length > 0 && !(flags & MREMAP_DONTUNMAP)) {
    const long in_place = sys(SYS_mremap, old.start, old.length, wanted, 0);
    if (in_place != -ENOMEM) return in_place;
  }
  Place place(nullptr, wanted, 0);
  AHEAD_PASS(place.error());
  AHEAD_PASS(sys(SYS_mremap, old.start, old.length, wanted, flags | MREMAP_FIXED, place.start()));
  return place.keep();
}

// The kernel would apply this advice to checkpoints too, so the table keeps it for real children.
long advise_about_fork(char* start, size_t length, int advice) {
  const bool is_about_wiping = advice == MADV_WIPEONFORK || advice == MADV_KEEPONFORK;
  const bool is_set = advice == MADV_WIPEONFORK || advice == MADV_DONTFORK;
  // The kernel checks the range, and forgets the advice again at once.
  const long checked = sys(SYS_madvise, start, length, advice);
  sys(SYS_madvise, start, length, is_about_wiping ? MADV_KEEPONFORK : MADV_DOFORK);
  AHEAD_PASS(checked);
  if (length == 0 || (!is_set && mappings_in(start, length).empty())) return 0;
  if (!MappingTable::with_room()) return -EAGAIN;
  AHEAD_PASS(keep_track_of(start, length));
  MappingTable& table = *program().mappings;
  table.split_out(start, length);
  for (char *at = start, *end = start + length; at < end;) {
    const std::span<Mapping> rest = table.overlapping(at, end - at);
    char* const next = rest.empty() ? end : rest[0].start;
    if (at < next) {
      if (!MappingTable::with_room()) return -EAGAIN;
      table.insert({.start = at, .length = static_cast<size_t>(next - at)});
      continue;
    }
    (is_about_wiping ? rest[0].wipe_on_fork : rest[0].dont_fork) = is_set;
    at = rest[0].end();
  }
  return 0;
}

}  // namespace

long sys_mmap(void* address, size_t length, int protection, int flags, int fd, int64_t offset) {
  if (flags & MAP_ANONYMOUS && !(flags & MAP_SHARED) && is_about_to_grow(length, protection, flags))
    checkpoint_before_growing(length);
  const SyscallArgs call = syscall_args(SYS_mmap, address, length, protection, flags, fd, offset);
  const bool is_shared = flags & MAP_SHARED, is_anonymous = flags & MAP_ANONYMOUS;
  Mapping mapping{.start = static_cast<char*>(address),
                  .length = whole_pages(length),
                  .is_shared = is_shared,
                  .may_write = true,
                  .protection = protection,
                  .offset = static_cast<uint64_t>(offset)};
  if (flags & MAP_FIXED && !mappings_in(address, mapping.length).empty()) {
    if (!MappingTable::with_room()) return -ENOMEM;
  }
  if (is_anonymous) return is_shared ? map_and_track(call, mapping, -1) : map_untracked(call, {});
  if (is_hidden(fd) && !is_file(fd)) return -EBADF;  // see close_program()
  const Descriptor& file = descriptor(fd);
  // The real descriptor may allow more than the program asked for.
  if (file.flags() & O_PATH) return -EBADF;
  if (file.is_ours() &&
      (!file.may_read() || (is_shared && protection & PROT_WRITE && !file.may_write())))
    return -EACCES;
  if (file.kind == Kind::pipe) return -ENODEV;
  if (is_shared && file.may_write() && file.kind != Kind::share)
    AHEAD_PASS(stop_relaying_before_unseen_writes(fd));
  if (file.kind == Kind::inherited && S_ISREG(file.stream_type)) {
    if (is_shared && is_inherited_from_share(file) && !is_frozen(Ino{file.id.inode}))
      mapping.ino = Ino{file.id.inode};
    if (job().sinks.might_have(file.id))
      AHEAD_PASS(wait_until_files_committed("mapping an inherited file"));
    if (struct stat status; is_inherited_from_share(file))
      AHEAD_PASS(catch_up_inherited(fd, status));
    if (!is_shared && is_inherited_from_share(file) && is_on_former_mount(fd)) {
      const long opened = open_again(fd, 0);
      AHEAD_PASS(opened);
      const OwnedFd live(opened);
      return map_untracked(
          syscall_args(SYS_mmap, address, length, protection, flags, live.get(), offset), file);
    }
  }
  if (file.kind == Kind::share) {
    if (protection & PROT_EXEC && has_option(file.mount, ShareMount::kNoExec)) return -EPERM;
    if (file.is_folder) return -ENODEV;
    mapping.ino = file.ino;
    mapping.validated = is_shared ? ValidatedVersion{} : file.validated;
  }
  if (file.kind == Kind::local) {
    AHEAD_PASS(note_look_through(fd));
    // A private mapping shows others' stores too, until it has made its own.
    if (!is_shared) AHEAD_PASS(expose(file.id));
    AHEAD_PASS(leave_unlocking_to_kernel(fd));
    descriptor(fd).was_mapped = true;
    mapping.id = file.id, mapping.made_its_file = file.was_created;
  }
  if (file.is_ours()) mapping.may_write = file.may_write();
  const bool only_loads = file.kind == Kind::local && !mapping.may_write;
  mapping.is_installed = only_loads && is_shared && file.zone == Zone::system;
  // glibc maps this in every program that has a locale, and reads those 27 KB if that fails. A read
  // is one look, but a mapping would be another after each change and each output.
  if (mapping.is_installed && file.is_gconv_cache) return -ENODEV;
  mapping.may_change_outside =
      !mapping.is_of_share() && !mapping.is_installed && !(only_loads && is_private(file));
  mapping.is_temporary = file.kind == Kind::local && file.zone == Zone::temporary;
  const bool has_held_writes =
      file.kind == Kind::local && !file.is_folder && job().sinks.might_have(file.id);
  return is_shared || mapping.is_of_share() || has_held_writes ? map_and_track(call, mapping, fd)
                                                               : map_untracked(call, file);
}

long sys_munmap(char* address, size_t length) {
  length = whole_pages(length) ?: length;
  if (as_word(address) % kPage != 0 || mappings_in(address, length).empty())
    return sys(SYS_munmap, address, length);
  // Only a hole in the middle of a mapping adds an entry.
  const Mapping& first = mappings_in(address, length)[0];
  if (first.start < address && first.end() > address + length && !MappingTable::with_room())
    return -ENOMEM;
  AHEAD_PASS(sys(SYS_munmap, address, length));
  forget_range(address, length);
  return 0;
}

long sys_msync(const SyscallArgs& call) {
  const MayWaitOnMount waiting;
  auto* const start = reinterpret_cast<char*>(call.arguments[0]);
  long result = call_now(call);
  if (is_daemons_end(result))
    result = sync_mapping(start, call.arguments[1], static_cast<int>(call.arguments[2]));
  if (result == 0 || result == kRestart || result == -EINVAL || result == -ENOMEM) return result;
  for (const Mapping& mapping : mappings_in(start, call.arguments[1])) {
    if (mapping.is_on_mount()) note_told_of_loss(mapping.ino);
  }
  return result;
}

static long remap(const SyscallArgs& call) {
  auto* const start = reinterpret_cast<char*>(call.arguments[0]);
  const size_t length = whole_pages(call.arguments[1]), wanted = whole_pages(call.arguments[2]);
  const int flags = static_cast<int>(call.arguments[3]);
  auto* const target = reinterpret_cast<char*>(flags & MREMAP_FIXED ? call.arguments[4] : 0);
  make_way_beyond_break(target, wanted);
  const bool is_tracked = !mappings_in(start, 1).empty();
  if (!is_tracked && mappings_in(target, target ? wanted : 0).empty()) return call_now(call);
  if ((as_word(start) | as_word(target)) % kPage != 0 || wanted == 0 ||
      flags & ~(MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP) ||
      (flags != 0 && !(flags & MREMAP_MAYMOVE)) ||
      (target && target < start + length && start < target + wanted))
    return -EINVAL;
  if (!MappingTable::with_room()) return -ENOMEM;
  // Closed, it is a single mapping of the kernel's, and so can move as one.
  const Mapping* const claimed = claimed_at(start);
  if (claimed && start + length <= claimed->end() && wanted <= kWideArenaBytes &&
      claimed->offset + claimed->length + wanted <= kWindowBytes) {
    close_claimed_file(*claimed->region->file);
  } else {
    AHEAD_PASS(make_real(start, std::max(length, kPage)));
  }
  if (!is_tracked) {
    AHEAD_PASS(call_now(call));
    return forget_range(target, wanted), as_word(target);
  }
  Mapping moved = mappings_in(start, 1)[0];
  moved.offset += start - moved.start;
  moved.start = start;
  moved.length = length;
  const long result =
      (moved.state == State::copy ? remap_copy : remap_by_kernel)(moved, wanted, flags, target);
  AHEAD_PASS(result);
  MappingTable& table = *program().mappings;
  if (length > 0 && !(flags & MREMAP_DONTUNMAP)) table.erase(table.split_out(start, length));
  moved.start = reinterpret_cast<char*>(result);
  moved.length = wanted;
  if (keep_track_of(moved.start, wanted) < 0) die("cannot keep track of a mapping that has moved");
  moved.must_stay_open |= !is_in_arena(moved.start);
  forget_range(moved.start, wanted, false);
  table.insert(moved);
  if (moved.must_stay_open) move_to_mount(moved.start, wanted);
  if (target) release_unmapped_files();
  return result;
}

long sys_mremap(const SyscallArgs& call) {
  const long result = remap(call);
  if (result >= 0) note_remapped(result, call.arguments[2]);
  return result;
}

long sys_mprotect(const SyscallArgs& call) {
  auto* const start = reinterpret_cast<char*>(call.arguments[0]);
  const size_t length = whole_pages(call.arguments[1]);
  const int protection = static_cast<int>(call.arguments[2]) & (kReadWrite | PROT_EXEC);
  if (as_word(start) % kPage != 0 || mappings_in(start, length).empty()) return call_now(call);
  if (!MappingTable::with_room()) return -ENOMEM;
  bool is_real = false;
  for (const Mapping& mapping : mappings_in(start, length)) {
    if (mapping.is_shared && !mapping.may_write && protection & PROT_WRITE) return -EACCES;
    is_real |= mapping.state == State::real;
  }
  if (std::ranges::any_of(mappings_in(start, length), &Mapping::is_claimed)) {
    if (protect_claimed(start, length, static_cast<int>(call.arguments[2]))) return 0;
    return move_to_mount(start, length), kRestart;
  }
  // No thread may get in before the runtime's own protection is back.
  const bool is_guarded = std::ranges::any_of(mappings_in(start, length), &Mapping::is_guarded);
  const bool has_frozen = is_guarded || (is_real && protection & PROT_WRITE);
  if (has_frozen) {
    if (!std::ranges::all_of(mappings_in(start, length), &Mapping::is_guarded))
      AHEAD_PASS(wait_until_committed("shared memory"));
    block_signals();
    if (!freeze_other_threads()) die(kCannotFreeze);
  }
  // At a hole the kernel fails, but keeps what it has changed up to there.
  const long result = call_now(call);
  const char* next = result == 0 || result == -ENOMEM ? start : nullptr;
  for (Mapping& mapping : program().mappings->split_out(start, length)) {
    if (result < 0 && mapping.start != next) break;
    mapping.protection = protection;
    if (mapping.is_guarded()) protect(mapping, mapping.access);
    next = mapping.end();
  }
  if (has_frozen) thaw_other_threads();
  if (is_real || is_guarded) note_real_mapping();
  return result;
}

// The holes of a copy are anonymous memory, of which the kernel counts only what this process has
// touched. For a file it counts all that can be had without I/O, as the whole of a copy can.
long sys_mincore(char* start, size_t length, unsigned char* resident) {
  AHEAD_PASS(sys(SYS_mincore, start, length, resident));
  for (const Mapping& mapping : mappings_in(start, length)) {
    if (mapping.state != State::copy) continue;
    for (char* page = std::max(start, mapping.start);
         page < std::min(start + length, mapping.end()); page += kPage)
      resident[(page - start) / kPage] = 1;
  }
  return 0;
}

long sys_madvise(const SyscallArgs& call) {
  auto* const start = reinterpret_cast<char*>(call.arguments[0]);
  const size_t length = whole_pages(call.arguments[1]);
  const int advice = static_cast<int>(call.arguments[2]);
  if (std::ranges::count(kAdviceAboutFork, advice) > 0)
    return advise_about_fork(start, length ?: call.arguments[1], advice);
  if (advice != MADV_REMOVE) return pass_by_option(call);
  // It punches a hole in the file.
  AHEAD_PASS(make_real(start, length));
  return pass(call, "", "shared memory");
}

// It rearranges the pages of a file, so they must be the file's own and not a copy.
long sys_remap_file_pages(const SyscallArgs& call) {
  AHEAD_PASS(make_real(reinterpret_cast<char*>(call.arguments[0]), whole_pages(call.arguments[1])));
  return pass(call, "", "shared memory");
}

long give_up_cloning(const SyscallArgs& call) {
  make_way_beyond_break(reinterpret_cast<void*>(call.arguments[1]), kPage);
  const long result = pass(call, "", "giving up checkpoints");
  AHEAD_PASS(result);
  program().unclonable = CloneObstacle::system_v_memory;
  program().touches_outside = program().has_system_v_memory = true;
  return result;
}

}  // namespace ahead::run
