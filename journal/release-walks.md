# Release 0.3.0, tried as its users would

The tests show that the build's programs work in a lab. Users get packages, a guide, and disks that an earlier release has written. So the release was walked through from the README and the
manual, by a model that had written none of it. Everything ran on four cores of a machine at a load of 60 to 320, so the times below say little.

## What the walks found

| Where | What | Now |
|---|---|---|
| `./dev nfs` | A gateway that was stopped just after its start never ended. `rpc.mountd` ignores `SIGTERM` until it has registered with rpcbind, as `strace` shows | The signal is repeated. A test holds that window open |
| The guide, from the packages | In a network namespace the gateway did not start. Linux keeps no record of NFS clients there, and then refuses to end the grace period | It goes on. Linux 6.1's source shows that it refuses every reclaim in that case, so no lock is handed back. The grace is ten seconds |
| `./dev nfs` in a clone below `/tmp` | The guest's own `/tmp` hid the checkout | It is mounted there |
| `man ahead` | It lacked `ahead client --mount` and `--read-only`, and so did the completion | Listed |
| nfs.md | It left out how the gateway's folder gets there, and what its clients need | Its lines are a test |
| install.md | It offers a single server, and its next command, `cluster status`, fails there | It names `ahead doctor` |
| limits.md, jobs.md, upgrades.md | Volumes "cannot be deleted or renamed"; `--chaos N`; a restart ends "jobs of 0.3" | Corrected |
| The changelog | Several changes that need an operator's hand stood among the features. The login shell and asynchronous I/O were missing | The steps are in order, with a table of what may break a script |
| `ahead status` on a shared host | It calls the common cache `/proc/self/fd/10/office` | Left, and explained in troubleshooting.md |

## Earlier releases

| Written by | Format | In the tests | Tried once |
|---|---|---|---|
| 7a3fd9a | 0.1's | A single server's store and log; a backup | Three servers, all stopped and upgraded |
| 6784f15 | 7 | The same, a client's cache, and a chain of backups | Three servers, upgraded one at a time |
| a00d642e | 8 | A cluster with etcd's files, credentials and backups | The same |
| ca719e0c | 9 | The same, with access lists | The same |
| 0.3.0 | 11 | The same, with packs in the store and in the log, a single server, a deleted volume and a backup of format 4 | |

The last column was one script, with each release's own programs and then those of the Debian package. The old `ahead` made the cluster's folder, two users, a revoked one and a backup, and from
6784f15 on also a volume and a shared host's and a backup's credentials. Afterwards the users and the host read the whole tree, the revoked user was refused, the content moved into packs, `fsck` passed, and
the old backup was restored into a new server and compared. From 6784f15 on it was also the base of a new incremental one. Nothing differed. Clients of formats 8 and 9 went on working through the upgrade.
A second run, once the servers had come to refuse older clients, treated 6784f15 as it did 7a3fd9a, and passed too.

The six tests that need `AHEAD_EARLIER_BIN` pass with a00d642e's programs and with ca719e0c's.

**a00d642e's commands.** All of its 60 commands and subcommands still exist with all their options, as do its settings, and the options of `./dev audit` and `./dev history`. Its own tests of its guide and of
operating were run on today's programs, and 17 of 19 pass. Both failures are in the changelog: `truncate -s 1G` no longer meets a quota, and a job no longer ends after `patience`. With `fallocate` in
that one line, the old guide passes.

## From the packages

`test_install.py` followed the guide with the build's programs, and skips Alice's own mount where `/dev/fuse` is closed to users. `test_rpm.py` used the RPM only in a lab, and `tests/nfs/walk.py` used no package and no page.
`tests/nfs/from_packages.py` now joins them, in a guest: it unpacks both packages, gives Alice the RPM's programs, follows install.md and then nfs.md, and reads over NFS 4 and 3 what she has built, and a mirrored
file that only an access list opens to her. With the usual `failure_timeout`, three emulated servers had not finished step 6 after ten minutes. With 5 s, the whole guide takes six.

The units have no test, so they were tried once under systemd 252, in a guest, after `dpkg -i`: `ahead setup` for a single server, a user, a shared host and a gateway; the office cache; a line in `/etc/fstab`; a killed
daemon's automatic restart; a job across `systemctl --user restart`; and an NFS mount across a restart of the gateway. All worked. The RPM has still not been installed on RHEL.

With both mends of the gateway, all 28 tests of `./dev nfs` pass. `./dev demo` passed in a fresh clone. The main job ran once at full size with the Debian package's programs and `make -j8`, and every output and file equalled local disk's.

## Adding a system call

The tour was followed for `setfsgid`, which has no row. A test with `Stale` failed, and passed after one line in `kRules`. The test of the table then failed, as it should, but the tour's command did not run it, so the tour
now names it. The change was not kept.

## A working day

An ordinary user worked in tmux, with `ahead shell` as its command, on a shared host over 60 ms: git, vim, iverilog and make, a colleague's edit, a snapshot, a clone, a quota, an access list, export, gdb, ASan, SQLite, job
control, a cut link, and the daemon and the sequencer killed under vim with unsaved text. Everything did what the guide says. That includes refusing a watcher in a job on a shared host.

The acceptance checks for a day's work gave no wrong result, but five missed their times:

| Check | Result |
|---|---|
| Printing, downloads, `tail -f`, an outage, a shell's manners, a simulation, a virtual machine, watchers | Hold |
| The plain mount | `tar` of 50 files took 7.8 s for a bar of 7.3, and `svn status` 4.1 s for 2.0. `rm -r` missed by a tenth of a second |
| A regression of 50 simulations | 1.3 to 2.3 times local disk, for a bar of 1.3 and half a second |
| A large waveform | Writing took 16 to 21 s, where local disk took 3.9 |
| Others' reports: 32-bit tools, sparse images | Hold |
| Others' reports: copying access lists, direct I/O | Right answers. The jobs took 2.0 and 7.9 s, for bars of 1.4 and 3.0 |

## Races in the tests of upgrades

The rolling upgrade took the first version that `cluster status` showed for today's, and could also get none during an election. A first mend passed over only version 6, and the test then failed once in six shaken runs, waiting
for the wrong next version. A founding goes to 8 before 11, and a server's report lags behind its store. That cause is from reading the code. The test now waits for the version that the source names.

Two more were found by reading, and never seen to fail. The copy of the source for the next release read `__pycache__`, where another stage may be renaming files. The old clusters' test needed a sequencer at the instant of the doctor's one ping.
