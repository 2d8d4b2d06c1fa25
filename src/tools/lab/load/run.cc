#include "tools/lab/load/run.h"

#include <future>
#include <iostream>
#include <nlohmann/json.hpp>

#include "tools/lab/load/worker_thread.h"

namespace ahead::tools::lab {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

constexpr uint64_t kOfficeMbit = 1000;

double seconds(Clock::duration time) { return std::round(time.count() / 1e6) / 1e3; }

Json describe(const LoadStatistics::Period& period, Clock::duration length) {
  Json figures = {{"confirmed_per_s", std::llround(period.all.count() / seconds(length))},
                  {"direct_p50_ms", period.direct.percentile(50)},
                  {"direct_p99_ms", period.direct.percentile(99)},
                  {"all_p99_ms", period.all.percentile(99)},
                  {"slowest_ms", period.all.percentile(100)},
                  {"fetch_p50_ms", period.fetch.percentile(50)},
                  {"fetch_p99_ms", period.fetch.percentile(99)},
                  {"header_p50_ms", period.header.percentile(50)},
                  {"stall_s", seconds(period.longest_stall)}};
  if (period.command.count() == 0) return figures;
  figures.update({{"commands", period.command.count()},
                  {"commands_under_leases", period.leased_commands},
                  {"command_p50_ms", period.command.percentile(50)},
                  {"command_p99_ms", period.command.percentile(99)},
                  {"own_edit_p50_ms", period.own_edit.percentile(50)},
                  {"own_edit_p99_ms", period.own_edit.percentile(99)},
                  {"shared_edit_p50_ms", period.shared_edit.percentile(50)},
                  {"shared_edit_p99_ms", period.shared_edit.percentile(99)}});
  return figures;
}

class Run {
 public:
  Run(const LoadPlan& plan, std::span<const Sources> volumes, Library* library,
      const Project* project)
      : plan_(plan), volumes_(volumes), project_(project) {
    std::vector<std::shared_ptr<Line>> offices;
    for (uint64_t i = 0; i < plan.offices; i++) {
      offices.emplace_back(std::make_shared<Line>())->set_mbit(kOfficeMbit);
    }
    for (uint64_t i = 0; i < plan.threads; i++) {
      workers_.emplace_back(plan, volumes, library, project, statistics_, i, offices);
    }
  }

  Result<Json> measure() {
    const Clock::time_point dialled = Clock::now();
    const uint64_t clients =
        plan_.clients + plan_.builds + plan_.engineers + volumes_.size() + (plan_.stream_bytes > 0);
    AHEAD_TRY(wait_until([&] { return statistics_.ready == clients; }));
    const Clock::duration connecting = Clock::now() - dialled;
    std::this_thread::sleep_until(plan_.begin);
    const Clock::time_point start = Clock::now();
    for (WorkerThread& worker : workers_) worker.start(start);
    start_ = period_start_ = start;
    if (project_) std::cout << Json{{"at_s", 0}} << std::endl;  // the workspaces take long to make

    AHEAD_TRY(wait_until([&] { return statistics_.workers_done == workers_.size(); }));
    const Clock::time_point end = Clock::now();
    const uint64_t in_time = statistics_.confirmed, streamed = statistics_.streamed_bytes;
    std::vector<uint64_t> progress;
    for (WorkerThread& worker : workers_)
      std::ranges::copy(worker.progress(), std::back_inserter(progress));
    AHEAD_TRY(wait_until([&] {
      return statistics_.confirmed == statistics_.offered &&
             statistics_.fetches_answered == statistics_.fetches_asked;
    }));
    const Clock::duration drained = Clock::now() - end;
    start_.reset();
    for (WorkerThread& worker : workers_) worker.verify();
    AHEAD_TRY(wait_until([&] { return statistics_.finished == plan_.clients + plan_.builds; }));

    // No operation is merged or answered locally: a server confirmed each one that is counted.
    Json whole = describe(statistics_.total(), end - start);
    whole["confirmed_per_s"] = std::llround(in_time / seconds(end - start));
    whole.update({{"confirmed", +statistics_.confirmed},
                  {"fetches", +statistics_.fetches_answered},
                  {"wrong_guesses", +statistics_.wrong_guesses},
                  {"files_made", +statistics_.files_made},
                  {"header_changes_heard", +statistics_.header_changes_heard},
                  {"streamed_bytes", streamed},
                  {"least_batches_of_a_client", std::ranges::min(progress)},
                  {"most_batches_of_a_client", std::ranges::max(progress)},
                  {"connect_s", seconds(connecting)},
                  {"drain_s", seconds(drained)}});
    for (const Sources& volume : volumes_)
      whole["longest_wait_by_volume_s"].push_back(
          seconds(statistics_.longest_waits[uint32_t(volume.volume())]));
    if (project_) whole.update(describe_builds(in_time, end - start));
    return whole;
  }

