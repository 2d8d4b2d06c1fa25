#include "run/runtime/syscalls/memory.h"

#include <sys/mman.h>

#include <bit>

#include <algorithm>
#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/loader/patch.h"
#include "run/runtime/mm/borrowed.h"
#include "run/runtime/mm/mapped_locks.h"
#include "run/runtime/mm/shared_memory.h"
#include "run/runtime/mm/watched.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

long map_shared(const SyscallArgs& call, bool of_file) {
  AHEAD_PASS(share_mappings());
  const long address = pass(call, of_file ? "----f" : "", "shared memory");
  AHEAD_PASS(address);
  note_shared_memory(call.arguments[2] & PROT_WRITE);
  Program::Span& all = program().shared_span;
  const auto start = static_cast<uintptr_t>(address);
  all = {all.end ? std::min(all.start, start) : start,
         std::max(all.end, start + call.arguments[1])};
  return address;
}

long map_through_mount(const SyscallArgs& call, Ino ino) {
  AHEAD_PASS(hold_mapping(ino, call.arguments[2] & PROT_WRITE));
  program().mappings_under_way++;
  const long address = map_shared(call, true);
  program().mappings_under_way--;
  return address;
}

bool is_borrowable(const SyscallArgs& call) {
  constexpr long kHints = MAP_NORESERVE | MAP_POPULATE;
  return call.arguments[2] == (PROT_READ | PROT_WRITE) &&
         (call.arguments[3] & ~kHints) == MAP_SHARED;
}

long read_all(int fd, std::span<char> memory, uint64_t offset) {
  size_t done = 0;
  for (long got = 1; got > 0 && done < memory.size(); done += got) {
    got = read_at(fd, memory.subspan(done), offset + done);
    AHEAD_PASS(got);
  }
  return done > 0 ? back_by_file(memory.first(done)) : 0;
}

// A private copy of the file as the job sees it now.
long map_copy(void* address, size_t length, int protection, int flags, int fd, uint64_t offset) {
  Descriptor& file = descriptor(fd);
  if (file.is_folder) return -ENODEV;
  if (file.flags() & O_PATH) return -EBADF;
  if (!file.may_read() || (flags & MAP_SHARED && protection & PROT_WRITE)) return -EACCES;
  if (offset % kPage != 0) return -EINVAL;
  const int placement = flags & (MAP_FIXED | MAP_FIXED_NOREPLACE | MAP_32BIT | MAP_NORESERVE);
  const long start = sys(SYS_mmap, address, length, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | placement, -1, 0);
  AHEAD_PASS(start);
  program().maps_copies = true;
  const std::span memory(reinterpret_cast<char*>(start), (length + kPage - 1) / kPage * kPage);
  const bool cached = file.kind == Kind::share && !job().overlay.is_mapped(file.ino);
  long result =
      cached ? map_share(file.ino, file.validated, memory, offset) : read_all(fd, memory, offset);
  if (result >= 0) result = await_verdict();
  if (result >= 0 && protection != (PROT_READ | PROT_WRITE))
    result = sys(SYS_mprotect, start, length, protection);
  if (result >= 0) return start;
  if (!(flags & MAP_FIXED)) sys(SYS_munmap, start, length);
  return result;
}

long map_watched_copy(const SyscallArgs& call, size_t length, int protection, int fd,
                      uint64_t offset) {
  const Descriptor& file = descriptor(fd);
  // One that shares memory through the share may hear of a write without making a call.
  const bool copies = !file.may_write() && !has_borrowed(file.ino) &&
                      !job().overlay.is_mapped(file.ino) && !find_mapping(Ino::none) &&
                      length <= kMaxCopiedMapping &&
                      !(call.arguments[3] & (MAP_FIXED | MAP_FIXED_NOREPLACE | MAP_32BIT));
  char* place = copies ? place_to_watch(length) : nullptr;
  const long address =
      place ? map_copy(place, length, protection, MAP_FIXED_NOREPLACE, fd, offset) : -EEXIST;
  if (address == -EEXIST) return map_through_mount(call, file.ino);
  AHEAD_PASS(address);
  watch({place, length, offset, protection, {}, file.ino, file.validated.version.value_or(0)});
  return address;
}

long map_from_share(const SyscallArgs& call, const Descriptor& file) {
  const auto [address, length, protection, flags, fd, offset] = call.arguments;
  const bool shared = flags & MAP_SHARED;
  if (shared && file.is_folder) return -ENODEV;
  const long borrowed =
      is_borrowable(call) ? borrow_from_share(file.ino, length, offset) : kUseMount;
  if (borrowed != kUseMount) return borrowed;
  if (shared) return map_watched_copy(call, length, protection, fd, offset);
  checkpoint_before_growing(length);
  if (static_cast<size_t>(length) > kMaxCopiedMapping)
    return pass(call, "----f", "a very large mapping");
  return map_copy(reinterpret_cast<void*>(address), length, protection, flags, fd, offset);
}

