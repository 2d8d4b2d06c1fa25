# A file's tail could not be copied to its start

Bug: rerun4
Found by: a tester of the fixes to jobs

**How it showed.** In a job, `copy_file_range` of 10 bytes from offset 5 to offset 0 of a 10-byte file gave `EINVAL`. Linux copies 5.

**Cause.** From reading the code: `copy_within_file` looks for a byte at the later offset, which shows an overlap only if that is the target.

**Fix.** The ranges overlap only if the source has more bytes left than lie between them, so that is the byte that is looked for.

**Cost.** None.

**Test.** `test_the_rest_of_a_file_can_be_copied_to_its_start`.
