// A relay's process group may stand for another, whose number outsiders do not know. No signal says
// whether it was sent to a group, so a witness joins the relay's: what reaches both was. Its parent
// stays outside, and passes on the two signals that can only be seen from there. Both stay
// until the real group is empty.
#pragma once

#include <sys/types.h>

namespace ahead::run {

class GroupStandIn {
 public:
  // From now on the caller's group stands for that real one. Every signal must be blocked.
  void stand_for(pid_t group);
  // For each signal that the caller takes. False if it was for the caller alone.
  bool pass_on(int signal) const;

 private:
  pid_t group_ = 0;
  int line_ = -1;  // to the witness, which goes on alone when it closes
};

}  // namespace ahead::run
