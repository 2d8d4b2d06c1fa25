# An interrupted founding never ended

Bug: historyb6
Found by: a tester of the first fixes

**How it showed.** All five servers were killed while they founded a cluster, when only server 2 had finished. From then on it said
"too few servers have the disk that they had", and servers 3 to 5 "every server must be up to found the cluster".

**Cause.** Founders start their etcd members in turn, and waited for that of server 2. It was no founder any more, and waited for
a majority that had finished.

**Fix.** A server that has finished has had its turn.

**Cost.** None. If exactly half of an even number of servers had finished, they need the file `vouch`.

**Test.** `Admission.AFoundingGoesOnThoughAllWereKilledWhenOnlyOneHadFinished`.
