// The first bytes of a program that a job executes. What the loader goes on to map must be sane.
#include "base/result.h"
#include "run/runtime/loader/elf.h"

namespace ahead::run {
namespace {

void check(const ElfImage& image) {
  AHEAD_CHECK(image.start < image.end && image.end <= uint64_t{1} << 48);
  AHEAD_CHECK(image.start % 4096 == 0 && image.end % 4096 == 0);
  for (const ElfImage::Segment& segment : image.segments()) {
    AHEAD_CHECK(image.start <= segment.address);
    AHEAD_CHECK(segment.address + segment.memory_bytes <= image.end);
    AHEAD_CHECK(segment.file_bytes <= segment.memory_bytes);
  }
}

void fuzz(std::string_view head) {
  if (const auto table = find_header_table(head); table && table->offset <= head.size()) {
    if (const auto image = parse_elf(head, head.substr(table->offset))) check(*image);
  }
  if (const auto script = parse_shebang(head)) {
    AHEAD_CHECK(!script->interpreter.empty() && head.find(script->interpreter) != head.npos);
    AHEAD_CHECK(head.find(script->argument) != head.npos);
  }
}

}  // namespace
}  // namespace ahead::run

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, size_t size) {
  ahead::run::fuzz({bytes, size});
  return 0;
}
