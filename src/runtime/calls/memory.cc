#include "runtime/calls/memory.h"

#include <sys/mman.h>

#include "runtime/calls/io.h"
#include "runtime/calls/pass.h"
#include "runtime/core/checkpoint.h"
#include "runtime/core/shared_memory.h"
#include "runtime/files/content.h"
#include "runtime/loader/patch.h"

namespace ahead {
namespace {

using Kind = Descriptor::Kind;

constexpr size_t kPage = 4096;

long map_shared(const Words& call, bool of_file) {
  const long address = pass(call, of_file ? "----f" : "", "shared memory");
  AHEAD_PASS(address);
  program().had_shared_memory = program().touches_outside = true;
  // shares_memory() does not see this one, which mprotect may yet make writable.
  program().unclonable |= !(call.arguments[2] & PROT_WRITE);
  return address;
}

long map_through_mount(const Words& call, Ino ino) {
  shares_memory();  // now, rather than when it would release this one too
  AHEAD_PASS(step([&]() -> long {
    for (const Hold& hold : process().holds) {
      if (hold.description->mapped == ino) return 0;
    }
    if (!job().overlay.map(ino)) return -ENFILE;
    Description& mapping = Description::open(actor(), process(), {});
    mapping.role = Description::Role::shared_mapping;
    mapping.mapped = ino;
    return 0;
  }));
  return map_shared(call, true);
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
  const std::span memory(reinterpret_cast<char*>(start), (length + kPage - 1) / kPage * kPage);
  const bool cached = file.kind == Kind::share && !job().overlay.is_mapped(file.ino);
  long result =
      cached ? map_share(file.ino, file.vouched, memory, offset) : read_all(fd, memory, offset);
  if (result >= 0) result = await_verdict();
  if (result >= 0 && protection != (PROT_READ | PROT_WRITE))
    result = sys(SYS_mprotect, start, length, protection);
  if (result >= 0) return start;
  if (!(flags & MAP_FIXED)) sys(SYS_munmap, start, length);
  return result;
}

}  // namespace

long sys_mmap(void* address, size_t length, int protection, int flags, int fd, int64_t offset) {
  const Words call = words(SYS_mmap, address, length, protection, flags, fd, offset);
  const bool shared = flags & MAP_SHARED;
  if (flags & MAP_ANONYMOUS) return shared ? map_shared(call, false) : call_now(call);
  if (is_hidden(fd)) return -EBADF;
  const Descriptor& file = descriptor(fd);
  // The real descriptor may allow more than the program asked for.
  if (file.flags() & O_PATH) return -EBADF;
  if (file.is_ours() &&
      (!file.may_read() || (shared && protection & PROT_WRITE && !file.may_write())))
    return -EACCES;
  if (file.kind == Kind::share) {
    if (!shared) checkpoint_before_growing(length);
    if (shared && file.may_write()) return map_through_mount(call, file.ino);
    if (shared && job().overlay.is_mapped(file.ino)) return map_through_mount(call, file.ino);
    if (length > kMaxCopiedMapping) return pass(call, "----f", "a very large mapping");
  } else if (shared && (file.kind != Kind::local || file.may_write())) {
    return map_shared(call, true);
  } else if (file.kind != Kind::local || !job().outlets.might_have(file.id)) {
    const bool is_code = protection == (PROT_READ | PROT_EXEC) &&
                         (flags & ~MAP_DENYWRITE) == (MAP_PRIVATE | MAP_FIXED);
    return is_code && file.kind == Kind::local
               ? map_code(static_cast<char*>(address), length, fd, offset)
               : call_now(call);
  } else if (shared) {
    return pass(call, "----f", "shared memory");
  }
  return map_copy(address, length, protection, flags, fd, offset);
}

long give_up_cloning(const Words& call) {
  const long result = pass(call, "", "giving up checkpoints");
  if (result >= 0) program().unclonable = program().touches_outside = true;
  return result;
}

}  // namespace ahead
