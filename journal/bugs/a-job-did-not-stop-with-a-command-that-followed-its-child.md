# A job did not stop with a command that followed its child

Bug: last1
Found by: a tester of the fix for [an ignored Ctrl-Z](control-z-suspended-a-job-that-ignored-it.md), which caused it

**How it showed.** A command ignored `SIGTSTP`, and stopped itself when its child stopped. Under an `ahead shell` that a script had started, Ctrl-Z gave no prompt. In the background, its shell never heard of a `kill -TSTP %1`.

**Cause.** The job drops a `SIGTSTP` that its command ignores. It follows the command's own stop only if it is a shell's foreground job.

**Fix.** None yet: it is open.

**Test.** `test_control_z_suspends_the_script_around_it` and `test_its_shell_hears_of_a_stop_in_the_background`.
