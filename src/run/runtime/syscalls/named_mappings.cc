#include "run/runtime/syscalls/named_mappings.h"

#include "run/runtime/mm/huge_heaps.h"
#include "run/runtime/mm/table.h"
#include "run/runtime/syscalls/memory.h"
#include "run/runtime/vfs/file_names.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

[[gnu::noinline]] long note_name_for_explaining(const SharedFile& file) {
  if (!job().statistics.mapped_names.find(file.ino).empty()) return 0;
  Path path;
  const long found = path_of(file, path);
  if (found == 0) job().statistics.mapped_names.note(file.ino, path.text());
  return found == kRestart ? kRestart : 0;
}

// A JVM stores to its counters all the time, in a file that `jps` reads. Each such store would wait
// for the process's guesses. If it cannot map the file, it removes it and silently uses private
// memory, as under -XX:+PerfDisableSharedMem. See journal/fewer-turns-on-local-disk.md.
[[gnu::noinline]] bool holds_java_counters(int fd, const Descriptor& file) {
  if (file.kind != Descriptor::Kind::local || !file.may_write() ||
      job().settings.shares_java_counters)
    return false;
  // The name of a file with held changes can take a wait, which the job's own memory is spared.
  Path path;
  if (file.zone == Zone::own || kernel_path_of(fd, path) < 0 || is_below(path.text(), "/dev/shm"))
    return false;
  if (retry_on_restart([&] { return link_text_of_local(fd, path); }) < 0) return false;
  show_temp_folder(path);
  return path.text().starts_with("/tmp/hsperfdata_");
}

}  // namespace

long map_and_name(void* address, size_t length, int protection, int flags, int fd, int64_t offset) {
  const Descriptor& file = descriptor(flags & MAP_ANONYMOUS ? -1 : fd);
  MappedName name{.offset = static_cast<uint64_t>(offset)};
  if (file.kind == Descriptor::Kind::share) name.file = SharedFile::of(file);
  if (file.kind == Descriptor::Kind::local && job().sinks.might_have(file.id))
    name.copied_from = file.id;
  const bool is_shared = (flags & MAP_TYPE) != MAP_PRIVATE;
  if (is_shared && file.kind == Descriptor::Kind::share && job().settings.explains)
    AHEAD_PASS(note_name_for_explaining(name.file));
  if (is_shared && protection & PROT_WRITE && holds_java_counters(fd, file)) return -ENODEV;
  make_way_beyond_break(address, length);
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
