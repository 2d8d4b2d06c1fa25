// /proc/PID/maps and smaps. To the kernel, a private mapping of a file of the share is some pieces
// of the cache or a copy, and a shared one has been opened by its inode. Here each has its file's
// name.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// What a range is to be called.
struct MappedName {
  char *start, *end;
  uint64_t offset;
  SharedFile file;
  FileId copied_from;                         // if it is a local file
  std::optional<uint8_t> claimed_protection;  // the program's, where the kernel has the runtime's
};

// In a mapping of its own, which grows.
class LongText {
 public:
  LongText() = default;
  LongText(const LongText&) = delete;
  ~LongText();

  std::string_view view() const { return {memory_.data(), size_}; }
  // These give -ENOMEM.
  long reserve(size_t more);
  long add(std::string_view part);
  // To the end of the file.
  long read(long fd);
  // The caller must unmap it.
  std::span<char> release() { return size_ = 0, std::exchange(memory_, {}); }

 private:
  std::span<char> memory_;
  size_t size_ = 0;
};

long describe_mappings(ProcName name, LongText& text);

}  // namespace ahead::run
