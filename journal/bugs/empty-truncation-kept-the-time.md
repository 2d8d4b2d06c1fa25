# Truncating an empty temporary file kept its old time

Bug: f13
Found by: the review that listed the bugs

**How it showed.** `: >stamp` in `$TMPDIR` did not touch the file while its name was held.

**Cause.** The truncation of an empty file was skipped, to spare compilers a record.

**Fix.** It is made like any other.

**Cost.** One small record for each temporary file of a compiler.

**Test.** `test_truncating_an_empty_temporary_file_gives_it_a_new_time`.
