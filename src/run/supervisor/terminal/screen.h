// The user's terminal, on the standard input and output of `ahead shell`.
#pragma once

#include <termios.h>

#include <optional>
#include <string>

namespace ahead::run {

// The keys that give another terminal the input which this one holds.
struct TypedAhead {
  std::string first;  // as many as it takes at once
  std::string rest;
};

class Screen {
 public:
  // Empty unless both are one terminal, whose keys are ours to read. In `ahead shell -- make |
  // less` they are less's.
  static std::optional<Screen> find();
  static bool is_in_foreground();
  static bool is_on(int fd);

  const termios& usual_modes() const { return usual_; }
  // Passes all bytes unchanged both ways, since the job's terminal does the rest.
  void make_raw() const;
  // The same, at the start. Returns what the user has typed ahead, and has seen the echo of.
  TypedAhead take_over() const;
  // False if it is raw no longer: the user's own shell may have set its modes by now.
  bool restore() const;
  static void copy_size_to(int terminal);

 private:
  termios usual_{}, raw_{};
};

}  // namespace ahead::run
