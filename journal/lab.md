# The lab's links

Every benchmark and fault test goes through the link emulator, so an error in it is an error in all of them.

## A relay, not netem

Kernel queues (`tc netem`) in network namespaces would give real TCP behaviour, but need root. A relay needs nothing, so
we built only that, and [docs/testing.md](../docs/internals/testing.md) lists the ways in which it is kinder than a real link.
Measured with our own TLS connection through it, on a busy machine:

| Setting | Measured |
|---|---|
| No link | 0.014 ms there and back |
| 0 ms | 0.026 ms |
| 60 ms | 60.7 ms; slowest 1% 65 |
| 60 ms, 1,000 Mbit/s | 1,000.1 Mbit/s |
| 60 ms, 100 Mbit/s | 99.9 Mbit/s |
| No limit | 6,500 Mbit/s |

A relay that reads as fast as it can would be an endless queue, and hide what back-pressure and lanes do. This one
reserves time on the line for each piece, and reads no more until that is under 5 ms away.

## A client found the way around it

A follower tells a client where the sequencer is, and a client that hears nothing from its listed servers goes there. In
a lab, that address is the server's real one. So about 3 s after a cut, the client reconnected **around its link**, at
no delay, and any test that cut a link for longer proved nothing. We had agreed that redirections would not name
addresses; but clients need them, to find a server that was added. A test of the lab itself caught it, within minutes of
the cluster first working. Lab clients now have `discover_servers = false`, which users behind tunnels need too.

## Addresses, not ports

Picking free ports and handing them to other programs is a race, and a killed server's port may be taken before it
restarts. Each lab claims a range `127.x.y.*` by binding an abstract socket of that name, and uses fixed ports. The
claim ends with the process.

## Partitions between servers

etcd advertises one address for each member to all the others, so there cannot be a relay for each pair; and every
dialer has the address 127.0.0.1. The relay in front of a server therefore looks up which process owns the other end of
each connection. That is too slow and too odd to leave on in benchmarks, so it needs `--peer-rtt`.

## A watchdog that could not bark

A test whose mount hangs is ended by a timer thread. The first hang lasted 300 s all the same: Python starts programs
with `vfork` while holding its lock, and the child was waiting to enter the mount. The harness now forks.

## A killed server that was never started again

The test of load across a kill failed once in CI, and once in 530 repeats: the clients gave up after a minute. We first
read the server's recovery for a wrong answer, but its log showed only one start. `kill` had returned when every thread
in `/proc/PID/task` was a zombie, and `start` had then found one still alive, and done nothing. A listing of that folder
stops short if the thread that it has reached exits. On a process of 60 threads that test said "ended" too early in 166
kills of 1,500. The lab now reads the kernel's count of threads, which was right in all 1,500. Every test that kills and
restarts had the same small chance of failing.
