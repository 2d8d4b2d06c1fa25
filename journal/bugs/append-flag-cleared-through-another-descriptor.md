# A job appended though O_APPEND had been turned off through another descriptor

Bug: tclient9

Found by: a tester of the client

**How it showed.** A job cleared `O_APPEND` on an inherited file of the share, through a duplicate or in a sibling. A later
write still went to the end.

**Cause.** Each descriptor had its own copy of the flags, which the kernel keeps for the open file.

**Fix.** The fix for tclient3 asks the kernel for them. [Copies and reopenings](rare-calls-on-files-were-refused.md) came later.

**Cost.** None.

**Test.** `test_a_write_to_an_inherited_file_goes_to_its_offset_once_appending_is_turned_off`.
