# A disk from before a new founding led with its old store

Bug: a1
Found by: the review that listed the bugs

**How it showed.** After "Most disks are lost for good", a disk that had been repaired came back, applied the new log on top
of its old store, and voted. Once it led, files that had been saved since were gone.

**Cause.** Only a position tied a store to a log, and positions are used again. Its etcd member, and the epoch and head that
it reported, were taken for the new founding's too.

**Fix.** A founding has a random id. It is in etcd with the point that each log began at, in `memory`, in every report, and
in the first entry of every term. Reports of another founding are ignored. A server goes over only to a majority that works
without it, and then distrusts its disk. Nothing is read from a store or added to it until it is known to be the one that
the log began with, or to have an entry from that log; any other is set aside, not deleted.

**Cost.** A new key in etcd, and new members in `memory` and in reports, all only for clusters that are founded at version 8
or later. A server reads etcd once before it serves from its store. A store that is set aside takes room until the operator
deletes it. Servers that hear another founding and no working majority wait.

**Test.** `test_bootstrap_after_lost_disks.py`: the tests with "before a new founding" in their names.
