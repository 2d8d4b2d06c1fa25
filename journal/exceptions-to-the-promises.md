# Exceptions that the documents once made

At `6784f15` the documents carved these out of the promises. None weakens a promise: each is a bug until it is fixed, or shown to be a refusal that they allow. They keep
their ids because `./dev history` names some findings after them. A bug's id in the last column leads to its entry in
[journal/bugs](bugs) or in the README's known issues.

| | Of | The exception | Source then | Now |
|---|---|---|---|---|
| B1 | P1, P10 | An outsider's `SIGKILL` of one process can end its whole job | README; system-calls | Fixed (k1, lead1) |
| B2 | P1, P10 | SQLite on local disk, in a job, once got "disk I/O error" after a cut link. Very likely `a413977` had fixed that | README; audit | Not seen since |
| B3 | P1 | Reads of `/proc` and `/sys`, loads from a shared mapping of a local file, a share folder's times, and a very large process's reads of open local files are not ordered with the job's changes | README; system-calls | Fixed (k2, k12, k13, k15, order6, order7). **Open** for what an outsider does to the job itself (order8), and for the machine's load and memory from `sysinfo` and one cache of libc's (order10) |
| B4 | P1 | One process guesses a fact after a local effect while a sibling changes that fact: an outsider can see the change before the effect | system-calls | Fixed (k14, order1) |
| B5 | P1, P10 | Order across volumes can break if two groups lose touch while a log append takes over 0.7 s | ordering | Fixed for guesses, exports and clones (o5), and for a backup of a live volume (serverb3) |
| B6 | P1 | A job ends with status 125, in place of an error at the call, if a local disk fails a reserved write, mapped stores cannot be saved, or a very large process's write is refused | README; system-calls; quotas | **Open** in these three cases (B6), though nothing is destroyed after such a write any more. Ordinary local errors reach their call (e11, f10, f22) |
| B7 | P1, P10 | A leased read can be stale if the client's clock runs slow or stands still | leases | Fixed for virtual machines, which take no leases unless told that their clock keeps running (lease1). **Open** for any other clock that runs over a tenth slow, and if that word is wrong (B7) |
| B8 | P1 | The mount can split some appends, and gives four stale answers (`getcwd`, an append's offset, the kernel's own refusals, a closed `flock`) | mount | Appends stay whole (m7, m8). `splice` and `sendfile` split none, since Linux refuses them a file in append mode. The closed `flock` is fixed (k23). **Open** for the other three answers (B8), for appends by a caller that the daemon cannot inspect (m15), and for what a reader is shown of some (tclient6) |
| B9 | P1 | Local files' change times, local folders' times, the size of an inherited file, pids after a rollback, and a few races of signals and FIFOs differ from a run that waited; changes to the share may overtake standard output and `$TMPDIR` | system-calls | An inherited file's size counts the job's own changes (k9, tclient3), a FIFO is not opened for a loser (k6), output and `$TMPDIR` are not overtaken (k8, output1), and signals do not merge (k7). **Open**: some local times (k10, files4, files7), outsiders' appends (files4), pids (chan4), an outsider at a FIFO (chan1), and rare cases of signals (chan2, chan4, chan6) |
| B10 | P3 | `/proc`, access times, watchers' open events, `/dev/pts` and taken ports show that a speculative process exists, and what it holds | system-calls | Watchers hear of no writer (k20). **Open** for the rest (k20, local2) |
| B11 | P3 | A killed job's `unwritten-NUMBER` folder may hold output of guesses that were never confirmed | system-calls | Fixed: there is no such folder any more (e8, f6) |
| B12 | P3 | A commit that a fault cuts short may leave bytes on a server's disk, of a batch that is then rolled back | audit | **Open**, and no fix is known. A test shows that those bytes have no name, and are swept |
| B13 | P5 | A bystander was twice rolled back while servers lost power and volumes moved; a batch that is late three times, or a silent lease holder, also rolls a process back | README; audit; system-calls; leases | Fixed for outages (o4, o12, and most of o10). **Open** for late batches, a failover after a look at a local folder that has just changed, and a look at the time of an unsaved edit with a silent holder, a rename or a clock that is set back (B13), or while colleagues read very many files (o10) |
| B14 | P9 | The cap can be passed by 1 MiB or by 20 ms of copying, and does not count encoded batches | system-calls | Page tables and what a job has closed now count (e19, r12). **Open** for all three (B14) |
| B15 | P10 | Once two of three servers have been down together, the group waits for all three, or for the operator | README; cluster | Still so, but a clean refusal that P6 and P10 allow, and one of the README's limits. Calls wait, then fail, and the client says what for. P11 and P12 need it: the silent server may be the only one that has a saved write. `test_a_rollback_that_nobody_can_see_loses_nothing` shows that case |
| B16 | P11, P12 | A rollback of a whole device is survived on one server at a time; a machine resumed from a snapshot of its memory, or a wrong `vouch`, may lose saved writes | cluster | **Open** (B16), as is a single server that goes back in time while other groups are down (historyb7, tops11). The mark that shows a rollback now rises with every volume's log (store3) |

Two have been added since, by fixes. They are bugs like the others.

| | Of | The exception | Source | Now |
|---|---|---|---|---|
| B17 | P46 | On the mount, a fatal signal does not end the wait of a rename, a truncation or the like that was on its way when an outage began | mount | Fixed (mountb1). **Open** for a process that is already exiting, or has stored to a mapping of a file that others have open (mountb6) |
| B18 | P75 | If group 1 is a single server, then after a start its volumes other than the root wait for every other group, or for the operator | README; volumes | **Open** (tcore4). It is the price of the fix for historyb7, which lost data |
