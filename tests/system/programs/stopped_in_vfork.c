// Ignores SIGCHLD, and is stopped inside vfork while its child ends and is forgotten.
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  static volatile pid_t own_word;
  signal(SIGCHLD, SIG_IGN);
  const pid_t child = vfork();
  if (child == 0) {
    own_word = getpid();
    kill(getppid(), SIGSTOP);
    _exit(0);
  }
  puts(child == own_word ? "its pid" : "another pid");
}
