# A stopped process under `timeout` can be continued

Bug: continue2

This proves a price, and no impossibility.

**What is wrong.** On a terminal, `timeout` moves the command to [a second group](../stopping-with-the-command.md), which the scout joins within 0.1 s if it has a core. A member that somebody has stopped before then
is continued, if `/proc` does not show which signal stopped it. That is so for a set-user-id program, and for any before Linux 5.17. The runtime hears every stop, so only `--wait` and plain programs meet this.

**The way round.** `timeout --foreground`, which makes no group. Or run the job without `--wait`.

**Proof.**

1. Nothing tells of a `setpgid` but a tracer or a seccomp filter, and without privilege either takes away a set-user-id program's rights. So the scout can always come late.
2. Take two runs in which it finds one member stopped. In the first, that member has read the terminal, as `sudo` does for a password. In the second, somebody has sent it `SIGSTOP`.
3. `timeout` ignores the first run's `SIGTTIN`, so no member has it pending. Only the stopped one's parent is told the signal, and the scout may not trace it. So the two runs look the same.
4. In the first it must be continued, or `timeout 10 sudo true` hangs. In the second it must not. The scout continues it.

So the second group must not come into being unwatched. Each way to that has a price:

| Option | Price |
|---|---|
| Make the group beforehand, with the scout in it | `setsid` fails for a process whose pid is a group's number. So `ahead run --wait -- setsid COMMAND` would fail |
| Start every command in a group of its own | Each would have to ask for the terminal, and `kill -9 %1` or `kill -STOP %1` would reach it only through a stand-in |
| `--wait` calls `execve`, so that the command leads the shell's group | A lost write whose error the program ignored no longer gives 125. It does not help below a plain program |

None was built. Before Linux 5.17, the command's parent could learn the signal of an ordinary program by tracing it, which was not built either.

**Test.** `test_a_worker_that_is_stopped_in_the_background_stays_so_at_fg` in `tests/system/terminals/test_stops_of_a_jobs_groups.py`.
