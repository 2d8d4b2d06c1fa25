# A write was saved after its shell had ended

Bug: wall7
Found by: two ten-minute records under faults

**How it showed.** `SIGTERM` ended the command of an `ahead shell`, whose children went on writing. Up to 1.5 s after `ahead shell` had ended, one of their writes replaced a value that a colleague had just read.
A record of such jobs alone, on a slow link, showed it within 80 s. A plain `exit` does the same.

**Cause.** `ahead shell` ends, and hangs up its terminal, once the command's end is confirmed. Other processes ran on during that round trip. The hang-up then killed them with changes on their way.
Each stayed until those were saved, but nobody waits for such a process. Under `script`, the hang-up comes with the command's end, and what they wrote is in place.

**Fix.** Once the command's end is confirmed, every process that does not ignore `SIGHUP` stands still at its next step. `ahead shell` ends when all changes until then are saved. Survivors go on after the hang-up.

**Cost.** One more round trip at the end of a shell whose other processes are changing files. One that survives the hang-up without ignoring it pauses for that time, and until the screen has taken the last output.

**Not built.** Keeping the outer terminal open would only move its end of file. Stopping the others as the command exits would kill `nohup job >log &` before it has come to ignore the signal.
Hanging up first and waiting afterwards leaves no Ctrl-C for an outage.

**Test.** `test_what_the_hang_up_kills_changes_nothing_after_the_shell_has_ended`, and `test_what_outlives_the_hang_up_goes_on_and_loses_nothing`.