 private:
  Json describe_builds(uint64_t operations, Clock::duration length) {
    const LoadStatistics::Period total = statistics_.total();
    const uint64_t of_full = project_->script(BuildScript::Kind::full).operations();
    return {
        {"operations_of_full_build", of_full},
        {"full_builds_worth_per_s", std::round(100 * operations / seconds(length) / of_full) / 100},
        {"full_builds", total.full_build.count()},
        {"other_builds", total.other_build.count()},
        {"full_build_p50_ms", total.full_build.percentile(50)},
        {"slowest_full_build_ms", total.full_build.percentile(100)},
        {"batches_sent", +statistics_.batches_sent},
        {"late_batches", +statistics_.late_batches}};
  }

  Status wait_until(const std::function<bool()>& done) {
    for (bool ended = false; !ended; std::this_thread::sleep_for(2ms)) {
      ended = done();
      if (const auto mistake = statistics_.first_mistake(); !mistake.empty())
        return Error{EIO, mistake};
      if (start_ && Clock::now() >= period_start_ + plan_.report_every) report();
    }
    return {};
  }

  void report() {
    period_start_ += plan_.report_every;
    Json line = {{"at_s", seconds(period_start_ - *start_)}};
    line.update(describe(statistics_.take_period(), plan_.report_every));
    const uint64_t confirmed = statistics_.confirmed;
    line["backlog"] = statistics_.offered - confirmed;
    if (plan_.stream_bytes > 0) line["streamed_bytes"] = +statistics_.streamed_bytes;
    std::cout << line << std::endl;
  }

  const LoadPlan& plan_;
  const std::span<const Sources> volumes_;
  const Project* const project_;
  LoadStatistics statistics_;
  std::deque<WorkerThread> workers_;
  std::optional<Clock::time_point> start_;  // while there is something to report
  Clock::time_point period_start_;
};

// Each volume's on a thread and a connection of its own.
Result<std::vector<Sources>> create_sources(const LoadPlan& plan) {
  std::vector<std::future<Result<Sources>>> making;
  for (const std::string& volume : plan.volumes) {
    making.push_back(std::async(std::launch::async, [&]() -> Result<Sources> {
      const auto link = client::DirectLink::connect(plan.owner, plan.servers, 5min);
      AHEAD_TRY(link);
      return Sources::create(**link, plan, volume);
    }));
  }
  std::vector<Sources> volumes;
  for (auto& future : making) {
    Result<Sources> sources = future.get();
    AHEAD_TRY(sources);
    volumes.push_back(std::move(*sources));
  }
  return volumes;
}

}  // namespace

Status run_load(const LoadPlan& plan) {
  auto link = client::DirectLink::connect(plan.owner, plan.servers, 1min);
  AHEAD_TRY(link);
  const Clock::time_point start = Clock::now();
  const auto sources = create_sources(plan);
  AHEAD_TRY(sources);
  std::optional<Library> library;
  if (plan.engineers > 0) {
    const uint64_t files = (Library::kSharedFolders + plan.engineers) * Sources::kFanOut;
    auto editable = Sources::create(**link, {.volumes = {""}, .files = files}, "", 0666);
    AHEAD_TRY(editable);
    library.emplace(std::move(*editable), files);
  }
  std::unique_ptr<Project> project;
  if (plan.builds > 0) AHEAD_TRY(assign(project, Project::create(**link, plan, *sources)));
  const double setup = seconds(Clock::now() - start);

  auto whole = Run(plan, *sources, library ? &*library : nullptr, project.get()).measure();
  AHEAD_TRY(whole);
  if (plan.one_folder) {
    const auto reply = (*link)->ask(FetchInodes{{sources->front().outputs()}});
    AHEAD_TRY(reply);
    const uint64_t made = whole->at("files_made");
    if (reply->facts.inodes.at(0).size != plan.files + made + (plan.stream_bytes > 0)) {
      return Error{EIO, "the folder does not hold the files that were saved"};
    }
  }
  (*whole)["setup_s"] = setup;
  std::cout << *whole << std::endl;
  return {};
}

}  // namespace ahead::tools::lab
