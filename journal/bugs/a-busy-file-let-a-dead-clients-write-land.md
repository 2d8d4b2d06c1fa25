# A busy file let a dead client's write land on a later save

Bug: what remained of known2
Found by: the author of the fix for known2

**How it showed.** A colleague wrote a file without a pause. A far client was killed, with its exit keeper, while its own change was on its way. The colleague
then saved the file, and that change landed on top.

**Cause.** A change is refused if another has come since its sender was [last known to be alive](a-dead-clients-change-landed-on-a-later-save.md). On a busy
file that is always so, and the third try went without the date.

**Fix.** From the second try on, the batch asks for a turn. The sequencer defers it, and defers later changes of its files until it has come again with a new
date. It must keep others out for that round trip: any save that it let in might have followed the death. For such a batch only changes under its own blocks
count, so machines that fill their own parts of a file take no turns.

**Other ways.** A hold, as for guesses, lasts at most 350 ms and is refused just after another, so a slow link or a second call would still have gone without
the date.

**Cost.** Two machines that keep overwriting the same block go at the pace of the slower link. A client that is cut off in its turn keeps that file's other
writers waiting until its batch expires: two seconds and four round trips, once. The sequencer notes one more fact for each block that is written.

**What remains.** A batch that may take over 15 s to arrive gets no turn, and goes by its expiry alone. So does any batch at an older server.

**Test.** `test_a_change_of_a_busy_file_is_made_and_a_killed_clients_lands_on_no_later_save`, and the unit tests of `ChangeTurns`.
