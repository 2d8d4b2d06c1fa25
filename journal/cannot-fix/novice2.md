# `time` gives nothing for a job in which a process outlives the command

Bug: novice2

**What is wrong.** If the command leaves a process running, as a build does that starts a compiler's server, `time ahead run` gives neither the command's processor time nor its peak memory.

**The way round.** Put `time` inside the job, as in `ahead run -- time make`. Or use `--wait`.

**Proof.** It shows a price, and no impossibility: step 3 is a choice.

1. Linux adds a process's usage to another's only when its real parent reaps it. No call sets or transfers it, and a tracer's `wait` adds nothing.
2. So every process between the command and `ahead run` must have ended, and been reaped, before `ahead run` ends.
3. The supervisor is the real parent of every process of the job. A checkpoint must take its process's place, so it is made as a sibling, and only their parent hears that one has stopped, keeps a dead one's pid, and may trace it under Yama.
4. While a process outlives the command, the supervisor must therefore stay. Were it to end, that process would pass to an ancestor of the supervisor's, and never to a successor beside it.
   The only such ancestor of ours is `ahead run`, which must end with the command (P13).

Steps 2 and 4 contradict each other. Waiting for the survivor would break P13, and hang for a server. Giving only the command a parent of its own does not help: a build's time is its compilers', and nobody knows at a fork which child will outlive the command.

**The price.** Every process could have a small parent of its own, which ends with it and so passes its usage up, while a survivor's stays. That doubles a job's processes and forks, and each stop and end
would reach the supervisor at second hand. It was not built or measured.

**Test.** `test_it_does_so_if_a_process_outlives_the_command` in `tests/system/jobs/test_timing_a_job.py`.
