# Ctrl-Z stops a job that no shell can continue

Bug: recheck4
Found by: a tester of the fixes

**How it showed.** `ahead run`, or a script around it, led its session, as under `ssh -t`. Ctrl-Z stopped it and its command for good, and Ctrl-C did nothing. With `--wait` the key is dropped. 0.3.0 has it too.

**Cause.** The supervisor is the command's parent, and is in another group of that session. So the kernel does not find the foreground group orphaned.
`Signals::hear_stop` undoes the stop only of a command that leads a group of its own.

**Fix.** There the supervisor [goes back to the command's group](../stopping-with-the-command.md), and the kernel drops the key.

**Cost.** A zombie keeps the supervisor's own group. A `SIGSTOP` or `SIGKILL` for the command's group reaches the supervisor too.

**Test.** `tests/system/terminals/test_control_z_without_a_shell.py`.
