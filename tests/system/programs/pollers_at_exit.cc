// Children end while a thread of theirs polls a pipe. No call shows whether the job forgets those
// threads, so this looks into the job's memory.
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "run/state/job.h"

int main() {
  constexpr int kChildren = 10;
  int ends[2];
  if (pipe(ends) != 0) return 1;
  for (int i = 0; i < kChildren; i++) {
    if (fork() == 0) {
      pollfd never{.fd = ends[0], .events = POLLIN};
      const std::thread poller([&] { poll(&never, 1, -1); });
      usleep(20'000);
      _exit(0);
    }
    wait(nullptr);
  }
  // A thread may begin to poll in the very instant of its process's end.
  int left = 0;
  for ([[maybe_unused]] const ahead::run::Poller& poller : ahead::run::job().pollers) left++;
  puts(left < kChildren / 2 ? "forgotten" : "kept");
}
