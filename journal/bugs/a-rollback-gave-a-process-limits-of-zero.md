# A rollback gave a process limits of zero

Found by: a test that failed one run in twenty under load

**How it showed.** A process that had called `setegid`, and was then rolled back to before that call, died of `SIGSEGV` or `SIGKILL`, or could open no file.

**Cause.** A rollback reads the old process's limits, to keep what an outsider has set. Without `CAP_SYS_RESOURCE`, `prlimit` refuses that for a process of another group. The error was ignored, and the checkpoint was given zeros.

**Wrong guesses.** That the process had become undumpable, or that its relay's `execve` counted as a secure one. It failed just as often with `PR_SET_DUMPABLE`, and with all its group ids changed, but never once the group was put back.

**Fix.** Limits that could not be read are not given.

**What is left.** By reading, such a process loses a limit that an outsider had set since its checkpoint, and its zombie may show zeros for limits.

**Test.** `test_a_process_that_goes_back_to_before_its_setgid_keeps_its_limits`.
