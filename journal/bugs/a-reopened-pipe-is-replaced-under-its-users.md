# A reopened pipe is replaced under those who use it (open)

Bug: load1
Found by: a tester of the fixes to jobs

**How it showed.** A program opens `/dev/stdin` or `/dev/stdout`, adds it to an epoll set and makes it nonblocking. `EPOLL_CTL_MOD` and `EPOLL_CTL_DEL` then give `ENOENT`.
A FIFO whose writers have gone in between never gives `POLLHUP`, so an event loop would wait for ever. A `dup` of it no longer shares its flags.

**Cause.** By the code: `set_flags` in `syscalls/descriptors.cc` puts a new description in the descriptor's place. Epoll and duplicates keep the old one,
and Linux hides `POLLHUP` from a FIFO that was opened nonblocking with no writer.

**Fix.** A pipe that is opened with `O_CLOEXEC`, as by Go and Python, is opened for real at once. Only opens like a shell's still get a duplicate, so
a C program that leaves that flag out, adds the pipe to an epoll set and only then makes it nonblocking still meets this.

**Cost.** Such an open waits for the servers.

**Test.** `test_a_reopened_pipe_stays_in_its_epoll_set_when_it_is_made_nonblocking` and the next. A Go program that only copies was expected to hang, and did not.
