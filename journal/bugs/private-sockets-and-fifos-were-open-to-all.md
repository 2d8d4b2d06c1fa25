# Private sockets and FIFOs were open to every user of a shared host

Bug: s11, k3
Found by: the review that listed the bugs

**How it showed.** Eve connected to Alice's socket of mode 0600 on the share, and read and wrote her FIFO.

**Cause.** The kernel sends FUSE no request to open a FIFO or to connect, and checks no mode without `default_permissions`.

**Fix.** Only those whom the mode admits are given the common node. Anybody else gets a node of their own, which joins them
to nobody, however they come by it (`O_PATH`, io_uring). Where the daemon sees that the call is an `open` or a `connect`, it
gives `EACCES`. `default_permissions` was rejected: the kernel would judge every file by the groups that a process logged in
with, and by uids that the host maps to `nobody`, so joining a group would need a new login.

**Cost.** None.

**Test.** `test_a_socket_and_a_fifo_join_those_whom_their_modes_admit`, and the tests of a private socket and a private FIFO.
