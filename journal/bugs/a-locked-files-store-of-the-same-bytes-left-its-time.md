# A locked file's store of the same bytes left its time

Bug: cover2
Found by: a tester of the fixes to the mount

**How it showed.** On one machine, a program locked part of a file, stored the bytes that it had already, and called `msync`. The file kept its old
modification time.

**Cause.** By the code: `stores_in` finds no part to save, so `take_write` sends nothing.

**Fix.** A lock no longer makes the mount compare pages, so they are saved whole again. That reopens
[the bug for which they were compared](a-lock-before-the-mapping-kept-no-machine-out.md), whose entry says what else was weighed.

**Elsewhere.** A shared host still compares the pages of a file that two of its users write. That was not tried for this fault.

**Test.** `test_a_store_of_the_same_bytes_gives_the_file_a_new_time`.
