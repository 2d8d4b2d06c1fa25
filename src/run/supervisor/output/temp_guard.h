// The supervisor's part in guarding the job's $TMPDIR (wire/local/temp_folder.h).
//
// While the folder is guarded nobody else can look there, so changes to the share overtake the
// changes to it, and looks at it are never checked. When an outsider comes, which a plain program
// is, the folder first counts as any other on local disk, and is opened once the whole journal up
// to that moment has been made or undone. The outsider then finds what it would have found had it
// come just after the job's last step.
#pragma once

#include <optional>

#include "run/state/job.h"
#include "wire/local/redo_log.h"

namespace ahead::run {

// Makes the place, below the caller's $TMPDIR. Nothing if that is on the share, or cannot be used.
std::optional<TempPlace> make_temp_place(const std::string& mount_point);

class TempGuard {
 public:
  // Lays the folder out, and sets $TMPDIR for the job. Where the daemon's gate is out of reach, as
  // in some containers, the folder is open from the start.
  TempGuard(std::optional<TempPlace> place, const std::string& client_folder, StreamId stream);

  const std::optional<TempPlace>& place() const { return place_; }
  // Null if the folder has never been guarded.
  RedoLog* redo_log() { return log_ ? &*log_ : nullptr; }
  // Once the job's memory is there. Changes overtake those to the folder only if the servers can
  // say afterwards which have applied.
  void fill_settings() const;

  // The rest is for the main thread. This is readable when an outsider has come.
  int door() const { return door_.get(); }
  void hear_knock();
  void advance();
  // Whether advance() should be called again within moments.
  bool is_changing() const { return opens_after_ != 0; }
  // Keeps the cleaners of /tmp from taking the link and the door of a shell that lives for weeks.
  void keep_fresh() const;
  // The command has ended, and its caller may go on to collect or remove the folder. False while it
  // is worth waiting for that to be opened, though processes that were left behind hold it up.
  bool hand_back(bool has_job_ended, Time now);
  // For what is about to be saved on the share, such as a script for the farm.
  void look_for_name_in(std::string_view bytes);
  // All of the job's changes have been made. An empty folder stays if a farm job may have inherited
  // it.
  void end();

 private:
  Status guard(const std::string& client_folder, StreamId stream);
  bool is_ready_for_outsiders();
  void open();
  void keep_if_passed_on();

  std::optional<TempPlace> place_;
  std::optional<RedoLog> log_;
  Fd door_;
  bool is_kept_ = false;
  Position opens_after_ = 0;
  Time handed_back_at_ = 0;
};

}  // namespace ahead::run
