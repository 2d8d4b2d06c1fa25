// Builds that ask for warnings, through the real relay, while colleagues add files and replace a
// header. The three volumes and their faults are those of simulate-volumes.
#include "sim/warnings/build.h"

namespace ahead::sim {
namespace {

// Works on a plain mount, and so waits for each verdict.
class Colleague {
 public:
  Colleague(Office& office, Judge& judge, uint64_t first_number)
      : office_(office), judge_(judge), stream_{first_number}, last_number_(first_number) {}

  bool is_busy() const { return is_busy_; }

  // Colleagues often choose the same name, so that a batch may fail after its warning.
  void edit(Ino folder) {
    const Ino file = in_volume(volume_of(folder), ++last_number_);
    const std::string name = concat("new", percent(50) ? now() / kSecond : last_number_);
    const Time time = now() - clock_behind_;
    StepWriter steps;
    steps.add(Mutation{.verb = Verb::create,
                       .time = time,
                       .ino = file,
                       .folder = folder,
                       .name = name,
                       .mode = S_IFREG | 0666});
    if (percent(25))
      steps.add(Mutation{.verb = Verb::rename,
                         .time = time,
                         .folder = folder,
                         .name = name,
                         .to_folder = folder,
                         .to_name = kHeader});
    submit(std::move(steps), [] {});
  }

  void count_and_look(Ino folder) {
    if (is_busy_) return;
    const Inode seen = judge_.latest(folder);
    StepWriter steps;
    // A listing makes the change that is waiting late, so that it gets another time.
    const Aspect aspect = percent(10) ? Aspect::content : Aspect::attributes;
    steps.add(Guess{aspect, folder, {}, version_of(seen, aspect)});
    submit(std::move(steps),
           [this, seen, count = ++judge_.local_counter] { judge_.outsider_saw(count, seen); });
  }

 private:
  void submit(StepWriter steps, const Event& on_pass) {
    if (std::exchange(is_busy_, true)) return;
    office_.submit({stream_, ++last_id_, 0, std::move(steps).finish()},
                   [this, on_pass](const Batch&, const Result<Judgement>& judged) {
                     is_busy_ = false;
                     if (judged && judged->verdict.outcome == Verdict::Outcome::passed) on_pass();
                   });
  }

  Office& office_;
  Judge& judge_;
  const StreamId stream_;
  const Time clock_behind_ = one_of({0, 0, 150}) * kMillisecond;
  uint64_t last_number_;
  uint64_t last_id_ = 0;
  bool is_busy_ = false;
};

uint64_t total(const Network& network, Counters::Count Counters::*counter) {
  uint64_t sum = 0;
  for (const Network::Group& group : network.groups) {
    for (const Server& server : group.servers) sum += server.counters().*counter;
  }
  return sum;
}

}  // namespace

void simulate() {
  Judge judge;
  Network network(std::bind_front(&Judge::witness_of, &judge), true);
  std::deque<Office> offices;
  for (uint32_t uid = 1; uid <= kMostClients; uid++)
    offices.emplace_back(uid, network, judge.committed);
  const auto wait = [](Time time) { run_until(now() + time, [] { return false; }); };
  network.keep_electing();
  wait(3 * kSecond);

  const bool has_faults = percent(70), builds_warn_each_other = percent(30);
  std::vector<Ino> folders{Ino::root};
  if (percent(50)) folders.push_back(root_of(VolumeId{1}));
  std::deque<Build> builds;
  for (uint32_t uid = 1; uid <= 2; uid++) {
    const Ino output =
        builds_warn_each_other ? one_of(folders) : one_of({Ino::none, root_of(VolumeId{2})});
    builds.emplace_back(offices[uid - 1], judge, uid * kLeaseInos,
                        Build::Habits{folders, output, has_faults ? one_of({0, 0, 5}) : 0});
  }
  wait(3 * kSecond);

  const Time calm = now() + 10 * kSecond;
  // Even without faults a client hangs up on a slow wire, and is not warned until it is back.
  const auto connections = [&] { return offices[0].connections() + offices[1].connections(); };
  const size_t connections_before = connections();
  std::deque<Colleague> colleagues;
  for (uint32_t uid = 3; uid <= kMostClients; uid++) {
    Colleague& colleague = colleagues.emplace_back(offices[uid - 1], judge, uid * kLeaseInos);
    keep_doing(one_of({50, 500, 2000, 2000}) * kMillisecond, [&, uid] {
      if (now() < calm)
        uid == 3 ? colleague.count_and_look(one_of(folders)) : colleague.edit(one_of(folders));
    });
  }
  if (has_faults) add_faults(network, offices, calm);
  wait(calm - now());

  for (Build& build : builds) build.wind_down();
  expect(run_until(calm + 120 * kSecond,
                   [&] {
                     return std::ranges::all_of(builds, &Build::is_over) &&
                            std::ranges::none_of(colleagues, &Colleague::is_busy);
                   }),
         "a writer or a warning never finished");
  judge.check_the_order();

  const uint64_t unanswered = total(network, &Counters::warnings_unanswered);
  const uint64_t spared = total(network, &Counters::warnings_spared);
  count("warnings sent", total(network, &Counters::warnings_sent));
  count("warnings unanswered", unanswered);
  count("changes that were spared a warning", spared);
  count("checks for other volumes", total(network, &Counters::foreign_checks));
  if (has_faults || builds_warn_each_other || unanswered + spared > 0 ||
      connections() > connections_before)
    return;
  count("runs in which every change was announced");
  expect(std::ranges::none_of(builds, &Build::failures),
         "a job guessed wrong although it was warned");
}

}  // namespace ahead::sim
