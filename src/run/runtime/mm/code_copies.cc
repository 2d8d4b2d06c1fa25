#include "run/runtime/mm/code_copies.h"

#include <sys/mman.h>

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/kernel_maps.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

using enum CodeCopy::State;

bool is_unchanged(int fd, const CodeSource& source) {
  struct stat status;
  return sys(SYS_fstat, fd, &status) == 0 && FileId::of(status) == source.file &&
         to_time(status.st_ctim) == source.changed;
}

bool fill(const CodeCopy& copy, int fd, uint64_t window) {
  const uint64_t start = job().code_copies.start_of(copy);
  if (sys(SYS_ftruncate, kJobFd, kJobBytes + CodeCopies::kCount * CodeCopy::kRoom) < 0 ||
      sys(SYS_mmap, window, copy.bytes(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, kJobFd,
          start) < 0)
    return false;
  // The kernel makes no huge page of a mere hole.
  for (uint64_t at = 0; at < copy.bytes(); at += kHugePage) {
    if (sys(SYS_pwrite64, kJobFd, "", 1, start + at) < 0 ||
        sys(SYS_madvise, window + at, kHugePage, kCollapse) < 0)
      return false;
  }
  const CodeSource& source = copy.source;
  return sys(SYS_pread64, fd, window + copy.skew, source.length, source.offset) ==
             as_word(source.length) &&
         is_unchanged(fd, source);
}

// False if the kernel has no huge pages to give, as before Linux 6.1.
bool make(CodeCopy& copy, int fd) {
  const uint64_t bytes = copy.bytes() + kHugePage;
  const long room = sys(SYS_mmap, 0, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const bool is_filled = room >= 0 && fill(copy, fd, (room | (kHugePage - 1)) + 1);
  if (room >= 0) sys(SYS_munmap, room, bytes);
  const JobLock lock;
  if (copy.state == being_made) copy.state = is_filled ? ready : refused;
  return copy.state == ready;
}

// One that the program has patched, or may be patching, stays as it is.
void map_original(const KernelMaps& maps, const KernelMapping& mapping, const CodeCopy& copy) {
  Path path;
  if ((mapping.protection & ~PROT_EXEC) != PROT_READ ||
      !path.assign(maps.path_of(copy.source.file)))
    return;
  const OwnedFd file(open_own(path.c_str(), O_RDONLY | O_NONBLOCK));
  if (!is_unchanged(file.get(), copy.source)) return;
  const uint64_t offset =
      copy.source.offset + (mapping.offset - job().code_copies.start_of(copy) - copy.skew);
  const size_t length = mapping.end - mapping.start;
  const long original =
      sys(SYS_mmap, 0, length, mapping.protection, MAP_PRIVATE, file.get(), offset);
  if (original < 0) return;
  const bool is_same = memcmp(reinterpret_cast<void*>(original),
                              reinterpret_cast<void*>(mapping.start), length) == 0;
  if (!is_same ||
      sys(SYS_mremap, original, length, length, MREMAP_MAYMOVE | MREMAP_FIXED, mapping.start) < 0)
    sys(SYS_munmap, original, length);
}

}  // namespace

// A user's own programs are the ones that she profiles, and a profiler finds no symbols for a copy.
bool may_copy_code(int fd, uint64_t length) {
  if (length < kHugePage || descriptor(fd).kind != Descriptor::Kind::local ||
      !job().settings.patches_code || !has_policy(Policy::code_copies) ||
 program().size_limit || job().sinks.might_have(descriptor(fd).id))
    return false;
  struct stat status;
  return descriptor(fd).zone == Zone::system ||
         (sys(SYS_fstat, fd, &status) == 0 && status.st_uid != sys(SYS_getuid));
}

void put_code_copy_in_place(uint64_t address, uint64_t length, int protection, int fd,
                            uint64_t offset) {
  struct stat status;
  // The start of the file stays, since debuggers find the program by that mapping.
  if (offset == 0 || protection & PROT_WRITE || !may_copy_code(fd, length) ||
      sys(SYS_fstat, fd, &status) < 0 || offset + length > static_cast<uint64_t>(status.st_size) ||
      has_just_changed(status))
    return;
  const CodeSource source{FileId::of(status), to_time(status.st_ctim), offset, length};
  const Time now = read_clock();
  CodeCopies& copies = job().code_copies;
  CodeCopy* copy;
  bool is_ours_to_make;
  {
    const JobLock lock;
    copy = copies.note_load(source, address % kHugePage, now, process().runs.code_copies);
    is_ours_to_make = copy && copies.claim(*copy);
    if (!is_ours_to_make && (!copy || copy->state != ready)) return;
  }
  if (is_ours_to_make && !make(*copy, fd)) return;
  sys(SYS_mmap, address, length, protection, MAP_PRIVATE | MAP_FIXED, kJobFd,
      copies.start_of(*copy) + copy->skew);
}

void give_up_code_copies_before(std::string_view path_in_own_proc) {
  // They show in maps, smaps, numa_maps and map_files.
  if (!process().runs.code_copies || path_in_own_proc.find("map") == path_in_own_proc.npos) return;
  {
    const JobLock lock;
    job().code_copies.refuse(process().runs.code_copies);
  }
  const KernelMaps maps(program().real_pid);
  struct stat memory;
  if (sys(SYS_fstat, kJobFd, &memory) < 0) return;
  maps.for_each([&](const KernelMapping& mapping) {
    const CodeCopy* copy = job().code_copies.find_at(mapping.offset);
    if (copy && mapping.inode == memory.st_ino && mapping.is_of_memory_file())
      map_original(maps, mapping, *copy);
  });
}

}  // namespace ahead::run
