#include "run/runtime/loader/plain_detection.h"

#include <elf.h>

#include "run/runtime/kernel/folder_reader.h"
#include "run/runtime/kernel/hexadecimal.h"
#include "run/runtime/loader/elf.h"

namespace ahead::run {
namespace {

// Like the names in the configuration, each may begin or end with a star.
constexpr std::string_view kKnownTracers =
    "gdb/gdb-*/*-gdb/gdbserver/lldb/lldb-*/rr/strace/ltrace/perf/valgrind/valgrind.bin/";
constexpr std::string_view kKnownSandboxes =
    "proot/bwrap/unshare/nsenter/chroot/podman/apptainer/singularity/runuser/setpriv/";

// Takes the text up to the next `separator` off the front, and the separator too.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

bool is_among(std::string_view patterns, std::string_view name) {
  while (!patterns.empty()) {
    const std::string_view pattern = take_until(patterns, '/');
    if (pattern.starts_with('*') ? name.ends_with(pattern.substr(1))
        : pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1))
                                 : name == pattern)
      return true;
  }
  return false;
}

PlainKind kind_by_name(std::string_view name) {
  if (is_among(kKnownSandboxes, name) || is_among(job().settings.plain_programs.text(), name))
    return PlainKind::sandbox;
  return is_among(kKnownTracers, name) ? PlainKind::ordinary : PlainKind::none;
}

bool is_32_bit_program(std::string_view head) {
  Elf32_Ehdr header;
  if (head.size() < sizeof header || !head.starts_with(ELFMAG)) return false;
  memcpy(&header, head.data(), sizeof header);
  return header.e_ident[EI_CLASS] == ELFCLASS32 && header.e_machine == EM_386 &&
         (header.e_type == ET_EXEC || header.e_type == ET_DYN);
}

int hex_byte(std::string_view digits, size_t index) {
  return static_cast<int>(hexadecimal(digits.substr(2 * index, 2)));
}

// A rule of binfmt_misc is "enabled", and then lines of a keyword and a value. It has either an
// "extension", or an "offset", a "magic" and perhaps a "mask", the last two in hexadecimal.
bool matches_rule(std::string_view rule, std::string_view path, std::string_view head) {
  if (take_until(rule, '\n') != "enabled") return false;
  std::string_view magic, mask;
  size_t offset = 0;
  while (!rule.empty()) {
    std::string_view value = take_until(rule, '\n');
    const std::string_view keyword = take_until(value, ' ');
    if (keyword == "extension") return path.ends_with(value);
    if (keyword == "offset") offset = parse_decimal(value).value_or(0);
    if (keyword == "magic") magic = value;
    if (keyword == "mask") mask = value;
  }
  for (size_t i = 0; i < magic.size() / 2; i++) {
    const int byte = offset + i < head.size() ? static_cast<uint8_t>(head[offset + i]) : 0;
    if ((byte ^ hex_byte(magic, i)) & (mask.size() == magic.size() ? hex_byte(mask, i) : 0xff))
      return false;
  }
  return !magic.empty();
}

bool has_registered_interpreter(std::string_view path, std::string_view head) {
  FolderReader rules("/proc/sys/fs/binfmt_misc");
  bool found = false;
  while (const char* name = rules.next()) {
    char text[2048];
    const OwnedFd file(sys(SYS_openat, rules.fd(), name, O_RDONLY | O_CLOEXEC));
    const std::string_view rule(text, std::max(0L, sys(SYS_read, file.get(), text, sizeof text)));
    if (std::string_view(name) == "status" && !rule.starts_with("enabled")) return false;
    found |= matches_rule(rule, path, head);
  }
  return found;
}

}  // namespace

PlainKind listed_kind_of(std::string_view path, const Target& file) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return std::max(kind_by_name(name), file.has_plain_name() && file.name != name
                                          ? kind_by_name(file.name)
                                          : PlainKind::none);
}

// Even a program that would gain nothing leaves: root's own sudo must be able to change its user.
bool carries_privileges(const Target& file, int fd) {
  if (file.in_share) return false;  // which is mounted nosuid
  const mode_t mode = file.status.st_mode;
  return mode & S_ISUID || (mode & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP) ||
         sys(SYS_fgetxattr, fd, "security.capability", nullptr, 0) > 0;
}

bool is_foreign_program(std::string_view path, std::string_view head) {
  const std::optional<HeaderTable> table = find_header_table(head);
  return (table && table->bytes > HeaderTable::kMostBytes) || is_32_bit_program(head) ||
         has_registered_interpreter(path, head);
}

}  // namespace ahead::run
