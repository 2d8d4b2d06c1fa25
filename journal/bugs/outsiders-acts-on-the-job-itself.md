# What an outsider does to the job itself is not ordered with the job's changes

Bug: order8, cfiles4. **Open in part.**
Found by: a reading of the fix for outputb4, which tried thirty ways to look

**How it showed.** A job raises a flag on the share, and then lists its `$TMPDIR`, or asks for its pending signals or its priority. An outsider puts a file
there, or sends a signal, or renices it, and then finds no flag. The job has missed that too.

**Cause.** The job's `$TMPDIR` and its processes count as its own, so looks at them are neither logged nor waited for.

**Fix.** Looks in `$TMPDIR` are now logged and repeated like any other. The supervisor remembers a path's state between two checks, and now forgets
it at the job's own sure changes too: without that, half of a build's processes were rolled back.

Three kinds of look there are still not logged. The kernel knows no name for the descriptor that made a file, since that began as an `O_TMPFILE`, and a
load from a mapping is no call. Waiting at each was tried for the first: 50 reads between changes to the share took 3.5 s for 0.2 s. And a file
that has changed within the last tick of the clock is compared all the same, since nearly all there have. Nor are the links and times of `$TMPDIR` itself
compared, and a FIFO that the job has made there is a private object, whose poll is no look (cfiles4).

We tried comparing the times of `$TMPDIR` itself too. Its case passed once, and neither a build of 60 tiny files nor a script with a busy sibling was rolled back. But every compiler
makes that look, and no large build was run with it, so it was not kept.

For a signal, every instruction is a look: a process that goes on has not been signalled. A late batch could roll its target back, but a batch that
keeps being late goes without a date, and then each later look needs a check. For this one that means waiting at every change, which is `ahead run --wait`.
Making only `sigpending` wait would pass the test and leave handlers as they are.

`getpriority` and `ioprio_get` now wait for the caller's unseen steps, as a poll for outside input does. Limits and the processors that a process may use
are asked for by nearly every program as it starts, so those calls do not wait, and nor does the process's own `/proc/PID/stat`.

**Cost.** `nice` takes a round trip if it follows a change or held output. A look in `$TMPDIR` that follows held output can take a checkpoint. Unpacking a small archive there, reading it and removing it, 20 times across
60 ms, took 3.1 s for 2.7 s. A build is no slower. If a sibling changes a file there just as it is looked at, the looker can be rolled back, as elsewhere on local disk.

**Test.** The cases for `$TMPDIR` and the priority of `test_a_look_follows_the_change_before_it` in `tests/system/local_disk/test_order_of_uncommon_local_reads.py`. What is left is in
`test_a_look_at_what_an_outsider_has_done_to_the_job_...`, an expected failure.
