// kill_at_step PID COUNT: says "ready" once it traces the process, which must have one thread and be asleep.
// Lets it pass that many beginnings and ends of system calls, and then kills it. Says "killed", or
// "ended" if the process has ended or stopped itself before that.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

int main(int count, char** words) {
  if (count != 3) return 2;
  const pid_t pid = atoi(words[1]);
  int status, signal = 0;
  if (ptrace(PTRACE_SEIZE, pid, 0, PTRACE_O_TRACESYSGOOD) || ptrace(PTRACE_INTERRUPT, pid, 0, 0) || waitpid(pid, &status, 0) != pid)
    return perror("ptrace"), 1;
  puts("ready"), fflush(stdout);
  for (long left = atol(words[2]); left > 0; left--) {
    ptrace(PTRACE_SYSCALL, pid, 0, signal);
    if (waitpid(pid, &status, 0) != pid || !WIFSTOPPED(status)) return puts("ended"), 0;
    signal = (WSTOPSIG(status) & 0x7f) == SIGTRAP ? 0 : WSTOPSIG(status);
    if (signal == SIGSTOP) break;
  }
  kill(pid, SIGKILL);
  while (waitpid(pid, &status, 0) == pid && WIFSTOPPED(status)) continue;
  puts(signal == SIGSTOP ? "ended" : "killed");
}
