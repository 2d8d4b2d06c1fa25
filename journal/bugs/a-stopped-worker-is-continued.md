# A stopped member of the command's group is continued (open)

Bug: load6
Found by: a tester of the fixes to jobs

**How it showed.** At a prompt, `ahead run -- timeout 99 runner &` stops one of its workers with `SIGSTOP`. A later `fg` continues that worker. In the foreground it happens
to a stop in the first tenth of a second: `ahead run -- perl -e 'setpgrp; kill STOP, $$'` runs straight on. So it does in `ahead shell`.

**Cause.** By the code: `may_have_asked` in `supervisor/start/command_group.cc` takes any stopped member for one that wants the terminal, and `lend` continues the whole group.

**Fix.** None yet. Count only stops by `SIGTTIN` or `SIGTTOU`, and continue only those members.

**Test.** `test_a_worker_that_its_command_has_stopped_stays_so_at_fg`.
