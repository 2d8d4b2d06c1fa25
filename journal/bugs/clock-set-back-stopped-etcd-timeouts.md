# A clock that was set back stopped all timeouts of calls to etcd

Bug: tcore1
Found by: a tester of the servers

**How it showed.** After the servers' clocks had been set back by ten minutes, one etcd member that hung stopped all writes, and
one that was restarted was not used again, for those ten minutes.

**Cause.** The deadlines were monotonic, but gRPC 1.51 runs every timer on a thread that sleeps until a time of day, and is
woken only for a timer that is due before that. Deadlines and the pause before a reconnection are such timers.

**Fix.** Each call waits on a queue of its own, whose wait is worked out afresh, and cancels itself when it is late. A caller
that finds the connection failed starts the next attempt itself. gRPC's keepalive still stands still meanwhile, but the kernel's
timeout for unacknowledged bytes does not.

**Cost.** None measured.

**Test.** `tests/system/cluster/test_stepped_clocks.py`. Its shim does to such a sleep what the kernel does when the clock is set.
