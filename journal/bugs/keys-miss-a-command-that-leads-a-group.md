# Keys miss a command that makes itself a group's leader

Bug: seat1
Found by: a tester of terminals and signals

**How it showed.** At a prompt, `ahead run -- timeout 100 COMMAND` takes no notice of Ctrl-C or Ctrl-\. After Ctrl-Z the shell says "Stopped" while
the command runs on. A command that reads the terminal hangs. So it is with `--wait` and with `ahead shell --`. Without `ahead` all three work.

**Cause.** By the code: `timeout` calls `setpgid(0, 0)`, which changes nothing if it leads the foreground group. In a job it does not, so it moves to
the background. `OwnTerminal::has_reached_command` then takes any key's signal as delivered, and nothing passes on `SIGTSTP` or gives the new group
the terminal.

**Fix.** `supervisor/start/command_group.h` makes the two groups act as one. Whoever leads the first repeats its signals to the second. A scout
joins the second, and lends it the terminal when a member is stopped for want of that. From then on the scout repeats the keys' signals to the
first group, which takes the terminal back if one of its own members reads. In a script, where `ahead run` leads no group, nothing is repeated:
`timeout` misses the keys there without `ahead` too.

**Tried and rejected.** On paper: a `setpgid` that changes nothing needs the runtime, which `--wait` lacks, and Ctrl-Z at the prompt of a shell in
the job would suspend the job. Lending the terminal at once takes it from the `less` of every such pipeline.
Where `ahead run` leads its session, the first fix counted on the kernel to ignore Ctrl-Z. But a checkpoint keeps the first group from being
orphaned, and 18 of 60 jobs ended, as a stopped group does that is then orphaned.

**Cost.** One more process for a job that leads a group on a terminal. It wakes ten times a second. The first read waits up to a tenth of a second,
and the group gets a `SIGCONT`. Until then `tcgetpgrp` names the first group. See also [load6](a-stopped-worker-is-continued.md).

**Test.** `test_keys_reach_a_command_that_makes_itself_a_groups_leader`, and the four after it.
