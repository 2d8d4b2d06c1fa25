# A copy of a store counted without having been read

Bug: u5
Found by: the review that listed the bugs

**How it showed.** A volume with one damaged chunk on each of three servers was moved to a group of one. The sources
deleted their sound copies, and the file was lost.

**Cause.** Files were copied as they were, and the copy counted at once, for a move and in place of a server's own
store.

**Fix.** `verify` checks every block of every table, and every live chunk against its hash. Damaged or missing chunks
come from the other servers. An arriving volume is verified each time that its store is opened, while it follows the
log, and counts only afterwards; a chunk that nobody has stops the move. A server that replaces its own store verifies
the copy read-only before the old one goes, and can also take chunks from that. It accepts a chunk that nobody has,
since all the rest would otherwise stay short of a copy for good. If its check takes long, more rounds of copying
follow, and the files that the lender wrote meanwhile are left to the first sweep; the lender keeps its own.

**Cost.** Each copy is read once more. A move's sources answer `GetChunk` at the control address; those of the previous
release do not, so their damage stops the move.

**Test.** `test_a_move_does_not_turn_a_flipped_bit_that_could_be_mended_into_a_loss`; the last two tests of
`test_database_copies.py`.
