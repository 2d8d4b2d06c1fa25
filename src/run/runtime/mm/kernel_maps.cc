#include "run/runtime/mm/kernel_maps.h"

#include <sys/mman.h>

#include "run/runtime/kernel/spare_descriptors.h"

namespace ahead::run {
namespace {

uint64_t parse_hex(std::string_view digits) {
  uint64_t number = 0;
  for (const char digit : digits)
    number = number << 4 | (digit <= '9' ? digit - '0' : digit - 'a' + 10);
  return number;
}

}  // namespace

KernelMaps::KernelMaps(pid_t real_pid) {
  Path path;
  path.assign("/proc/"), path.append(Decimal(real_pid)), path.append("/maps");
  const OwnedFd table(open_own(path.c_str(), O_RDONLY));
  // The arguments of an execve may lie at the start of the scratch room.
  const std::span<char> room = scratch<char>(Thread::kScratchBytes).last(kMiB);
  size_t size = 0;
  for (long got; (got = sys(SYS_read, table.get(), room.data() + size, room.size() - size)) > 0;)
    size += got;
  text_ = {room.data(), size};
}

// Each line is "START-END r-xp OFFSET DEVICE INODE PATH".
KernelMapping KernelMaps::take_line(std::string_view& text) {
  const auto take = [&](char separator) {
    const std::string_view field = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(text.size(), field.size() + 1));
    return field;
  };
  KernelMapping mapping{.start = parse_hex(take('-')), .end = parse_hex(take(' '))};
  for (const char right : take(' ')) {
    mapping.protection |= right == 'r'   ? PROT_READ
                          : right == 'w' ? PROT_WRITE
                          : right == 'x' ? PROT_EXEC
                                         : 0;
    mapping.is_private |= right == 'p';
  }
  mapping.offset = parse_hex(take(' '));
  take(' ');
  mapping.inode = parse_decimal(take(' ')).value_or(0);
  const std::string_view padded = take('\n');
  mapping.path = padded.substr(std::min(padded.size(), padded.find('/')));
  return mapping;
}

// On btrfs and overlayfs, the device is not the one that stat gives. Code that has been patched
// lies in the job's memory, so any private part will do.
std::string_view KernelMaps::path_of(FileId id) const {
  std::string_view path;
  for_each([&](const KernelMapping& one) {
    if (path.empty() && one.is_private && !one.is_of_memory_file() && one.inode == id.inode)
      path = one.path;
  });
  return path;
}

}  // namespace ahead::run
