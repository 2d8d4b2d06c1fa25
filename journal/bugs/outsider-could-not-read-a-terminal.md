# An outsider could not read a job's terminal

Bug: r15
Found by: the review that listed the bugs

**How it showed.** A simulator printed the name of its serial port. The user opened that to read, and never got anything. Modes
that the user set were overwritten if the terminal later turned real.

**Cause.** A terminal turned real only if an outsider wrote to it. A watch on the slave cannot tell an outsider's open from the
job's own, since inotify merges the two.

**Fix.** The supervisor turns a terminal real when confirmed input has lain unread between two of its looks, or when the kernel's
modes have changed. It keeps the outsider's changes to those.

**Cost.** The outsider's first bytes come up to a second late. A terminal with input typed ahead of a busy program is the kernel's
from then on, and its reads wait.

**Test.** `test_an_outsider_who_opens_a_terminal_of_the_jobs_can_read_it` and
`test_the_modes_that_an_outsider_gives_a_terminal_of_the_jobs_last` in `tests/system/channels/test_channel_answers.py`.
