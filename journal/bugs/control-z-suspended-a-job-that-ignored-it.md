# Ctrl-Z suspended a job whose command ignored it

Found by: a tester of the fixes to jobs

**How it showed.** After `trap '' TSTP`, Ctrl-Z still gave "Stopped" and a prompt, while the command ran on without its terminal.

**Cause.** `ahead run` is in the foreground group too, and always stopped with it. So did `ahead shell`.

**Fix.** They do not if the command ignores `SIGTSTP` and is not stopped.

A later test failed once in 80 runs under load: a key in the job's first moments still stopped it. `--wait` had no witness of its group yet, and took another path. Both now take the same.
And the supervisor names the command before that can run. Half a second's sleep before the witness showed that fault, and one more: `--wait` missed a stop that it heard of before the signal that had asked for it.

**Later.** They still stopped for a command that caught the signal and went on. Now they [follow the command](../stopping-with-the-command.md), and predict nothing.

**Cost.** Up to three reads of `/proc` for each Ctrl-Z.

**Test.** `test_control_z_does_nothing_to_a_command_that_ignores_it`.
