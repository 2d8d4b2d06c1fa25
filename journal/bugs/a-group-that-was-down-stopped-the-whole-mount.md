# A group that was down stopped work on other volumes of the mount

Bug: sclient7
Found by: a tester of the clients

**How it showed.** With group 2 down, three things hung on the mount in a volume of group 1, against P75: SQLite in WAL mode, if anybody
had a file of group 2 open; every write, once 64 MiB were unsaved for group 2; and every move between folders, once one waited there.

**Cause.** A lock on part of a mapped file refreshes every open file, and its release waits for every unsaved write. The budget of
unsaved writes was one for the mount. And Linux holds one mutex for the whole file system across a rename between folders.

**Fix.** Each volume may always have 8 MiB unsaved. While some servers do not answer, such a lock refreshes only the files of its own
volume, and those that its taker or the taker's ancestors have open.

**Still open.** The release of such a lock still waits for anybody's unsaved writes to the volume that is down. To pass them over could let
the next holder see an index before the data that it describes, which is worse than waiting. The rename mutex is the kernel's, and is held
until the daemon answers, so the only way to free it is to fail a rename that may yet be saved.

**Cost.** Unsaved writes can pass 64 MiB by 8 MiB for each volume. In an outage, the first such lock waits some seconds, and a file of another
volume that only unrelated processes have open is refreshed as any open file is, and not by the lock.

**Test.** `tests/system/volumes/test_mount_with_a_group_down.py`, where the two open cases are expected failures.
