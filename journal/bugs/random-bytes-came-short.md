# A long read of random bytes came short

Bug: arun6
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** In a program with threads, a read of 300,000 bytes from `/dev/urandom` now and then gave fewer, though no
signal had been sent. So did `getrandom`.

**Cause.** Another thread's checkpoint stops the reader with a signal, at which the kernel returns what it has.

**Fix.** A read of such a device that may have been cut short is made again with signals blocked. `getrandom` is trapped if it
asks for over 256 bytes, up to which the kernel never stops, and then takes the rest.

**Cost.** The other threads' calls wait while a read is made again. A long `getrandom` takes a trap.

**Test.** `test_another_threads_checkpoint_does_not_shorten_a_read_of_random_bytes` in `tests/system/processes/test_disturbed_calls.py`.
