# A store was mixed with a colleague's earlier write

Bug: cover1
Found by: a tester of the fixes to the mount

**How it showed.** A program locked part of a file and mapped its `0000`. A colleague, who took no lock, saved `1100`. The program then stored `0022`,
and `msync` succeeded. The file held `1122`, which nobody wrote. It takes a store before the mount has renewed the page: at once, or in a cut. After 3
s on a good link it was right.

**Cause.** By the code: Once a part is locked, `UserPages::stores_in` saves only bytes that differ from the page as it was given. A stored byte that
equals the stale one is dropped.

**Fix.** A lock no longer makes the mount compare pages, so they are saved whole again. That reopens
[the bug for which they were compared](a-lock-before-the-mapping-kept-no-machine-out.md), whose entry says what else was weighed.

**Elsewhere.** A shared host still compares the pages of a file that two of its users write. That was not tried for this fault.

**Test.** `test_a_store_is_saved_whole_over_a_colleagues_earlier_write`.
