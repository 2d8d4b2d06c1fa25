#include "run/runtime/vfs/proc_maps.h"

#include <sys/mman.h>

#include <bit>

#include "run/runtime/kernel/arena.h"
#include "run/runtime/kernel/hexadecimal.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/cwd.h"
#include "run/runtime/vfs/file_names.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/other_processes.h"
#include "run/runtime/vfs/proc_view.h"
#include "run/runtime/vfs/running_programs.h"

namespace ahead::run {
namespace {

// Long texts lie here, and are left out: a reader who visits each mapping would find some gone.
constexpr uintptr_t kTexts = kArena + kArenaBytes, kRoomForText = kGiB, kMostTexts = 64;

// By PROT_READ and PROT_WRITE.
constexpr std::string_view kSharedRights[] = {"---s", "r--s", "-w-s", "rw-s"};

// "START-END rw-p OFFSET MAJOR:MINOR INODE    PATH"
struct Line {
  uint64_t start = 0, end = 0;
  std::string_view rights;
  uint64_t offset = 0;
  std::string_view file;  // all the rest
  const MappedName* name = nullptr;

  bool is_anonymous() const { return file.starts_with("00:00 0 "); }
};

std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

uint64_t take_hex(std::string_view& text, char separator) {
  return hexadecimal(take_until(text, separator));
}

Line parse_line(std::string_view text) {
  return {take_hex(text, '-'), take_hex(text, ' '), take_until(text, ' '), take_hex(text, ' '),
          text};
}

void append_hex(uint64_t number, int least_digits, std::string_view separator, Path& text) {
  const int digits = std::max(least_digits, (static_cast<int>(std::bit_width(number)) + 3) / 4);
  for (int digit = digits - 1; digit >= 0; digit--)
    text.append(std::string_view("0123456789abcdef").substr(number >> 4 * digit & 15, 1));
  text.append(separator);
}

class Translation {
 public:
  Translation(const ProcName& owner, std::span<const MappedName> names, LongText& text)
      : owner_(owner),
        program_(program_of(owner.pid).value_or(RunningProgram{}).id),
        names_(names),
        text_(text) {}

  long run(std::string_view real) {
    while (!real.empty()) {
      const std::string_view line = take_until(real, '\n');
      const bool is_figure = line.find(':') < line.find(' ');  // of smaps, as "Rss:  4 kB"
      AHEAD_PASS(is_figure ? flush() ?: text_.add(line) ?: text_.add("\n") : split(parse_line(line)));
    }
    return flush();
  }

 private:
  // The kernel joins the mappings of two files that are neighbours in the cache. A line of smaps
  // stays whole, since its figures cannot be divided.
  long split(Line line) {
    const bool has_figures = owner_.kind == ProcName::Kind::smaps;
    if (!has_figures && line.is_anonymous() && line.start - kTexts < kMostTexts * kRoomForText)
      return 0;
    while (line.start < line.end) {
      Line piece = line;
      find_name(piece);
      if (piece.name && piece.name->claimed_protection)
        piece.rights = kSharedRights[*piece.name->claimed_protection];
      if (has_figures) piece.end = line.end;
      if (piece.name && piece.name == open_.name && piece.start == open_.end &&
          piece.rights == open_.rights) {
        open_.end = piece.end;
      } else {
        AHEAD_PASS(flush());
        open_ = piece;
      }
      if (!line.is_anonymous()) line.offset += piece.end - piece.start;
      line.start = piece.end;
    }
    return 0;
  }

  // Cuts the piece short where another name begins.
  void find_name(Line& piece) const {
    // A loader's own memory, or what has taken a library's place. In the arena it is a file's hole.
    if (piece.is_anonymous() && piece.start - kArena >= kArenaBytes) return;
    for (auto name = names_.rbegin(); name != names_.rend(); ++name) {
      const uint64_t start = as_word(name->start), end = as_word(name->end);
      if (start > piece.start) piece.end = std::min(piece.end, start);
      if (start > piece.start || end <= piece.start) continue;
      piece.end = std::min(piece.end, end);
      const bool is_copy_of_program = name->copied_from == program_ && program_ != FileId{};
      if (name->file.ino != Ino::none || is_copy_of_program) piece.name = &*name;
      return;
    }
  }

