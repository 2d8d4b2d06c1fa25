# Held writes to sockets were not exact

Bug: term3, term6, term13, term17, term18
Found by: a tester of a job's input and output

**How it showed.** A peer's reset became a clean end, `SIOCOUTQ` gave 0 for bytes that had not left, and a write to a socket that was shut
down succeeded. In each case the original was then removed. A close with `SO_LINGER` stopped the whole job, and a peer was told the
supervisor's pid.

**Cause.** The supervisor made the writes. So it used up errors that the kernel tells once, sent as itself, and made the last close.

**Fix.** Holding is deleted for sockets, but for a relayed standard output, which stands for `| cat`. Keeping the error for the next call
would have mended one of the five. `TIOCOUTQ` on a terminal now waits for held output too. By reading, the supervisor can still make the
last close of a lingering socket that was read ahead.

**Cost.** A round trip for a write to an outside socket after a guess. That includes a standard output that is a socket, as under systemd,
unless it is relayed.

**Test.** `test_a_peers_reset_is_not_turned_into_a_clean_end`, and the other tests of sockets in `test_output_that_fails.py`.
