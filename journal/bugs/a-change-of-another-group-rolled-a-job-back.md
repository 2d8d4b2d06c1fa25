# A change of another group rolled a job back

Bug: ucore3
Found by: the promise check (harsh, seed 101)

**How it showed.** A user joined a group, and a job that had touched no file of that group was rolled back. Its answers were right.

**Cause.** Whether a file can be given to a group depends on no inode of that group. So if a job has tried that, and the group changes, all its
unconfirmed guesses about rights count as wrong. The job kept those groups as 64 bits, so any group with the same remainder counted too.

**Fix.** The first 32 groups are listed exactly, and only further ones go into the bits. And the job notes where its journal stood after the last call that named
a group. Only batches that begin no later than that carry the list, since no other can hold a guess of such a call.

A refused `chown` leaves no step that could be blamed alone. So while such a call is itself unconfirmed, a change of any group that the job has named still
rolls back its batch and those before it.

**Cost.** Those batches are a few bytes longer, by a tagged field that older servers skip.

**Test.** `test_nor_is_one_that_tried_long_ago_to_give_a_file_to_a_group` in `tests/system/security/test_changed_groups.py`.
