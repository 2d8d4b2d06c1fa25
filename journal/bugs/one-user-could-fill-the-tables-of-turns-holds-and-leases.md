# One user could fill the tables of turns, holds and leases

Bug: none listed
Found by: a reading of every message that is new since 0.2.0

**How it showed.** It was only read from the code. A batch that waits for its turn keeps an entry for each of its files for up to 15 s, with no cap, and a user may have a million
streams. Holds and read leases each had one cap for all users, so one user at that cap left the others none, and they waited for the servers at every read.

**Cause.** None of the three tables knew who had filled it.

**Fix.** `server/sequencer/shared_room.h`: nobody gets more of a table than they leave free. A fixed share for each user would have been too small for a farm that runs under one account.
A batch that gets no turn fails as overtaken, as it did before there were turns. Writers' turns no longer count against the holds: they last only as long as a hold.

**Cost.** One user can lease 2 million folders, where it was 4 million. Each table costs one more look-up in a small map, which was not measured.

**Test.** `ChangeTurns.AUserWhoLinesUpWithoutEndIsRefusedAloneUntilHerTurnsAreOver`. Holds and leases count with the same class, and have no test at their caps.
