# Two mapped files made every call take 25 ms

Bug: stress3
Found by: a tester of limits and cliffs

**How it showed.** After one store to each of two files of 30 MiB, a process made about 40 calls a second for the rest of its life.

**Cause.** All leased pages were compared before each call. A lease was given up once it took half of the process's time, which neither of two equal ones can.

**Fix.** [Leased mappings are gone](a-store-that-msync-had-saved-was-lost.md). Nothing is compared.

**Test.** `test_mapped_files_do_not_make_every_call_ten_thousand_times_slower`.
