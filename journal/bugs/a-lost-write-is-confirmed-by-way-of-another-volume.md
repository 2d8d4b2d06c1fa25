# A lost write was confirmed by way of another volume

Bug: historyb5
Found by: a tester of the fixes for histories

**How it showed.** A volume went back in time while a running client could not connect to it, and somebody else's change reached the
version that this client had cached. A job there that read the file and wrote to another volume was confirmed, and saved the
lost content.

**Cause.** Only a `Hello` carried the points that a client has seen. A check that one volume asks of another compared versions
alone.

**Fix.** A batch carries the client's points for each other volume that it guesses about, and they go with the check. A volume that
lacks them answers as if it were out of reach. The client then waits for its own link to that volume, whose `Welcome` stops it.
Holding the verdict in the client would come too late, since the batch has been applied.

**Cost.** An added field in `Batch`, of some 15 bytes for each other volume, which an older server ignores.

**Test.** `test_guesses_are_not_confirmed_by_way_of_another_volume_after_theirs_has_gone_back` in `test_cache_identity.py`.
