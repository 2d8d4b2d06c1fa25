# A new volume silently opened a closed folder

Bug: rights21
Found by: a tester of rights

**How it showed.** `ahead volume create` over an empty folder dropped its owner, mode and lists for the defaults. What was put there later was open to
all.

**Cause.** The folder is removed, and the root is made from the options alone.

**Fix.** Without `--mode`, a folder that is closed to anybody or has a list is refused.

**Cost.** A script that relied on the default there must now give `--mode`.

**Test.** `test_a_volume_does_not_open_a_closed_folder_unasked`.
