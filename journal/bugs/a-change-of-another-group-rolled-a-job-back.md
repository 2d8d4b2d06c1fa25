# A change of another group rolled a job back

Bug: ucore3 (open in part)
Found by: the promise check (harsh, seed 101)

**How it showed.** A user joined a group, and a job that had touched no file of that group was rolled back. Its answers were right.

**Cause.** Whether a file can be given to a group depends on no inode of that group. So if a job has tried that, and the group changes, all its
unconfirmed guesses about rights count as wrong. The job kept those groups as 64 bits, so any group with the same remainder counted too.

**Fix.** The first 32 groups are listed exactly, and only further ones go into the bits.

A job that has named the very group that changes is still rolled back whole, however long ago that was. A refused `chown` leaves no step that could be
blamed alone, so a fix needs a new kind of guess. That has not been tried.

**Cost.** Such a job's batches are a few bytes longer, by a tagged field that older servers skip.

**Test.** `test_nor_is_one_that_tried_long_ago_to_give_a_file_to_a_group` in `tests/system/test_changed_groups.py`. Its second case is an expected failure.
