// The guesses that one walk has left open, and what remains of them if one was wrong.
//
// An ESTALE does not always send the kernel back to the start. It may ask for the same name once
// more, or walk only the second of a rename's paths again. So what a refuted walk reached is
// suspect until it has been reached anew.
#pragma once

#include <map>
#include <set>

#include "client/fuse/lookup/dentry_tracker.h"

namespace ahead::client::mount {

class OpenGuesses {
 public:
  void add(const Guess& guess) { open_.push_back({guess, std::string(guess.name)}); }
  bool empty() const { return open_.empty(); }
  bool has_name(std::string_view name) const;
  // Whether it has, and only in that folder.
  bool has_name_only_in(Ino folder, std::string_view name) const;

  // The open guesses, to be the first steps of a batch. They last until the next take().
  std::vector<Guess> take();
  // Whether those held.
  bool judge(const Verdict& verdict);
  // If all that was wrong with them is the mode or owner of folders that the user may still search,
  // opens them again with what the cache now has.
  bool renew(const Verdict& verdict, const Share& share);

  void note_look_up(const Place& place, Ino found);
  bool has_reached(Ino ino) const { return reached_.contains(ino); }
  // The name by which it was last reached, if any.
  std::optional<Place> way_to(Ino ino) const;
  bool is_suspect(Ino ino) const { return suspects_.contains(ino); }
  // Whether the path with the name that was wrong has yet to be walked again.
  bool is_unwalked() const { return refuted_.has_value(); }

 private:
  struct OpenGuess {
    Guess guess;
    std::string name;
  };

  std::vector<OpenGuess> open_, taken_;
  std::map<Ino, Place> reached_;
  std::set<Ino> suspects_;
  std::map<Place, Ino> answers_;
  std::optional<Place> refuted_;
};

}  // namespace ahead::client::mount
