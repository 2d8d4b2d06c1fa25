# A socket in $TMPDIR failed while the daemon was down

Bug: outage8
Found by: a tester of outages

**How it showed.** `bind` gave `ELOOP`.

**Cause.** The kernel follows a socket's path itself, and that leads through the daemon's gate.

**Fix.** Such a call waits for the daemon, as does one for a socket on the share.

**Remains.** A daemon that dies between that wait and the call still fails it.

**Test.** `test_a_job_uses_a_socket_in_tmpdir_while_its_daemon_is_down`.
