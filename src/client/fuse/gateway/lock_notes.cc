#include "client/fuse/gateway/lock_notes.h"

#include <unistd.h>

#include <algorithm>
#include <cinttypes>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::client::mount {
namespace {

// Linux's lease of 90 s, and the time in which its NFS server starts.
constexpr std::chrono::seconds kTimeToNoticeRestart(120);

constexpr std::string_view kExpired = "expired\n";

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
    lost.machines = parse_machines(*note);
    if (!note->starts_with(kExpired)) lost.fenced_since = Clock::now();
    lost_.emplace(Ino{ino}, std::move(lost));
    last_serial_ = std::max(last_serial_, serial);
  }
  return {};
}

void LockNotes::keep_all() {
  const std::lock_guard lock(mutex_);
  keeps_all_ = true;
}

std::string LockNotes::new_path(Ino file, uint32_t uid) {
  const std::lock_guard lock(mutex_);
  return concat(folder_, "/", uint64_t(file), "-", uid, "-", ++last_serial_);
}

// It is synced, since a holder on another machine outlasts a power cut here.
Result<std::shared_ptr<void>> LockNotes::add(Ino file, uint32_t uid) {
  const std::string path = new_path(file, uid);
  if (const Status written = replace_file(path, format_machines(known_machines(file))); !written) {
    log_warning("cannot take a lock: ", written.error().message);
    return Error{ENOLCK};
  }
  return std::shared_ptr<void>(this, [path](LockNotes* self) {
    const std::lock_guard ending(self->mutex_);
    if (!self->keeps_all_) ::unlink(path.c_str());
  });
}

void LockNotes::note_expiry(Ino file, uint32_t uid) {
  if (is_nfs_server_stopping()) return keep_all();
  for (const auto& machine : silent_machines()) {
    Lost lost{.uid = uid, .path = new_path(file, uid), .machines = {machine}};
    const Status written =
        replace_file(lost.path, concat(kExpired, format_machines(lost.machines)));
    if (!written) log_warning("a restart would forget a lost lock: ", written.error().message);
    const std::lock_guard lock(mutex_);
    lost_.emplace(file, std::move(lost));
  }
}

bool LockNotes::Lost::fences(std::optional<Machines>& known) {
  if (fenced_since) return true;
  if (!known) known = known_machines();
  for (const auto& [name, id] : machines) {
    if (known->contains(name) && known->at(name) != id) fenced_since = Clock::now();
  }
  return fenced_since.has_value();
}

void LockNotes::look_for_returns() {
  const std::lock_guard lock(mutex_);
  if (Clock::now() < next_look_) return;
  next_look_ = Clock::now() + std::chrono::seconds(1);
  std::optional<Machines> known;
  for (auto& [file, lost] : lost_) lost.fences(known);
}

bool LockNotes::is_fenced(Ino file, uint32_t uid) {
  const std::lock_guard lock(mutex_);
  const auto [first, last] = lost_.equal_range(file);
  std::optional<Machines> known;
  return std::any_of(
      first, last, [&](auto& lost) { return lost.second.uid == uid && lost.second.fences(known); });
}

void LockNotes::note_first_open(Ino file) {
  look_for_returns();
  lift(file, false);
}

void LockNotes::note_last_close(Ino file) {
  if (!is_nfs_server_stopping()) lift(file, true);
}

void LockNotes::lift(Ino file, bool has_been_closed) {
  const std::lock_guard lock(mutex_);
  for (auto [at, last] = lost_.equal_range(file); at != last;) {
    const Lost& lost = at->second;
    const auto name = &Machines::value_type::first;
    const bool is_over = lost.fenced_since &&
                         (Clock::now() > *lost.fenced_since + kTimeToNoticeRestart ||
                          (has_been_closed &&
                           std::ranges::includes(known_machines(), lost.machines, {}, name, name)));
    if (is_over) ::unlink(at->second.path.c_str());
    at = is_over ? lost_.erase(at) : std::next(at);
  }
}

}  // namespace ahead::client::mount
