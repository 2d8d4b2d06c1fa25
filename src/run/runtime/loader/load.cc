#include "run/runtime/loader/load.h"

#include <elf.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/loader/elf.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/memory.h"
#include "run/runtime/syscalls/open.h"

namespace ahead::run {

extern "C" [[noreturn]] void enter_program(uint64_t entry, long* stack, const uint64_t* mask);

namespace {

constexpr uint64_t round_up(uint64_t value, uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

struct Loaded {
  ElfImage image;
  uint64_t bias = 0;
};

long map_segment(int fd, const ElfImage::Segment& segment, uint64_t bias) {
  const uint64_t start = bias + segment.address, first_page = start / kPage * kPage;
  const uint64_t file_end = start + segment.file_bytes, end = start + segment.memory_bytes;
  const uint64_t mapped_end = segment.file_bytes ? round_up(file_end, kPage) : first_page;
  if (segment.file_bytes) {
    AHEAD_PASS(retry_on_restart([&] {
      return sys_mmap(reinterpret_cast<void*>(first_page), mapped_end - first_page,
                      segment.protection, MAP_PRIVATE | MAP_FIXED | MAP_DENYWRITE, fd,
                      segment.file_offset / kPage * kPage);
    }));
    if (end > file_end && segment.protection & PROT_WRITE)
      memset(reinterpret_cast<void*>(file_end), 0, mapped_end - file_end);
  }
  if (end <= mapped_end) return 0;
  return sys(SYS_mmap, mapped_end, end - mapped_end, segment.protection,
             MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS, -1, 0);
}

long load(int fd, Loaded& loaded) {
  AHEAD_PASS(fd);
  char head[kHeadBytes];
  const long got = retry_on_restart([&] { return read_at(fd, head, 0); });
  AHEAD_PASS(got);
  const std::optional<ElfImage> image = parse_elf({head, static_cast<size_t>(got)});
  if (!image) return -ENOEXEC;
  loaded.image = *image;
  if (image->relocatable) {
    const uint64_t bytes = image->end - image->start + image->alignment - kPage;
    const long room =
        sys(SYS_mmap, 0, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    AHEAD_PASS(room);
    loaded.bias = round_up(room, image->alignment) - image->start;
  }
  // A file with held changes is loaded from a copy. /proc/PID/exe then finds its name by a page
  // that lies far beyond its end, so that no debugger takes it for the program's start.
  constexpr long kFarOffset = 1L << 40;
  const Descriptor& file = descriptor(fd);
  if (file.kind == Descriptor::Kind::local && job().sinks.might_have(file.id))
    sys(SYS_mmap, 0, kPage, PROT_NONE, MAP_PRIVATE, fd, kFarOffset);
  for (const ElfImage::Segment& segment : image->segments())
    AHEAD_PASS(map_segment(fd, segment, loaded.bias));
  return 0;
}

// Closes the program first, whose number may be the only one left.
long load_interpreter(int program_fd, const ElfImage& image, Loaded& loaded) {
  Path path;
  const long got = retry_on_restart([&] {
    return read_at(program_fd, {path.bytes, image.interpreter_bytes - 1}, image.interpreter_offset);
  });
  AHEAD_PASS(got);
  path.cut_to(got);
  close_program(program_fd);
  const long fd = retry_on_restart([&] { return sys_openat(AT_FDCWD, path.c_str(), O_RDONLY, 0); });
  AHEAD_PASS(fd);
  const long result = load(static_cast<int>(fd), loaded);
  sys_close(static_cast<int>(fd));
  return result;
}

}  // namespace

InitialStack::InitialStack(long* top)
    : top(top),
      arguments(reinterpret_cast<const char**>(top + 1)),
      environment(arguments + *top + 1) {
  const char** end = environment;
  while (*end++) {
  }
  auxiliary = reinterpret_cast<long*>(end);
}

std::string_view InitialStack::strings() const {
  if (*top == 0) return {};
  const char* const* end = reinterpret_cast<const char* const*>(auxiliary) - 1;
  const std::string_view last = end == environment ? end[-2] : end[-1];
  return {arguments[0], last.end() + 1};
}

void load_and_enter(const Launch& launch, const InitialStack& stack) {
  Loaded main, linker;
  long result = load(launch.program_fd, main);
  const bool dynamic = main.image.interpreter_bytes > 0;
  if (result == 0 && dynamic) result = load_interpreter(launch.program_fd, main.image, linker);
  if (result < 0) {
    complain("cannot load ", launch.name.text(),
             result == -ENOENT   ? ": its dynamic linker is missing"
             : result == -EMFILE ? ": too many open files"
                                 : "");
    sys(SYS_exit_group, result == -ENOENT || result == -EMFILE ? 127 : 126);
  }
  if (!dynamic) close_program(launch.program_fd);

  // The name goes just below the arguments, which move down to make room.
  long* end = stack.auxiliary;
  while (*end != AT_NULL) end += 2;
  const size_t words = end + 2 - stack.top,
               shift = round_up(launch.name.length + 1, 16) / sizeof(long);
  long* top = static_cast<long*>(memmove(stack.top - shift, stack.top, words * sizeof(long)));
  const auto* name =
      static_cast<const char*>(memcpy(top + words, launch.name.bytes, launch.name.length + 1));
  for (long* entry = stack.auxiliary - shift; entry[0] != AT_NULL; entry += 2) {
    if (entry[0] == AT_PHDR) entry[1] = main.bias + main.image.headers_address;
    if (entry[0] == AT_PHNUM) entry[1] = main.image.header_count;
    if (entry[0] == AT_ENTRY) entry[1] = main.bias + main.image.entry;
    if (entry[0] == AT_BASE) entry[1] = linker.bias;
    if (entry[0] == AT_EXECFN) entry[1] = as_word(name);
  }
  const std::string_view comm = launch.name.text().substr(launch.name.text().rfind('/') + 1);
  process().name[comm.copy(process().name, sizeof process().name - 1)] = '\0';
  sys(SYS_prctl, PR_SET_NAME, process().name);
  if (main.image.executable_stack) {
    sys(SYS_mprotect, as_word(top) / kPage * kPage, kPage,
        PROT_READ | PROT_WRITE | PROT_EXEC | PROT_GROWSDOWN);
  }
  const Loaded& first = dynamic ? linker : main;
  program().stack_top = as_word(stack.auxiliary);
  set_program_mask(launch.signal_mask);
  const uint64_t mask = program_mask();
  unlock_program();
  enter_program(first.bias + first.image.entry, top, &mask);
}

}  // namespace ahead::run
