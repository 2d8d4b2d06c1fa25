#include "run/runtime/mm/patch.h"

#include <sys/mman.h>

#include "run/runtime/arch/sites.h"

namespace ahead::run {
namespace {

// System calls are made by libc and the dynamic linker. Larger code is not worth the scan.
constexpr size_t kLargestPatched = 2 * kMiB;

long map_from(int fd, uint64_t offset, char* address, size_t length) {
  return sys(SYS_mmap, address, length, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_FIXED, fd, offset);
}

// Sets `first` for the one process that should make the copy. Null if the table is crowded.
PatchedCode* find_entry(Key key, bool& first) {
  constexpr size_t kProbes = 8;
  for (size_t probe = 0; probe < kProbes; probe++) {
    PatchedCode& entry = job().patched_code[(key + probe) % std::size(job().patched_code)];
    Key there = entry.key;
    first = there == 0 && entry.key.compare_exchange_strong(there, key);
    if (first || there == key) return &entry;
  }
  return nullptr;
}

void make_copy(PatchedCode& entry, std::span<const uint8_t> code) {
  if (program().size_limit || !has_sites(code)) return;  // the limit would stop the write below
  uint8_t* copy;
  {
    const JobLock lock;
    if (job().patched_bytes + code.size() > kMaxPatchedBytes) return;
    job().patched_bytes += code.size();
    copy = static_cast<uint8_t*>(job().bulk.allocate(code.size()));
  }
  const uint64_t offset = reinterpret_cast<uintptr_t>(copy) - kJobAddress;
  // One write is much cheaper than a fault for each page.
  if (sys(SYS_pwrite64, kJobFd, code.data(), code.size(), offset) != as_word(code.size())) return;
  patch_sites({copy, code.size()});
  entry.offset = offset;
}

}  // namespace

long map_code(char* address, size_t length, int fd, uint64_t offset) {
  length = (length + kPage - 1) / kPage * kPage;
  struct stat file;
  // At offset 0 the code shares its pages with headers and data.
  const bool eligible = job().settings.patches_code && offset != 0 && length <= kLargestPatched &&
                        sys(SYS_fstat, fd, &file) == 0 &&
                        offset + length <= static_cast<uint64_t>(file.st_size);
  if (!eligible) return map_from(fd, offset, address, length);

  bool first = false;
  const Key key = mix(mix(FileId::of(file).key(), to_time(file.st_ctim)), mix(offset, length));
  PatchedCode* entry = find_entry(key, first);
  const PatchedCode::Source source{FileId::of(file), to_time(file.st_ctim), offset, length};
  if (first) {
    entry->source = source;
    AHEAD_PASS(map_from(fd, offset, address, length));
    make_copy(*entry, {reinterpret_cast<const uint8_t*>(address), length});
  }
  const bool has_copy = entry && entry->offset && entry->source == source;
  const long patched = has_copy ? map_from(kJobFd, entry->offset, address, length) : -ENOENT;
  return patched >= 0 ? patched : map_from(fd, offset, address, length);
}

}  // namespace ahead::run
