#include "client/fuse/lookup/open_guesses.h"

#include <algorithm>

namespace ahead::client::mount {

bool OpenGuesses::has_name(std::string_view name) const {
  return std::ranges::count(open_, name, &OpenGuess::name) > 0;
}

bool OpenGuesses::has_name_only_in(Ino folder, std::string_view name) const {
  return has_name(name) && std::ranges::none_of(open_, [&](const OpenGuess& open) {
           return open.name == name && open.guess.ino != folder;
         });
}

std::vector<Guess> OpenGuesses::take() {
  taken_ = std::exchange(open_, {});
  std::vector<Guess> guesses;
  for (OpenGuess& open : taken_) {
    open.guess.name = open.name;
    guesses.push_back(open.guess);
  }
  return guesses;
}

bool OpenGuesses::judge(const Verdict& verdict) {
  if (verdict.conflicts.empty() || verdict.conflicts.front().step >= taken_.size()) return true;
  const auto is_look_up = [](const OpenGuess& open) {
    return open.guess.aspect == Aspect::name && open.name != "..";
  };
  std::set<Ino> searched;  // a path may come back to the folder that it started in
  for (const OpenGuess& open : taken_) {
    if (!is_look_up(open) || open.guess.value == 0) continue;
    searched.insert(open.guess.ino);
    if (!searched.contains(Ino{open.guess.value})) suspects_.insert(Ino{open.guess.value});
  }
  const OpenGuess& wrong = taken_[verdict.conflicts.front().step];
  if (is_look_up(wrong)) refuted_ = {wrong.guess.ino, wrong.name};
  return false;
}

bool OpenGuesses::renew(const Verdict& verdict, const Share& share) {
  if (verdict.conflicts.empty() || verdict.conflicts.front().step >= taken_.size()) return false;
  for (const Conflict& conflict : verdict.conflicts) {
    if (conflict.step >= taken_.size()) continue;
    Guess& guess = taken_[conflict.step].guess;
    Inode now;
    if (guess.aspect != Aspect::access || !share.cache().find_inode(guess.ino, now) ||
        !now.is_folder() || now.links == 0 || !share.user().may(X_OK, now))
      return false;
    guess = guess_about(now, Aspect::access);
  }
  open_ = taken_;
  return true;
}

void OpenGuesses::note_look_up(const Place& place, Ino found) {
  // A new walk misses the wrong name if one before it has changed too.
  const bool diverged =
      std::exchange(answers_.try_emplace(place, found).first->second, found) != found;
  if (refuted_ == place || diverged) refuted_.reset();
  suspects_.erase(found);
  reached_[found] = place;
}

std::optional<Place> OpenGuesses::way_to(Ino ino) const {
  const auto found = reached_.find(ino);
  return found == reached_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace ahead::client::mount
