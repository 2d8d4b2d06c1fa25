# A rollback stopped a process again

Bug: procs9
Found by: a tester of processes

**How it showed.** A group was stopped, and its process continued by its pid. At a later rollback it stopped a second time, for good.

**Cause.** The stop had reached the checkpoint, which is in the same group, and the `SIGCONT` had not.

**Fix.** A clone that is stopped, or has a stop pending which would act, is continued before its process is killed, unless that is stopped too.
Continuing every clone would have given handlers a `SIGCONT` that nobody sent.

**Cost.** Two reads of `/proc` for each process that goes back.

**Test.** `test_a_process_that_has_been_continued_does_not_stop_again_at_a_rollback`.

**A first version** continued the clone of a process that had ended on a guess too. Ctrl-Z then did nothing to such a command, which an older test caught.
