# A full cache disk failed look-ups and listings

Bug: x6
Found by: the review that listed the bugs

**How it showed.** With no room for the cache, the first open of a small file, even to append, and the listing of a
folder with a link gave `ENOSPC`.

**Cause.** Small content comes unasked with names. When it could not be stored, the whole fetch counted as failed.

**Fix.** A fetch says whether only content was lost, and that fails only those who wanted content.

**Cost.** None.

**Test.** `test_names_and_writes_go_on_while_the_caches_disk_is_full`.
