#include "run/runtime/loader/elf.h"

#include <elf.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/limits.h"

namespace ahead::run {
namespace {

constexpr uint64_t kAddressLimit = uint64_t{1} << 47;

template <class T>
T read_at(std::string_view bytes, size_t offset) {
  T value;
  __builtin_memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

bool add_segment(ElfImage& image, const Elf64_Phdr& header, uint64_t headers_offset) {
  if (image.segment_count == ElfImage::kMaxSegments || header.p_filesz > header.p_memsz)
    return false;
  if (std::max({header.p_vaddr, header.p_memsz, header.p_offset}) >= kAddressLimit) return false;
  if (header.p_filesz > 0 && header.p_vaddr % kPage != header.p_offset % kPage) return false;
  const uint64_t start = header.p_vaddr / kPage * kPage;
  image.start = image.segment_count == 0 ? start : std::min(image.start, start);
  image.end = std::max(image.end, (header.p_vaddr + header.p_memsz + kPage - 1) / kPage * kPage);
  if (std::has_single_bit(header.p_align) && header.p_align <= kGiB)
    image.alignment = std::max(image.alignment, header.p_align);
  if (headers_offset - header.p_offset < header.p_filesz)
    image.headers_address = header.p_vaddr + headers_offset - header.p_offset;
  image.all_segments[image.segment_count++] = {
      header.p_vaddr, header.p_offset, header.p_filesz, header.p_memsz,
      (header.p_flags & PF_R ? PROT_READ : 0) | (header.p_flags & PF_W ? PROT_WRITE : 0) |
          (header.p_flags & PF_X ? PROT_EXEC : 0)};
  return true;
}

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

}  // namespace

std::optional<HeaderTable> find_header_table(std::string_view head) {
  if (head.size() < sizeof(Elf64_Ehdr) || !head.starts_with(ELFMAG)) return std::nullopt;
  const auto file = read_at<Elf64_Ehdr>(head, 0);
  if (file.e_ident[EI_CLASS] != ELFCLASS64 || file.e_machine != EM_X86_64) return std::nullopt;
  if ((file.e_type != ET_EXEC && file.e_type != ET_DYN) || file.e_phentsize != sizeof(Elf64_Phdr))
    return std::nullopt;
  const HeaderTable table{file.e_phoff, file.e_phnum * sizeof(Elf64_Phdr)};
  constexpr size_t kKernelsMost = 64 * kKiB;
  if (table.offset >= kAddressLimit || table.bytes > kKernelsMost) return std::nullopt;
  return table;
}

std::optional<ElfImage> parse_elf(std::string_view head, std::string_view table) {
  const std::optional<HeaderTable> wanted = find_header_table(head);
  if (!wanted || table.size() < wanted->bytes) return std::nullopt;
  const auto file = read_at<Elf64_Ehdr>(head, 0);
  ElfImage image;
  image.relocatable = file.e_type == ET_DYN;
  image.entry = file.e_entry;
  image.header_count = file.e_phnum;
  for (size_t i = 0; i < file.e_phnum; i++) {
    const auto header = read_at<Elf64_Phdr>(table, i * sizeof(Elf64_Phdr));
    if (header.p_type == PT_LOAD && !add_segment(image, header, file.e_phoff)) return std::nullopt;
    if (header.p_type == PT_GNU_STACK) image.executable_stack = header.p_flags & PF_X;
    if (header.p_type == PT_DYNAMIC) {
      image.dynamic_address = header.p_vaddr;
      image.dynamic_offset = header.p_offset, image.dynamic_bytes = header.p_filesz;
    }
    if (header.p_type == PT_INTERP && image.interpreter_bytes == 0) {
      if (header.p_filesz < 2 || header.p_filesz > kMaxPath) return std::nullopt;
      image.interpreter_offset = header.p_offset;
      image.interpreter_bytes = header.p_filesz;
    }
  }
  if (image.start == image.end) return std::nullopt;
  return image;
}

std::optional<Shebang> parse_shebang(std::string_view head) {
  constexpr size_t kLongestLine = 255;
  if (!head.starts_with("#!")) return std::nullopt;
  head = head.substr(0, kLongestLine);
  const std::string_view line = trimmed(head.substr(0, head.find_first_of({"\n\0", 2})).substr(2));
  if (line.empty()) return std::nullopt;
  const size_t gap = std::min(line.find_first_of(" \t"), line.size());
  return Shebang{line.substr(0, gap), trimmed(line.substr(gap))};
}

}  // namespace ahead::run
