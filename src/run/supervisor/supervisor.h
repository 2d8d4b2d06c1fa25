// The real parent of every process of a job. It divides the journal into batches, hears the
// verdicts, and rolls back or releases. It outlives `ahead run` for as long as background processes
// do.
#pragma once

#include <poll.h>

#include "run/policy/cuts.h"
#include "run/supervisor/batches/busy_processes.h"
#include "run/supervisor/batches/pipeline.h"
#include "run/supervisor/command_news.h"
#include "run/supervisor/daemon_line.h"
#include "run/supervisor/hand_overs.h"
#include "run/supervisor/interrupts.h"
#include "run/supervisor/open_files.h"
#include "run/supervisor/output/declared_folders.h"
#include "run/supervisor/output/outside.h"
#include "run/supervisor/questions.h"
#include "run/supervisor/start/client.h"
#include "run/supervisor/start/huge_pages.h"
#include "run/supervisor/start/insistence.h"
#include "run/supervisor/start/launch.h"
#include "run/supervisor/start/notice.h"
#include "run/supervisor/terminal/hang_up.h"
#include "run/supervisor/undo/processor_limits.h"

namespace ahead::run {

// What `ahead run` tells its supervisor of a signal that it has got.
struct FrontSignal {
  int number;
  bool is_for_command;  // false if it came from the terminal, which has told the command itself
  bool is_ignored;      // by whoever started the job, so it is no wish to end it
  pid_t group;          // that has had it too, or 0
};

// From the supervisor, in place of a status, and with a new daemon's exit file. `ahead run` holds
// that, and answers with a FrontSignal of 0.
struct NewExitFile {
  uint64_t ticket;
};

class Supervisor {
 public:
  // `front` is a socket to `ahead run`, which sends signals to pass on, and gets the command's
  // status.
  Supervisor(const JobOptions& options, JobClient client, Launched launched, TempGuard& temp,
             Fd front, Pulse& pulse, Time start);

  [[noreturn]] void run();

 private:
  Time next_deadline() const;
  void close_batch_if_due(Time now);
  void send_closed_batches(Time now);
  void keep_house(Time now);

  void hear_daemon();
  void hear(const ToJob& message);
  void note_trouble(const std::string& trouble, const LinkReport& link = {});
  void note_lost_daemon();
  void look_for_daemon();
  void resume();
  void hear_front();
  void give_up_if_told_to(Time now);
  // Of a command that has ended, if only on a guess.
  std::optional<int> command_status() const REQUIRES_JOB_LOCK;
  void receive_sinks();
  void send(ToDaemon message);

  JobReport report() const REQUIRES_JOB_LOCK;
  const Account& update_account();
  void finish_command(const LinkReport& link);

  const JobOptions options_;
  DaemonLine daemon_;
  TempGuard& temp_;
  Questions questions_;
  Fd sinks_;
  Fd front_;
  CommandReporter reporter_;
  Pulse& pulse_;
  Fd wake_;  // an eventfd for the releaser's news
  Account account_;
  OpenFileSurvey open_files_;
  Checkpoints checkpoints_;
  Worker killer_;
  DyingProcesses dying_;
  HugePages huge_pages_{Fd(kIndexFd)};
  DeclaredFolders declared_{options_.private_folders};
  ProcessorLimits processor_limits_;
  Outside outside_;
  Releaser releaser_;
  Pipeline pipeline_;
  Interrupts interrupts_{pipeline_};
  HandOvers hand_overs_;
  HangUp hang_up_;

  Time round_trip_;
  CutTimer cuts_{options_.policies};
  BusyProcesses busy_;
  Time next_housekeeping_;
  Time next_reminder_ = 0;
  bool asked_for_inos_ = true;
  std::string trouble_;
  bool is_spared_ = false;           // see LinkReport
  Time trouble_since_ = 0;           // 0 while the servers answer
  Time waiting_since_ = 0;           // in that trouble
  bool awaits_link_report_ = false;  // and has heard nothing else since it asked
  Notice notice_;
  int plain_programs_loss_ = 0;  // see LinkReport::loss
  sigset_t early_signals_{};     // that our group may have had before the command existed
  bool awaits_front_ = false;    // see NewExitFile
  struct {
    int signal = 0;
    Time at = 0;
    bool was_late = false;  // the command had run ahead to its end
  } told_to_end_;           // by a signal to `ahead run`

  static constexpr int kRunning = -1;
  std::atomic<int> status_ = kRunning;
  std::atomic<bool> ended_ = false;
  bool asked_for_totals_ = false;
};

}  // namespace ahead::run
