# A job did not stop with a command that followed its child

Bug: last1
Found by: a tester of the fix for [an ignored Ctrl-Z](control-z-suspended-a-job-that-ignored-it.md), which caused it

**How it showed.** A command ignored `SIGTSTP`, and stopped itself when its child stopped. Under an `ahead shell` that a script had started, Ctrl-Z gave no prompt. In the background, its shell never heard of a `kill -TSTP %1`.

**Cause.** The job drops a `SIGTSTP` that its command ignores. It follows the command's own stop only if it is a shell's foreground job.

**Fix.** `ahead run` remembers the stop that it has put off until the next `SIGCONT`, and stops when its command does. A stop in which the command only waits to be lent the terminal does not count.
`ahead shell` always passes Ctrl-Z on to a script around it, since the key would have stopped that script whatever its command does. And an `ahead run` that leads its session again undoes a stop of the command's group, which no shell could continue.

**Later.** A `SIGTSTP` that came after `bg`, but before `ahead run` had had a core again, stopped it at once, ahead of its command. A second round in the test met that once in 20 runs. [Following the command](../stopping-with-the-command.md) has replaced this fix, and ended that.

**Cost.** If the command is stopped much later for another reason, `ahead run` stops too, and a `SIGCONT` to the command alone does not continue it. The fix caused two hangs: [after such a pause](a-job-never-returned-after-its-command-was-paused.md), and [under a script that catches the signal](control-z-stopped-a-shell-under-a-script-that-caught-it.md).

**Wrong guess.** That the first test failed every time. The command was sometimes stopped before `ahead` looked, and a strict mark then failed CI. It now takes its time.

**Test.** `tests/system/terminals/test_commands_that_stop_with_their_child.py`.
