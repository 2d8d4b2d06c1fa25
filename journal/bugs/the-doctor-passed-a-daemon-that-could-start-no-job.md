# The doctor passed a daemon that could start no job

Bug: upgrade6
Found by: a tester of upgrades

**How it showed.** Between an upgrade and the daemon's restart no job started, and `ahead doctor` exited with 0.

**Cause.** It only connected to the socket.

**Fix.** It greets the daemon as a job does, and reports a refusal or silence as a fault.

**Cost.** None.

**Test.** `test_the_doctor_finds_a_daemon_that_has_not_been_restarted` in `tests/system/upgrades/test_mixed_releases.py`, which needs `AHEAD_EARLIER_BIN`.
