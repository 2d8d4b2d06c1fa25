# An emptied server waited for peers that had been removed

Bug: c5, p5
Found by: the review that listed the bugs

**How it showed.** Once both peers in its `server.toml` had been replaced, a server with an empty disk never rejoined.

**Cause.** It learnt the membership only from the answers to its own polls.

**Fix.** A poll carries the membership to a server whose last report showed an older one.

**Cost.** `AskReport` has a new member, which older programs ignore.

**Test.** `test_an_empty_disk_rejoins_after_its_first_peers_have_been_replaced`, and its like in
`test_regressions_from_recorded_histories.py`.
