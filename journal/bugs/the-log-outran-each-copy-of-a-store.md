# The log outran each copy of a store

Bug: packs5
Found by: a tester of the servers' disks

**How it showed.** While one user wrote, a server with an empty disk copied the whole store ten times, and never voted.

**Cause.** The log is kept for a server only up to four times a volume's share of `retained_log`. The copying server reported position 0, so that
limit was always passed, and the log was trimmed to its end.

**Fix.** Before each round the borrower reports how far its lender is. The log is kept from there, and then from what it has applied, while that is
under 4 GiB or the server moves on, and takes no more than half of the users' room.

**Cost.** A longer log during a copy. An older sequencer ignores the report.

**Test.** `test_a_copied_store_catches_up_while_somebody_writes`.

**Also looked at.** The borrower kept every blob that arrived during the copy. It now drops those that the log has been trimmed past.
