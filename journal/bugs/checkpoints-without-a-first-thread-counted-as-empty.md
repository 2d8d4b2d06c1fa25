# Checkpoints of a process without its first thread counted as empty

Bug: procs22
Found by: a tester of processes

**How it showed.** In an outage a process of 100 MiB piled up 2 GB under `--max-undo 256MiB`.

**Cause.** `/proc/self` is the first thread's, and shows no memory once that [has ended](a-worker-took-the-main-threads-place.md).

**Fix.** The runtime reads `/proc/thread-self`, which also serves after `pthread_exit` in main.

**Elsewhere.** So it does now for its mounts and its mappings.

**Cost.** None.

**Test.** `test_checkpoints_keep_to_the_cap_once_a_thread_that_guessed_wrong_has_ended`.
