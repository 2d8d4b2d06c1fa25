# A wrong guess used up the processor time

Bug: procs4
Found by: a tester of processes

**How it showed.** Under `ulimit -t`, a process spun on a stale value during an outage. The true run then died of the wrong run's `SIGKILL` or `SIGXCPU`.

**Cause.** A death tells the supervisor only the signal's number, so the kernel's was taken for an outsider's, and sent again.

**Fix.** A process with a limit on its processor time gets no checkpoint, whether its own, its parent's or a zygote's. So it does nothing on a guess. Telling the signals apart by the
time used could have dropped a real `kill`. By reading, two cases remain: a limit that is set while an earlier checkpoint still serves, and the OOM killer.

**Cost.** Under `ulimit -t`, as some farms set it, a job waits for each verdict, `make` included. Elsewhere, a `getrlimit` or two for each checkpoint.

**Test.** `test_the_processor_time_of_a_wrong_guess_does_not_kill_the_true_run`.
