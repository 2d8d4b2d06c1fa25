#include "base/proc.h"

#include <charconv>

#include "base/fd.h"

namespace ahead::inline base {
namespace {

std::string directory_of(pid_t pid) { return "/proc/" + std::to_string(pid); }

std::vector<std::string_view> words_in(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\n";
  std::vector<std::string_view> words;
  for (size_t end = 0, start = 0; (start = text.find_first_not_of(kBlanks, end)) != text.npos;) {
    end = text.find_first_of(kBlanks, start);
    words.push_back(text.substr(start, end - start));
  }
  return words;
}

template <class Number = uint64_t>
Number number_in(std::string_view word, int base = 10) {
  Number number = 0;
  std::from_chars(word.begin(), word.end(), number, base);
  return number;
}

}  // namespace

std::optional<ProcStat> ProcStat::read(const std::string& directory) {
  const Result<std::string> text = read_file(directory + "/stat");
  return text ? parse(*text) : std::nullopt;
}

std::optional<ProcStat> ProcStat::read(pid_t pid) { return read(directory_of(pid)); }

std::optional<ProcStat> ProcStat::parse(std::string_view text) {
  // The fields' numbers in proc(5). The program's name comes before them, and may hold any byte.
  enum Field : size_t {
    kState = 3,
    kSession = 6,
    kFlags = 9,
    kMinorFaults = 10,
    kMajorFaults = 12,
    kThreads = 20,
    kStarted = 22,
    kStackStart = 28,
    kExitCode = 52,
  };
  constexpr uint64_t kExitingFlag = 4;  // PF_EXITING
  const size_t name_end = text.rfind(')');
  if (name_end == text.npos) return std::nullopt;
  const std::vector<std::string_view> words = words_in(text.substr(name_end + 1));
  if (words.size() <= kExitCode - kState) return std::nullopt;
  const auto word = [&](Field field) { return words[field - kState]; };
  return ProcStat{.state = word(kState)[0],
                  .session = number_in<pid_t>(word(kSession)),
                  .is_exiting = (number_in(word(kFlags)) & kExitingFlag) != 0,
                  .faults = number_in(word(kMinorFaults)) + number_in(word(kMajorFaults)),
                  .threads = number_in(word(kThreads)),
                  .started = number_in(word(kStarted)),
                  .stack_start = number_in(word(kStackStart)),
                  .exit_code = number_in<int>(word(kExitCode))};
}

std::optional<ProcStatus> ProcStatus::read(const std::string& directory) {
  Result<std::string> text = read_file(directory + "/status");
  return text ? std::optional(ProcStatus(std::move(*text))) : std::nullopt;
}

std::optional<ProcStatus> ProcStatus::read(pid_t pid) { return read(directory_of(pid)); }

// The first line is the program's name, in which the kernel escapes a line break.
std::string_view ProcStatus::line(std::string_view label) const {
  const std::string head = "\n" + std::string(label) + ":\t";
  const size_t at = text_.find(head);
  if (at == std::string::npos) return {};
  const std::string_view rest = std::string_view(text_).substr(at + head.size());
  return rest.substr(0, rest.find('\n'));
}

char ProcStatus::state() const {
  const std::string_view text = line("State");
  return text.empty() ? 'X' : text[0];
}

std::vector<uint64_t> ProcStatus::numbers(std::string_view label) const {
  std::vector<uint64_t> all;
  for (const std::string_view word : words_in(line(label))) {
    if (word != "kB") all.push_back(number_in(word));
  }
  return all;
}

uint64_t ProcStatus::number(std::string_view label) const {
  const std::vector<uint64_t> all = numbers(label);
  return all.empty() ? 0 : all[0];
}

uint64_t ProcStatus::signals(std::string_view label) const { return number_in(line(label), 16); }

uint64_t status_number_of(pid_t pid, std::string_view label) {
  const auto status = ProcStatus::read(pid);
  return status ? status->number(label) : 0;
}

uint64_t signals_of(pid_t pid, std::string_view label) {
  const auto status = ProcStatus::read(pid);
  return status ? status->signals(label) : 0;
}

pid_t parent_of(pid_t pid) { return static_cast<pid_t>(status_number_of(pid, "PPid")); }

}  // namespace ahead::inline base
