# A killed gateway script fails its clients

Bug: kernel8
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** `ahead-gateway` is killed with `SIGKILL`, with its children, and is started again. A writer that closes its file meanwhile gets `EIO`, and the file stays empty. If only the daemon is killed, it waits and saves its bytes.

**Cause.** By reading: the script's end closes `/dev/fuse`, and nobody has cut the connections. So the kernel's NFS server goes on, and answers with a dead mount's errors.

**Fix.** A keeper in a process group of its own holds the device too, and cuts the connections when its pipe from the script ends. The unit has `KillMode=process`,
so that systemd spares it, and the script's other children get `SIGKILL` from the kernel.

**Cost.** A second gateway is refused only after 5 s. Whoever kills the keeper too, as `systemctl kill -s KILL` does, still gets the old errors.

**Test.** `test_a_writer_waits_for_a_gateway_that_has_been_killed`. The unit's settings were tried once under `systemd --user`.
