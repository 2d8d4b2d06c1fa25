# An election forgot that a mapper had lost its lock

Bug: the remainder of keep4
Found by: the author of that fix

**How it showed.** After a mapper's lock was lost, a wait for a shared lock must fail for a while, or LMDB takes a lock file that lacks stores for one in order. A new sequencer granted it at once.

**Cause.** The loss was only in the sequencer's memory.

**Fix.** It is marked in the file's row of locks, in the entry that takes the lock away. A sequencer clears the mark once it has refused such waits for 10 s. One that finds a mark which is not its own starts the 10 s at that request.

**Other ways.** A date in the row would run out during a long election, when no waiter could have asked. A search for marks at each election would read every row of locks.

**Cost.** If nobody locks the file after such an election, the mark stays, and the first waiter gets `ENOLCK` for 10 s however much later it comes.

**Test.** `LimitTest.AWaitToJoinALostMappingIsRefusedForAWhileThroughElections` in `tests/unit/server/limits_test.cc`.
