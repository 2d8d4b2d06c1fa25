#include "run/runtime/loader/load.h"

#include <elf.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include "run/runtime/kernel/debugger_list.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/loader/elf.h"
#include "run/runtime/mm/huge_heaps.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/named_mappings.h"
#include "run/runtime/syscalls/open.h"

extern "C" const char _end[];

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
      return map_and_name(reinterpret_cast<void*>(first_page), mapped_end - first_page,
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
  AHEAD_PASS(retry_on_restart([&] {
    return read_image(fd, {head, static_cast<size_t>(got)}, loaded.image);
  }));
  const ElfImage& image = loaded.image;
  if (image.relocatable) {
    const uint64_t bytes = image.end - image.start + image.alignment - kPage;
    const long room =
        sys(SYS_mmap, 0, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    AHEAD_PASS(room);
    loaded.bias = round_up(room, image.alignment) - image.start;
  }
  // A file with held changes is loaded from a copy. /proc/PID/exe then finds its name by a page
  // that lies far beyond its end, so that no debugger takes it for the program's start.
  constexpr long kFarOffset = 1L << 40;
  const Descriptor& file = descriptor(fd);
  if (file.kind == Descriptor::Kind::local && job().sinks.might_have(file.id))
    sys(SYS_mmap, 0, kPage, PROT_NONE, MAP_PRIVATE, fd, kFarOffset);
  for (const ElfImage::Segment& segment : image.segments())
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

// Linux puts the heap of a program with fixed addresses just above its data, where a pointer fits
// in an int. The random gap is the one that it has chosen for the runtime.
uint64_t start_of_heap(const Loaded& main) {
  const uint64_t runtimes = sys(SYS_brk, 0);
  const uint64_t gap = (runtimes - round_up(as_word(_end), kPage)) % kGiB;
  return place_heap(main.image.relocatable ? runtimes : main.image.end + gap);
}

// The kernel has noted all this of the runtime. It goes by it for brk, core files, /proc/PID/auxv
// and /proc/PID/stat, and so debuggers do. A kernel without CONFIG_CHECKPOINT_RESTORE refuses.
void describe_to_kernel(const Loaded& main, const InitialStack& stack, size_t auxiliary_words) {
  const std::string_view arguments = stack.command_line();
  const uint64_t heap = start_of_heap(main), strings = as_word(arguments.data());
  prctl_mm_map map{.start_code = UINT64_MAX,
                   .start_brk = heap,
                   .brk = heap,
                   .start_stack = static_cast<uint64_t>(as_word(stack.top)),
                   .arg_start = strings,
                   .arg_end = strings + arguments.size(),
                   .env_start = strings + arguments.size(),
                   .env_end = strings + stack.strings().size(),
                   .auxv = reinterpret_cast<__u64*>(stack.auxiliary),
                   .auxv_size = static_cast<uint32_t>(auxiliary_words * sizeof(long)),
                   .exe_fd = ~0u};  // to change that takes a privilege
  for (const ElfImage::Segment& segment : main.image.segments()) {
    const __u64 start = main.bias + segment.address, end = start + segment.file_bytes;
    map.start_data = std::max(map.start_data, start), map.end_data = std::max(map.end_data, end);
    if (segment.protection & PROT_EXEC)
      map.start_code = std::min(map.start_code, start), map.end_code = std::max(map.end_code, end);
  }
  sys(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, &map, sizeof map, 0);
}

}  // namespace

long read_image(int fd, std::string_view head, ElfImage& image) {
  const std::optional<HeaderTable> place = find_header_table(head);
  if (!place || place->bytes > HeaderTable::kMostBytes) return -ENOEXEC;
  char moved[HeaderTable::kMostBytes];
  std::string_view table = head.substr(std::min(place->offset, head.size()));
  if (table.size() < place->bytes) {
    const long got = read_at(fd, {moved, place->bytes}, place->offset);
    AHEAD_PASS(got);
    table = {moved, static_cast<size_t>(got)};
  }
  const std::optional<ElfImage> parsed = parse_elf(head, table);
  return parsed ? (image = *parsed, 0) : -ENOEXEC;
}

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

std::string_view InitialStack::command_line() const {
  if (*top == 0) return {};
  return {arguments[0], std::string_view(arguments[*top - 1]).end() + 1};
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
  describe_to_kernel(main, InitialStack(top), end + 2 - stack.auxiliary);
  list_program_for_debuggers(program().executable_path.c_str(), main.bias,
                             {reinterpret_cast<Elf64_Dyn*>(main.bias + main.image.dynamic_address),
                              main.image.dynamic_bytes / sizeof(Elf64_Dyn)});
  const std::string_view comm = launch.name.text().substr(launch.name.text().rfind('/') + 1);
  process().name[comm.copy(process().name, sizeof process().name - 1)] = '\0';
  sys(SYS_prctl, PR_SET_NAME, process().name);
  process().named_pid = program().real_pid;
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
