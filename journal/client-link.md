# Finding the sequencer without timeouts

**Problem.** A paused sequencer must cost under 2 s, yet a round trip may jump from 1 ms to 8 s on a live connection. To
the client both are silence, so no timeout serves both.

**Choice.** Silence only starts a search, and only a later epoch ends a connection. The first plan was to send `Hello`
to the other servers, but a follower refuses and closes: 2,400 clients would shake hands with TLS five times a second,
just when the servers are electing. So a `Pong` says who leads, and searching is a ping on a connection that stays open.
That costs one more round trip when connecting, and when failing over.

**Measured.** Three servers on one busy machine, 60 ms, an append and `fsync` in a loop. The longest gap between two,
which includes the usual 60 ms: 0.51, 0.63 and 0.62 s when the sequencer was killed; 0.52, 0.64 and 0.67 s when it was
paused. All 530 appends were there once. The election is most of it; the client's part is three round trips (pong,
welcome, verdict), of which an eager `Hello` could save one. An idle daemon used no clock tick in 5 s.

A jump to 5 s keeps the connection (a test). A 2 GiB file of random bytes through the mount, at 1 Gbit/s and 60 ms, took
18.0 s to write and 17.4 s to read, where the link alone needs 17.2 s; one run each. While a download or an upload
filled a 100 Mbit/s link, a call on the mount took 79 ms (at most 99) against 61 ms when idle.

**Clocks.** A skew was at first corrected once pings bounded it beyond 10 ms. On separate machines, whose clocks agreed
within tens of milliseconds, make then warned in two builds of three of a file 0.05 s in the future: it compares with
the uncorrected clock. That is the likely cause, and up to 250 ms is now left alone; the builds on those machines were
not repeated.

## Not sending what the server has

Considered: naming the file and offset that the bytes come from, which the server can check against the user's rights.
It fails where it matters most, since a rebuild truncates or removes the old file first. Asking which chunks the server
lacks costs a round trip for each batch.

Built: the client leaves out blocks that are in its own cache, and gives a salted second hash as proof that it holds the
bytes. If the server has collected one, it turns the batch into one that is skipped. The first open batch of a stream is
never skipped otherwise, so that needs no new answer, and the client sends the chain again whole. The price is a second
hashing of all that is written, and that a user can confirm a chunk of which they know every byte; chunks under 2 KiB
are always sent, for that reason. In the test, copying 12 MB on the share beside 1 MiB of new data sends under 1.5 MiB.
The main job gains little: its objects are small, and most of its 4 MB upward are guesses.
