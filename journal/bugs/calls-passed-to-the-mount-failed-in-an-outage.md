# Calls that were passed to the mount failed in an outage

Bug: daily3
Found by: a tester of the clients in daily use

**How it showed.** A job's `copy_file_range` from an inherited file of the share, and its `fchmod` of one, failed at a restart of the daemon, and with `EIO` in an outage longer than `patience`. In loops so did `syncfs`, `bind`, and `fstatfs` and `utimensat` of an inherited log.

**Cause.** Only some of the calls that `pass()` gives to the mount are repeated. By the code, `InheritedCall` repeats a copy for its source, but with the same dead stand-in for its target.

**Fix.** None yet: it is open.

**Test.** `test_a_call_waits_for_the_daemon_and_the_servers`.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
