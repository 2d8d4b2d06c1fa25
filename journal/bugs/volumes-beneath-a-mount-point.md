# New volumes were put beneath the mount point of a missing disk

Found by: reading the fix for moves to a server with a lost volume

**How it showed.** A server whose `data/volumes` was not mounted started, and took new volumes. They were hidden, and called lost, once the disk was mounted again.

**Cause.** Nothing told an unmounted disk from an empty one. The guard for moves went by there being a lost volume, which a server without volumes does not have.

**Fix.** The folder has a random id, and the data folder has a copy. Without the same id the server does not start, unless `volumes-are-lost` exists. The copy is not in the store, since a cluster replaces stores.

**Cost.** A member of a cluster that has lost only that disk now needs the operator's word. A missing folder is refused like an empty one, since ZFS removes its mount points.

**What is left.** The first start after an upgrade takes the folder as it finds it. If the disk was not mounted then, the next start with it is refused.

**Test.** `test_disks_that_did_not_mount.py`.
