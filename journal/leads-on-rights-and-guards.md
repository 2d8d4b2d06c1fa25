# Leads on rights, guards and terminals

Earlier testers left these suspicions. This is what came of each on the real programs.

## Rights

| Lead | Outcome | What was seen |
|---|---|---|
| `ahead volume create` drops an empty folder's rights in silence | Held | It refuses modes 0705 and 0754, and default lists. For 0755, 0555, 1777 and 2775 the owner and mode are dropped, as the manual says |
| `getfacl -R` and `rm -r` on a clone with long lists take a round trip for each | Held | With 6,000 folders and 120 named users at 100 ms, `rm -r` took 0.4 s. `getfacl -R` took 30 s, and `--explain` told of no wait for the servers but the last. 20,000 folders were not tried |
| A copy whose owner's bits lack `r` fails its verification | Find: [seat10](bugs/an-export-cannot-verify-a-copy-closed-to-its-owner.md) | For an export. An import and a clone pass |
| A default list that is too long is dropped | Find: [seat4](bugs/a-dropped-default-list-opens-new-files.md) | |
| `getgrouplist` fails between two good look-ups | Find: [seat2](bugs/a-failed-search-for-groups-lets-a-denied-user-in.md) | With `nslcd`; `nscd` was not at hand |

## Guards

| Lead | Outcome | What was seen |
|---|---|---|
| A redo log writes a sysctl | Not tried | It would change the whole machine. The tests pass which show that a log reaches nothing outside its folder, and that its replayer has only the user's ids |
| A link for each of 255 volume numbers | Held | Looks below `.ahead-inodes` left 253 idle sockets, still open after 10 s. That is bounded for each user, and others' jobs ran as before |
| Deferred questions about locks fill the server's 256 MiB | Held in one volume | The test of the cap of 4,096 passes, and that is about 8 MiB. Not tried: the cap is for each volume and the 256 MiB for the server, so 32 volumes may still fill it |
| A shut-out user's kept lock holds up `F_GETLK` | Held | It has been fixed, and its test passes |
| Counting holes is charged to nobody | Find: [seat3](bugs/counting-holes-stalls-a-volume.md) | |
| The exit keeper compares every listener with every closing | Find: [seat5](bugs/a-crowd-at-the-exit-keeper-holds-up-every-job.md) | |
| The gate's threads hang on a user's mount | Held | A child of the user's goes there now. The test that stops that child passes; no hanging mount was tried |
| Access lists count against no quota | Not tried | The manual says that they do not |
| The fuzzers miss the newer messages | Held | `random_job.py` now sends every kind, and 20 seeds passed. `tests/fuzz` names `AskWarnings` and `kTakeOver`, but still not `FenceStream` |

## Terminals and signals

| Lead | Outcome | What was seen |
|---|---|---|
| `ahead run` keeps a closed output open | Held | It has been fixed, and its test passes |
| `cat original && rm original` in a hung-up `ahead shell`, or with relayed output | Not tried | The manual lets the screen and relayed output lag |
| No notice or `--patience` while only standard output on the share waits | Held | The notice came, `--patience` gave 125, and one `SIGTERM` ended it |
| A threaded `preadv2` with `RWF_NOWAIT` sleeps | Held | `EAGAIN`, on an inherited pipe |
| Over 4,095 keys typed ahead turn Ctrl-D into a zero byte | Find: [seat9](bugs/keys-typed-ahead-are-edited-twice.md) | Once, two of 80 pasted lines were missing too. That did not recur in 17 runs |
| A signal that is not passed on kills the job | Held, but see [seat6](bugs/some-signals-to-ahead-run-go-no-further.md) | None of 59 signals killed it, but six never arrived |
| A real `sshd` | Not tried | None was at hand |
| Standard output on NFS | Not tried | No kernel for it was at hand |
| Urgent data with read-ahead | Held | 15 urgent bytes in 450 KB: the same bytes and marks on the mount, in a job and under `--chaos` |
| The `chdir` of `ahead shell` is stuck at Ctrl-Z | Find: [seat8](bugs/control-z-waits-for-a-cut-link-after-a-cd.md) | |

Reading the code for these also led to [seat1](bugs/keys-miss-a-command-that-leads-a-group.md) and [seat7](bugs/two-signals-to-a-group-arrive-as-three.md).
