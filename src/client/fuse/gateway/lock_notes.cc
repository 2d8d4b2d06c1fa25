#include "client/fuse/gateway/lock_notes.h"

#include <unistd.h>

#include <algorithm>
#include <cinttypes>
#include <sstream>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::client::mount {
namespace {

// Linux's lease of 90 s, and the time in which its NFS server starts.
constexpr std::chrono::seconds kTimeToNoticeRestart(120);

void add_names_in(const std::string& text, std::set<std::string>& names) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("name: ")) names.insert(line);
  }
}

// The NFS 4 clients of this machine. One may leave while they are being read.
std::set<std::string> known_machines() {
  const std::string folder = "/proc/fs/nfsd/clients/";
  std::set<std::string> names;
  if (const auto clients = list_folder(folder)) {
    for (const std::string& client : *clients) {
      if (const auto info = read_file(concat(folder, client, "/info"))) add_names_in(*info, names);
    }
  }
  return names;
}

}  // namespace

Status LockNotes::begin(std::string folder) {
  folder_ = std::move(folder);
  AHEAD_TRY(make_folder(folder_));
  const auto names = list_folder(folder_);
  AHEAD_TRY(names);
  for (const std::string& name : *names) {
    uint64_t ino = 0, serial = 0;
    Lost lost{.path = concat(folder_, "/", name)};
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu32 "-%" SCNu64, &ino, &lost.uid, &serial) !=
        3)
      continue;
    const Result<std::string> note = read_file(lost.path);
    AHEAD_TRY(note);
    add_names_in(*note, lost.machines);
    lost_.emplace(Ino{ino}, std::move(lost));
    last_serial_ = std::max(last_serial_, serial);
  }
  return {};
}

void LockNotes::keep_all() {
  const std::lock_guard lock(mutex_);
  keeps_all_ = true;
}

// It is synced, since a holder on another machine outlasts a power cut here.
Result<std::shared_ptr<void>> LockNotes::add(Ino file, uint32_t uid) {
  std::unique_lock lock(mutex_);
  const std::string path = concat(folder_, "/", uint64_t(file), "-", uid, "-", ++last_serial_);
  lock.unlock();
  std::string note;
  for (const std::string& machine : known_machines()) note += machine + "\n";
  if (const Status written = replace_file(path, note); !written) {
    log_warning("cannot take a lock: ", written.error().message);
    return Error{ENOLCK};
  }
  return std::shared_ptr<void>(this, [path](LockNotes* self) {
    const std::lock_guard ending(self->mutex_);
    if (!self->keeps_all_) ::unlink(path.c_str());
  });
}

bool LockNotes::is_fenced(Ino file, uint32_t uid) {
  const std::lock_guard lock(mutex_);
  const auto [first, last] = lost_.equal_range(file);
  return std::any_of(first, last, [&](const auto& lost) { return lost.second.uid == uid; });
}

void LockNotes::note_first_open(Ino file) { lift(file, false); }

void LockNotes::note_last_close(Ino file) { lift(file, true); }

void LockNotes::lift(Ino file, bool has_been_closed) {
  const std::lock_guard lock(mutex_);
  for (auto [at, last] = lost_.equal_range(file); at != last;) {
    const bool is_over =
        Clock::now() > started_ + kTimeToNoticeRestart ||
        (has_been_closed && std::ranges::includes(known_machines(), at->second.machines));
    if (is_over) ::unlink(at->second.path.c_str());
    at = is_over ? lost_.erase(at) : std::next(at);
  }
}

}  // namespace ahead::client::mount
