#include "run/supervisor/batches/blame.h"

#include <algorithm>
#include <unordered_map>

#include "fs/free_space.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

constexpr size_t kMostCauses = 8;
// How long after a refused write the job takes it that others will be refused too.
constexpr Time kRefusalsLast = 2 * kSecond;

// Puts a path together from the names that the job has looked up lately.
class Namer {
 public:
  explicit Namer(const std::vector<JournalStep>& open) {
    for (const JournalStep& step : open) {
      if (!step.guess || step.guess->aspect != Aspect::name) continue;
      const Guess guess = step.guess->guess();
      if (guess.name != "..") names_.emplace(Ino{guess.value}, guess);
    }
  }

  std::string path(Ino folder, std::string_view name, int depth = 0) const {
    if (folder == Ino::root || !names_.contains(folder) || depth > 64) return std::string(name);
    const Guess& above = names_.at(folder);
    return path(above.ino, above.name, depth + 1) + "/" + std::string(name);
  }
  std::string path(const JournalStep& step) const {
    if (step.guess) {
      const Guess guess = step.guess->guess();
      if (guess.aspect == kFreeSpace) return "the free space";
      return guess.aspect == Aspect::name ? path(guess.ino, guess.name) : path(guess.ino);
    }
    const Mutation& mutation = step.change->mutation;
    return mutation.name.empty() ? path(mutation.ino) : path(mutation.folder, mutation.name);
  }
  std::string path(Ino ino) const {
    const auto known = names_.find(ino);
    if (known != names_.end()) return path(known->second.ino, known->second.name);
    return ino == Ino::root ? "/" : "inode " + std::to_string(static_cast<uint64_t>(ino));
  }

 private:
  std::unordered_map<Ino, Guess> names_;
};

// Nobody else can have changed a file whose creation is unconfirmed, so it is the time that was
// wrong. Each retry makes a new inode, whose own facts would never become contended.
bool was_restamped(const Guess& wrong) REQUIRES_JOB_LOCK {
  const Overlay::Node* node = job().overlay.find(wrong.ino);
  return wrong.aspect == Aspect::attributes && node && node->saved.ino == Ino::none;
}

// With no wrong guess before it, the server's refusal is the true result of the call.
void blame_refusal(const JournalStep& step, std::span<const JournalStep> earlier, int error,
                   const Namer& namer, Blame& blame) {
  const std::string reason =
      error == kWallIsChanging ? "it is for the mount to do" : std::strerror(error);
  if (!step.change) abandon_job("the server refuses this job's work: " + reason);
  const Mutation& mutation = step.change->mutation;
  const std::string file = namer.path(step);
  if (!step.change->is_guess && !mutation.only_carries_time() &&
      (mutation.verb != Verb::lock || error == E2BIG))
    abandon_job("cannot save " + file + ": " + reason);
  if (!step.change->is_guess) {  // a lock that is gone needs no releasing, nor a file a time
    step.change->undone = true;
    return;
  }
  blame.wrong.push_back(step);
  blame.causes.push_back(
      {file, mutation.verb == Verb::lock ? "was locked" : "was refused: " + reason});
  // A volume may not know a number that an earlier daemon gave out. The next try has a new one.
  if (mutation.verb == Verb::create && number_within_volume(mutation.ino) < job().settings.stream &&
      error == EINVAL)
    return;
  if (mutation.verb == Verb::lock) blame.stale_facts.push_back(key_of_locks(mutation.ino));
  // The rollback may make the file anew, with a number by which this refusal is not remembered.
  const bool may_recur = mutation.verb == Verb::write || mutation.verb == Verb::set_xattrs;
  if ((may_recur && error != kWallIsChanging) || error == EDQUOT || error == ENOSPC)
    job().writes_refused_until = read_clock() + kRefusalsLast;
  // The lock in its way may be one of this batch, which can still be undone.
  const auto locks_it = [&](const JournalStep& other) {
    return other.change && other.change->mutation.verb == Verb::lock &&
           other.change->mutation.ino == mutation.ino;
  };
  step.process->refusal = {refusal_key(mutation), error, std::ranges::none_of(earlier, locks_it)};
}

}  // namespace

void Blame::add_cause(const Account::Cause& cause) {
  if (causes.size() < kMostCauses && std::ranges::count(causes, cause) == 0)
    causes.push_back(cause);
}

std::string name_of(const JournalStep& step, const std::vector<JournalStep>& steps) {
  return Namer(steps).path(step);
}

Blame find_blame(const Verdict& verdict, const std::vector<JournalStep>& steps,
                 const BufferedGuess* spoiled, const std::vector<JournalStep>& open) {
  const Namer namer(open);
  Blame blame;
  std::unordered_multimap<Key, const BufferedGuess*> stale;
  if (verdict.conflicts.empty()) abandon_job("the server failed a batch without saying why");
  for (const Conflict& conflict : verdict.conflicts) {
    if (conflict.step >= steps.size())
      abandon_job("the server objects to a step that was not sent");
    const JournalStep& step = steps[conflict.step];
    if (conflict.error != 0 || !step.guess) {
      if (verdict.conflicts.size() == 1)
        blame_refusal(step, std::span(steps).first(conflict.step), conflict.error ?: EIO, namer,
                      blame);
      continue;
    }
    const Guess guess = step.guess->guess();
    if (step.guess == spoiled) {
      blame.wrong.push_back(step);
    } else {
      if (!stale.contains(key_of(guess))) blame.stale_facts.push_back(key_of(guess));
      stale.emplace(key_of(guess), step.guess);
      if (was_restamped(guess) && std::ranges::count(blame.stale_facts, key_of_own_times()) == 0)
        blame.stale_facts.push_back(key_of_own_times());
    }
    if (blame.causes.size() == kMostCauses) continue;
    const std::string file = namer.path(step);
    blame.add_cause(step.guess == spoiled
                        ? Account::Cause{file, "failed by --chaos"}
                        : Account::Cause{file, "was changed", conflict.changed_by});
  }
  for (const JournalStep& step : open) {
    if (!step.guess) continue;
    const auto [first, last] = stale.equal_range(key_of(step.guess->guess()));
    // A version that was counted on from a wrong one is wrong too.
    const auto shares_error = [&](const auto& known) {
      const BufferedGuess& wrong = *known.second;
      const bool counted_on =
          wrong.aspect != Aspect::name && wrong.from_overlay && step.guess->from_overlay;
      return step.guess->value == wrong.value || (counted_on && step.guess->value > wrong.value);
    };
    if (std::any_of(first, last, shares_error) && step.at >= steps.front().at)
      blame.wrong.push_back(step);
  }
  return blame;
}

}  // namespace ahead::run
