# A volume below a half-restored one kept that restore from ever ending

Bug: tops1
Found by: a tester of the operator's tools

**How it showed.** A restore was interrupted, and the operator ran `restore --volume` or `volume create`. Every later `restore` failed with
"Level 2 not synchronized", and the share stayed closed.

**Cause.** The new volume pinned the folders above it. A restore ends by giving those their owners and modes, which a pinned folder gets
only by way of the mount.

**Fix.** No volume is made, or given its name again, below one that is half restored. Nobody but root could have reached it there.

**Cost.** One more question for each volume above a new one.

**Test.** `test_an_interrupted_restore_ends_though_a_volume_was_asked_for_meanwhile` in `test_restores.py`.
