# Many locks outlasted their process

Bug: stress10
Found by: a tester of large sizes

**How it showed.** A process of a job ended with 1,000 ranges locked in each of 400 files. 96 files stayed locked until the job ended.

**Cause.** Three things. The client's estimate of a batch left out the copying of a file's locks, which the sequencer charges for. An exit put all its unlocks
in one batch whatever the estimate. And the supervisor dropped an unlock that got `E2BIG`, as if the lock were gone.

**Fix.** The estimate takes each file to have the most locks that it can, since colleagues' count too. A close ends a batch that is full. Should an unlock get
`E2BIG` even so, the job ends with a message, which frees its locks.

**Cost.** A batch locks or unlocks at most 13 files. Batches do not wait for each other.

**Elsewhere.** The mount and the gateway send one file in a batch.

**Test.** `test_the_locks_of_a_process_that_has_ended_are_free`, and the test after it.
