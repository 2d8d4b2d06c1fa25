# A deadlock of local locks with an outsider lasted for ever

Bug: k16
Found by: the review that listed the bugs

**How it showed.** A job and another program took two `fcntl` locks on local disk in opposite order. Linux gives one of them
`EDEADLK`, and here both waited.

**Cause.** The supervisor only asked again and again, and the kernel finds a cycle only among those who block. It also held
each file's locks as another owner.

**Fix.** Partly fixed. One thread holds all the locks of a process. If that process holds any and has been refused for 30 ms,
each further try blocks for 3 ms. That finds a cycle with outsiders at once, and one with another job when their tries
overlap. A wait between two processes of one job is known only to the job. So during such a try, the threads of those who
wait for that process block on a nameless file that its thread has locked.

A cycle in which two of the job's processes wait for outsiders is still not found, since the tries are made one at a time. To
block for the other one too might take a lock that its process has stopped asking for, and that cannot be given back exactly.

**Cost.** While a process waits so, the job's other output can be 3 ms late.

**Test.** `test_a_deadlock_of_local_locks_with_an_outsider_is_reported` and the one after it, in
`tests/system/processes/test_outsiders_signals.py`. The case that is left is expected to fail.
