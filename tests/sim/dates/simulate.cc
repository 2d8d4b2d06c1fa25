// Litmus tests between the share and one local disk, under the real sequencers' dates, holds and
// read leases. The three volumes and their faults are those of simulate-volumes.
#include "sim/dates/actor.h"

namespace ahead::sim {
namespace {

// Makes each trial's folders, has some clients lease them, and starts its actors.
class Stage {
 public:
  Stage(Network& network, const std::array<Committed, kVolumes>& committed) {
    for (uint32_t uid = 1; uid <= Trial::kActors + 1; uid++)
      offices.emplace_back(uid, network, committed);
  }

  void prepare_trial() { unready_++, add_folder({}, 1 + below(volumes_)); }
  bool is_over() const { return unready_ == 0 && std::ranges::none_of(trials_, &Trial::running); }

  std::deque<Office> offices;  // one for each actor, and the last for making folders

 private:
  uint64_t take_numbers(size_t office) {
    return (office + 1) * kLeaseInos + (numbers_taken_ += Actor::kNumbers);
  }

  void add_folder(std::vector<Ino> folders, size_t wanted) {
    // A folder that has just changed is not leased for a second.
    if (folders.size() == wanted)
      return after(kSecond + up_to(kSecond), [=, this] { lease(folders); });
    const VolumeId volume{uint32_t(below(volumes_))};
    const uint64_t number = take_numbers(Trial::kActors);
    folders.push_back(in_volume(volume, number + 1));
    const std::string name = concat(number);
    StepWriter steps;
    steps.add(Mutation{.verb = Verb::create,
                       .ino = folders.back(),
                       .folder = root_of(volume),
                       .name = name,
                       .mode = S_IFDIR | 0777});
    offices.back().submit({StreamId{number}, 1, 0, std::move(steps).finish()},
                          [=, this](const Batch& sent, const Result<Judgement>& judged) {
                            expect(judged && judged->verdict.outcome == Verdict::Outcome::passed,
                                   "a folder was refused");
                            offices.back().end_stream(sent.stream);
                            add_folder(folders, wanted);
                          });
  }

  void lease(const std::vector<Ino>& folders) {
    for (size_t office = 0; office < Trial::kActors; office++) {
      if (!percent(leasing_percent_)) continue;
      for (const Ino folder : folders) {
        offices[office].lease(folder);
        after(3 * kSecond, [=, this] { offices[office].give_back(folder); });
      }
    }
    after(up_to(400 * kMillisecond), [=, this] { start(folders); });
  }

  void start(const std::vector<Ino>& folders) {
    unready_--;
    Trial& trial = trials_.emplace_back(trials_.size(), folders);
    for (size_t i = 0; i < Trial::kActors; i++)
      actors_.emplace_back(offices[i], trial, i, take_numbers(i));
  }

  const uint32_t volumes_ = one_of({1u, 2u, kVolumes});
  const int leasing_percent_ = one_of({0, 40, 90});
  uint64_t numbers_taken_ = 0;
  size_t unready_ = 0;
  std::deque<Trial> trials_;
  std::deque<Actor> actors_;
};

}  // namespace

void simulate() {
  std::array<Committed, kVolumes> committed;
  Network network([&](VolumeId volume) -> LogWitness& { return committed[uint32_t(volume)]; },
                  true);
  Stage stage(network, committed);

  const Time calm = now() + 15 * kSecond;
  keep_doing(200 * kMillisecond, [&] {
    if (now() < calm) stage.prepare_trial();
  });
  add_faults(network, stage.offices, calm);
  network.keep_electing();
  run_until(calm, [] { return false; });
  expect(run_until(calm + 120 * kSecond, [&] { return stage.is_over(); }),
         "an actor never finished");
}

}  // namespace ahead::sim
