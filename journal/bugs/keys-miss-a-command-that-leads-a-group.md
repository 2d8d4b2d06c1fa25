# Keys miss a command that makes itself a group's leader

Bug: seat1
Found by: a tester of terminals and signals

**How it showed.** At a prompt, `ahead run -- timeout 100 COMMAND` takes no notice of Ctrl-C or Ctrl-\. After Ctrl-Z the shell says "Stopped" while
the command runs on. A command that reads the terminal hangs. So it is with `--wait` and with `ahead shell --`. Without `ahead` all three work.

**Cause.** By the code: `timeout` calls `setpgid(0, 0)`, which changes nothing if it leads the foreground group. In a job it does not, so it moves to
the background. `OwnTerminal::has_reached_command` then takes any key's signal as delivered, and nothing passes on `SIGTSTP` or gives the new group
the terminal.

**Fix.** None yet. If `ahead run` leads its group, or has made the terminal, let the command's `setpgid(0, 0)` change nothing, or have its new group
take the terminal. At the least, pass a key's signal on whenever the command is no member of the group that got it.

**Test.** `test_keys_reach_a_command_that_makes_itself_a_groups_leader`, an expected failure.
