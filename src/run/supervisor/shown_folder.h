// tmux and terminals open a new window in the working folder of the old one's foreground process.
// That is `ahead shell` itself, so it follows the job's foreground process from folder to folder.
#pragma once

#include "base/limits.h"

namespace ahead::run {

// From the supervisor to `ahead shell`.
struct ShownFolder {
  char path[kMaxPath];
};

// In the supervisor. It sends nothing if the folder is as it was. Takes the job's lock.
void tell_folder_to(int front);
// In `ahead shell`. Entering the share may have to wait for the servers, and a thread that does so
// cannot be stopped by Ctrl-Z. So this starts a process that shares our working folder.
void start_folder_follower();
void enter_in_background(const ShownFolder& folder);

}  // namespace ahead::run
