# A restart let a colleague's append into one write

Bug: outage2
Found by: a tester of outages

**How it showed.** The daemon was restarted during a `write` of 24 MiB. It returned its whole length, and a colleague's byte lay in its middle.

**Cause.** A rejoining job has its old stream fenced. The sequencer passed over a fenced writer, and took the rest from the new stream, which had no mark of an interruption.

**Fix.** A fenced writer is waited for like a silent one. A job's later part is accepted only from the file's writer, or in place of a fenced or ended one. Any other change clears the writer, so the rest then gets `EIO`.

**Cost.** A colleague may wait 15 s for a fenced writer that never comes back.

**Test.** `test_one_write_stays_in_one_piece_across_a_restart`.
