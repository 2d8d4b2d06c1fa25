# One user's hints made others' locks fail

Bug: guards3
Found by: a tester of bad input and excess

**How it showed.** After one batch of hints about 16,400 of a user's own files, a colleague who met a kept lock got `EAGAIN`, though no program held
it.

**Cause.** `LockTurns` had one cap for everybody, and a recall needed room there.

**Fix.** The cap is for each user, and a recall needs no room.

**Cost.** None.

**Test.** `AKeptLockIsRecalledWhateverAnotherUserHints`.
