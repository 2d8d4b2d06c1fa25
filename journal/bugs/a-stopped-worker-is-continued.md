# A stopped member of the command's group was continued

Bug: load6
Found by: a tester of the fixes to jobs

**How it showed.** At a prompt, `ahead run -- timeout 99 runner &` stops one of its workers with `SIGSTOP`. A later `fg` continues that worker. In the foreground it happens
to a stop in the first tenth of a second: `ahead run -- perl -e 'setpgrp; kill STOP, $$'` runs straight on. So it does in `ahead shell`.

**Cause.** The scout joins the command's group up to a tenth of a second late, or at `fg`. It took any member that was stopped by then for one that wanted the terminal, and continued the group.

**Fix.** Only a stop by `SIGTTIN` or `SIGTTOU` counts. `/proc` shows that signal until the parent has waited for it, so the supervisor leaves word before it does.

**Rejected on paper.** Continuing only the members that asked: a rollback stops a process again with `SIGSTOP`, which would then stay stopped for good.
Making the group beforehand, with the scout in it: the command's `setsid` would fail.

**Later.** If a member did ask for the terminal, the whole group was continued. Now those that were stopped before are left out: they still have the request's `SIGTTIN` pending. One that a rollback has stopped again has not, and is continued.

**Not fixed.** Before Linux 5.17, and for a set-user-id program, `/proc` shows no signal. The supervisor knows it for its own children. But under `--wait`, or below a plain program, any stop from before the scout joined still counts.

**Cost.** By the code, a request made before the scout joins is missed if a plain program in the group ignores `SIGTTIN` and takes the news of its child's stop.

**Test.** `test_a_worker_that_its_command_has_stopped_stays_so_at_fg`, and the two about a stopped worker in `tests/system/terminals/test_stops_of_the_command.py`.
