# A colleague's leased read of another file rolled a job back

Bug: check2c
Found by: a run of the tests with read leases on

**How it showed.** A job edited `source` behind a cut link and looked at its time, a colleague read only `other`, and the job went back
since "source was changed". The answers were right.

**Cause.** The sequencer did not know which files a holder read, so it counted as reading the whole folder, and the edit got a later time.

**Fix.** As it gives a lease back, a holder names the 1,024 files there that it has read last, and says when it last read any other, and
when the listing or an absent name. An edit and a creation are judged by those. Whatever there is no room for counts as before. A silent
holder and a rename are [B13](a-late-batch-rolled-back-a-bystander.md).

**Cost.** An added field in `KeepLeases`, which an older server ignores, and up to 10 MiB in a sequencer.

**Test.** `test_a_colleagues_leased_read_of_another_file_rolls_nobody_back` in `test_leases.py`, and
`test_a_colleagues_leased_read_of_the_same_fact_gives_an_edit_a_later_time` for the other side.
