# Scattered removals made no room

Bug: known20
Found by: the review of the known issues

**How it showed.** An eighth of a full server's files were removed, and writes still got `ENOSPC`.

**Cause.** The garbage that may stay was reckoned from the free bytes, reserve included, and was never less than a 32nd of the store.

**Fix.** It is at most half of what users may still fill, and so nothing on a full disk. With little room, packs count that are only a 512th dead.

**Cost.** A nearly full server copies much for little.

**Test.** `test_removing_files_makes_room_on_a_full_server`.
