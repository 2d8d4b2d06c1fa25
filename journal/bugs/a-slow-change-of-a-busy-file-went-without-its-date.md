# A slow change of a busy file went without its date

Bug: rest3
Found by: the author of the fix for [busy files](a-busy-file-let-a-dead-clients-write-land.md)

**How it showed.** Over a link of 5.8 s, a client truncated a file that a colleague kept writing, and was killed with its exit keeper. The colleague saved the file once more, and the truncation landed on that.

**Cause.** A batch that was good for over 15 s got no turn, so that a dead client could not stop the file for longer. After two refusals its client left out the date by which the sequencer tells a later save.

**Fix.** The date is never left out, and every such batch gets a turn. That is cut to 15 s. A batch that misses it gets twice the time since it first came, up to two minutes.

**Cost.** A batch that takes over two minutes to arrive waits until the file is quiet. So does one that is good for over 15 s, at a server from before this fix.

**What remains.** A server of 0.3.0 ignores the date, which only its upgrade can mend.

**Test.** `test_a_killed_clients_change_of_a_busy_file_lands_on_no_later_save_however_late_it_expires`, and `ABatchThatHasMissedAShortTurnGetsALongerOne`.
