// One job, from its launch until its last process is forgotten.
#include <sys/mman.h>

#include "run/supervisor/batches/pipeline.h"
#include "run/supervisor/start/region.h"
#include "sim/job/colleague.h"
#include "sim/job/explanation.h"
#include "sim/job/kernel.h"
#include "sim/job/program.h"
#include "sim/job/seams.h"
#include "sim/job/witness.h"

namespace ahead::sim {
namespace {

Record& open_journal() {
  expect(::mmap(&job(), kJobBytes, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) == &job(),
         "cannot map the job's memory");
  Settings& settings = job().settings;
  settings.supervisor = 2;
  settings.user = kUser;
  job().has_spare_cores = percent(50);
  settings.max_undo = one_of({kDefaultMaxUndo, kDefaultMaxUndo, 2 * kMiB});
  settings.mount.assign("/share");
  settings.temp_folder.assign("/none/");
  job().inos.current = {1000, 1'000'000};
  const JobLock lock;
  return job().journal.close_batch();
}

// Drives the real Pipeline, Checkpoints and Releaser as run/supervisor/supervisor.cc does.
class Supervisor final : private Outside {
 public:
  Supervisor() {
    show_output = [this](std::string_view line) { show(line); };
    const JobLock lock;
    Process& first = *(job().first_process = &job().processes.create_first());
    first.real_pid = kernel_.start(run_first_program);
    job().processes.name(first);
    keep_doing(one_of({20 * kMillisecond, 500 * kMillisecond}), [this] {
      pipeline_.cool(now());
      JobLock(), checkpoints_.collect(now());
      finish_round();
    });
  }

  void run() {
    const bool in_time =
        run_until(600 * kSecond, [&] { return ended_ && kernel_.processes() == 0; });
    expect(in_time, ended_ ? "a process or checkpoint has outlived the job" : "the job hangs");
    count("calls made", witness().calls.size());
    count("checkpoints", job().statistics.checkpoints);
    count("guesses and changes", account_.guesses);
    count("rollbacks", account_.rollback_count);
    count("processes rolled back", account_.processes_rolled_back);
    // The journal keeps the segment that holds its last batch boundary.
    expect(blocks_in_use() == 1, blocks_in_use() - 1, " blocks of the job's memory have leaked");
    expect(job().checkpoint_bytes == 0 && job().journal.bytes() < kKiB, "the cap's count is off");
    check_saved_writes();
    demand_explanation(share_);
  }

 private:
  void hear(const Note& note) override {
    if (note.kind == Note::Kind::wake) return plan_cut();
    daemon_.fetch(note.miss, [this, note] { answer(note); });
  }

  void receive(Sink& sink) override { sinks_.push_back(&sink); }

  // What follows everything that the supervisor wakes for.
  void finish_round() {
    for (Sink* sink : std::exchange(sinks_, {})) {
      const JobLock lock;
      sink->fd = INT_MAX;
      job().sinks.arrivals.notify();
    }
    pipeline_.advance();
    for (const pid_t pid : checkpoints_.take_dismissed()) {
      after(delay_of(kMillisecond), [pid] { sys(SYS_kill, pid, SIGKILL); });
    }
  }

  void answer(const Note& note) {
    const JobLock lock;
    Process* process = job().processes.find(note.asker);
    if (process) process->answers.give(note, 0, {});
  }

  void plan_cut() {
    const bool urgent = job().journal.urgency() == Journal::Urgency::urgent;
    after(delay_of(urgent ? 300 * kMicrosecond : lazy_gap_), [this] {
      if (job().journal.urgency() != Journal::Urgency::idle) pipeline_.admit(boundary());
      finish_round();
    });
  }

  Position boundary() {
    const JobLock lock;
    const Position at = job().journal.close_batch().at;
    checkpoints_.collect(now());
    return at;
  }

  void send(Batch batch) {
    daemon_.submit(std::move(batch), [this](const Verdict& verdict) {
      pipeline_.judge(verdict, daemon_.round_trip());
      finish_round();
    });
  }

  void show(std::string_view line) override {
    trace("shown: ", line.substr(0, line.size() - 1));
    const size_t start = line.find('>') + 1;
    const std::string write(line.substr(start, line.size() - 1 - start));
    expect(write.empty() || daemon_.saved_writes().contains(write),
           "a line was shown before an earlier write was saved");
    witness().lines.emplace_back(line);
  }

  std::string_view segment() const override { return Share::segment(); }

  void change_on_mount(Mutation mutation, std::function<void(int)> done) override {
    daemon_.change(mutation, std::move(done));
  }

  // The search sees only the files that have names at the end.
  void check_saved_writes() const {
    std::multiset<std::string> strays = daemon_.saved_writes();
    for (const auto& [life, calls] : witness().survivors()) {
      for (const Call& call : calls) {
        const auto saved = call.kind == Call::Kind::write ? strays.find(call.bytes) : strays.end();
        if (saved != strays.end()) strays.erase(saved);
      }
    }
    expect(strays.empty(), "the servers applied a write twice, or one that came of a wrong guess");
  }

  Share share_;
  Daemon daemon_{share_};
  Colleague colleague_{share_, daemon_};
  Kernel kernel_{*this};
  const Time lazy_gap_ = one_of({kMillisecond, 5 * kMillisecond, 20 * kMillisecond});
  std::vector<Sink*> sinks_;
  bool ended_ = false;

  Account account_;
  Checkpoints checkpoints_;
  Releaser releaser_{{.command_ended = [](int) {}, .job_ended = [this] { ended_ = true; }}};
  Pipeline pipeline_{{.stream = kJobStream,
                      .checkpoints = checkpoints_,
                      .releaser = releaser_,
                      .account = account_,
                      .send = [this](Batch batch) { send(std::move(batch)); }},
                     open_journal()};
};

}  // namespace

void simulate() { Supervisor().run(); }

}  // namespace ahead::sim
