# A colleague's leased read of another file rolls a job back

Bug: check2c (open)

**How it showed.** With leases on, two tests of `test_times.py` counted wrong guesses where there must be none. A job edited `source` behind a cut
link and looked at its time, a colleague read only `other`, and the job went back since "source was changed". The answers were right. 6784f15 does the same.

**Cause.** The sequencer does not know which files a holder reads, so it counts as reading the whole folder, and the edit gets a later time.
docs/leases.md lists this as a cost, but it breaks P5, and is a part of B13.

**Fix.** None yet. A holder would have to report its last use of each file, and not only of the folder, as it gives the lease back.

**Cost.** None.

**Test.** `test_a_colleagues_leased_read_of_another_file_rolls_nobody_back` in `tests/system/test_leases.py`, an expected failure.