  long find_path(const SharedFile& file) {
    if (path_.length > 0 && file.ino == path_of_.ino && file.folder == path_of_.folder &&
        file.name == path_of_.name)
      return 0;
    path_of_ = file;
    const long result =
        file.ino != Ino::none ? path_of(file, path_) : read_program_link(owner_, path_);
    // One file that has been collected must not hide the others.
    if (result == -ESTALE || result == -ENAMETOOLONG) return set_path_by_inode(path_, file.ino), 0;
    if (result == -EACCES) return path_.cut_to(0), 0;
    show_temp_folder(path_);
    return result;
  }

  long flush() {
    constexpr size_t kPathColumn = 73;
    const Line line = std::exchange(open_, {});
    if (line.start == line.end) return 0;
    const MappedName* name = line.name;
    Path head;
    append_hex(line.start, 8, "-", head), append_hex(line.end, 8, " ", head);
    head.append(line.rights), head.append(" ");
    append_hex(name ? name->offset + line.start - as_word(name->start) : line.offset, 8, " ", head);
    if (!name) return text_.add(head.text()) ?: text_.add(line.file) ?: text_.add("\n");
    const FileId id = name->file.ino == Ino::none ? name->copied_from
                                                  : FileId{job().settings.shown_device,
                                                           static_cast<uint64_t>(name->file.ino)};
    append_hex(id.device >> 8 & 0xfff, 2, ":", head);
    append_hex((id.device & 0xff) | (id.device >> 12 & 0xffffff00), 2, " ", head);
    head.append(Decimal(id.inode)), head.append("  ");
    while (head.length < kPathColumn) head.append(" ");
    AHEAD_PASS(find_path(name->file) ?: text_.add(head.text()));
    for (const char& letter : path_.text())
      AHEAD_PASS(text_.add(letter == '\n' ? "\\012" : std::string_view(&letter, 1)));
    return text_.add("\n");
  }

  const ProcName& owner_;
  const FileId program_;
  const std::span<const MappedName> names_;
  LongText& text_;
  Line open_;  // which the next piece may lengthen
  SharedFile path_of_;
  Path path_;
};

}  // namespace

LongText::~LongText() {
  if (!memory_.empty()) sys(SYS_munmap, memory_.data(), memory_.size());
}

long LongText::reserve(size_t more) {
  if (size_ + more <= memory_.size()) return 0;
  const size_t wanted = std::max<size_t>(std::bit_ceil(size_ + more), 64 * kKiB);
  long place =
      memory_.empty() ? -EEXIST : sys(SYS_mremap, memory_.data(), memory_.size(), wanted, 0);
  for (size_t i = 0; i < kMostTexts && place == -EEXIST; i++) {
    place =
        sys(SYS_mmap, kTexts + i * kRoomForText, wanted, PROT_READ | PROT_WRITE,
            MAP_PRIVATE | MAP_ANONYMOUS | (i + 1 < kMostTexts ? MAP_FIXED_NOREPLACE : 0), -1, 0);
  }
  AHEAD_PASS(place);
  memory_ = {reinterpret_cast<char*>(place), wanted};
  return 0;
}

long LongText::add(std::string_view part) {
  AHEAD_PASS(reserve(part.size()));
  size_ += part.copy(memory_.data() + size_, part.size());
  return 0;
}

long LongText::read(long fd) {
  for (long got = 1; got > 0; size_ += got) {
    AHEAD_PASS(reserve(kPage));
    AHEAD_PASS(got = sys(SYS_read, fd, memory_.data() + size_, memory_.size() - size_));
  }
  return 0;
}

long describe_mappings(ProcName name, LongText& text) {
  Standing who;
  AHEAD_PASS(find_standing(name.pid, who));
  if ((name.real_pid = who.real_pid) == 0) return 0;
  LongText names, real;
  // If its memory may not be read, or has just gone, the kernel's text is all that there is.
  const long copied = who.is_outside ? 0 : copy_mapped_names(name, names);
  if (copied != -EACCES && copied != -ENOENT) AHEAD_PASS(copied);
  const std::span known(reinterpret_cast<const MappedName*>(names.view().data()),
                        names.view().size() / sizeof(MappedName));
  Path path;
  real_folder_of(name, name.real_pid, path);
  path.append(name.kind == ProcName::Kind::maps ? "/maps" : "/smaps");
  OwnedFd file(open_own(path.c_str(), O_RDONLY));
  const long result = file.get() < 0 ? file.get() : (known.empty() ? text : real).read(file.get());
  file.reset(-1);
  AHEAD_PASS(depend_on_process(name.pid, name.real_pid) ?: result);
  return Translation(name, known, text).run(real.view());
}

}  // namespace ahead::run
