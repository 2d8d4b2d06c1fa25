# Checkpoints kept copies of mapped files that the cap did not count

Bug: outage10
Found by: a tester of outages

**How it showed.** With the server paused, a process that wrote a file and mapped it privately, over and over, held 1000 MiB under `--max-undo 128MiB`.

**Cause.** Each such mapping is a copy in a memfd. A checkpoint keeps it after `munmap`, and a footprint counts only private pages.

**Fix.** A copy of 1 MiB or more that is made under a guess is charged to the journal, as unmapped shared memory is, until its batch is released.

**Cost.** A process that maps hundreds of megabytes of unsaved files waits for their verdicts.

**Test.** `test_checkpoints_keep_to_the_cap_when_they_hold_copies_of_mapped_files`.
