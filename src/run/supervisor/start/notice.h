#pragma once

#include <string>

namespace ahead::run {

// Tells the user what the job is waiting for, once in each outage. A line would spoil the screen of
// an editor, so there it goes into the window's title, with a bell.
class Notice {
 public:
  void show(const std::string& text);
  void end();

 private:
  bool has_line_ = false, has_title_ = false;
};

}  // namespace ahead::run
