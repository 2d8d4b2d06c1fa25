# What no server can know, and what other file systems do too

These leave the known issues by proof. **F** needs faults beyond a majority's, or an operator's false word. **K** is what NFS or a local disk does too, and POSIX allows. Each has a test that asserts what does happen.
A single server is its own majority, so its disk going back is always beyond the promise; [lost-histories](lost-histories.md) covers it wherever another group knows better.

| Id | | Proof | Test |
|---|---|---|---|
| B16, two devices | F | Servers 1 and 2 alone had the write, and both lose what they had synced. The three disks are then, byte for byte, ones that a run without the write could have left, and that run must be served. | `test_unseen_rollbacks_of_disks.py`: no disk has the bytes, the earlier file is served, `fsck` is clean |
| B16, `vouch` | F | Without the word the group waits for the server that has the write. The word says that the disk is its latest, and was false. | The same file: the earlier file is served |
| B16, the server that stays out | F | It follows from that false word: its etcd member has committed entries that the others have since replaced. Letting it vote would undo what was saved since. | The same test: it spoils nothing, and votes once it has an empty disk |
| B16, a snapshot of memory | F | One server forgets a synced write and a second dies, of three. To the two that run, it is exactly the failure of one server, which they must survive. | The same file |
| historyb7, a disk from before the other group | F | Group 1's only disk has lost synced writes, among them that the group exists. With that group down, all that is up is in the state of a share that never had it, which must be served. | `test_silent_groups.py`: the old copy is served, and set aside when the group is back |
| tops11, the same disk | F | The same, and the operator also gives the command a copy of the cluster's folder from before that group. With the current folder it refuses. | The same file: the older volume keeps its store |
| tops11 and historyb7, `vouch` | F | A false word lets an old copy be served. It gives out no number any more. | The same file, and `test_volume_tables_after_an_old_disk.py` |
| tops9, the volume above lost the `chmod` | F | A majority of that volume's disks lost a saved change, so the folder itself has its earlier mode. The volume below goes by the last saved mode for up to a second more, and then follows the folder. | `test_replicas_of_ancestor_directories.py` |
| B7 | F | A lease is a promise about time, and to a client that hears nothing, a slow clock looks like less time. To ask is the round trip that the lease saves. It takes a clock that is off by a tenth, where crystals are off by a ten-thousandth, or a false `clock_keeps_running = true`, or a hypervisor that hides itself. NFSv4's delegations rest on the same assumption. Real machines keep their leases. | `test_paused_machines.py`: the old file is read, and the new one once the lease has ended |
| B12 | K | The batch's guesses had all passed, so at that moment it was a write that a waiting client could have made. Bytes must be on disk before the commit that names them, as in ext4's ordered mode, so a crash between the two leaves them, without a name. A client that waits leaves the same bytes. | `test_cut_short_commits.py`, for a job and for a client that waits: they are on a disk, cannot be read, and are collected |
| serverb4 | K | NFS stamps a file by its own server's clock. With sources on one server and objects on another whose clock steps forward, `make` misses edits until both agree. Here that lasts 0.1 s, or while the two cannot talk. To do better, every write to a volume would have to ask the root volume, and fail while it is down. | `test_leases_and_order.py`: the edit is saved, by the old clock, and the next one is seen |

tcore4 is a limit. A single server cannot tell its latest disk from a device that was rolled back, since a mark of a clean stop would be rolled back with it. So its volumes wait, it says for whom, and nothing is lost: `test_a_single_server_that_starts_alone_...`.

The expected failure of B12 is gone without a successor, since the test beside it already asserted all of the above.

A second reading checked each proof and each rewritten test, and accepted them. Two rest on more than the table's letters. B7 needs no false word on a real machine, and so stays as a stated assumption about clocks.
tcore4 falls short of P75 to the letter, but a server that may have an old disk must catch up before it answers, and alone it cannot.

## Listed again

That NFS does the same is no longer taken as a proof, and no test may assert a wrong answer. So B16's snapshot of memory, B7 and serverb4 are known issues again, as are B8 and m15.
Each has a strict expected failure that asserts the right answer, beside a control for what does hold. For serverb4 a fix is left to try: to spread a forward step over time.
