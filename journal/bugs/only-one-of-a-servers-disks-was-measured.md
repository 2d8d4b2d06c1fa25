# Only one of a server's disks was measured

Bug: packs2
Found by: a tester of the servers' disks

**How it showed.** With `data/volumes` on its own disk, a `dd` got `EIO`, and all three servers ended for good.

**Cause.** A cluster measured only `data`, and a single server only its log's folder.

**Fix.** Each volume measures every folder that it writes to, ten times a second where it was twice. Volumes on other disks go on taking writes.

**Cost.** A thread for each volume.

**Test.** `test_a_full_disk_of_volumes_gives_enospc`, `test_a_single_server_measures_the_disks_of_both_its_store_and_its_log`.
