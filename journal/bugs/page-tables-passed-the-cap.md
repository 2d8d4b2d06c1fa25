# Checkpoints' page tables passed the cap

Bug: e19
Found by: the review that listed the bugs

**How it showed.** A process with a large, sparse mapping held 386 MB to 1.6 GB in a pause, under `--max-undo 32MiB`.

**Cause.** A checkpoint was charged by resident memory, and its page tables were taken to be a 256th of that.

**Fix.** The footprint is read from `/proc/self/status`, which has `VmPTE`, and each checkpoint is charged for that for
as long as it lives.

**Cost.** That file takes some microseconds longer to read than `statm`.

**Test.** `test_the_page_tables_of_checkpoints_count_towards_the_cap`.
