# Limits that were bugs

A review of 0.3.0 listed what had left the known issues without a fix: as a sentence of the manual (A), by a proof (named by its old id), or by staying in the journal alone (C).
This is how each row has ended. A known bug has a line in the README, and a test that is expected to fail.

| Row | What happens | End |
|---|---|---|
| A1 | A killed process's write lands on a later save | [Fixed](bugs/a-killed-process-overwrote-a-later-save.md) |
| A2 | So does a dead client's | [Fixed](bugs/a-dead-clients-change-landed-on-a-later-save.md) |
| A3 | A job's output on the share dies with the daemon | [Fixed](bugs/a-jobs-log-on-the-share-died-with-the-daemon.md) |
| A4 | A lost lock can end all of `ahead shell` | No promise: P189 allows the job to end |
| A5 | A revoked user goes on through a shared host | [Fixed](bugs/a-revoked-user-went-on-through-shared-hosts.md) |
| A6 | An expired certificate keeps its connection | [Fixed](bugs/an-expired-certificate-kept-its-connection.md) |
| A7 | Another user's look-up unmounts a file | [Fixed in part](bugs/a-look-up-unmounted-another-users-file.md); known bug known16 |
| A8 | A watch on a read-only mount is silent | [A clean refusal](bugs/a-watch-on-a-read-only-mount-was-silent.md) |
| A9 | A folder's `flock` has a holder on each machine | [Known bug](bugs/a-folders-flock-stays-in-the-kernel.md) known14 |
| A10 | A FIFO joins no two users | [A clean refusal](bugs/a-fifo-open-at-one-end-joined-nobody.md) |
| A12 | `fallocate` over holes passes the quota | [Fixed](bugs/fallocate-over-holes-passed-the-quota.md) |
| A13 | `F_SETLK` waits for a mount that is cut off | No promise: the answer is right, and comes within `lock_lease` |
| A14 | With hundreds of waiters a lock changes hands slowly | No promise: it is slow, and right |
| A15 | A mirror takes a missing mount for a deletion | [Fixed](bugs/a-mirror-deleted-the-copy-of-a-missing-mount.md) |
| A15 | It empties a folder that is moved meanwhile | [Fixed](bugs/an-import-replaced-files-in-a-folder-that-had-left-its-destination.md): removals carry the same guesses |
| A16 | `volume delete --destroy`, run again, destroys a new volume of that path | No promise: it does what it is told |
| A17 | Saved writes are set aside needlessly | No promise: P127 allows it |
| A18 | A killed writer's writes are dropped without a copy | Fixed: `test_a_killed_writers_writes_are_set_aside_if_a_colleague_has_changed_the_file` |
| A21 | A dead mount may need `fusermount3 -uz` | A clean refusal |
| B7 | A slow clock outlasts a lease | [Known bug](bugs/a-slow-clock-outlasts-a-lease.md) |
| B8 | `getcwd` and an append's offset lag | [Known bug](bugs/the-kernel-answers-without-asking.md) |
| B16 | A server is resumed from a snapshot of its memory | [Known bug](bugs/rollbacks-of-disks-that-nobody-can-see.md) |
| mount3 | `sync` misses a mapping's stores | [Known bug](bugs/sync-and-mappings-are-not-waited-for.md) |
| serverb4 | A clock's step hides an edit in another volume | [Known bug](bugs/a-volumes-server-can-lack-the-shares-time.md) |
| tclient6 | Before Linux 6.6 a reader sees an append in the wrong place | [Known bug](bugs/a-follower-read-an-append-in-the-wrong-place.md) |
| k16 | A deadlock through a job twice is not reported | [Known bug](deadlocks-between-jobs.md) |
| C1 | A restore frees a deleted volume's number | [Fixed](bugs/a-restore-by-volumes-freed-a-deleted-number.md) |
| C2 | Elections keep a dead holder's lock | [Fixed](bugs/elections-kept-a-dead-holders-lock.md) |
| C3 | A lost pack is noticed up to a day later | No promise: P206 has no bound. That restarts put it off for good is [fixed](bugs/a-server-that-restarted-nightly-never-swept.md) |
| C4 | `sendfile` can read zeros for a log's newest lines | **Open, and not reproduced.** See below |
| C5 | A gateway keeps old pages when an earlier time returns | [Fixed](bugs/a-gateway-kept-pages-when-a-time-came-back.md). Its `..` and `ESTALE` need an NFS server, and were not tried |
| C7, C8 | `flock -n` finds a free lock taken | [Fixed on the holder's own mount](bugs/a-lock-request-overtook-a-release.md). That entry has what is open |
| C11 | A killed job's `$TMPDIR` is removed | [Fixed](bugs/a-killed-job-lost-the-tmpdir-that-it-had-passed-on.md) |
| C13 | A job reads and writes through access mode 3 | [Fixed](bugs/a-job-wrote-through-access-mode-3.md). The row's cases in `/proc` were not tried |
| C18 | A paused server judges an expired batch | [Fixed](bugs/a-paused-server-took-an-expired-batch.md) |
| C21 | A failover rolls back a lone job | Known bug known22 |

**C4.** `sendfile` of a cached page sends no request, so the daemon does not know whom to [wait for](followers-zeros.md) before the file grows. Three followers at the lowest priority, beside a `cat` in a loop, each saw
some 525 growths in 12 s, once with the writer on their mount and once on another. None read a zero. That proves little: the same race of `read` showed only under emulation, or with a kernel module that stalls it.

**Not judged yet:** A11, A19, A20, A22, A23, C6, C9, C10, C12, C14 to C17, C19 and C20, and the other proofs.

## Two remarks on RocksDB

| Read in its source | End |
|---|---|
| After a compaction has run out of room, writes stall at 36 tables in level 0 | [Fixed](bugs/a-compaction-filled-the-disk.md) |
| Any error in opening a store that names `LOCK` counts as `EBUSY` | No bug. The message is RocksDB's own, and the code only keeps the store from counting as damaged. We narrowed it, and took that back: with `EIO`, a server would replace a sound store whose lock file it could not open |

The remarks on etcd are in [their own entry](bugs/unsafe-releases-of-etcd-were-accepted.md).
