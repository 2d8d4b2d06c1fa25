# What an outsider reads in `/proc` after a rollback (novice1)

**What happens.** Under the pid that the job gives, an outsider finds an `ahead-relay`, whose times and counts include the wrong guess and have stopped rising.
Under the pid that `ps` now shows, they start from the rollback. Inside the job the figures carry on.

**Test.** `test_an_outsider_reads_a_processs_own_counts_under_its_pid`.

**The way round.** Measure from inside the job, as with `ahead run -- time COMMAND`, or use `ahead run --wait`.

**Proof.** Take a program that reads 60 MiB on a wrong guess and 20 MiB on the right one, and an outsider who then reads `rchar` under its pid.

1. The kernel makes `/proc/PID/io` from the process that has that pid. It only ever adds to those counts, for that process's own calls. Nobody can delay the read or learn of it, and only root can mount over `/proc`.
2. A running process keeps its pid. To give a chosen one to a new process takes `CAP_SYS_ADMIN` or `CAP_CHECKPOINT_RESTORE` over the outsider's pid namespace. A namespace of the job's own gives no say in the numbers outside it.
3. So a client that runs ahead has two choices. If the guess runs in the process that has the pid, a wrong guess leaves 60 MiB in its count for good. Restoring the checkpoint's memory into that process would not change this.
4. If it runs in another process, a right guess leaves the work in that other's count. To put it under the pid, the work must be done again there once the guess is confirmed, which is waiting.

A client could also serve such reads from a helper process and never charge them to the pid, which is too low in both runs. It cannot do even that for the program's own processor time and page faults.
That a process shows its wrong guess while it runs is [proved elsewhere](../what-a-running-process-shows.md).
