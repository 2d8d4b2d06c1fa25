# inotify told the names in a closed folder of a shared host

Bug: s12
Found by: the review that listed the bugs

**How it showed.** Eve watched Alice's folder of mode 0700, and heard the name of each file that Alice made in it.

**Cause.** A watch needs the right to read, which only `default_permissions` makes the kernel check.

**Fix.** A folder must keep one node for all users, or `getcwd` would fail in it. So the look-up of a folder that is closed
to the caller is refused unless the caller's registers show a call that can keep no hold of it, such as `stat`. A watch on a
folder that may only be searched is refused too, but see [what is left](a-searchable-folder-can-be-watched.md).

**Cost.** `O_PATH` and `openat2` of a closed folder give `EACCES` on a shared host, and so does a `stat` of it through
io_uring or by a 32-bit program.

**Test.** `test_a_closed_folder_cannot_be_watched_by_any_way_round`, `test_inotify_tells_no_names_in_a_closed_folder`.
