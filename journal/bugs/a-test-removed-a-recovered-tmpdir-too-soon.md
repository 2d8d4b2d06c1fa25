# A test removed a recovered `$TMPDIR` too soon

Found by: CI

**How it showed.** `test_a_users_tmpdir_is_guarded_and_recovered_with_that_users_rights` failed in 4 of 120 runs under load. The file had been
recovered rightly each time. The test's last command, `rm -r` of the folder two levels above `$TMPDIR`, gave `Permission denied`.

**Cause.** One rename opens `$TMPDIR` to visitors. Only afterwards does the recovery remove its log, its FIFO and its link, and make the folder that holds them
listable, which it is not while guarded (gate1). The test's `cat`, `stat` and `rm` could all run in between.

**Fix.** The test was wrong. It asserts the same content and owner, then waits until only `job` is left, has the user remove the folder, and asserts that it has gone.
Making the folder listable before the rename was rejected: `find` and `du` would enter `hidden` just as it is exchanged, and `rm -r` would still meet names that vanish.

A sleep of 7 s at each step in turn showed a second race. A daemon that had time to notice the cut before it was paused never sent the job's batch. It is now paused first,
here and in `test_an_outsider_who_has_seen_a_flag_on_the_share_waits_for_the_file_before_it`. Like their neighbours, both now also let a batch be sent again
that has expired at a stalled server.

**Cost.** None.
