# Connections: TLS, lanes and compression

A server holds 10,000 connections, a verdict must not wait behind a download, and at 600 builds each has 1.9 MB/s. All
figures are from one 32-core machine that was busy with other work (load 24), one run each.

## Our own loop around OpenSSL, not Asio's ssl::stream

Heap for each end, over 2,000 idle connections:

| | KB |
|---|---|
| `asio::ssl::stream` | 93 |
| OpenSSL on the socket, with its buffers released when idle | 24 |

That is 240 MB in place of 930 at 10,000 clients, for about 100 lines. One connection carries 4.6 Gbit/s of
incompressible messages on loopback, and a small message goes there and back in 14 µs.

A handshake took 6.8 ms for both ends together, more than we had guessed. So 2,400 clients that reconnect at once cost a
server seconds of processor time. Clients keep idle connections to the other servers, and so need none at failover.

## Two lanes on one connection

The choice was between that and two connections. One connection has one handshake, one congestion window and one way to
fail, so we built only that. Cutting messages into 16 KiB frames is not enough, because the kernel's send buffer is a
queue too. A ping's round trip at 60 ms, while a bulk sender fills the link:

| | Median, ms | Slowest 1% |
|---|---|---|
| Idle link | 60.7 | 65 |
| 100 Mbit/s, frames alone | 366 | 393 |
| 100 Mbit/s, with `TCP_NOTSENT_LOWAT` at 64 KiB | 79 | 83 |
| 1 Gbit/s, the same | 68 | 70 |

The price: on a real link, a lost packet of a download also delays verdicts. Downloads have since
[got a connection of their own](lossy-links.md).

## Each message is compressed alone

A zstd stream for each connection would do better on small messages, but its window and tables take more than a megabyte
for each connection, and a change that goes to 2,400 clients would be compressed 2,400 times. With a context for each
thread, a `Message` is compressed once and shared. Levels, in blocks of 1 MiB:

| Ratio, and MB/s | Level 1 | Level 3 |
|---|---|---|
| Our chip workspace | 9.0, 570 | 7.9, 310 |
| Its object files | 10.8, 500 | 10.6, 540 |
| Linux's source | 4.7, 350 | 5.2, 130 |

Level 1 keeps up with a gigabit link on one thread, and level 3 would save a tenth at best.

We had planned to sample each message first, to spare incompressible data. There was no need: making a `Message` of
random bytes, copy included, runs at 1.1 GB/s.

## What went wrong

- **Asio 1.22 picks its allocator by the order of `#include`s.** One file took memory from `new` that another gave to
  `free`. Every ordinary test passed; the first run under ASan failed 42. The build now fixes the choice.
- **Handlers that hold their own connection leaked** when an `io_context` was destroyed with the connection still open.
  LeakSanitizer found it. The wait that keeps a connection alive now drops the handlers when it is itself dropped.
