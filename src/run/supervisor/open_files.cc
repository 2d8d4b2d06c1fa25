#include "run/supervisor/open_files.h"

#include <sys/uio.h>

#include <algorithm>
#include <cstring>

#include "base/fd.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/threads.h"

namespace ahead::run {
namespace {

bool read_memory(pid_t pid, uintptr_t address, void* into, size_t bytes) {
  const iovec here{into, bytes}, there{reinterpret_cast<void*>(address), bytes};
  const ssize_t got = ::process_vm_readv(pid, &here, 1, &there, 1, 0);
  if (got < 0 && errno != ESRCH && errno != EFAULT) job().lists_open_files = true;
  return got == static_cast<ssize_t>(bytes);
}

bool read_table(pid_t pid, uintptr_t base, const InoTable& table, std::vector<Ino>& inos) {
  uint32_t count = 0;
  if (!read_memory(pid, base + table.count_at, &count, sizeof count)) return false;
  if (count == 0) return true;
  if (count > std::max<size_t>(kMaxDescriptors, kMaxMappings)) return false;
  std::string entries((count - 1) * table.stride + sizeof(Ino), '\0');
  if (!read_memory(pid, base + table.first_at, entries.data(), entries.size())) return false;
  for (size_t at = 0; at < entries.size(); at += table.stride) {
    Ino ino;
    std::memcpy(&ino, &entries[at], sizeof ino);
    if (ino != Ino::none) inos.push_back(ino);
  }
  return true;
}

std::optional<std::vector<Ino>> files_of(pid_t pid, const OpenFilePlaces& places) {
  std::vector<Ino> inos(2);
  uintptr_t mappings = 0;
  const bool is_read = read_memory(pid, places.cwd_at, &inos[0], sizeof(Ino)) &&
                       read_memory(pid, places.executable_at, &inos[1], sizeof(Ino)) &&
                       read_table(pid, 0, places.descriptors, inos) &&
                       read_memory(pid, places.mappings_at, &mappings, sizeof mappings) &&
                       (!mappings || read_table(pid, mappings, places.mappings, inos));
  return is_read ? std::optional(std::move(inos)) : std::nullopt;
}

}  // namespace

void OpenFileSurvey::prepare() {
  const Result<std::string> scope = read_file("/proc/sys/kernel/yama/ptrace_scope");
  if (scope && *scope >= "2") job().lists_open_files = true;
  // A container's filter may refuse the call itself.
  char byte = 0;
  read_memory(::getpid(), reinterpret_cast<uintptr_t>(&byte), &byte, sizeof byte);
}

std::optional<OpenFiles> OpenFileSurvey::take() {
  OpenFilePlaces places;
  std::map<pid_t, pid_t> real_pids;
  std::map<pid_t, std::vector<Ino>> listed;
  Position last_rollback = 0;
  {
    const JobLock lock;
    last_rollback = job().journal.last_rollback;
    places = job().open_file_places;
    job().processes.for_each([&](const Process& process) REQUIRES_JOB_LOCK {
      // One that has ended may yet be rolled back.
      if (process.is_outside || (process.state != Process::State::running && !process.checkpoint))
        return;
      real_pids[process.pid] = process.real_pid;
      const std::span<const Ino> files = process.open_files.all();
      if (!files.empty()) listed[process.pid].assign(files.begin(), files.end());
    });
  }
  if (places.cwd_at == 0) return std::nullopt;
  std::erase_if(by_process_, [&](const auto& known) { return !real_pids.contains(known.first); });
  std::vector<Ino> all;
  for (const auto& [pid, real_pid] : real_pids) {
    // If it cannot be read just now, as in execve, and has no list, it is taken to have what it
    // had.
    std::vector<Ino>& files = by_process_[pid];
    if (auto now = real_pid ? files_of(living_thread_of(real_pid), places) : std::nullopt) {
      files = std::move(*now);
    } else if (listed.contains(pid)) {
      files = std::move(listed[pid]);
    }
    all.insert(all.end(), files.begin(), files.end());
  }
  std::erase_if(all, [](Ino ino) { return ino == Ino::none || ino == Ino::root; });
  std::ranges::sort(all);
  all.resize(std::min<size_t>(std::ranges::unique(all).begin() - all.begin(), kMaxOpenFilesOfJob));
  const bool is_news = all != all_;
  mark_.needs_another |= is_news;
  OpenFiles files{all_ = std::move(all)};
  keep_mark(files, last_rollback);
  if (!is_news && !files.is_saved_up_to_mark && !files.is_mark) return std::nullopt;
  return files;
}

// `last_rollback` is from before the survey.
void OpenFileSurvey::keep_mark(OpenFiles& files, uint64_t last_rollback) {
  const JobLock lock;
  const Journal& journal = job().journal;
  if (mark_.is_awaited) {
    if (journal.confirmed < mark_.tail) return;
    files.is_saved_up_to_mark = journal.last_rollback == mark_.last_rollback;
    mark_.needs_another |= !files.is_saved_up_to_mark;
    mark_.is_awaited = false;
  }
  files.is_mark = mark_.needs_another || journal.last_change != mark_.last_change;
  if (!files.is_mark) return;
  mark_ = {.tail = journal.tail(),
           .last_change = journal.last_change,
           .last_rollback = last_rollback,
           .is_awaited = true,
           // The daemon may not have heard of those changes yet.
           .needs_another = journal.confirmed < journal.last_change};
}

}  // namespace ahead::run
