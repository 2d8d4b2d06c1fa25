# A copy of a store counted without having been read

Bug: u5

**How it showed.** A volume with one damaged chunk on each of three servers was moved to a group of one. The sources
deleted their sound copies, and the file was lost.

**Cause.** Files were copied as they were, and the copy counted at once, for a move and in place of a server's own
store.

**Fix.** `borrow_store` checks every block of every table, and every live chunk against its hash, with the copy opened
read-only. It gets damaged or missing chunks from the other servers, or from the store that is being replaced. A move
refuses a copy with a chunk that nobody has. A returning server takes it, since the rest would otherwise stay short of a
copy for good. The check of a large store takes so long that more rounds of copying follow; the files that the lender
wrote during it are left to the first sweep.

**Cost.** Each copy is read once more. A move's sources answer `GetChunk` at the control address; those of the previous
release do not, so their damage stops the move.

**Test.** `test_a_move_does_not_turn_a_flipped_bit_that_could_be_mended_into_a_loss`;
`test_an_empty_disk_gets_a_mended_copy` in `test_store_copies.py`.
