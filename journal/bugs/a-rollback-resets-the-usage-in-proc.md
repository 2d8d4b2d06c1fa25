# A rollback resets the usage in `/proc`

Bug: novice1
Found by: a tester of the clients, with everyday tools

**How it showed.** A program used a second and 200 MB, and then read a header that a colleague had changed. Its time in `/proc/self/stat` and its `VmHWM` had then fallen
to under half, every time. Under `--chaos`, `rchar` in `/proc/self/io` fell too. With a right guess time and peak stay, and `getrusage` is always right.

**Cause.** `own_usage` adds `used_before`, but `translate_stat` and `translate_status` in `run/runtime/vfs/proc_texts.cc` pass on the figures of the clone.

**Fix.** The job's texts add what came before: [the design](../every-pid-is-a-relay.md#usage-in-proc). What outsiders read [cannot be fixed](../cannot-fix/novice1.md).

**Test.** `test_a_rollback_keeps_the_processor_time_and_peak_memory_from_before_the_guess`.
