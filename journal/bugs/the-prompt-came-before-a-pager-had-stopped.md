# The prompt came before a pager had stopped

Bug: daily1
Found by: a tester of the clients in daily use

**How it showed.** At about every second Ctrl-Z in `ahead run -- less FILE`, the shell printed its prompt first. `less` then left its screen, which took that prompt with it, and put the terminal into canonical mode under the line editor. Once it read the `f` of `fg`.

**Cause.** `Signals::hear_stop()` stops `ahead run` as soon as its group gets `SIGTSTP`. It does not wait for a command that catches the signal to stop itself.

**Fix.** `ahead run` [stops only when its command has](../stopping-with-the-command.md). `ahead shell` does too, and first gives the screen up to a second for the pager's last output.

**Test.** `test_the_prompt_comes_once_the_command_has_stopped`.
