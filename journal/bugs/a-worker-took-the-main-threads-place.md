# A worker took the main thread's place

Bug: procs6
Found by: a tester of processes

**How it showed.** A worker thread guessed wrong, and later ended. From then on its process was a zombie to /proc and `ps`, and
`pthread_getattr_np` failed.

**Cause.** A checkpoint is a fork by the thread that guesses, which so became the kernel's first thread.

**Fix.** As a checkpoint is resumed, that thread goes on in a new one, and the kernel's first becomes the main thread again:
`make_way_for()` in `runtime/kernel/thread.cc`.

**Tried and rejected.** On paper: parking the first thread instead of ending it. /proc would still have shown a worker's name, state and
priority, and one thread too many.

**Cost.** Four system calls in such a rollback.

**Test.** `test_a_process_is_no_zombie_once_a_thread_that_guessed_wrong_has_ended`.
