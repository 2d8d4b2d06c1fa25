# A request on the share was seen before the temporary file that it names

Bug: order5
Found by: a second reader of the fix for output1

**How it showed.** A script made a file with `mkstemp` and handed it to a child. The child filled it and left its name on the share. An outsider
followed that name and found no file.

**Cause.** [Changes may overtake a compiler's temporary files](flag-before-the-log.md), and any file that its maker only handed to children was taken for one.
Nothing shows whether a child's change to the share carries the name.

**Fix.** At first, only files that are named as gcc names its own counted as a compiler's. Since then those have lost their exception too.

**Cost.** A silent build whose driver uses other names in `$TMPDIR` takes a turn for each command in each job slot, as one that prints its commands does.

**Test.** `test_a_request_on_the_share_is_not_seen_before_the_temporary_file_that_it_names` in `tests/system/local_disk/test_outsiders_order.py`.
