# A job's socket on the share died with the daemon

Bug: keep8
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** A job listened on a Unix socket of the share. After a restart of the daemon, its `connect` gave `ECONNREFUSED`, and the listener was not
told. The manual says so only of FIFOs. Release 0.3.0 has it too.

**Cause.** Presumed: the kernel finds a listener by its inode, which is that of the dead mount.

**Fix.** None yet. Bind such sockets in a local folder, by inode number, and translate the job's `connect`.

**Test.** `test_a_job_reaches_its_own_socket_on_the_share_after_a_restart`.

**Wrong guesses.** None.
