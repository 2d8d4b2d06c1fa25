# A stop of the daemon fails stores that are then saved

Bug: audit4
Found by: a tester of the core

**How it showed.** The daemon was stopped while a lone job was saving stores to a mapping. `msync` gave `EIO`, and an `unlink`, a `munmap` or an exit ended the job with 125.
The file had the stores afterwards. It shows each time on a cut link, and now and then on a healthy one. Release 0.3.0 outlasts it.

**Cause.** By reading: a stopping daemon gives `EIO`, and `sync_mapping()` and `save_mapped_file()` take only the errors of a dead mount for its end.

**Fix.** None yet.

**Test.** `test_stores_that_are_on_their_way_outlast_a_stop`.

**Wrong guesses.** None.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
