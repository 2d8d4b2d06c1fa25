# A rollback lost a socket's error, and a folder's names

Bug: r5
Found by: the review that listed the bugs

**How it showed.** After a rollback a refused connection read as connected, and a folder that had come over a socket was empty.

**Cause.** `getsockopt(SO_ERROR)` clears the error and `getdents` moves the kernel's offset, but both were made at once, under
open guesses.

**Fix.** Both wait until the process is committed, like other input from outside.

**Cost.** A round trip if the process has open guesses at that call.

**Test.** `test_what_a_call_takes_from_the_kernel_is_not_lost_in_a_rollback` in `tests/system/rollback/test_kernel_state.py`.
