#include "run/runtime/syscalls/named_mappings.h"

#include "run/runtime/mm/table.h"
#include "run/runtime/syscalls/memory.h"

namespace ahead::run {

long map_and_name(void* address, size_t length, int protection, int flags, int fd, int64_t offset) {
  const Descriptor& file = descriptor(flags & MAP_ANONYMOUS ? -1 : fd);
  MappedName name{.offset = static_cast<uint64_t>(offset)};
  if (file.kind == Descriptor::Kind::share) name.file = SharedFile::of(file);
  if (file.kind == Descriptor::Kind::local && job().sinks.might_have(file.id))
    name.copied_from = file.id;
  const long result = sys_mmap(address, length, protection, flags, fd, offset);
  if (result < 0 || !program().mappings) return result;
  name.start = reinterpret_cast<char*>(result), name.end = name.start + whole_pages(length);
  if (const std::span<Mapping> listed = mappings_in(name.start, length); !listed.empty()) {
    listed[0].opened_as = name.file;
  } else if (name.file.ino != Ino::none || name.copied_from != FileId{}) {
    program().mappings->untracked.add(name);
  } else {
    program().mappings->untracked.hide(name.start, whole_pages(length));
  }
  return result;
}

}  // namespace ahead::run
