# A terminal was trusted with megabytes

Bug: term2, term19
Found by: a tester of a job's input and output

**How it showed.** `cat original && rm original` removed the file, though its terminal was hung up after 70 KB of 2 MB. And `stty tostop`
did not stop a job in the background.

**Cause.** Up to 4 MiB were held with no checkpoint, whatever the terminal's modes, and what it had not taken was dropped in silence.

**Fix.** A terminal is trusted with 16 KiB: a pseudo-terminal was measured to take 19 KiB of lines, and 12 KiB of large writes. It does not
tell how full it is, so held output may still find it full. If its reader then goes, or a pipe's does, the job ends before a change follows.
That alone would have killed every job that outlives a hang-up with a window of output behind it, where the program should get `EIO`. With
`tostop` nothing is held.

**Cost.** A process with open guesses prints 16 KiB a round trip to a terminal under `ahead run`. `ahead shell` is as before.

**Test.** `test_a_file_is_not_removed_when_the_terminal_that_was_to_get_its_copy_is_hung_up`,
`test_tostop_keeps_a_background_jobs_output_off_the_terminal`.
