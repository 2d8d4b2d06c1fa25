# A lost write is confirmed by way of another volume

Bug: historyb5 (open)

**How it shows.** A volume goes back in time while a running client cannot connect to it, and somebody else's change reaches the
version that this client has cached. A job there that reads the file and writes to another volume is confirmed, and saves the
lost content. It lasts until the client connects to the first volume, which stops the client.

**Cause.** Only a `Hello` carries the points that a client has seen. A check that one volume asks of another compares versions
alone.

**Fix.** None yet. Holding the verdict in the client would come too late, since the batch has been applied. Holding batches
while a link is down would stop work below the folders of a volume that is merely down. The batch should carry the client's
points for each other volume that it guesses about, and a volume that lacks them should answer as if it were out of reach.
That changes `Crossing`.

**Cost.** None.

**Test.** `test_guesses_are_not_confirmed_by_way_of_another_volume_after_theirs_has_gone_back` in `test_cache_identity.py`,
which is expected to fail.