long map_locked(SyscallArgs call, const Descriptor& file) {
  const size_t length = call.arguments[1];
  char* const place =
      call.arguments[0] || call.arguments[3] & MAP_32BIT ? nullptr : place_to_watch(length);
  if (!place) return map_from_share(call, file);
  call.arguments[0] = as_word(place);
  Description* const owner = file.shared;
  const long address = map_from_share(call, file);
  // Another thread may have closed it meanwhile.
  if (address >= 0 && is_held(*owner))
    note_mapped_lock(reinterpret_cast<char*>(address), length, *owner);
  return address;
}

long map_watched_local(const SyscallArgs& call, size_t length, const Descriptor& file) {
  const FileId id = file.id;
  if (file.shared) file.shared->may_be_mapped = true;
  AHEAD_PASS(recall_loans(file));
  long address = is_borrowable(call) ? map_to_borrow_later(call, file) : kUseMount;
  if (address == kUseMount) address = file.may_write() ? map_shared(call, true) : call_now(call);
  AHEAD_PASS(address);
  watch({.address = reinterpret_cast<char*>(address), .length = length, .id = id});
  return address;
}

bool is_copy(const char* address, size_t length) {
  Path path;
  path.assign("/proc/self/map_files/");
  const auto add = [&](uint64_t number) {
    for (int shift = (std::bit_width(number) - 1) / 4 * 4; shift >= 0; shift -= 4)
      path.append({&"0123456789abcdef"[number >> shift & 15], 1});
  };
  add(as_word(address)), path.append("-"),
      add(as_word(address) + (length + kPage - 1) / kPage * kPage);
  const long size = sys(SYS_readlink, path.c_str(), path.bytes, kMaxPath);
  const std::string_view file(path.bytes, std::max(size, 0L));
  return file.starts_with(job().settings.segments.text()) || file.starts_with("/memfd:ahead-copy");
}

}  // namespace

long sys_mmap(void* address, size_t length, int protection, int flags, int fd, int64_t offset) {
  const SyscallArgs call = syscall_args(SYS_mmap, address, length, protection, flags, fd, offset);
  const bool shared = flags & MAP_SHARED;
  if (flags & MAP_FIXED && is_in_borrowed_place(as_word(address))) AHEAD_PASS(stop_borrowing());
  if (flags & MAP_ANONYMOUS) return shared ? map_shared(call, false) : call_now(call);
  if (is_hidden(fd)) return -EBADF;
  const Descriptor& file = descriptor(fd);
  // The real descriptor may allow more than the program asked for.
  if (file.flags() & O_PATH) return -EBADF;
  if (file.is_ours() &&
      (!file.may_read() || (shared && protection & PROT_WRITE && !file.may_write())))
    return -EACCES;
  if (file.kind == Kind::share)
    return owns_locks(file) ? map_locked(call, file) : map_from_share(call, file);
  if (shared) {
    return file.kind == Kind::local ? map_watched_local(call, length, file)
                                    : map_shared(call, true);
  } else if (file.kind != Kind::local || !job().sinks.might_have(file.id)) {
    const bool is_code = protection == (PROT_READ | PROT_EXEC) &&
                         (flags & ~MAP_DENYWRITE) == (MAP_PRIVATE | MAP_FIXED);
    return is_code && file.kind == Kind::local
               ? map_code(static_cast<char*>(address), length, fd, offset)
               : call_now(call);
  }
  return map_copy(address, length, protection, flags, fd, offset);
}

long sys_mremap(const SyscallArgs& call) {
  const auto* address = reinterpret_cast<const char*>(call.arguments[0]);
  const size_t length = call.arguments[1], wanted = call.arguments[2];
  const auto* target =
      reinterpret_cast<const char*>(call.arguments[3] & MREMAP_FIXED ? call.arguments[4] : 0);
  if (is_in_borrowed_place(as_word(address)) || is_in_borrowed_place(as_word(target)))
    AHEAD_PASS(stop_borrowing());
  AHEAD_PASS(stop_watching(address));
  if (wanted <= length || !program().maps_copies || !is_copy(address, length))
    return call_now(call);
  complain(
      "a private mapping of a file cannot grow in a job that runs ahead; use `ahead run --wait`");
  return -ENOMEM;
}

long sys_mprotect(const SyscallArgs& call) {
  AHEAD_PASS(stop_borrowing());
  AHEAD_PASS(wait_until_committed("shared memory"));
  note_shared_memory(false);
  return call_now(call);
}

// The stores have just been written. On the share that is all, as with fsync.
long sys_msync(const SyscallArgs& call) {
  const std::span all(program().borrowed, program().borrowed_count);
  const auto is_local = [](const Borrowed& mapping) { return mapping.ino == Ino::none; };
  if (call.arguments[2] & MS_SYNC && std::ranges::any_of(all, is_local))
    AHEAD_PASS(stop_borrowing());
  return call_now(call);
}

long sys_madvise(const SyscallArgs& call) {
  const int advice = static_cast<int>(call.arguments[2]);
  if (advice == MADV_DONTFORK) return 0;
  return (advice > MADV_WILLNEED ? stop_borrowing() : 0) ?: call_now(call);
}

long give_up_cloning(const SyscallArgs& call) {
  AHEAD_PASS(share_mappings());
  const long result = pass(call, "", "giving up checkpoints");
  if (result >= 0) program().unclonable = program().touches_outside = true;
  return result;
}

}  // namespace ahead::run
