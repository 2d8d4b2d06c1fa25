#include "run/runtime/kernel/debugger_list.h"

#include <link.h>

#include <utility>

#include "run/runtime/kernel/pointers.h"

namespace ahead::run {
namespace {

link_map runtime_entry, program_entry;
std::span<const Elf64_Dyn> unread_section;

}  // namespace

// glibc 2.35 calls it r_debug_extended. DT_DEBUG, in arch/entry.S, points to it.
struct Namespaces {
  r_debug list;
  uint64_t next_namespace;
};
extern "C" {
[[gnu::used]] Namespaces debuggers_view;
}

void list_program_for_debuggers(const char* path, uint64_t bias, std::span<Elf64_Dyn> dynamic) {
  constexpr int kVersionWithNamespaces = 2;
  program_entry = {.l_addr = bias,
                   .l_name = const_cast<char*>(path),
                   .l_ld = dynamic.data(),
                   .l_prev = &runtime_entry};
  runtime_entry.l_next = &program_entry;
  debuggers_view.list = {.r_version = kVersionWithNamespaces, .r_map = &runtime_entry};
  unread_section = dynamic;
}

void list_libraries_for_debuggers() {
  const std::span<const Elf64_Dyn> section = std::exchange(unread_section, {});
  if (!readable(section.data(), section.size())) return;
  for (const Elf64_Dyn& entry : section) {
    if (entry.d_tag == DT_DEBUG) debuggers_view.next_namespace = entry.d_un.d_ptr;
  }
}

}  // namespace ahead::run
