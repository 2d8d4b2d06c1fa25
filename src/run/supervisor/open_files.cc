#include "run/supervisor/open_files.h"

#include <sys/uio.h>

#include <algorithm>
#include <cstring>

#include "base/fd.h"
#include "run/supervisor/dead_watches.h"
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

bool read_table(pid_t pid, uintptr_t base, const InoTable& table, FilesInUse& files) {
  uint32_t count = 0;
  if (!read_memory(pid, base + table.count_at, &count, sizeof count)) return false;
  if (count == 0) return true;
  if (count > std::max<size_t>(kMaxDescriptors, kMaxMappings)) return false;
  const uintptr_t start = std::min(table.first_at, table.access_at);
  const uintptr_t end = std::max(table.first_at + sizeof(Ino), table.access_at + 1);
  std::string entries((count - 1) * table.stride + (end - start), '\0');
  if (!read_memory(pid, base + start, entries.data(), entries.size())) return false;
  for (size_t at = 0; at < entries.size(); at += table.stride) {
    Ino ino;
    std::memcpy(&ino, &entries[at + table.first_at - start], sizeof ino);
    const bool writes = entries[at + table.access_at - start] & table.write_bits;
    if (ino != Ino::none) (writes ? files.writable : files.others).push_back(ino);
  }
  return true;
}

std::optional<FilesInUse> files_of(pid_t pid, const OpenFilePlaces& places) {
  FilesInUse files{.others = std::vector<Ino>(2)};
  uintptr_t mappings = 0;
  const bool is_read = read_memory(pid, places.cwd_at, &files.others[0], sizeof(Ino)) &&
                       read_memory(pid, places.executable_at, &files.others[1], sizeof(Ino)) &&
                       read_table(pid, 0, places.descriptors, files) &&
                       read_memory(pid, places.mappings_at, &mappings, sizeof mappings) &&
                       (!mappings || read_table(pid, mappings, places.mappings, files));
  return is_read ? std::optional(std::move(files)) : std::nullopt;
}

void keep_distinct(std::vector<Ino>& inos, size_t at_most) {
  std::erase_if(inos, [](Ino ino) { return ino == Ino::none || ino == Ino::root; });
  std::ranges::sort(inos);
  inos.resize(std::min<size_t>(std::ranges::unique(inos).begin() - inos.begin(), at_most));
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
  std::map<pid_t, FilesInUse> listed;
  Position last_rollback = 0;
  move_dead_watches();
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
      const auto border = std::ranges::find(files, Ino::root);
      if (!files.empty()) listed[process.pid] = {{files.begin(), border}, {border, files.end()}};
    });
  }
  if (places.cwd_at == 0) return std::nullopt;
  std::erase_if(by_process_, [&](const auto& known) { return !real_pids.contains(known.first); });
  FilesInUse all;
  for (const auto& [pid, real_pid] : real_pids) {
    // If it cannot be read just now, as in execve, and has no list, it is taken to have what it
    // had.
    FilesInUse& files = by_process_[pid];
    if (auto now = real_pid ? files_of(living_thread_of(real_pid), places) : std::nullopt) {
      files = std::move(*now);
    } else if (listed.contains(pid)) {
      files = std::move(listed[pid]);
    }
    all.writable.insert(all.writable.end(), files.writable.begin(), files.writable.end());
    all.others.insert(all.others.end(), files.others.begin(), files.others.end());
  }
  keep_distinct(all.writable, kMaxOpenFilesOfJob);
  std::erase_if(all.others, [&](Ino ino) { return std::ranges::binary_search(all.writable, ino); });
  keep_distinct(all.others, kMaxOpenFilesOfJob - all.writable.size());
  const bool is_news = all != all_;
  mark_.needs_another |= is_news;
  OpenFiles files{.inos = all.writable, .only_read = static_cast<uint32_t>(all.others.size())};
  files.inos.insert(files.inos.end(), all.others.begin(), all.others.end());
  all_ = std::move(all);
  keep_mark(files, last_rollback);
  if (!is_news && !files.is_saved_up_to_mark && !files.is_mark) return std::nullopt;
  return files;
}

std::optional<OpenFiles> OpenFileSurvey::start_over() {
  *this = {};
  std::optional<OpenFiles> files = take();
  if (files) files->has_rejoined = true;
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
