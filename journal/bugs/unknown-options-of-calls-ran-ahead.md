# Options of calls that nobody had classed ran ahead

Bug: none listed
Found by: a reading of the table of calls, after the rule that what nobody has classed must wait

**How it showed.** In no real program yet. A process on a wrong guess could use any option of `prctl`, `arch_prctl` or `getsockopt`, any advice, any family of sockets, and any `ioctl`
of `/dev/random`. Some of those cannot be undone: `TCP_ZEROCOPY_RECEIVE` takes input, `PACKET_STATISTICS` clears counters, and `PR_SCHED_CORE` changes other processes.
`MADV_REMOVE` was not even trapped for a mapping at an address of the program's choice.

**Cause.** The table of calls waits by default, and so do `fcntl`, `setsockopt` and the other `ioctl`s. These handlers listed what must wait instead.

**Fix.** `syscalls/options.cc` lists what may run ahead, and the filter traps unknown advice. An unlisted call gets its arguments as they are, so three that take a descriptor have a row now:
they were given the placeholder of a file of the share. `mseal` and the new futex calls are refused, as `futex_waitv` is, since they would go round the runtime's protection of shared memory.

**What remains.** Calls that the table calls harmless were not judged anew. Root's `mount`, `swapon` and `acct` wait, but the kernel takes a relative path of theirs from its own idea of the working folder.

**Cost.** A round trip for such an option, `TCP_INFO` among them, if a guess is open.

**Test.** `tests/system/jobs/test_unlisted_calls.py`.
