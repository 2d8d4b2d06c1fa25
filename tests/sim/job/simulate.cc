// One job, from `ahead run` until its supervisor exits.
#include <nlohmann/json.hpp>

#include "run/state/job.h"
#include "run/supervisor/start/front.h"
#include "sim/job/colleague.h"
#include "sim/job/explanation.h"
#include "sim/job/kernel.h"
#include "sim/job/witness.h"

namespace ahead::sim {
namespace {

constexpr char kStatsFile[] = "/stats";

void* run_job(void*) {
  const Result<int> status = run::run_job({
      .command = {"random-program"},
      .relays_output = workload().relayed_output,
      .max_undo = one_of({kDefaultMaxUndo, kDefaultMaxUndo, 2 * kMiB}),
      .stats_file = kStatsFile,
  });
  fail_with(status ? "the supervisor returned" : status.error().message);
}

void count_statistics() {
  const auto stats = nlohmann::json::parse(*read_file(host_path(kStatsFile)));
  count("calls made", history().calls.size());
  count("checkpoints", run::job().statistics.checkpoints);
  count("guesses and changes", stats.at("guesses"));
  count("rollbacks", stats.at("rollbacks"));
  count("processes rolled back", stats.at("processes_rolled_back"));
}

// A colleague's warning closes a batch even while the last output drains, and the supervisor does
// not stay to release such empty ones. Nothing else may be left, or counted.
void check_count_towards_cap() NO_LOCK_ANALYSIS {
  const run::Journal& journal = run::job().journal;
  uint64_t bytes = 0;
  for (const run::Record* record = &journal.oldest(); record; record = record->next) {
    expect(record->kind == run::Record::Kind::boundary, "the job has left a record unreleased");
    bytes += sizeof(run::Boundary);
  }
  expect(run::job().checkpoint_bytes == 0 && journal.bytes() == bytes, "the cap's count is off");
}

class Scene {
 public:
  void play() {
    ::unsetenv("TMPDIR");
    kernel_.start(run_job, witness_.descriptors());
    const bool in_time = run_until(600 * kSecond, [&] {
      return kernel_.supervisor_has_ended() && kernel_.living_processes() == 0;
    });
    expect(in_time, kernel_.supervisor_has_ended() ? "a process or checkpoint has outlived the job"
                                                   : "the job hangs");
    count_statistics();
    // The journal keeps the segment that holds its last batch boundary.
    std::string sizes;
    for (const auto& [block, bytes] : history().blocks) sizes += concat(" ", bytes);
    // Each name that is kept for a removed folder has one block, until the job ends.
    expect(history().blocks.size() == 1 + run::job().last_folder_names.count(),
           "the job's memory has leaked; its blocks have", sizes);
    check_count_towards_cap();
    witness_.check();
    demand_explanation([this](const char* name) { return final_content(name); });
  }

 private:
  std::optional<std::string> final_content(const char* name) const {
    if (is_on_share(name)) {
      const Ino ino = share_.find(name);
      return ino == Ino::none ? std::nullopt : std::optional(std::string(share_.bytes_of(ino)));
    }
    const Result<std::string> bytes = read_file(host_path(path_of(name)));
    return bytes ? std::optional(*bytes) : std::nullopt;
  }

  Share share_;
  Files files_{{.change_on_mount = [this](auto&&... given) { daemon_.change(given...); },
                .disk_changed = [this] { witness_.look_at_disk(); }}};
  Kernel kernel_{files_};
  Daemon daemon_{share_, files_};
  Colleague colleague_{share_, daemon_};
  Witness witness_{files_, daemon_};
};

}  // namespace

void simulate() { Scene().play(); }

}  // namespace ahead::sim
