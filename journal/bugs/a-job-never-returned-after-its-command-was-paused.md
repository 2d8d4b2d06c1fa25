# A job never returned after its command was paused

Bug: recheck1
Found by: a tester of the fix for [a command that follows its child](a-job-did-not-stop-with-a-command-that-followed-its-child.md), which caused it

**How it showed.** A command in the background ignored a `SIGTSTP`. Later it was stopped and continued by its own pid, as `cpulimit` does. It ran to its end, but `ahead run` stayed stopped for good.

**Cause.** `ahead run` took the later stop for the command's answer to the signal, and stopped too. The kernel does not say who has stopped a process. Nobody continued `ahead run`.

**First fix.** For the length of such a stop, a child of `ahead run` waits for the command's process to end, and then continues its parent. That `SIGCONT` is not passed on, since a rollback may have replaced the process. If no such child can be had, as before Linux 5.3, `ahead run` does not stop.

**What that left.** Until the command ends, its shell lists the job as stopped, and a signal to `ahead run` alone waits. The kernel tells only a parent that a process runs again, and under `--wait` that is the stopped `ahead run`.
The supervisor could tell in a job that runs ahead, but after a `bg` its late `SIGCONT` could cancel the next stop. That was not tried.

**Fix.** The command's parent [continues `ahead run`](../stopping-with-the-command.md) as soon as the command runs, and the waker is gone. Under `--wait` that parent is one more idle process.

**Test.** `tests/system/terminals/test_pauses_after_an_ignored_stop.py`.
