# A job destroyed an original while its copy was only in memory

Bug: e1, e2, e8, e15, f2, f12
Found by: the review that listed the bugs

**How it showed.** `mv FILE $TMPDIR`, `cat FILE && rm FILE` and `tar --remove-files` lost files when the job was killed or a
disk or quota failed the copy: by way of a temporary file (e1), from `$TMPDIR` or a declared folder (e2), with only an
unannounced copy in the cache (e8), in spite of an `fsync` (e15), with the archive on the share (f2), and in a second volume
(f12).

**Cause.** Removals were allowed to overtake standard output and the job's own folders. Two mechanisms made up for that: a
copy of the output in the cache, and putting files back afterwards. Each had cases that it missed, and neither covered local
originals.

**Fix.** One rule, in `effect_before()`: a change that may destroy something is not sent until all the output that it follows
from has been released, and a batch is released only when what it wrote through the mount is saved. The supervisor writes and
saves gathered output before each local change. A direct write to an inherited file of the share is synced. The only
exemption is exact: a file that was created after the output cannot be in it. The copy in the cache and the putting back are
deleted, and with them the folder `unwritten-NUMBER`, which could hold unconfirmed guesses.

**Cost.** A turn, that is a round trip, whenever a destructive change follows held output. A compiler that replaces its
object file is such a case, so a rebuild finishes at most one file a round trip in each job slot. With eight slots, 60 ms and
small files, on a busy machine, that took 1.9 times as long as on local disk, against 1.2 to 1.6 before. A build into an
empty folder is as before.

**Test.** `tests/system/rollback/test_originals_and_copies.py`, above all `test_every_byte_is_somewhere_whenever_a_move_is_killed`; in
`test_lost_writes.py`, `test_an_archive_on_the_share_is_whole_or_its_files_are_still_there` and
`test_a_folder_whose_archive_is_lost_stays_in_any_volume`.
