# A killed gateway script fails its clients

Bug: kernel8
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** `ahead-gateway` is killed with `SIGKILL`, with its children, and is started again. A writer that closes its file meanwhile gets `EIO`, and the file stays empty. If only the daemon is killed, it waits and saves its bytes.

**Cause.** By reading: the script's end closes `/dev/fuse`, and nobody has cut the connections. So the kernel's NFS server goes on, and answers with a dead mount's errors.

**Fix.** None yet. Have systemd's store of descriptors keep `/dev/fuse` open, and cut the connections in `ExecStopPost`. Without systemd that takes a keeper in a session of its own.

**Test.** `test_a_writer_waits_for_a_gateway_that_has_been_killed` in `tests/nfs/outages_and_rivals.py`.
