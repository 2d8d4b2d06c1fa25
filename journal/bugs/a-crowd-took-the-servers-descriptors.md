# A crowd of strangers took the servers' descriptors, and that ended them

Bug: c9, c16
Found by: the review that listed the bugs

**How it showed.** Connections that said nothing, at the metrics port (c9) or at the clients' port of servers with many
volumes (c16), ended all three servers with "Too many open files".

**Cause.** The metrics port accepted without limit. The clients' port left a fixed reserve, which enough volumes had
already used. The next write of `cluster/memory` then failed, and that is fatal.

**Fix.** The metrics port has 16 connections, and a new one displaces the oldest. The reserve grows with the volumes.
Besides, a port looks at which descriptor is the lowest free one before it accepts, so a margin stays free whatever has
taken the rest; the peers' port may use half of that margin. Sockets that are being closed gently are bounded by the
limit too.

**Cost.** Two system calls for each connection. A server with several volumes and a low limit takes fewer clients,
though never fewer than half its limit would allow.

**Test.** `tests/system/cluster/test_server_descriptors.py`.
