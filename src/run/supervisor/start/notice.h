#pragma once

#include <cstdint>
#include <string>

namespace ahead::run {

// For whoever must go on, or end, whatever becomes of the line. It waits only a moment for a full
// pipe or a stopped terminal. A log on the share gets it after the outage, since nobody who has
// that file open could exit while the line was unsaved.
void tell_user_in_passing(const std::string& line);
void note_device_of_share(uint64_t device);
void note_outage(bool is_on);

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
