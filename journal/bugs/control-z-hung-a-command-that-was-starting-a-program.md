# Ctrl-Z hung a command that was starting a program

Found by: a test of [following the command's stops](../stopping-with-the-command.md)

**How it showed.** In `ahead shell`, dash started a program that was not in the cache, and Ctrl-Z came while that was being fetched. No prompt came, even once the link was back.

**Cause.** The child of a `vfork` stopped in the runtime's wait, before its `execve`. Its parent takes no signal until then, so the shell never heard of a stop. On the plain mount the wait is inside `execve`, and both stop after it.

**Fix.** Such a child blocks the stop signals while it waits for the servers. The child of the job's command does not, since the supervisor reports its stop, and Ctrl-Z then gives the prompt back in an outage too.

**Not fixed.** A stop between the child's other calls still hangs its parent, as it does on Linux.

**Test.** `test_a_shell_in_the_job_hears_of_control_z_though_its_commands_child_waits_for_its_program`.
