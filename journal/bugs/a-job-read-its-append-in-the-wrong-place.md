# A job read its own append in the place of a colleague's

Bug: score1
Found by: a tester of the core promises

**How it showed.** A job read a log that it had open for appending, added a line, and read it again. It found its line where a colleague's had been saved meanwhile.
So two jobs could each find their own claim first.

**Cause.** A descriptor that has read one version needs no new guess after its own write. That holds for a write at an offset, but an append lands at the servers' end.

**Fix.** The first read after an append guesses the version.

**Cost.** That guess, and a rollback if somebody else has changed the file.

**Test.** `test_a_job_reads_its_append_where_it_landed` in `tests/system/files/test_offsets.py`.
