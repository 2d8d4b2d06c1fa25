# A job's socket on the share died with the daemon (partly open)

Bug: keep8
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** A job listened on a Unix socket of the share. After a restart of the daemon, its `connect` gave `ECONNREFUSED`, and the listener was not
told. The manual says so only of FIFOs. Release 0.3.0 has it too.

**Cause.** The kernel finds a listener by its inode, which is that of the dead mount.

**Fix.** After `bind`, the supervisor keeps that inode open. When a job's `connect`, `sendto` or `sendmsg` to a socket of the share is refused, it looks among the descriptors of its user's
supervisors for one with that number and time on a former mount, and goes there through `/proc`. So the peer is the true one, with its credentials. A `connect` that meets the daemon's end is made again.

**What remains.** A program on the plain mount is still refused, and so is another user's job, or any once the socket's time has been set. A socket cannot be bound twice,
so to serve those a second listener would have to pass connections on, and the server would then see that one's credentials in place of its client's.

**Cost.** A descriptor for each socket that has a name, and a look through `/proc` for each refusal on the share.

**Test.** `test_a_job_reaches_its_own_socket_on_the_share_after_a_restart`, and `test_a_later_program_reaches_a_jobs_sockets_after_two_restarts`, whose case on the mount is an expected failure.

**Wrong guesses.** That such sockets should be bound in a local folder. Programs on the mount would then never reach them.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
