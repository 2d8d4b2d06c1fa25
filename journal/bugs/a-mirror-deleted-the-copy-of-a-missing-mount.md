# A mirror deleted the copy of a missing mount

Bug: A15
Found by: a review of the manual's limits

**How it showed.** A small file system inside a mirror's source was not mounted one night, and its mount point was gone, as an automounter leaves it. The mirror deleted its copy.
So it did if the mount point had been made anew, or held a stray file.

**Cause.** "Unmounted" was guessed from the two trees alone, and in these cases they look exactly as after a deletion.

**Fix.** Each run notes which mounts lie inside its source, in `~/.local/state/ahead/mirrors`. The next refuses to delete anything from the copy of one that is missing, unless `--max-delete` allows it.
The table of mounts is read after the counting, which has by then woken any automounter. A dry run notes nothing. An attribute on the copy would hold for every user and machine, but the copy is to equal its source.
A run with no such note has the older guesses alone.

**Cost.** One small file, if the source has mounts: the copies' paths, each ended by a zero byte. A file system that is taken away on purpose needs `--max-delete` once.

**Test.** `test_nor_does_one_whose_mount_point_has_changed_or_gone`.
