# Held output went through the wrong description of a file

Bug: f4
Found by: the review that listed the bugs

**How it showed.** A job inherited `3<>file 4>>file`. What it appended under a guess overwrote the start of the file.

**Cause.** The supervisor keeps one descriptor for each inode, that of whoever wrote first.

**Fix.** Inherited descriptions are numbered as the job starts, by `kcmp`. A write through another than the supervisor's
waits, and is left to the kernel.

**Cost.** Such a write waits a round trip, as with `>>log 2>>log` but not with `2>&1`.

**Test.** `test_held_output_goes_through_the_descriptor_that_it_was_written_to`.
