# A thread read a pinned version under its new lock

Bug: keep9
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** A job and a colleague added to a counter under `flock`, while a second thread of the job read it without a lock. 159 updates counted 154. A
thread that had waited for the lock read what the file had held before the last holder's write. Release 0.3.0 has it too.

**Cause.** From reading: a read of a file that keeps changing sets `Program::pinned`, which all threads share. `run_call()` (`run/runtime/syscalls/dispatch.cc`)
drops it only as a call starts. So a pin that is made during another thread's `flock` answers that thread's next `read`. A wait on a pipe or socket should do
the same.

**Fix.** The end of any other thread's call drops the pin, and a read keeps none if a call has ended during its fetches. A pin for each thread would
not do, since a thread that has got the lock can tell another with no call at all. The read also works on its own copy of the pin now: by reading,
another thread could put another file's in its place during a fetch.

**Cost.** None.

**Test.** `test_a_thread_that_has_waited_for_a_lock_reads_what_the_last_holder_wrote`.

**Wrong guesses.** None.
