# An interrupted pipeline lost both copies

Bug: moves4
Found by: a tester of commands that move files

**How it showed.** In an outage, `tar --remove-files -c /local/src | tar -x` removed its sources for real. SIGTERM then dropped the copies.
No guess was wrong.

**Cause.** The first tar never touched the share, and so stayed committed, since [a writer did not depend on its
reader](a-writer-outran-a-reader-that-went-back.md).

**Fix.** The same one. The writer takes on its reader's horizon, so its removals are held, and its reads of an outsider's pipe wait.

**Cost.** See there.

**Test.** `test_a_pipeline_that_is_interrupted_in_an_outage_keeps_one_copy`.
