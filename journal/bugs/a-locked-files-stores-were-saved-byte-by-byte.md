# A locked file's stores were saved byte by byte

Bug: cover5
Found by: a tester of the fixes to the mount

**How it showed.** With a lock on one byte, `msync` of 16 MiB of 16-bit ones took 30 s at a round trip of 40 ms, sent 24 MB, and raised the daemon's
peak to 388 MB. Without the lock it was 0.15 s, 6 kB and 119 MB. That is one run each, on a loaded machine.

**Cause.** By the code: `stores_in` makes a write of each run of differing bytes, which is 2,048 a page here.

**Fix.** A lock no longer makes the mount compare pages, so they are saved whole again. That reopens
[the bug for which they were compared](a-lock-before-the-mapping-kept-no-machine-out.md), whose entry says what else was weighed.

**Elsewhere.** A shared host still compares the pages of a file that two of its users write. That was not tried for this fault.

**Test.** `test_an_array_of_small_numbers_is_not_saved_byte_by_byte`.
