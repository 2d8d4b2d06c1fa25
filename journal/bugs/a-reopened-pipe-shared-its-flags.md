# A reopened pipe shared its flags

Bug: procs17
Found by: a tester of processes

**How it showed.** After a Go program had opened `/dev/stdout`, the next writer to that pipe failed with `EAGAIN`.

**Cause.** Such an open is answered with a duplicate, so that `>/dev/stderr` in a script need not wait.

**Fix.** The duplicate is marked. When its `O_NONBLOCK` is to change, it is first replaced by a real second open, which waits. An open for reading and
writing of a write end is real at once. A change through the first descriptor still shows in a duplicate that has not been replaced.

**Cost.** Such a program waits for the servers once.

**Test.** `test_opening_dev_stdout_gives_a_pipe_flags_of_its_own`.
