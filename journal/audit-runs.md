# Runs of the promise checks

Every run of `./dev audit` and `./dev history`, the failed ones too, with the bugs that they found and those that were planted.
[docs/internals/audit.md](../docs/internals/audit.md) says how the checks work.

**Random faults find little.** This audit ran through 1,417 of them with no finding on `6784f15`, in which reading the code then
found 215 bugs, some of which lose saved writes or give stale data. So a run below that lost nothing says only that.

## Results by promise

| Run of `./dev history` | Source | Minutes | Operations | Faults | Wrong guesses | Findings |
|---|---|--:|--:|--:|--:|--:|
| `--seed 21` | `6784f15` | 12 | 135,026 | 669 | 20,346 | 77 |
| `--harsh --seed 22`, before it had the trial *leased* | `6784f15` | 5 | 53,730 | 250 | 8,015 | 45 |
| Four narrowed runs of the harsh trials and faults | `6784f15` | 6.5 | 125,091 | 231 | 12,269 | 83 |
| `--seed 21`, by a saved copy of the recorder | `41fcc8c1` | 12 | 75,068 | 478 | 14,473 | 33 |
| `--harsh --seed 24` | `41fcc8c1` | 12 | 98,735 | 514 | 17,140 | 2 |
| `--seed 25`, by the saved copy; it broke off before its 8 minutes | `f62d3e4d` | 6.9 | 76,332 | 382 | 12,694 | 39 |
| `--seed 26 --trials litmus` | `f62d3e4d` | 4 | 35,392 | 238 | 5,961 | 0 |
| The same, as a control | `6784f15` | 4 | 42,753 | 264 | 5,075 | 0 |
| `--seed 21`, by the saved copy | `1ac037c2` | 12 | 132,078 | 655 | 20,329 | 1 |
| `--harsh --seed 31` | `1ac037c2` | 12 | 172,112 | 693 | 23,204 | 2 |
| `--seed 32`, by the saved copy | `1ac037c2` | 12 | 130,791 | 675 | 21,180 | 1 |
| `--seed 21`, by the saved copy | `27fa07a0` | 12 | 107,661 | 555 | 16,112 | 2 |
| `--harsh --seed 41` | `ea7190d0` | 12 | 104,064 | 554 | 16,739 | 8 |
| `--seed 21`, by the saved copy; it broke off before its 12 minutes | `e659ca23` | 3.4 | 10,753 | 97 | 1,497 | 1 |
| `--harsh --seed 51` | `e659ca23` | 12 | 67,617 | 424 | 11,178 | 0 |
| `--seed 21` again, by the saved copy, and shorter | `e659ca23` | 8 | 70,182 | 409 | 11,011 | 0 |
| `--seed 21`, by the saved copy | `87ad6c96` | 12 | 97,907 | 592 | 15,225 | 0 |
| `--seed 21`, by the saved copy | `6c077ac7` | 12 | 92,173 | 577 | 13,673 | 0 |
| `--harsh --seed 61` | `6c077ac7` | 12 | 134,442 | 643 | 20,232 | 1 |
| `--harsh --seed 71` | `fc0444e0` | 12 | 117,854 | 572 | 16,190 | 0 |
| `--seed 21`, by the saved copy | `5691e7b7` | 12 | 115,829 | 640 | 15,268 | 1 |
| `--harsh --seed 61` | `5691e7b7` | 12 | 142,753 | 650 | 18,065 | 0 |
| `--seed 21`, by the saved copy | `842d6431` | 12 | 117,905 | 644 | 18,286 | 0 |
| `--seed 21`, by the saved copy | `71b2b262` | 12 | 74,939 | 499 | 13,463 | 0 |
| `--harsh --seed 101` | `71b2b262` | 12 | 94,467 | 505 | 17,509 | 3 |
| `--seed 21`, by the saved copy | `997f6e61` | 30 | 203,161 | 1,238 | 32,880 | 0 |
| `--harsh --seed 101` | `997f6e61` | 12 | 86,657 | 472 | 15,554 | 0 |
| `--harsh --seed 111` | `997f6e61` | 12 | 120,453 | 588 | 17,892 | 1 |
| `--seed 121`, by the saved copy | `c09b970a` | 10 | 78,096 | 487 | 12,014 | 0 |
| `--harsh --seed 201`: see [below](#the-checks-before-030) | `f8cade24` | 8 | 37,920 | 301 | 6,772 | 4 |
| `--seed 203 --trials spool ended --faults`, their first form | `f8cade24` | 1.2 | 2,034 | 25 | 0 | 6 |
| `--seed 205 --trials spool ended overtaken --faults` | `f8cade24` | 1.5 | 2,166 | 30 | 0 | 0 |
| `--harsh --seed 211`, with those trials | `443746bc` | 5 | 38,353 | 258 | 6,926 | 0 |
| `--harsh --seed 212` | `c8972aff` | 8 | 65,054 | 465 | 11,089 | 1 |
| `--harsh --seed 202` | `476e61ec` | 10 | 116,506 | 697 | 17,002 | 3 |
| `--harsh --seed 231` | `6c694e84` | 6 | 94,117 | 487 | | 2 |
| `--harsh --seed 301`: see [below](#the-checks-of-format-10) | `6577d3b2` | 4 | 31,616 | 194 | 7,867 | 0 |
| `--seed 302`, a rolling upgrade; stopped unchecked | `6577d3b2` | | | | | |
| `--harsh --seed 303`, without leases | `962a1e98` | 4 | 36,490 | 183 | 9,524 | 0 |
| `--seed 304`, a rolling upgrade, in eight lanes | `962a1e98` | 2.5 | 17,261 | 115 | 3,968 | 0 |
| `--harsh --seed 306` | `e54ac4c9` | 4 | 25,382 | 166 | 6,613 | 1 |
| `--seed 307 --trials kept` | `e54ac4c9` | 2 | 56 | 55 | 79 | 0 |
| `--seed 394 --trials kept --faults` | `e54ac4c9` | 0.6 | 70 | 0 | 14 | 0 |
| `--harsh --seed 331` | `367e2120` | 5 | 89,891 | 363 | 16,215 | 0 |
| `--harsh --seed 401`: see [below](#the-checks-of-format-11) | `643fae43` | 6 | 111,588 | 464 | 14,597 | 0 |
| `--seed 402 --upgrade-from`, the programs of `ca719e0c` | `643fae43` and two fixes | 5 | 70,169 | 336 | 10,381 | 5 |
| `--seed 404 --trials quota --faults removal_broken_off` | The same | 1 | 1,302 | 5 | 756 | 0 |
| That with seed 405, and `removed-server-joins-again` planted | The same | 0.5 | 781 | 1 | 491 | 1 |
| `--harsh --seed 403` | `9c4f50e6` | 6 | 129,202 | 470 | 16,037 | 0 |
| `--seed 406 --trials copied --upgrade-from`, which ended with four servers upgraded | `9c4f50e6` | 0.5 | 9,393 | 41 | 1,573 | 0 |
| `--harsh --seed 431`: see [below](#the-last-checks-of-030) | `ec149592` | 4 | 83,152 | 320 | 9,730 | 1 |
| `--harsh --seed 440` | `f02b19db` | 4 | 56,206 | 277 | 7,727 | 0 |
| `--seed 441 --trials outlived renamed watched --faults`, their first form | `f02b19db` | 1 | 5,109 | 12 | 702 | 4 |
| `--seed 442 --trials bystander --faults wrong_clock`, with restamps logged | `f02b19db` | 3 | 35,653 | 17 | 2,352 | 0 |
| `--harsh --seed 448 --upgrade-from`, the programs of `ca719e0c` | `f02b19db` | 3 | 21,307 | 143 | 2,861 | 0 |
| `--harsh --seed 460`: see [below](#the-final-runs) | `8a2f499f` | 30 | 501,080 | 1,879 | | 1 |
| `--harsh --seed 1301`: see [below](#the-checks-of-format-13) | `e047b8e4` | 9 | 44,620 | 329 | 8,028 | 6 |
| `--seed 1305 --trials watched bystander`; stopped unchecked, as was its control on `989d9ddd` | `e047b8e4` | 2.5 | | 37 | | |
| `--seed 1304 --upgrade-from`, the programs of `989d9ddd` | `e047b8e4` | 4 | 20,625 | 160 | 4,347 | 2 |
| `--harsh --seed 1501`; stopped unchecked, since its programs were out of date | `3c77ef06` | 1 | | | | |
| `--harsh --seed 1502`: see [below](#the-checks-with-sleeping-volumes) | `96c626dc` | 3.5 | 90,417 | 327 | 11,835 | 3 |
| `--seed 1504 --trials watched`, by a changed copy of the recorder | `96c626dc` | 1.3 | 727 | 113 | 97 | 1 |
| `--harsh --seed 1506` | `eee04f97` | 3 | 75,960 | 289 | 9,627 | 1 |

All ran on one machine that was busy with other work. Every closing but seed 25's passed: `fsck` was content, and each restore equalled its share.
A bug's id leads to its entry in `journal/bugs` or in the README's known issues. Each finding was matched to its bug by its symptom.

| Promises | Finding at `6784f15` | Seed 21 | Harsh runs | Bug |
|---|---|--:|--:|---|
| P2, P12, P99 | An append with `O_SYNC` had returned, and was lost when its daemon was stopped | | 1 | m1 |
| P1, P38, P99 | Such an append had returned, and a colleague did not see it yet | | 41 | m1 |
| P1, P42, P100 | A killed holder's append landed after the next holder had counted the file | | 5 | m3 or m10 |
| P1, P38, P39 | A leased read was stale after its client's clock had stood still | | 6 | B7 |
| P1, P20, P21 | A job read content that a local log never had; each counts twice | 6 | 4 | p4 |
| P1, P20, P21 | A job made a folder on the share and then took the size of a local log. An outsider appended to that log and then listed the share. Each missed the other, while a group's log was stalled | 1 | | checker2: the cause is unknown, and it resembles o1 and o2 |
| P1, P89, P91 | Two jobs were refused a folder after their user had rejoined its group, each around a long pause of a daemon | 43 | | p2 |
| P1 | A file was said not to exist while a folder above it was being closed | 19 | 7 | p1 |
| P1, P10 | The kill of one process ended its job | 1 | 1 | k1 |
| P5, P10, P16 | On a shared host held output could not be copied aside, so a bystander was rolled back, or a job with a mapping was ended | 6 | 62 | p3 |
| P5 | A bystander was rolled back after two outages in a row | 1 | 1 | o4 |

Earlier runs on the same source, of 65 minutes in all, also broke P3 (B12), P11 and P56 (p5), P20 (B4) and P74 (p6). No run broke
another promise that [the list](../docs/promises.md) marks with **H:**. Failed and corrupt reads of a store found nothing, though u1 to u4 were there:
those very likely need larger stores, or a lone server.

**After the fixes, both runs still fail.** They ran side by side, with a load of up to 200 on 32 cores, so seed 21 did about half as much as
before. An earlier start of both, on `a0b303b2`, was stopped unchecked after half a minute, to take in ten more commits.

| Promises | Finding at `41fcc8c1` | Seed 21 | Harsh, seed 24 | Bug |
|---|---|--:|--:|---|
| P1, P20, P21 | A job set an attribute on the share and then looked at local disk. An outsider changed that disk and then asked for the attribute. Each missed the other | 2 | 2 | checker3, which is new, is in `6784f15` too, and has been fixed since |
| P1, P89, P91; some also P80 or P95 | Two jobs were refused a folder after their user had rejoined its group, each while its link was cut | 30 | | p2 |
| P1, P10 | The kill of one process ended its job: one of 35 kills | 1 | | k1 |

Neither run broke another promise that is marked with **H:**. In particular no saved write was lost, no undone value was seen or reached a
server's disk, no bystander was rolled back, and nothing hung. Of the earlier findings, m1, m3, m10, p1, p3, p4, o4, B7 and checker2 did not recur.

**At `f62d3e4d`, seed 25 fails, and found a bug that one of the fixes brought.** Its closing never finished, so it has no last
`fsck` or restore, and does not show that every saved write lasted. The operations that it did record had no wrong answer.

| Promises | Finding at `f62d3e4d` | Seed 25 | Bug |
|---|---|--:|---|
| P58 | `ahead cluster add --group 2` failed with "group 1 has a server 5 too", half way through the replacement of server 4 | 1 | checker4, which is new, and has been fixed since |
| P58 | After a restart, group 2 stayed down. It waited for server 11, which the failed command had added without writing its folder | 1 | follows from checker4 |
| P36 | The recorder kept starting the removed server 4, which rightly stopped. The record is also incomplete | 35, and 1 | follow from checker4 |
| P5 | A bystander was rolled back during moves and a rolling restart, since its own file was "being watched without a pause" | 1 | B13, a late batch, by its message |

checker4 needs no fault. A machine leaves group 1 and joins group 2 at the same address, which the removed server's `server.toml` still names.
`Survey::refresh()` takes the newest membership from whoever answers, so group 2's passes for group 1's. At `6784f15` `cluster status` already
shows that. Since `ce8d878a`, `cluster remove` also writes those numbers into the table of volumes as group 1's, and later changes to group 2 fail.

The litmus run was aimed at checker3, and held. That says little, since its control, which has the bug, held too. The evidence for that fix is its test.

**At `1ac037c2`, all three runs fail.** None found a wrong answer, a lost write, a leak or a hang.

| Promises | Finding at `1ac037c2` | Seed 21 | Harsh, seed 31 | Bug |
|---|---|--:|--:|---|
| P5 | A bystander was rolled back during a move, a pause and a partition, since its own file was "being watched without a pause" | 1 | | B13, a late batch, by its message |
| P10, P16, P44 | A job waited for a database in WAL mode whose writer, on another machine, was paused. It was ended, since "its locks were lost" | | 1 | check2a, which is new: the fix for m24 brought it |
| P10, P16, P44 | A plain program waited likewise for a writer whose daemon was killed, and died of `SIGBUS` | | 1 | Very likely check2a; the signal has not been reproduced |

Seed 32's one finding, under P16, is that a trial *bystander* "could not be played: Bad file descriptor", so that trial went unchecked. The error
arose in the recorder's own process, 80 ms after a daemon began to stop. By reading, it told a job to start while another thread closed that dead job's input. It now takes a lock for both.

**With read leases on,** 1,175 tests of jobs and the mount ran once at `1ac037c2`, and 56 failed. None showed a wrong answer or lost data.

| Failures | Why |
|--:|---|
| 43 | The test cuts a link to hold a job back, and a lease let the job go on. They do as expected now that such a cut [outlasts the lease](../docs/internals/testing.md#with-and-without-read-leases) |
| 10 | The test needs a guess while its link is up, or a look that reaches the servers. They now say `leases=False` |
| 2 | A needless rollback, against P5: check2c |
| 1 | A core file holds the table of leases: check2b |

**At `27fa07a0` and `ea7190d0`, both runs fail.** Neither found a lost write, a stale read, a leak or a hang, but a user was refused what the modes allow.

| Promises | Finding | Seed 21, at `27fa07a0` | Harsh, seed 41, at `ea7190d0` | Bug |
|---|---|--:|--:|---|
| P1, P10 | The kill of one process ended its job: two of 24 kills | 2 | | k1 |
| P1, P10, P16, P100 | A shared host first used two volumes while their group was paused, and the group then found its look-ups of users expired. Until that daemon was restarted, two calls got `EACCES` and three jobs were ended | | 5 | tcore8, which is new |
| P10, P16, P44 | Programs waited for a database in WAL mode while the daemon of another of its users was stopped. Two jobs were ended, and a plain program died of `SIGBUS` | | 3 | check2a, by its symptoms |

A further load, which is not in this tree, handed trees that span three volumes from client to client, and compared every result with the same calls on
local disk. It also read snapshots and clones, and counted under locks. It ran for 24 minutes at those two commits, on groups of one, three and five servers,
through 539 faults and 262 moves, and found no wrong answer or lost write. Faults that *last* found more: a clock that is set back (tcore1), and
a disk that stays hung (tcore5 to tcore7). The recorder ends each fault within seconds, and cannot see those.

**At `e659ca23`, seed 21 fails, and the harsh run holds.** No run found a wrong answer, a lost write or a leak.

| Promises | Finding at `e659ca23` | Seed 21 | Harsh, seed 51 | Bug |
|---|---|--:|--:|---|
| P58 | For 150 s after group 1 had been paused, `cluster status` never called both groups healthy. At last it said that no server of group 1 answered. The recorder then ended its load | 1 | | Very likely an overloaded machine, which is not proved; it has no test |

The machine's load was about 300 on 32 cores. For those three minutes, steps that take milliseconds took up to 4.8 s: in group 1, in group 2, which had not
been paused, and in the harsh run's separate cluster. `cluster status` waits 2 s for an answer. Group 1 went on confirming batches, and both clusters
sped up again at about the same time. The closing passed. The second run of seed 21, on a quieter machine, paused a group three times and held. It does not cancel the first.

**The recorder missed a crash.** The kernel's log showed faults in `ahead-runtime` during these runs and other work. A process that was rolled back in the middle
of `execve` crashed as it became a relay, so outsiders no longer reached it by its first pid, against P26. That is check3a, which is in `6784f15` too, and has been fixed since.

**At `87ad6c96`, seed 21 holds for its full 12 minutes.** It ran once, at a load of about 50 to 90, and paused a group four times. The kernel's log
showed no crash meanwhile. The harsh trials were not run again.

**At `6c077ac7` the harsh run fails, and at `5691e7b7` seed 21 does.** None of those five runs found a wrong answer, a lost write or a leak.

| Promises | Finding | Run | Bug |
|---|---|---|---|
| P5 | A bystander was rolled back after a step of a server's clock and a stall of 33 s | Harsh, seed 61, at `6c077ac7` | B13, which is open |
| P15 | The first process of a job that was ended as it started ran on, and hung | Seed 21, at `5691e7b7` | ccheck2, which has been fixed since |

A further checker, which is not in this tree, raced renames, links, attributes, locks and modes, and searched for one order that POSIX allows. In about 330,000 operations at
`6c077ac7` and just after, it found wrong answers that the recorder cannot see: score1 to score7, against P1, P15, P16, P53 and P89. All have been fixed since. Its search
gave up on 19 trials. A separate check of P7 found lead9, which is fixed too.

**At `71b2b262` the harsh run fails, and at `997f6e61` one of two does.** None of those runs lost a saved write.

| Promises | Finding | Run | Bug |
|---|---|---|---|
| P1, P20, P21 | A job read a local log as it never was: a sibling's held append stood in the place of an outsider's | Harsh, seed 101, at `71b2b262` | ucore2 by its timing, which has been fixed since |
| P5 | A bystander was rolled back when its user's groups changed | The same | ucore3 by its timing, which has been fixed in part |
| P36, P64 | After corrupt reads, a server ended by itself when a volume moved away | Harsh, seed 111, at `997f6e61` | wcheck1 by reading, which has been fixed since |

At `997f6e61`, half an hour each of two more checks found nothing. `./dev audit --groups 2` made 22,190 operations under 1,520 faults, and
`./dev audit differential` 279 comparisons of 130,755 operations under 476. Seed 81 had held for ten minutes at `dd6cb7b7`, through 511 faults.
Those who read the code and aimed at it meanwhile found some fifty more bugs, which these runs did not. So more remain.

## The checks before 0.3.0

Somebody who wrote none of the code compared the list of promises with 0.2.0's. All 114 were there, word for word. P124 to P141 were added from the documents.
The machine's load was between 75 and 650, on 32 cores.

| Promises | Finding | Run | Cause |
|---|---|---|---|
| P15 | Two jobs never closed their output, after their daemon had stopped just as they began | Seed 201 | New in this release, and fixed. The supervisor waited for the word to begin on a socket whose other end it held too |
| P10, P16 | Two jobs gave up on a volume after seconds, while it moved and a server was being replaced | Seed 201 | In 0.2.0 too, and fixed. The client took its own refusal of the removed server for that server's refusal of it. Every other server had last said that the volume was elsewhere, so it thought itself shut out |
| P16, P124 | An outsider who was waiting at a job's `$TMPDIR` got `EIO` when the daemon was stopped | Seed 212 | New in this release, and fixed. They get `ENOTCONN`, as later callers do |
| P124 | Three outsiders found no file in a job's `$TMPDIR` | Seed 202 | The recorder's fault. Each job had died with its daemon before it began, so there was no file. That is now excused only if the job never said that it had made it. The record then holds |
| P36 | A server aborted in RocksDB: `data_block_hash_index.cc:79: Assertion 'num_buckets_ > 0' failed` | Seed 231 | **Open**, and not traced. The run had corrupt reads, so a block that was parsed without its checksum is the first suspect |
| P5 | A bystander was rolled back, during moves, a cut link, a paused daemon and a wrong clock | Seed 231 | **Open**, and not traced. The checker files it under B13 |
| P127 | A write on the mount landed on a colleague's later save, after its daemon had been killed | Seed 203 | In 0.2.0 too, and **open** (spool1). A batch is good until it expires, and only a living daemon keeps its caller that long. The trial now lets three seconds pass before such a save, and a test of its own shows the bug |

We first took the last for a regression, since its test passed twice on 0.2.0. But the lab's link does not always deliver what a dead client has left in it, and a third try failed there too.

**New trials.** Each planted bug is in `tests/audit/plant.py`. These runs had no faults but the trial's own.

| Trial | Planted | Minutes | Findings |
|---|---|--:|--:|
| `overtaken` | `$TMPDIR` is opened without waiting for the job's changes | 1 | 5 |
| `overtaken` | The redo log holds no changes | 1 | 3 |
| `ended` | A killed job does not wait for its batches to expire | 1.5 | 4 |
| `spool` | The last write that was saved is sent again | 1.5 | 6 |
| `spool` | Nothing is set aside | 1.5 | 5 |
| `spool` | Writes are sent though the file has changed | 1.5 | 19 |
| `handover` | Locks are dropped as they are taken over | 0.5 | 16 |
| `lists` | A list is not replaced by one of the same length | 1 | 50 |

`overtaken` cuts only the link's way down, so the window between a saved change and its verdict lasts as long as it likes. It still missed both its bugs at first, in 20 and 19 trials. Its job printed after each change to the share,
and the next one waits for that line, by when the write to `$TMPDIR` has been made too. The job now prints every tenth step.
An outsider of a `$TMPDIR` is excused only `ENOTCONN`, `ECONNABORTED` and `ELOOP`, in a call during which the job's daemon was down.

**`simulate-job`,** at `443746bc`, ran seeds 42,000,001 to at least 42,066,302 before it was stopped. Only that last one failed, and it does so again: the job ends, and the search for an order uses up its 20 s.
The search puts a walk to the folder `e` after a sibling's rename of it, and then cannot explain an `unlink` there. The walk had begun earlier, which by reading explains that. No whole order has been found.

No trial covers the waits after a start or a new founding, backups on several disks, the RPM, or the spool after a power cut. Only system tests do, and the last only with a renamed spool.

## The checks of format 10

Somebody who wrote none of the code compared the list of promises with that of `ca719e0c`. None was reworded or dropped. P142 to P148 were added from the documents.
Each run had four cores, at a load of up to 430, so each met only a few faults of servers.

**Seed 306 broke P47, and that is open.** A daemon got `SIGTERM` six seconds after its start and just after a cut of its link, and had not ended 30 s later. Its engine had stopped, and its mount went on answering `EIO`.
So `~Mount` had probably not reached its workers, and waited for the daemon's own calls on the mount, the watchers' thread or the refresher. It did not recur in 236 stops under plain writers, half of them after a cut.

**The rolling upgrade** began with six servers of `ca719e0c`, and replaced them one by one under load and moves. Two clients stayed old. Seed 302 shared its cores with seed 390, and both starved: `cluster status` got no answer in time from either group.
By hand, clients of `ca719e0c` and `a00d642e` and a new one edited the same sparse files before and after their server's upgrade. Contents, quotas, `fsck` and restores were right, though an old client's `du` counts holes.
Old clients also met kept locks rightly, and changed a folder of which a new job was warned. The tests that need `AHEAD_EARLIER_BIN` passed.

**Two faults of the recorder.** It ignored `AHEAD_LEASES=off`. And `kept` [never kept a lock](plain-mount-floor.md#the-recorders-trial). With `kept-lock-given-back-empty` planted, seed 390 was stopped unchecked, 391 and 392 missed it,
and 393, with the mended trial, had 5 findings in 5 trials. Seed 394 is its control.

**An `ahead export` that once sat for 160 s** in a closing very likely came from mixed programs. Its tree was rebased during that run, across the change that made a cached inode 8 bytes larger under the same local version.
The `ahead-admin` from before that rebase spins in silence against a later daemon. That of `ca719e0c` is refused with a message.

**The storm** of 300 readers and 5,000 others missed its bounds on time in all four runs on this busy machine, with 3,772 (with leases), 4,433, 3,288 and 415 others late. So did `ca719e0c` in both of its runs, once with 598 late and once by the readers' spread.
The last run of each counted the processes that were rolled back: 301, which is right. It needs a quiet machine. The six other black-box checks held without leases. Two of them, which force guesses, had first been run with leases by mistake, and failed.

**No trial covers** watchers, sparse files, 32-bit inode numbers, a new file's late times, huge mappings, `$TMPDIR` after `sudo`, the login shell, or a shell's lost lock.
The bugs that `copied` caught were planted by hand, and are not in `tests/audit/plant.py`.

## The checks of format 11

Somebody who wrote none of the code compared the list of promises with that of `b1702f67`. None was reworded or dropped. P270 to P275 were added from the documents.
Reading found three bugs, which are fixed: [a lost handshake cost 20 s](crowds.md), and [a half-removed server with an empty disk joined again, and etcd's announcement of a panic was not kept back](removed-members.md).

**Seed 402's five findings were the recorder's own.** It gave `--relay-output` to a client of `ca719e0c`, which has no such option. Seed 406 is the control for its mending.
All six servers were upgraded under load, moves and faults, the version rose from 9 to 11, and two clients stayed old. So new clients met old followers, and old clients new ones.
By hand, a client was started 29 times while its volume moved back and forth. Each first read was right, and took at most 2.2 s with its write.

**The seven black-box checks** all held on `9c4f50e6` without leases, as they are meant to be run. Every other run fell short:

| Programs | Leases | Load | Fell short |
|---|---|--:|---|
| `643fae43` and two fixes, all seven | On, by mistake | 220 | Running ahead took 6.2 round trips; the leak's staging write took over 0.4 s; the storm had 3,765 others late |
| `c422253d`, those three | On, by mistake | 530 | A leased read needed no round trip; that write again; 3,930 late |
| `b1702f67`, those three | On, by mistake | 360 | A leased read needed no round trip; 1,392 late |
| `9c4f50e6`, the storm | Off | 890 | 4,262 late, and 53 processes rolled back |
| `b1702f67`, the storm | Off | 920 | 2,726 late, and 90 rolled back |

The storm counts as late whatever the machine has not run in time. The newer programs had more late in both pairs, which at such loads neither shows nor rules out that they are slower.

**No trial covers** mirrors, read-only mounts, the renaming or deleting of volumes, a real NFS client, a crowd, a lost handshake, or a process that outlives its `ahead run`.

## The last checks of 0.3.0

Somebody who wrote none of the code compared the list of promises with those of `a00d642e`, `ca719e0c` and `b1702f67`. None was reworded or dropped. P291 to P295 were added from the documents.

### Seed 431's bystander

It is the listed case of B13 in which [the clock is set back](bugs/a-delayed-edit-after-a-step-of-the-clock-was-rolled-back.md). That is inferred, since the record does not hold the times that the client gave.

| Seconds | Trial 367 |
|--:|---|
| -5.1 | The root sequencer's clock jumps 2 s ahead |
| -0.05 | The bystander appends to its log, which so gets a time of +1.95 |
| 0 | The clock jumps back, as that server's log shows. The record ends the fault 1.5 s later, after a check of health, which first misled us |
| 0.4, 0.9 | It appends twice more. The job prints after each step over 80 ms, and is by now 1.9 s ahead of its verdicts |
| 1.1 | It calls `stat` on the log |
| 2.3, 2.8 | The two appends are judged. The file's time no longer lies in the future, so the sequencer does not let it go back, as the client expects after its next ping |
| 3.0 | That `stat` fails |

The cuts of the link came 19 s later, and the volume neither moved nor changed its sequencer. The known issue said that the delay had to exceed the step. It is the delay and the gap between the two edits together, and it now says so.
In seed 442 a sequencer that logged its reasons took that branch at delays of 1.4 to 1.9 s too, though for no bystander's file that was then looked at.

### Rehearsals, at `f02b19db`

The machine's load was 40 to 280, and these runs shared twelve of its cores with the test suite.

| Run | Size | Result |
|---|---|---|
| `./dev history --harsh`, seed 440 | 4 minutes | Held |
| `./dev audit --groups 2`, seed 440 | 4 minutes, 3,743 operations | **One bystander was rolled back:** rejoin1, below |
| Differential tests with leases, seed 440; without, seed 441 | 22 and 20 comparisons, 95 and 104 faults | Agreed |
| Seeds from 440,000,000 | 4,000 of `job`, 800 of `servers` with leases and without, 120 of `packs`, 600 of each other | Passed |
| The seven black-box checks, without leases | | Held |
| Every flow at `--chaos 10` | 29 | 28 were right. **`gradle` had not ended after 300 s.** Run again with 900 s, it took 172 s and was right; local disk took 43 s. `sqlite` took 258 s after its edit, and `ant` 220 s |

**Two new bugs, both open.**

- **rejoin1.** A job that outlasts its daemon takes a new stream, and the sequencer counts the old one's reads as a colleague's. So an edit that is sent again is late, and whoever saw its time is rolled back.
  Its test fails 6 times of 6, and passes with the same daemon, or if the read is of something else. A fix needs the fence to name the successor, which is a new message. The recorder excuses every job whose daemon was killed, and so never saw it.
  CI's short audit kills a daemon at about the time that a bystander starts there, and could have failed by chance. The audit now counts such a rollback.
  A second reading found the audit weaker by just this: it now excuses any rollback of a bystander whose job overlapped the killing of its daemon, whatever the cause.
- **watch1.** An inotify watch in a job hears nothing once the daemon has been replaced. We found it by asking what the new trial `watched` would have to excuse.

### New trials and planted bugs

| Trial | Faults | Planted | Minutes | Findings |
|---|---|---|--:|---|
| `bulk`, in an upgrade | Each group loses power twice in its migration | `migration-skips-chunks` | 1 | 96, most of them servers that stopped |
| `bulk` | Lost power | `packs-not-synced` | 1 | 17; its closing hung, and was stopped |
| `outlived` | Its own | `exit-not-held` | 1 | 14 in 20 trials |
| `renamed` | Its own | `volume-keeps-its-old-name` | 0.3 | 5 |
| `watched` | All servers killed | `watchers-miss-an-outage` | 1.5 | 1, in its first trial |
| `gateway` | None | `gateway-keeps-old-pages` | 0.3 | 20 |
| `copied` | None | `input-not-given-again`; `copied-output-released-early` | 0.3; 0.2 | 4; 96 |

`watched` first missed its bug in three runs, seeds 445, 449 and 453. News is lost only if the sequencer changes while that news lies on a cut link, so from the third run on the trial cuts a watcher off itself.
Seed 441's four findings were the recorder's own: its closing read the volume's name for each trial, though later trials had changed it.
`acknowledged-before-fsync` no longer fitted the source, and was planted anew. In both tries the server then refused its own log after a loss of power, and we stopped the audit as it waited. The first record shows that as *trouble*, and the second as *lost* too.

### The final runs

They ran side by side on the release's source, `8a2f499f`, at a load of 100 to 600. **Three had a finding, and none of those has been traced.**

| Run | Size | Result |
|---|---|---|
| `./dev history --harsh`, seed 460 | 30 minutes, 501,080 operations, 1,879 faults | **Broken once: P5.** The bystander of trial 3434 went back, since its own log "was changed". Volumes were moving and daemons paused, but no clock was wrong. The recorder calls it B13 |
| `./dev audit --groups 2`, seed 460 | 30 minutes | No findings |
| The differential test with leases, seed 460 | 280 comparisons, 476 faults | **One differed.** In comparison 205, under `--chaos 10`, step `w.52` got a shared lock on bytes 7 and 8. Local disk gave `EAGAIN` |
| The same without leases, seed 461 | 286 comparisons, 485 faults | Agreed |
| Seeds from 460,022,000 | 2,000 of `job`, 400 of `servers` with leases and without, 60 of `packs`, 300 of each other | **For `job` 460022203 the search for an order gave up.** The rest passed |
| The seven black-box checks, without leases | | **Six held.** `storm` had 4,333 bystanders "rolled back or made to wait". Run again at a lower load it held: 300 readers restarted within 97 ms, and 5,000 were untouched |
| Every flow under `--chaos` | 29 | All were right |

**The shared lock was looked for again, and not found.** The plan of that comparison was `counter ranges ends stream settings fifo execute eventfd names rename slots`, in `$TMPDIR` and on the share.
20 comparisons of a like plan with more locks (50 faults, 1,062 processes rolled back) agreed, as did 18 of locks, forks and threads alone. We guessed that a rollback forgets an owner's locks,
and that the servers then miss the conflict on a removed file. All 24 cases of that were refused rightly: both kinds of lock, confirmed or not, after an undone unlock or close, on a file that was old, removed or replaced.

## The checks of format 13

Somebody who wrote none of the code ran these at `e047b8e4`. At least 28 later commits, among them fixes to locks, links and times, were not in them.
They shared four cores with other work, at a load of 70 to 360 on 32. None showed a lost write or a wrong answer, but the long audit proves nothing.

| Run | Size | Result |
|---|---|---|
| `./dev history --harsh`, seed 1301 | 9 minutes, 44,620 operations, 329 faults | **Six findings,** below. The closing passed |
| A recorder of long-lived, busy files, which is not in this tree; seed 1302 | 8.5 minutes, 40,369 operations, 393 faults | **Six findings,** below |
| `./dev audit --groups 2`, seed 1303 | 8.5 minutes, 23 cases, 370 faults | **Stopped before its final copy,** 270 s after its load, so no case was checked. **Its servers were not all back within 120 s, and that is not traced.** We had just started two more labs on its cores |
| Those two labs, seed 1305, on this commit and on `989d9ddd` | 37 and 27 faults | They starved too, and were stopped unchecked. Each record has one bystander that was rolled back, as rejoin1 would have it |
| `./dev history --upgrade-from`, the programs of `989d9ddd`; seed 1304 | 4 minutes, 20,625 operations, 160 faults | **Two findings,** below. Five servers were upgraded and one was replaced, under load. The closing passed |
| `./dev audit`, seed 1306, on one group and at a load of about 75 | 75 s, 2,122 operations, 54 faults | No findings. It is too short to stand for seed 1303 |
| The seven black-box checks, without leases, on a quiet machine of 32 cores | Three runs, and three of `989d9ddd` | Six held in every run. Our own limit of 150 s ended five of the six runs in the seventh, `cut_off`. That held in one run of `989d9ddd`, and in one of this commit on the busy machine |

| Promises | Finding | Run | Cause |
|---|---|---|---|
| P5 | Three bystanders were rolled back within 3 s of their daemon's return, since a file of their own "was changed" by their own user | Seeds 1301 (two) and 1304 | By the message and the time, rejoin1, which is **open** |
| P5 | Two more with that message, but some 25 s after their daemon's return, in jobs during which volumes moved | Seeds 1301 and 1304 | **Not traced.** rejoin1, known22 and B13 would each fit |
| P5 | A bystander was rolled back, in a job of which "a background process lost its daemon" | Seed 1301 | By the message, down10, which is **open** |
| P195 | Two watchers in jobs never heard of every name | Seed 1301 | Very likely the recorder's fault, which is **not mended**. Both jobs' daemons had been replaced. The manual then promises `IN_Q_OVERFLOW`, which the trial ignores and does not record |
| P13, P14 | Four workers in `ahead shell` never printed their last line, and the status was 0 | Seed 1302 | That recorder's fault. The shell had killed four processes for a lost lock, and said so. They were orphans, whose status nobody collects. No line before that was missing |
| P16, P186 | Two jobs ended with 125, since "stores to a mapped file may have gone" with their daemon | Seed 1302 | P186 now allows that, and that recorder has the old wording. Each daemon had been killed |

By hand, a watcher under `--chaos 10` got `IN_Q_OVERFLOW` after a stop and after a kill of its daemon. It then listed the folder, and in the end knew all 15 names. So did one of `989d9ddd`.

**What these runs do not check,** of the 19 promises that were reworded since `989d9ddd`. We read that from the trials, and planted no bug.

| Promises | No trial covers |
|---|---|
| P26, P32 | An outsider's use of a process's later pids; a late draft's time, but for the one check of edits in seed 1302 |
| P42, P44 | Locks on folders; a part that was locked before its `mmap` |
| P47, P187 | That a refused change was never tried; an outage that outlasts `patience` during a job's change through the mount |
| P63, P75 | A new founding; how long a group that is down delays other writers |
| P78, P83, P111 | That several volumes are of one moment; a backup with a volume down; restored settings; the owners of root's clone |
| P82 | An overdraft, and its bound |
| P89 to P92, P148 | Mapped pages and reopened descriptors on a shared host, and a login that lacks a group. The recorder now gives each login every group that the servers may grant |
| P160 | Debuggers and set-user-id programs |
| P186 | Bound sockets, and that `ahead shell` ends only the one process. The recorder now excuses a job that stores to a mapping, and says that it was ended for that |

## The checks with sleeping volumes

Somebody who wrote none of the code ran these on twelve cores of a busy machine. None showed a lost write, a wrong answer or a leak, and every closing passed.
Seed 1501 overlapped the first half minute of seed 1502.

The audit has no option for sleep. So a wrapper set `sleep_after = "1s"`, paused the cases and probes in turns, and counted the servers' `asleep` notes. The checker was unchanged.

| Run | Source | Size | Result |
|---|---|---|---|
| `./dev history --harsh`, seed 1502 | `96c626dc` | In the first table | **Three findings,** below |
| `./dev audit --groups 2`, seed 1503; 10 s of load, then 14 s of rest | `96c626dc` | 170 s, 3,620 operations, 165 faults | No findings. Seven volumes fell asleep once each, perhaps only after the load. A bug in the wrapper held up the check, and was mended while it ran |
| The same with `--gap 8 --workloads 0`, seed 1505 | `96c626dc` | 170 s, 3,743 operations, 70 faults | No findings, but **no volume slept:** leases keep one awake for 15 s more |
| The seven black-box checks, with leases by mistake | `96c626dc` | | **Two fell short.** `runs_ahead` takes a leased read for unconfirmed output, and `nothing_leaks` allows a writer 0.4 s where P48 allows 0.6. Their instructions say to turn leases off |
| The same without leases | `96c626dc` | | All seven held |
| The trial *watched* in four lanes, seed 1504, with the faults `old_cache stop_daemon kill_daemon cut_up move`. In that copy a watcher lists its folder again after `IN_Q_OVERFLOW` | `96c626dc` | 84 watchers | **One finding,** below. Two other watchers got the overflow, and found 13 and 8 names by it |
| `./dev history --harsh`, seed 1506 | `eee04f97` | In the first table | **One finding,** below |
| `./dev audit --groups 2 --gap 3`, seed 1507, without leases; 16 s of load, then 13 s of rest | `eee04f97` | 180 s, 4,189 operations, 155 faults | No findings. Only one volume slept: three times under faults, and once at the end. **So sleep is barely checked** |

| Promises | Finding | Run | Cause |
|---|---|---|---|
| P195 | A job's watcher heard 3 names of 20 and no overflow. Its daemon had been stopped twice in a second | Seed 1504 | watch4, [since fixed](bugs/a-jobs-watch-was-lost-while-it-was-made-again.md); its test failed 20 times in 20. `move_watches` tries once. If the new daemon ends meanwhile, it finds no path and removes the old watch all the same, so the program gets `IN_IGNORED`. A fix must keep the old watch for the next daemon |
| P195 | A job's watcher missed just the six names that were saved while its daemon was replaced | Seed 1506 | Very likely the recorder's fault, as in seed 1301, and since mended: the trial ignored `IN_Q_OVERFLOW` |
| P15, P195 | A job's watcher was still waiting after 120 s. Its daemon had been replaced while the names were made | Seed 1502 | That fault of the recorder's, or [a rollback while the watch was being moved](bugs/a-jobs-watch-was-lost-while-it-was-made-again.md). The record cannot tell |
| P5 | A bystander looked at its own unsaved edit 0.7 s after its daemon's return, and was rolled back | Seed 1502 | By the message and the time, rejoin1 or B13, which are **open**. Not reproduced |
| P5 | A bystander was rolled back a second after its daemon returned with a cache that was older than the trial's folder, since that folder "was changed by root" | Seed 1502 | **Not proved.** Probably its own lookup in that cache was a wrong guess, and then P5 holds |

**What no recorder checks,** of the promises that are new since `7e1ed7d7`. We read that from the trials, and planted no bug. `./dev history --sites` covers P340 to P346, but we did not run it.

| Promises | No trial covers |
|---|---|
| P347 to P349 | Drills, scratch volumes, and replacing a server of the standby |
| P350 to P353 | Backups with different `--parallel`, or to a pipe; renewal of certificates; `cluster vouch` |
| P360, P361 | That no server accepts a wrong guess's connection, and that an undone `accept` is queued again; System V messages and semaphores |
| P410, P411 | Volumes after the 256th. Sleep, but for the wrapper above, which has no watch or scheduled snapshot |
| P412 to P416 | `lock break`, a slow disk's standing as a spare, reserved room, locked snapshots and `snapshot rollback` |
| In the changelog only | The shorter failover, which no recorder times; the sweep after a large removal; remounts |

## Trials of what no recorder checked

Somebody who wrote none of the product added nine trials, four kinds of random operation, restarts under the differential test, and drills and a scratch volume for two sites. [The page on the checks](../docs/internals/audit.md) says what each does.
All ran on four cores, at a load of 20 to 90 on 32. None showed a lost write, a wrong answer or a leak. They found three bugs that end or hold up jobs, and each is traced and has an entry in `bugs`.

| Run | Source | Size | Result |
|---|---|---|---|
| `differential --only view`, seeds 7001 and 7004 | `43554922` | 54 comparisons, 44,607 operations, 35 faults | No findings. Most files soon moved to the mount, so that says little |
| `differential --only connection messages letter`, seeds 7002 and 7005 | The same | 27 comparisons, 12,895 operations, 28 faults | No findings |
| `differential --restarts`, seeds 7003 and 7006 | The same | 28 comparisons, 13,524 operations, 414 restarts | No findings |
| Eight of the new trials, without faults of servers; seed 7011 | The same | 121,892 operations | No findings |
| The same with `--harsh`, seed 7012 | The same | 3 minutes, 311,014 operations, 273 faults | **P36, P47:** [a killed daemon lingered for 46 s](bugs/a-daemon-that-was-killed-after-a-pause-lingered.md). Mended |
| `--sites`, seed 7022 | The same | 9 promotions, 13,841 operations | **P342, 24 times:** [a scratch volume made strangers start afresh](bugs/a-scratch-volume-made-strangers-start-afresh.md). Mended in part |
| The same | With both fixes | 11 promotions, 14,705 operations, one drill | No findings |
| `--trials full`, seed 7031 | The same | 1 minute | **P414, the recorder's fault:** it kept only the end of a long `cluster status` that had failed |
| The same, with the whole status | The same | 1.2 minutes, 205 refused writes, 72 faults | No findings |
| `--sites change`, seed 2, with bugs planted in drills and commands | `f9987a73` | 7 promotions | **P342, 7 times,** besides the planted. That is scratch1, which is **open** |
| `--sites change`, seed 1, with bugs planted in drills and watchers | About `50455dd5` | 12 promotions | **P186,** besides the planted: [a closed folder passed for a lost lock](bugs/a-folder-that-was-closed-passed-for-a-lost-lock.md). Mended |
| The same without planted bugs, before that fix | `50455dd5` | 11 promotions, 14,496 operations | No findings |
| `--harsh`, seven trials, seed 7041 | `f9987a73` | 3 minutes, 9,602 operations, 192 faults | No findings |
| `--harsh`, seed 7052 | `dcb3009f` | 3 minutes, 80,257 operations, 306 faults | **P5, not traced:** a bystander without leases was rolled back 0.5 s after its killed daemon had returned, since its own log "was changed" by its own user |
| `--trials asleep`, seed 7071 | The same | 2 minutes, 136 operations, 95 faults | No findings. The volume was seen asleep three times, and in none of the runs beside other trials. **So sleep is still barely checked** |
| `differential --restarts`, seed 7061; mappings and calls, seed 7062 | The same | 26 comparisons, 16,435 operations, 183 restarts, 13 faults | No findings |

**Planted bugs.** Several were built into one set of programs, and told apart by their trials. `tests/audit/plant.py` has them. A refill from several peers and the servers' power already had theirs.

| Planted | Caught as |
|---|---|
| A claimed file's pages outlast a rollback | *claimed*: 262 undone values |
| Its pages miss a truncation | **Missed at first:** `preadv`, `madvise` and `mremap` soon moved each file to the mount. With those gone or rare, one comparison differed in 40 s |
| A `connect` to an outsider, or a `msgsnd`, does not wait | *leak*, in three and two comparisons |
| An old socket connects to the job's own listener under a guess | *hang*, twice |
| A dead mount answers for an inherited file | *differs*, twice |
| A stamp ignores its files | *stamped*: 47 stale reads |
| A guess of free space always passes | *room*: 108 stale figures |
| A full disk drops writes, and says yes | *full*: four lost writes |
| A spool of an earlier boot is dropped | *blackout*, four times |
| A backup may end early | *piped*, five times |
| A rollback does not guess what it replaces | **Missed at first:** the writer had often stopped before the command began. It now writes until the command ends: 11 findings in 21 trials |
| A snapshot's lock can be shortened | **Missed** with only the server's check gone, since the command asks first. So the trial does not show that the *servers* refuse; a unit test does |
| A broken lock does not fence | **Missed** with one of two checks gone. With both, seven locks had two holders |
| A slow disk counts as a spare | P413 |
| A client wakes no volume | *asleep*: four hangs |
| A drill takes one volume beyond the cut | P347, 18 times. Our first try left a volume short of the cut, and showed in none of three drills |
| A scratch volume loses its quota | P348, at every promotion |

Three older planted bugs no longer fitted the source. One is replaced by the first two above. The semaphore's is rewritten and was caught. The watchers' is rewritten, and compiles, but has not been run.

**Still without a trial:** P349, P352, P353, P410, reserved room (P414), semaphores against outsiders (P361), and what a client's power cut does to its cache.

## The checks before 0.4.0

Somebody who wrote none of the product ran these on new seeds. Up to four labs shared eight cores, at a load of 70 to 330 on 32. So each run did less than it would alone, and its jobs met more faults.
None showed a lost write, a wrong answer, a leak or a hang, and every closing passed. **Five runs broke a promise: P5 in three, P13 and P36 in one, and P342 in one.** A sixth failed by its recorder's fault.
`d34a08ec` is `1a94a858` with the fix of `--explain`, and has no other change of code.

| Run | Seed | Source | Load | Operations | Faults | Result |
|---|--:|---|---|--:|--:|---|
| `history --harsh` | 8101 | `1a94a858` | 7 minutes | 60,265 | 341 | **P5:** 4 of 16 bystanders |
| `history --sites`, with a scratch volume | 8102 | The same | 5.4 minutes, 5 promotions, 2 drills | 12,668 | 12 | **P342:** three jobs were ended |
| `audit --groups 2` | 8103 | The same | 5 minutes | 1,731 | 217 | Held |
| The recorder of long-lived, busy files, which is not in this tree | 8104 | The same | 3 minutes | 11,362 | 125 | **Ten findings** |
| `history --trials full` | 8105 | The same | 1.5 minutes, 238 refused writes | 850 | 75 | Held |
| `audit differential --restarts` | 8106 | The same | 150 s, 17 comparisons | 6,205 | 168 | Held |
| `history --trials asleep` | 8107 | The same | 2 minutes, asleep three times | 137 | 95 | Held |
| `audit --servers 1` | 8108 | The same | 100 s | 2,049 | 76 | Held |
| `history --sites change broken_change`, without a scratch volume | 8109 | The same | 1.8 minutes, 7 promotions | 8,301 | 7 | Held |
| `history --harsh` | 8201 | `d34a08ec` | 4 minutes | 41,037 | 224 | **P5:** 2 of 12 bystanders |
| `history --sites`, with a scratch volume | 8202 | The same | 3 minutes, 4 promotions, none of them planned | 7,073 | 6 | Held |
| `history --trials full` | 8203 | The same | 1 minute, 72 refused writes | 340 | 37 | Held |
| `audit --groups 2` | 8204 | The same | 150 s | 1,395 | 107 | Held |
| `audit differential` | 8205 | The same | 45 s, 11 comparisons | 4,104 | 15 | Held |
| The recorder of busy files | 8206 | The same | 2 minutes | 9,328 | 84 | **One finding** |
| `audit differential --restarts` | 8207 | The same | 60 s, 7 comparisons | 2,824 | 87 | Held |
| `history --trials bystander`: links cut and slowed, daemons paused, caches deleted | 8211 | The same | 1.5 minutes | 22,750 | 48 | Held: 131 bystanders |
| The same, with only `kill_daemon stop_daemon old_cache` | 8213 | The same | 1.5 minutes | 23,104 | 55 | **P5:** 4 of 125 bystanders |

| Promises | Finding | Seed | Cause |
|---|---|---|---|
| P13, P36 | Nine jobs under `--wait --explain` died of `SIGSEGV` as they ended | 8104 | [A bug that was in no release](bugs/explain-crashed-in-a-job-that-waits.md), now **mended** |
| P16 | A job ended with 125 and "the client daemon has stopped", before its first step, as its daemon was killed | 8104 | Very likely it was still connecting, since it gave no account. That recorder excuses a job that cannot start, but not in these words. Not reproduced |
| P1, P2 | A file was empty with no writer at work | 8206 | That recorder's fault. A replay of its dice shows that a writer had begun `open` with `O_TRUNC` 0.15 s before the file's time. Its daemon was paused, and a signal then ended the step before it counted as a write. By hand, six such opens all succeeded, and none gave `EINTR` |
| P342 | At two planned changes, clients started afresh | 8102 | By the symptom scratch1, which is **open**. Both were connected to the scratch volume, and seed 8109 held without one. The log does not name the volume |
| P5 | Four bystanders went back at a look at their own unsaved edit, after a move, a partition, or a pause or restart of servers | 8101 (trials 11 and 123), 8201 (11 and 234) | By the message and the time known22, which is **open**. Some also met a restart of their daemon. Not reproduced one by one |
| P5 | Two went back since "a file read after an effect on local disk was changed" | 8101 (163 and 280) | **Not traced:** that message names no file. The first had looked at its own edit before all servers were killed, which fits known22. The second's daemon had returned with an old cache 1.4 s before, so its guess may have been wrong |
| P5 | Two went back after their daemon had been killed three times | 8213 (91 and 92) | By the times, the known issue of a daemon that is replaced twice, which is **open**. Trial 91 also went back after the first kill, with the message above, and that is **not traced** |
| P5 | One went back since "a background process lost its daemon" | 8213 (80) | By the message down10, which is **open** |
| P5 | One went back 3 s after a single restart, since its own file with extended attributes "was changed" | 8213 (36) | **Not traced.** It is the third such [sighting](sightings.md) |

So every needless rollback came in a job that met a new sequencer or a new daemon. Without either there was none in 131.

**The three failures at scale,** once each, at `d34a08ec`. The first two ran alone on the eight cores, while other work kept the machine's load at 70 to 90.

| Check | Result |
|---|---|
| The storm (P7) | 300 readers started again within 146 ms of each other, and 5,000 others were untouched |
| 2,400 clients offer 200,000 operations a second for 20 s (P8) | 198,600 a second, and every answer was right. But 99% took up to 1.3 s, since the load shared those cores with three servers |
| The same, and all servers pause for 3 s | Every answer was right, and the sequencer used at most 912 MiB. **The backlog lasted 14 s beyond the load,** and the slowest batch took 21 s |
| The same, and the sequencer is killed | Every answer was right, and the stall was 0.75 s. **The backlog lasted 9 s beyond the load.** These cores had nothing to spare |
| A cap of 32 MiB in a pause of 3 s (P9) | The black-box check held, but its job wrote nothing during the pause, so that says little. A job that began to write in the pause stopped at a peak of 32.2 MiB, within the one write that B14 allows. All its 600 files were right |
| The five other black-box checks, without leases | All held. The loss of the sequencer stalled output for 0.56 s |

**Not run:** `--upgrade-from`, `--crowded`, the local-disk trials, the planted bugs, ten times the load, and anything on separate machines.

**What the recorders cover.** Of the 216 promises in the list, 107 name a trial of `./dev history`, and four more name the audit. We read that from the list and the checkers.
No finding can name 18 of the 107: P46, P49, P54, P55, P59, P61, P64, P65, P67, P77, P84, P85, P113, P208, P233, P292, P346 and P350. A breach of one shows only if it also breaks another promise, or the closing.

### After the last fixes, at `77249ba7`

These repeat the checks on new seeds, again apart from the authors of the code. Up to seven labs shared 16 cores, at a load of 50 to 180 on 32.
None showed a lost write, a wrong answer of the product's, a leak or a hang, and every closing passed. **Three runs broke a promise: P5 in two, and P342 in one.** Two more failed by the way they were started, the second on purpose.

| Run | Seed | Load | Operations | Faults | Result |
|---|--:|---|--:|--:|---|
| `history --harsh` | 5951871 | 4 minutes | 62,204 | 280 | **P5:** 3 of 19 bystanders |
| `history --sites`, with a scratch volume | 5951872 | 4 minutes, 6 promotions, 1 drill | 13,389 | 10 | **P16, P342, P344:** one job was ended |
| `history --trials full` | 5951873 | 1 minute, 87 writes to full disks | 680 | 49 | Held |
| `audit --groups 2` | 5951874 | 150 s | 1,846 | 131 | Held |
| `audit differential` | 5951875 | 45 s, 10 comparisons | 4,045 | 13 | Held |
| The recorder of busy files | 5951876 | 2 minutes | 15,001 | 91 | **Seven findings** |
| `audit differential --restarts` | 5951877 | 60 s, 10 comparisons | 3,156 | 97 | Held |
| `history --upgrade-from`, the programs of `989d9ddd` | 5951881 | 3 minutes; all six servers were upgraded | 37,448 | 187 | **P5:** 1 of 21 bystanders |
| `audit --crowded` | 5951882 | 3 minutes | 4,493 | 120 | Held |
| The local-disk trials, on a lab of three with the audit's faults of servers and no other load | 5951883, of the faults only | 3 minutes | 1,430 trials, 11,568 sights | 26 | Held |
| The recorder of busy files, on shells and the mount, with `SIGTERM`s, slow links and killed sequencers. `SIGHUP` has its default | 5951884 | 50 s | 15,120 | 40 | Held |
| The same, with `SIGHUP` ignored | 5951885 | 50 s | 18,114 | 41 | **Six findings,** as expected |

| Promises | Finding | Seed | Cause |
|---|---|---|---|
| P1, P2, P20, P38, P39, P73 | Three writes of two `ahead shell` jobs took effect up to 3 s after `SIGTERM` had ended the shell | 5951876; likewise 5951885 | The check's fault, traced below |
| P16, P342, P344 | A job ended with 125, since its daemon "has come back with another share, user or history" | 5951872 (run 211) | By the trigger scratch1, which is **open**. The daemon had been connected to the scratch volume, and was down throughout a planned change |
| P5 | Two went back at a look at their own unsaved edit, just after sequencers had changed | 5951871 (trial 144), 5951881 (53) | By the message and the time known22, which is **open**. The first's daemon had also been paused for 13 s, and the second's killed once. Not reproduced one by one |
| P5 | One went back since "a background process lost its daemon" | 5951871 (148) | By the message down10, which is **open** |
| P5 | One went back since its own folder "was changed", 1 s after its daemon had returned with an old cache | 5951871 (424) | **Not traced.** The old cache may have made its guess wrong. It may also be the listed rollback within 3 s of a restart |

In seed 5951881 two more bystanders went back after a kill of their daemon, on a client that kept 0.3.0. The checker did not count those.

**The late writes** looked like a breach of P130. But the runs from 5951871 to 5951883 were started under `nohup`, so the workers inherited an ignored `SIGHUP` and rightly outlived their shell.
That recorder takes a shell's exit for the end of all its writers. With those two ends put 3 s later, the same record has no finding. The table's last two runs differ in that signal, and only the one that ignores it has findings.
By hand, twice each, a child made 44 more files after `SIGTERM` had ended `ahead shell` if it ignored `SIGHUP`, and none otherwise. On a bare pseudo-terminal and local disk it made about 50, and none. So do not start that recorder under `nohup`.

| Check, once each | Result |
|---|---|
| The storm (P7) | 300 readers started again within 28 ms of each other, and 5,000 others were untouched |
| 2,400 clients offer 200,000 operations a second for 20 s (P8), alone on eight cores | 199,400 a second, and every answer was right. 99% took up to 0.21 s |
| The same, and all servers pause for 3 s | Every answer was right, and the sequencer used at most 1,039 MiB. The slowest batch took 6.6 s, and no backlog outlasted the load |
| The same, and the sequencer is killed | Every answer was right, and the stall was 0.59 s |
| A cap of 32 MiB in a pause (P9) | The peak was 32.1 MiB, within the one write that B14 allows, and all 600 files were right. The black-box check held, but again wrote nothing in the pause |
| The five other black-box checks, without leases | All held. The loss of the sequencer stalled output for 0.42 s |

**Not run:** a lone server, `--trials asleep` alone, the planted bugs, ten times the load, and anything on separate machines.

## Results with volumes, leases and private objects

An independent audit ran on eight separate machines: two groups of three servers, a machine 60 ms from them, and one beside
them. Each of the two had eight clients for the cases, four for the probes and five for the local-disk trials, which
on the near one were shared hosts. Fourteen volumes kept moving between the groups.

In these runs no saved write was lost, no guess leaked, no read was stale and no job hung. But three findings in the table below are
wrong answers, and one breaks promise 4. The last source that was audited is "admin: ask the servers that
only the table of volumes names". Later commits were not.

| Run | Source | Minutes | Operations checked | Local-disk trials | Faults | Wrong guesses | Findings |
|---|---|--:|--:|--:|--:|--:|---|
| **Separate machines** | last | 15 | 81,671 | 9,484 | 1,064 | 21,538 | 5 once, 6 twice |
| **306 differential tests** | last | 8 | 144,498 | | 129 | 18,673 | 4 once |
| Separate machines | "journal: every figure for private channels, and what is not built" | 2.5 | 13,484 | 1,376 | 188 | 5,092 | 1 nine times, 2 |
| 127 differential tests | three earlier ones | 5 | 80,717 | | 243 | 10,534 | 3 once |

In the 15 minutes, power was lost 7 times on all six servers, 10 times on a group and 5 times on one server. There were
34 partitions, 12 pauses, 8 wiped disks, 3 kills, 6 jumps of a server's clock and 5 slow disks; 234 moves and 221 that were given
up; and 519 faults of clients. Of 631 cases, 625 spanned two volumes. The probes made 13,529 looks just after a change,
compared 488 snapshots with their clones, and raced 345 times for a quota. Large-file workloads had 2,819 chores. Each of the
5,620 tokens that were kept was found on a server's disk, and no other.

| | Finding | Found by | Now |
|---|---|---|---|
| 1 | In a job that spanned volumes, a bystander's own append was restamped, and it was rolled back. This needed no fault | *bystander*, in 12 of 75 cases in two labs | Fixed by "sequencer: do not join a spent floor of times to a later one"; then none in 51 |
| 2 | From a machine whose copy of the cluster's folder was older than `group add`, `cluster status` and `volume list` called that group's volumes down | by hand | Fixed |
| 3 | SQLite on local disk, in a job, got "disk I/O error" at the end of a transaction, just after a link had been cut for 3 s. The same seeds get past that point without AheadFS | *error*, once | Very likely fixed by `a413977`: a held `fsync` was given the error of a later write. With that line reverted 21 of 46 such jobs fail, and with it none of 60 |
| 4 | On local disk, if a job has looked through a dangling symlink `d` and then creates its target as a file, `rename` to `d/x` gives `ENOENT` where Linux gives `ENOTDIR`. It is older than this round | *differs*, once; it repeats every time | Fixed after the audit; `a_dangling_link_…` |
| 5 | A process made a FIFO on local disk, forked, opened it and read the end of the file, though its child was to write first | *error*, once, under `--chaos 10`. A loop of that step alone, with no faults, gave 2 in about 4,000 | Fixed after the audit: the supervisor took its own writer for an outsider. That loop then gave none in 6,800 |
| 6 | A bystander was rolled back, against promise 4, while its job waited out a loss of power and volumes moved. Its files were right | *bystander*, twice; 461 others were spared by a rollback | Very likely o4, [above](../docs/internals/audit.md#results-by-promise) |

Differential tests with shared mappings can be very slow under `--chaos`, waiting "for a process that cannot be checkpointed".
One took 200 s and was right. Two further runs, on earlier sources, were stopped unfinished after 220 and 500 s, and are not in the table. In
the second such a test was still running. The first was not examined, and so a hang is not ruled out. Twice a restarted
server logged "entry N is missing from etcd", and then copied a store and went on.

Of the 17 [planted bugs](../docs/internals/audit.md#bugs-planted), 13 were tried again. Eight were caught by the check that is meant for them, among them the
lease that is not kept, by both staleness probes. Five, which `plant.py` counts as missed, stopped the run in another way first: the two
dropped dependencies of pipes and exit statuses fail the runtime's own assertions, and the retry and the two early answers trip
a probe. Three no longer apply to the source (the semaphore, the large write and the limits), and the failed batch was not reached.
Those three have since been planted anew, and are caught. The semaphore was missed at first because that planting did no harm: the runtime
took the access back after each fault. Now a store is simply not undone (12 *differs*).

Four of the five are now caught by their own check too: the pipe (17 *leak*), the exit status (11 *order*), the retry (1 *twice*) and the
follower (2 *stale*). The first two are planted so that no assertion fails first, and a probe or a case that fails no longer ends the run.
**The sequencer that answers before its store has the entry shows only as *error* and *trouble***: it gives `ESTALE` for new files, and says
that a new snapshot is gone. **The deposed sequencer was missed** in two runs of a minute, for a reason that is not known.

**Not covered:** the whole hour and the 2,000 faults that were the aim; a rolling upgrade; several users, even on the shared hosts;
changes of group membership; backups; quotas by user; groups of five; old disks and fencing on separate machines; a full disk; a
suspended machine; a client's loss of power. The differential tests use one volume, and the local-disk trials only the root volume.

## Earlier results for 0.2

An independent audit ran on five separate machines: three servers, a machine 60 ms from them with eight clients, and one
beside them with six. Each of the two had five more clients for the local-disk trials.

| Run | Source | Minutes | Operations checked | Local-disk trials | Faults of servers | ... of clients | Wrong guesses | Findings |
|---|---|--:|--:|--:|--:|--:|--:|---|
| First | `f3817c1` | 8 | 57,369 | 8,221 | 29 | 435 | 11,371 | 1 |
| Followers answer the fetches | `264bee7` | 8 | 61,497 | 7,555 | 44 | 310 | 12,041 | 1, 3 and 4 |
| 48 differential tests, in a lab | `264bee7` | 5 | 24,546 | | 81 in all | | 4,486 | 2 |
| 79 differential tests | `f7ed11a` | 3 | 36,040 | | 49 in all | | 5,770 | 2 |
| **After the last fixes** | `b345ea9` | 8 | 52,018 | 7,840 | 31 | 384 | 9,651 | 3 and 5 |
| 82 differential tests | `b345ea9` | 7 | 37,492 | | 100 in all | | 6,896 | none |
The last column names the findings below. In the three runs on five machines, power was lost 14 times on all servers and
11 times on one. Servers were also killed, paused and partitioned, their disks wiped, aged, frozen and slowed, and their
clocks moved, and a machine was replaced twice. No saved write was lost, and no guess leaked.

| | Finding | Found by | Now |
|---|---|---|---|
| 1 | A look at local disk that followed a change to the share was not repeated. So a job and an outsider could miss each other's flags, and a local counter behind a `mkdir` or `O_EXCL` lock on the share lost updates | *flags*, 560 times; then a probe | Fixed, but for [the looks that are listed](../docs/use/differences.md#local-files); `a_name_on_the_share_can_lock_…` |
| 2 | After a held local write of over 64 KiB, the job saw a modification time that was a few nanoseconds later than the one that the file kept | *differs*, in 7 of 127 | Fixed |
| 3 | A bystander was rolled back while the sequencer's clock was moved by five minutes and back, against promise 4. Very likely its write was restamped, since its time then lay in the future | *bystander*, 3 times | Fixed; `a_job_that_writes_only_its_own_files_…` |
| 4 | The audit itself started a daemon before the killed one had gone. That client stayed unmounted, and 153 jobs failed | *trouble*, *order*, *error* | The audit now waits |
| 5 | The audit itself failed while it copied a cache in which a job removed its spool, and left that daemon paused. Four jobs hung on it, and that machine's load stood for a minute until a new one was started | *trouble*, *hang* | The copy now leaves spools out |
| 6 | If a local disk fails after it has reserved room, `cp dir/file $TMPDIR && rm dir/file` removes the file, against promise 1. 0.1 kept it | a test of 0.1, which has been replaced by a weaker one | The job now [puts the file back](../docs/internals/system-calls.md#effects-on-the-outside), and the test is as strict again |

These runs did not cover five servers, fencing, a full disk, an upgrade, several users, or a client's loss of power, and
none was long. The planted bugs were not tried again.

## Results for 0.1

After the last fix, these runs found nothing lost, leaked or wrong. The final source is `36d33a7`. It differs from `ae821ca` in two
fixes of a few lines: `fb8e9fa` refuses a request that only a hostile client sends, and the last keeps a tiny file whose
copy went to a pipe without a reader.

| Run | Source | Minutes | Operations checked | Faults | Wrong guesses | Processes rolled back | Findings |
|---|---|--:|--:|--:|--:|--:|---|
| Separate machines, with 15 power losses | **final** | 8 | 110,463 | 671 | 18,642 | 57,667 | none |
| 78 differential tests | **final** | 4 | 34,530 | 72 | 5,643 | 6,376 | none |
| Separate machines, with 12 power losses | `fb8e9fa` | 5 | 68,564 | 503 | 11,421 | 33,677 | none |
| A lab of three servers, one of one, and 63 differential tests | `fb8e9fa` | 13 | 47,009 | 566 | 12,419 | 20,184 | none |
| Separate machines | `ae821ca` | 41 | 554,355 | 2,345 | 101,991 | 286,255 | none |
| Two labs of three servers, one of them `--crowded` | `ae821ca` | 40 | 80,554 | 1,821 | 13,279 | 43,726 | none |
| Lab of one server, with 138 power losses | `ae821ca` | 20 | 38,007 | 995 | 5,879 | 17,134 | none |
| Two such labs, with a mapping or database in every case, and 89 power losses | `ae821ca` | 30 | 235,567 | 810 | 60,460 | 51,502 | none |
| 391 differential tests | `ae821ca` | 15 | 164,398 | 292 | 32,675 | 39,550 | none |
| **An unbroken hour** on separate machines, the first with large-file workloads | `657b7d5` | 61 | 532,352 | 2,510 | 90,322 | 192,760 | two lost updates through a mapping, below; three hangs |
| The hour before | `93edd14` | 61 | 660,475 | 2,129 | 118,000 | 296,413 | one: the rename with two winners, below |
| Two earlier hours | `b869b91`, `ac27c17` | 124 | 951,210 | 2,831 | 166,516 | 686,968 | none |
| Up to `faa8848`, in labs and on separate machines | | 116 | 741,059 | 3,800 | 130,100 | 535,930 | the first bug below, 4 times; 5 false alarms |

Shorter runs on versions in between are left out, though they found most of the bugs below. A large-file workload's
chore counts as one operation. Wrong guesses include those that `--chaos` forced. The false alarms were mistakes in the
load: see [the journal](audit.md).

No whole hour has been run since the fixes. The last hour ended when the servers' disks of 8 GB filled, and its jobs got
`ENOSPC`. Its three hangs were not recorded well enough to name their cause, so that hour's source and load
were run again, with a closer look at each hang. They hung 9 times in 1,088 jobs, in three ways: two bugs that are fixed, below,
and a load that retried for ever on a dead mount. The final source hung in none of 991. See
[the journal](audit.md#the-three-hangs).

**On separate machines** there were three servers, one or two machines 60 ms from them with eight clients each, and one
beside them with four. All kept a staleness probe. Each run had one share, and one load and one record for each machine.
Clients were harmed all the time. So were servers, but for the first 8 of the 41 minutes.

| Faults | The last hour | The 41 minutes |
|---|--:|--:|
| Power lost on all three servers, dropping unsynced data | 37 | 29 |
| ... on one | 37 | 24 |
| A server killed or paused, or its etcd member killed | 190 | 92 |
| A disk wiped, or replaced by an old copy | 32 | 21 |
| A server's clock moved by minutes | 30 | 19 |
| Partitions among servers, or from clients, many of them one way | 65 | 34 |
| A slow disk, with a slow and lossy link | 5 | 5 |
| Clients' daemons, caches and jobs, and the office caches | 2,114 | 2,121 |

`./dev audit --cluster DIR --user DIR` is the client's side of such a run, and `./dev audit scan` each server's; the
faults on servers are up to whoever runs it. A lease short enough for holders to be fenced exists only in labs, and
fencing is seldom reached: 12 times on `ae821ca`.

The checks were not idle. In the 41 minutes, 3,136 bystanders were spared by a rollback in their own job, 1,036 under
`--chaos` noticed theirs, and the staleness probes made 44,070 looks. Large-file workloads had 6,699 chores, and each
server swept its store over 400 times. Each of the 38,467 tokens that were kept was found on a server's disk, and no
other. The search ordered all 4,195 cases.

### Bugs found

There are 28 rows here, some of several bugs each. The last column says which are not wholly fixed.

| Bug | Found by | Now |
|---|---|---|
| A process could read a sibling's unconfirmed append over stale content with no guess, and so see a file that never existed | *order*, in 4 of about 1,900 cases | Fixed; `test_rollback.py -k predicted_version` |
| A rollback zeroed memory marked `MADV_WIPEONFORK` | one of 48 probes of the table of system calls | Fixed; `test_rollback.py -k wipe` |
| A rollback lost blocked signals, in several ways | *differs* | Fixed; `test_leaks_and_silent_errors.py` |
| Threads came back with another thread's affinity, scheduling and personality | *differs* | Fixed; the same |
| A held `pwrite` moved the offset of an earlier append, so that a read missed data | *differs* | Fixed; `test_offsets.py` |
| An epoll set was not shared across `fork`, and was lost at `execve` | *differs* | Fixed |
| The closed end of a socket pair stayed open | *differs* | Fixed |
| Wrong errors: around held local names, in a removed folder, for descriptor -1, for a short read of an eventfd | *differs* | Fixed |
| On the plain mount, an append's offset left out other clients' appends; a pipe's `POLLHUP` came late | a probe; *differs* | The offset is now close-to-open ([mount.md](../docs/use/mount.md)); the hang-up is fixed |
| In a job, moving a folder to another parent could fail with `ESTALE` when a name kept changing, so that the call was left to the mount | *differs*, once in 1,230 | Fixed; `test_rollback.py -k folders_move` |
| On the plain mount, a write that was refused to a fenced holder stayed visible there | *order* | Fixed; `a_write_that_was_refused_…` |
| A job never ended under `--chaos`, if a process that could not be checkpointed met a loop of symlinks | *hang*, in 4 of 520 differential tests | Fixed |
| Two processes that created one local name at once could get two files, and lose an append | *differs*, once | Fixed; `racing_creators.py` |
| Shared mappings: a store after `mprotect` outlived its rollback; stores were lost at a signal or `kill -9`, or unseen by a second mapping; the kernel's own stores failed | 10 of 62 probes | Fixed, or made to wait; `test_mappings.py` |
| A local file's change time, and a local folder's times, move when what was held leaves | *differs* | Documented, in [system-calls.md](../docs/internals/system-calls.md) |
| On the plain mount, two clients that raced to rename one file to one name could both succeed | *order*, in 1 of the hour's 5,073 cases | Fixed; `test_mount_sharing.py` |
| On an overloaded machine the lab's relay fell behind etcd's dials for good, so that a server never rejoined | *trouble*, in 9 of 48 runs of CI's audit, three on each pair of cores | 0 of 141 now, with 30,000 more sockets on such a machine |
| A process that mapped a file while a sibling gave it back could miss other clients' stores at every later lock, and so lose their updates | *order*, in 2 of an hour's 4,049 cases | Fixed; `test_mappings.py -k not_forgotten` |
| On the plain mount, the second of two opens at one moment could read old pages | reading, while we looked for that | Fixed; `test_mount_sharing.py` |
| A process that kept one shared mapping lost the use of locks, once another file that it had mapped had been removed and collected | *error*, from SQLite in large-file workloads | Fixed; `test_mappings.py` |
| One read, or private mapping, that was larger than the cache fetched for ever | *hang*, in large-file workloads | Fixed; `test_cap_on_unconfirmed_work.py` |
| A held write to local disk was not synced for `RWF_SYNC`, or for `O_SYNC` on a second descriptor | 3 of 18 probes, with the client's power cut | Fixed; `test_outside_effects.py` |
| Locks in a job: two holders of a `flock` whose descriptor was closed after `mmap`, or sent over a socket; a deadlock when two made a shared one exclusive; wrong ranges from `F_GETLK` | *differs*; 7 of 23 probes | Fixed, and the sending is refused; `test_rare_uses_of_common_calls.py` |
| A stopped process kept a borrowed file from everybody; `SEEK_DATA` missed a store to one | 3 of 25 probes | Fixed, but for a stop from outside the job; `test_mappings.py` |
| Priority-inheriting mutexes that were robust or shared failed after a rollback | 6 of 21 probes | Fixed; `test_mappings.py` |
| A removal waited for a sibling's output, whose reader waited for the removal | 1 of 30 probes | Fixed; `a_full_output_stops_no_other` |
| A sequencer whose disk hung held up all large writes for as long as that lasted | a promise that had no check | Fixed, and now under a second; `test_empty_old_and_damaged_disks.py` |
| The lab could not put a client's clock ahead | the first run | Fixed |

### Bugs found by reading

All of `src/`, the simulators and this audit were read line by line, by somebody who had written none of them; so were
the changes that followed. That found some twenty bugs in `ahead run`, all in rare uses of common calls, and all fixed.
Two could lose data: `fallocate` beside another process's appends, and the offset of an inherited file of the share.
[The journal](read-through.md) lists them, and `test_rare_uses_of_common_calls.py` has most of their tests. Seven more were in
the shared mappings that had just been made to run ahead. On the plain mount, the second of two opens at one moment
could read old pages. A dead patch could stop a lone server, and one malformed batch could take a gigabyte of its
memory. All three are fixed.

### Bugs planted

Each is a few lines in `tests/audit/plant.py`, applied to a copy of the source, and gets a minute of the faults that
suit it. Seven were missed until the audit had been made stronger, or the planting fairer: see
[the journal](audit.md).

| Bug | Findings, on `ae821ca` |
|---|---|
| Output released early | 14 *output*, 10 *hang*, 4 *order*, 1 *error* |
| A dependency through a pipe dropped | 24 *leak*, 23 *output*, 16 *lost*, 5 *order*, 5 *error* |
| ... through an exit status | 2 *order*, 25 *error*, 1 *output* |
| ... through a local file | 3 *leak*, 2 *lost* |
| A bystander rolled back | 17 *bystander*, 2 *hang* |
| A failed look-up not validated | 163 *order*, 1 *trouble* |
| An acknowledgement before fsync | 6 *lost*, 7 *order*, 13 *error*, 1 *leak*, 1 *trouble* |
| A retry applied twice | 1 *order*, 1 *error*, 1 *trouble* |
| A deposed sequencer answering | 6 *order* |
| A follower answering while it is behind | 3 *order*, 1 *stale*, 6 *error*, 1 *trouble* |
| The sequencer answering before a slow store has the entry | 3 *stale* |
| A read lease not kept | 73 *stale* |
| A semaphore posted under a guess | 6 *differs* |
| Stores to a mapping kept back | 9 *differs* |
| A large write that repeats its start | 7 *lost*, 1 *differs* |
| A program started again with another's limits | 3 *differs* |
| A failed batch written to disk | 13 *leak* |

All 17 were caught at the first try there. But the retry, the semaphore, the deposed sequencer, the follower and the
limits leave few traces, so a run of a minute may miss them: one did miss the first two, an hour before. A
cluster that does not sync its blobs was tried once, by hand, on separate machines: after a power cut it had no
sequencer, and jobs hung.

## Every promise, and its check

[promises.md](../docs/promises.md) is the full, numbered list. These tables name the checks in more detail.

*Italics* are the checker's checks. Other names are tests in `tests/system`, or folders in `tests/unit`. Speeds are not
promises in this sense: see [speed.md](../docs/speed.md) and [scale.md](../docs/scale.md).

| The five, in the README | Check |
|---|---|
| 1. Every result matches a run in which each call waited | *order*, *output*, *differs* |
| 2. Saved means durable, and survives a crash | *lost*, *twice*, *order*, under kills and power loss |
| 3. Nothing speculative reaches a server's disk, another client or any output | *leak*, *output*; `nothing_leaks` for terminals, signals, System V IPC, passed descriptors and `splice`; `a_crash_that_cannot_be_caught_…` for core files |
| 4. A failed guess undoes all its dependents | *leak*, *order*, *differs*; `one_bit_is_undone_at_every_hop` for signals, offsets and locks |
| ... and nothing else | *bystander*; `only_the_readers_of_a_header_restart`, `an_effect_between_…` |
| 5. An unconfirmed guess is never committed | *order*, *leak*, under cuts and partitions |

| Jobs: README, [architecture](../docs/internals/architecture.md), [system-calls](../docs/internals/system-calls.md) | Check |
|---|---|
| `ahead run` returns once output is out and writes are saved | *order*, *output*, *lost* |
| Two jobs of one client share only what is saved | *order*, *leak* |
| A job that dies leaves whole batches, and drops its held output | *order*, *leak*; `a_job_ends_with_its_supervisor_…` |
| `mv` to local disk never loses both copies; nor does a copy to an inherited file or pipe | *lost*; `test_outside_effects` |
| Jobs and their starter may share one log on the share | `test_offsets` |
| Locks between a job's own processes act as the kernel's, and have one holder across clients | *differs*, *order*, large-file workloads; `a_lock_has_one_holder_…`, `test_corners` |
| Every job makes progress | *hang*; `a_header_that_never_stops_changing_…` |
| Input and signals are delivered again, once | *differs*; `consumed_input_…`, `signals_from_outside_come_once_each_…` |
| A process comes back with its descriptors, limits, clocks and other settings | *differs*; `test_zygotes`, `a_rollback_keeps` |
| Inode numbers and times that a program saw stay true | *differs*; not a local file's change time, nor a local folder's times |
| Stores to a shared mapping are seen and undone like writes | *differs*, *order*, large-file workloads; `test_mappings` |
| A leased file shows an outsider no guess, and is shared once somebody else opens it; a store to really shared memory waits | *leak* in large-file workloads, *differs*; `test_mappings` |
| A write of any size arrives whole and in order, though other streams overtake it | Large-file workloads; `SessionTest` in `client`, `AdmissionControl` in `server` |
| An append's offset is where it ended | *order*, *differs*; `test_offsets` |
| Merged writes and unsent temporary files change no answer | *differs*; the [simulator](../docs/internals/simulator.md); `a_removed_file_keeps_its_bytes_…` |
| A stalled job says why, `ahead status` answers in an outage, and a rollback names its cause | `test_insight` |
| State is capped, and the cap does not deadlock | `test_bounds`; *hang* |
| A write that is refused fails at its call; a lost lock ends the job, with a message | `test_outside_effects`, `a_holder_that_was_cut_off_…` |
| Setuid programs, debuggers and 32-bit programs leave the job and run on the plain mount | `test_plain_programs` |
| Each call is treated as the table says | `the_table_of_system_calls_is_current`, `test_posix`, `test_programs`, *differs*. **Not every call is tried under a wrong guess** |
| A job outlasts 30 s without servers, and works at 10 s round trip | `test_patience` |

| New in 0.2: [system-calls](../docs/internals/system-calls.md), [cluster](../docs/operate/cluster.md), [formats](../docs/internals/formats.md) | Check |
|---|---|
| A change to the share is not sent before the local effects that it follows from, nor the reverse | *alternate*, *count*; `a_flag_on_the_share_is_not_saved_before_…` |
| Of two jobs that race for a local lock, ticket or flag, one wins | *count*, *tickets*, *flags*; `test_local_files` |
| A look at local disk keeps its order with the changes before it | *flags*, *count*; `test_order_of_local_reads.py` |
| A local effect that fails does so at its own call; one full output stops no other | `test_outside_effects`. **Not while servers fail** |
| Output that a change to the share has overtaken is kept | `output_that_removals_have_overtaken_…`. **Not while servers fail** |
| A watcher of local disk hears nothing of a wrong guess | *alternate*, by polling; `a_watcher_hears_nothing_…` |
| An edit that is saved late is newer than what was built meanwhile | `test_times`, across a failover too |
| A bind mount of the share is the share | `test_bind_mounts` |
| A key or `SIGTERM` cancels what has run ahead, and the terminal is restored | `test_interrupts` |
| A process keeps its pid through a rollback; a thread that waits stops no other | `test_process_ids`, `test_thread_waits` |
| A write is saved once any majority holds it, even without the sequencer's disk | *lost*, with frozen and slow disks and power lost; `large_writes_are_saved_without_…` |
| Servers are upgraded one at a time under load, and the stores and backups of 0.1 open | `test_upgrade`, `frozen_layouts_test`. **Not under faults, nor on separate machines** |

| [The mount](../docs/use/mount.md), [POSIX](../docs/use/differences.md) | Check |
|---|---|
| A call that takes a path is never stale | *order*; *stale* under read leases; `dot_dot_is_never_stale`; `test_small_print` where the caller cannot be inspected |
| Open files are close-to-open; `close` and `fsync` mean saved, or say why not | *order*, *lost*; `a_refused_write_is_reported_by_close` |
| Stopping the daemon saves what was written | `a_daemon_that_is_stopped_…` |
| `tail -f` works | `a_reader_that_stays_open_…` |
| Appends lose nothing, and stay in one piece | *lost*, *twice*; `test_small_print` |
| Locks hold across clients, and show the latest content | *order*; `a_lock_guards_a_shared_mapping`, `range_locks` |
| A holder that is cut off is fenced, from other files too | *order*, with a lease of 4 s; `a_holder_that_was_cut_off_…` |
| A mapped database serves one machine at a time | *order*; `a_database_with_a_shared_index_loses_no_row` |
| Calls wait for `patience`, and can be interrupted; a dead daemon frees its callers | `test_mount_restart`, `an_outage_can_be_interrupted_…` |
| One round trip for a call, at any depth | `a_call_asks_the_server_once_…` |
| It behaves as a local disk, but for the listed deviations | `test_posix` |
| Import and export are verified, resume, and lose nothing | `test_transfer`; *lost*, which reads an export |

| [Protocol](../docs/internals/protocol.md), [server](../docs/operate/server.md), [log](../docs/internals/log-format.md) | Check |
|---|---|
| A batch passes whole, and applies once, across reconnects and failover | *order*, *twice*; the [simulator](../docs/internals/simulator.md) |
| A failed batch reaches no disk | *leak* |
| No verdict or fetch leaves before it is committed and the sequencer confirmed | *order*; `a_deposed_sequencer_confirms_nothing` |
| The change stream is a hint, and an absent client stalls nobody | *order*, *hang*; `SlowReader` in `tests/hostile` |
| Removed files last for `orphan_grace`; dead content is collected without racing a writer | *lost*, *trouble*, with a sweep every 2 s; `server` |
| A block that is kept as a patch reads back right, and its bases are not collected | Large-file workloads, `ahead fsck`; `ScatteredWrites` in `server` |
| Locks survive restarts and failovers, and a new sequencer gives a fresh lease | *order*; the [simulator](../docs/internals/simulator.md); `LockTest` in `server` |
| Under overload clients are slowed, memory stays bounded, and no answer is wrong | `every_answer_is_right_under_load_…`, `a_user_with_too_many_connections_…`. **At twice the capacity: measured, not asserted**, in [scale.md](../docs/scale.md) |
| A store of another format is refused; a nearly full disk refuses writes and allows removals | `store`, `server` |
| A torn tail recovers; damage is never served; a failed fsync or full disk never yields "saved" | `log`, `test_server`, `test_disks` |
| A backup is of one moment, and restores; `fsck` finds damage; metrics and health | `test_backup`, `test_server`, `server` |
| Bad input closes only its connection | `bad_input_closes_only_that_connection`, the fuzzers |
| A read lease holds a writer up for one term at most, once, and holds up nothing else | `ReadLeaseTest` in `server`; `test_leases` |
| A leased read is never stale, through a cut link, a stopped daemon or a failover | *stale*, *order*; the [simulator](../docs/internals/simulator.md); `test_leases`. **No machine was really suspended** |
| Another protocol version and too large a batch are refused; a silent stream is kept for 30 days | `another_protocol_version_…`; `LimitTest` in `server` |

| [The cluster](../docs/operate/cluster.md) | Check |
|---|---|
| Any one server may be killed, paused, cut off or lose its disk, and jobs see no error | *error*, *order*, *lost*; `two_of_five_may_fail` for five |
| ... and the stall is under 2 s | **Measured, not asserted**: `./dev bench failover` |
| Power loss on all servers loses nothing | *lost*, on separate machines. **Not in CI**, where only a lone server can lose power |
| An empty or old disk catches up before it votes or answers | *order*, *lost*; `test_disks` when another server is down, or a device is rolled back |
| Without a majority, clients wait, say why, and fail in the end | `without_a_majority_…` |
| No clock's time of day is trusted | *order*, with clients' clocks skewed and, on separate machines, servers' jumping by minutes. **Read leases trust clocks' rates to within a tenth, which nothing checks** |
| Damaged chunks, stores, blobs and etcd files are repaired; one full disk stops only its server | `test_disks` |
| The log is trimmed | `the_log_is_trimmed_…`. **Defragmenting etcd: seen by hand, not in CI** |
| A sequencer whose disk hangs gives way | `a_sequencer_whose_disk_hangs_…`; by hand, with a frozen file system |
| A cluster that lost its majority starts once every server is back, or on the operator's word | *lost*, *error*, with power lost on all; `test_disks`, `test_failover` |
| A cluster can be founded on one surviving store, or on an existing etcd | `test_membership` |
| Servers are added, removed and restarted under load; a cluster is never founded twice | `test_membership` |
| A follower answers as the sequencer would, permissions included | *order* with `--crowded`; `test_spread` |

| [Client](../docs/use/client.md), [office cache](../docs/operate/office-cache.md), [security](../docs/operate/security.md) | Check |
|---|---|
| A stale, old, small, damaged or deleted cache costs only time | *order*, *error*; `test_client` for damage and for the bounds; `test_bounds` for a read that is larger than the cache |
| Content that the other side has is not sent, nor lost if it was collected meanwhile | `what_the_other_side_has_…`; *lost* |
| Times are corrected for skew | `a_skewed_clock_is_corrected` |
| A client refuses servers that come back with another share | `test_small_print` |
| Losing the office cache costs only time | *order*, *error* |
| It can neither read nor spoil what it holds | *order*; `test_office_cache` |
| Strangers, revoked users, removed servers, users without permission and other local users are kept out | `test_security`, `net`, the fuzzers |
| A number, a hash or a guess at content gets nobody past a wall; the servers log who tried | `tests/hostile`, `test_walls`, the intruder fuzzer |
| A revocation or `chmod` holds on every server, even one that lags; expired credentials are refused | `test_spread`, `test_security`, `net` |
| Numbers and hashes grant nothing; a `chmod` fails guesses | `server`; `test_small_print` |
