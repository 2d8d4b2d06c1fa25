# A script went on after a write to a full share, and destroyed a saved file

Bug: disk8
Found by: a tester of full, slow and failing disks

**How it showed.** The share had been refusing writes for a while. `echo "$(<results)" two >draft && mv draft results` ended with 0 on the
mount, and left `results` empty. Only `close` gave the error, which a shell ignores.

**Cause.** A write waited for its verdict only near a quota. The mount was never told that the servers' disks were full.

**Fix.** Every verdict, and the sequencer's answer to every ping, says whether they are. While they are, each write waits, and fails by
itself with `ENOSPC`.

**Other ways.** Folding that into the room that a verdict reports would miss overwrites, which need no quota but do need disk, and a client
that has changed nothing since the disks filled.

**Cost.** A round trip for each write while the share is full. The flag is a hint, which older programs ignore.

**What remains.** A write that has returned before the client hears that the disks are full is still refused only at `close`, `fsync` or an
unlock, as on NFS.

**Test.** `test_a_script_stops_at_an_echo_for_which_the_share_has_no_room`.
