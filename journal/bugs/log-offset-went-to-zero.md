# The offset of a job's log went back to 0

Bug: bfiles5
Found by: a tester of the fixes to files

**How it showed.** A job appended to its standard output, a file of the share, and took the append mode off at its end, as make 4.4
does. The next line of the shell that had started it overwrote the start of the log.

**Cause.** After such an append the supervisor sets the kernel's offset to where it ended. The record learned that as its batch was
confirmed, but a batch with an effect that may fail makes all its output before that.

**Fix.** The appends of such a batch are given their ends before its output is made.

**Cost.** None.

**Test.** `test_the_offset_follows_an_append_to_a_log_whose_batch_has_an_effect` in `tests/system/files/test_file_details.py`.
