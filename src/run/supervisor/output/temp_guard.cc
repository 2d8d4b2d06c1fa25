#include "run/supervisor/output/temp_guard.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "run/supervisor/start/region.h"
#include "wire/local/mount_table.h"

namespace ahead::run {
namespace {

// With these modes, whatever the user's umask. Only $TMPDIR's own decides who may use it.
constexpr mode_t kSearchable = S_IRWXU | S_IXGRP | S_IXOTH;
constexpr Time kLongestHandBack = 2 * kSecond, kLongestUntouched = 600 * kSecond;

static_assert(kJobMemoryFd == kJobFd);

Status make_folder_with(const std::string& path, mode_t mode) {
  return ::mkdir(path.c_str(), mode) < 0 || ::chmod(path.c_str(), mode) < 0 ? system_error(path)
                                                                            : Status();
}

// An outsider at a FIFO must meet the job's ends of it in the kernel. False while some are not
// there.
bool make_fifos_real() REQUIRES_JOB_LOCK {
  bool are_real = true;
  for (Pipe& pipe : job().channels) {
    if (pipe.kind != Pipe::Kind::fifo ||
        pipe.fifo.id.device != job().settings.temp_folder_id.device)
      continue;
    if (pipe.nature == Pipe::Nature::ours && !is_being_spliced(pipe)) pipe.begin_turning_real();
    are_real &= pipe.nature == Pipe::Nature::real;
    // One who is waiting in open() closes its end and calls the kernel, and what an outsider had
    // written to that end would be lost.
    for (const Description* end = pipe.more_ends(); end; end = end->next_end)
      are_real &= pipe.fifo.has_outside_partner || !(end->state.offset & Pipe::kAwaitsPartner);
  }
  return are_real;
}

}  // namespace

std::optional<TempPlace> make_temp_place(const std::string& mount_point) {
  const char* chosen = std::getenv("TMPDIR");
  std::string parent = chosen && *chosen == '/' ? chosen : "/tmp";
  // A farm job inherits the folder of a job on another machine.
  if (parent.ends_with(TempPlace().shown() + TempPlace::kFolder) &&
      ::access(parent.c_str(), F_OK) < 0)
    parent = parent.substr(0, parent.rfind("/ahead-"));
  if (is_within(parent, mount_point)) return std::nullopt;
  std::error_code error;
  std::string path = std::filesystem::canonical(parent, error) / "ahead-XXXXXX";
  if (error || is_within(path, mount_point) || !::mkdtemp(path.data())) return std::nullopt;
  return TempPlace{path};
}

TempGuard::TempGuard(std::optional<TempPlace> place, const std::string& client_folder,
                     StreamId stream)
    : place_(std::move(place)) {
  if (!place_) return;
  const std::string hidden = place_->hidden(), shown = place_->shown();
  if (!make_folder_with(hidden, kSearchable) ||
      !make_folder_with(hidden + TempPlace::kFolder, S_IRWXU)) {
    ::rmdir(hidden.c_str());
    return;
  }
  if (!guard(client_folder, stream)) {
    log_.reset();
    for (const std::string& path : {shown, place_->redo(), place_->door()}) ::unlink(path.c_str());
    if (::rename(hidden.c_str(), shown.c_str()) < 0 ||
        ::chmod(place_->path.c_str(), kSearchable) < 0)
      abandon_job(system_error(shown).message);
  }
  ::setenv("TMPDIR", (shown + TempPlace::kFolder).c_str(), 1);
}

Status TempGuard::guard(const std::string& client_folder, StreamId stream) {
  const TempPlace& place = *place_;
  const std::string gate =
      client_folder + "/" + kGateName + "/" + kGateLinks + "/" + place.gate_name();
  if (struct stat link; ::lstat(gate.c_str(), &link) < 0) return system_error(gate);
  auto log = RedoLog::create(place, stream);
  AHEAD_TRY(log);
  log_ = std::move(*log);
  if (::symlink(gate.c_str(), place.shown().c_str()) < 0) return system_error(place.shown());
  // Not every file system can do this.
  for (int i = 0; i < 2; i++) {
    if (::renameat2(AT_FDCWD, place.hidden().c_str(), AT_FDCWD, place.shown().c_str(),
                    RENAME_EXCHANGE) < 0)
      return system_error(place.shown());
  }
  // The daemon must see this place, and know us for the job. Otherwise it finds no door to knock
  // on.
  std::error_code error;
  if (std::filesystem::read_symlink(gate, error) != place.hidden()) return Error{ENOENT, gate};
  if (::mkfifo(place.door().c_str(), 0) < 0 ||
      ::chmod(place.door().c_str(), S_IRUSR | S_IWUSR) < 0 ||
      ::chmod(place.path.c_str(), kSearchable & ~S_IRUSR) < 0)
    return system_error(place.door());
  return assign(door_, open_file(place.door(), O_RDWR | O_NONBLOCK));
}

void TempGuard::fill_settings() const {
  if (!log_) return;
  Settings& settings = job().settings;
  settings.shown_folder.assign(place_->shown());
  settings.hidden_folder.assign(place_->hidden());
  if (struct stat folder; ::stat((place_->hidden() + TempPlace::kFolder).c_str(), &folder) == 0)
    settings.temp_folder_id = FileId::of(folder);
  settings.has_redo_log = true;
  job().local.temp_state = TempState::guarded;
}

void TempGuard::hear_knock() {
  door_ = Fd();
  const JobLock lock;
  ask_to_open_temp_folder();
}

void TempGuard::advance() {
  keep_if_passed_on();
  if (job().local.temp_state == TempState::opening && is_ready_for_outsiders()) open();
}

// Whether all that the job did while it took the folder for private has been made or undone.
bool TempGuard::is_ready_for_outsiders() {
  const JobLock lock;
  AHEAD_CHECK(!job().local.keeps_outsiders_from_temp());
  if (opens_after_ == 0) {
    opens_after_ = job().journal.close_batch().at;
    job().journal.ask_to_close_batch(Journal::Urgency::urgent);  // which has that batch sent
  }
  if (job().journal.released < opens_after_ || !make_fifos_real()) return false;
  opens_after_ = 0;
  return true;
}

void TempGuard::keep_fresh() const {
  struct stat link;
  if (job().local.temp_state == TempState::open || ::lstat(place_->shown().c_str(), &link) < 0 ||
      read_clock(CLOCK_REALTIME) - to_time(link.st_mtim) < kLongestUntouched)
    return;
  for (const std::string& path : {place_->door(), place_->redo(), place_->shown()})
    ::utimensat(AT_FDCWD, path.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
}

void TempGuard::open() {
  door_ = Fd();
  // Somebody may have cleaned out /tmp, and then there is nothing left to guard.
  if (const Status opened = place_->open(); !opened && opened.error().code != ENOENT)
    abandon_job(opened.error().message);
  const JobLock lock;
  job().local.temp_state = TempState::open;
  job().overlay.forget_shown_times(Overlay::ShownTimes::in_temp_folder);
  job().local.folders_changed++;
  job().journal.progress.notify();
}

bool TempGuard::hand_back(bool has_job_ended, Time now) {
  if (has_job_ended) end();
  if (job().local.temp_state == TempState::open) return true;
  if (handed_back_at_ == 0) handed_back_at_ = now, hear_knock();
  return now - handed_back_at_ > kLongestHandBack;
}

void TempGuard::look_for_name_in(std::string_view bytes) {
  if (!place_ || job().may_have_passed_on_environment) return;
  if (::memmem(bytes.data(), bytes.size(), place_->path.data(), place_->path.size()))
    job().may_have_passed_on_environment = true;
  keep_if_passed_on();
}

// If we are killed, it is the daemon or `ahead run` that cleans up.
void TempGuard::keep_if_passed_on() {
  if (place_ && job().may_have_passed_on_environment && !std::exchange(is_kept_, true))
    place_->keep();
}

void TempGuard::end() {
  if (job().local.temp_state != TempState::open) open();
  if (place_) std::exchange(place_, std::nullopt)->clean_up(job().may_have_passed_on_environment);
}

}  // namespace ahead::run
