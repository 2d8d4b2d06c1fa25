# The journal

Each entry records one decision: the problem and how we knew of it, the options with their numbers, what failed, and our
wrong guesses. An entry tells what was true when it was written. [docs/](../docs/README.md) tells what is true now.

Some words recur:

- **The design** is the plan with which the project began, together with the throw-away experiments (*spikes*) that
  priced its options. It is not in this tree; the entries quote what they need of it.
- **The main job** is `make` in a 60,000-file chip workspace, over a link of 60 ms and 1 Gbit/s, against three servers.
  **The acceptance check** is a test from outside the project that times it; `./dev bench builds` measures the same.
- **A bar** is a target that the design set, such as 1.15 times local disk's time for a warm build.
- **A busy machine** was shared with other heavy work, so its counts are firmer than its times.

[docs/architecture.md](../docs/internals/architecture.md) explains guesses, batches, checkpoints and the other terms. The first
three entries below are the place to start.

[bugs/](bugs) has a short entry for each bug: how it showed, what caused it, how it was fixed and at what cost, and which test shows it.
`grep -rw 'Bug: ID' journal/bugs` finds one by its id. [cannot-fix/](cannot-fix) has the proofs for the bugs that stay, and [sightings](sightings.md) what was seen only once.

## Running ahead

| Entry | The question |
|---|---|
| [guesses-and-batches](guesses-and-batches.md) | What does a guess say, and why does a batch pass whole or not at all? |
| [price-of-exactness](price-of-exactness.md) | What did removing the wrong answers at a job's edges cost the main job, and a copy? |
| [layout](layout.md) | How is the source laid out, and why are three namespaces inline? |
| [interception](interception.md) | How do we get between an unmodified program and the kernel? |
| [undo](undo.md) | How are dependents found, processes brought back, and local files held? |
| [one-file-layer](one-file-layer.md) | How do the share, private folders and local disk come to share one overlay? |
| [backdating](backdating.md) | How can every look at local disk be exact without a round trip? |
| [checkpoints](checkpoints.md) | When must a process be cloned, and when can an old clone serve? |
| [policies](policies.md) | What is each choice of batches and checkpoints worth? |
| [cheaper-checkpoints](cheaper-checkpoints.md) | Which forks can be spared without rolling back a bystander? |
| [offsets](offsets.md) | How can an append guess nothing, and still know where it ended? |
| [copies](copies.md) | How is a file kept until its copy has left, without a round trip for each `rm` of a build? |
| [outside-effects](outside-effects.md) | How does a held write that fails give its error to the right call? It replaces the rules about copies. |
| [proc-of-other-processes](proc-of-other-processes.md) | What does one process of a job see of another in `/proc`, and how is that undone? |
| [own-terminal](own-terminal.md) | How does `ahead shell` print without turns, and still show only what `script` could? |
| [tcp](tcp.md) | How does a job read a socket under a guess, and talk to itself over TCP, with nothing to put back? |
| [channels-with-addresses](channels-with-addresses.md) | Why are connections and most FIFOs the kernel's from the start? |
| [what-a-new-process-lacks](what-a-new-process-lacks.md) | What happens to ignored signals, priorities and mutexes when a rollback replaces the process? |
| [unlogged-signals](unlogged-signals.md) | Why did a burst of signals come twice, and what would it cost to order an outsider's signal with a job's changes? |
| [private-channels](private-channels.md) | How are signals, FIFOs, sockets and terminals between a job's processes undone, and what if an outsider turns up? |
| [local-locks](local-locks.md) | Who holds a lock on local disk, and how many round trips do effects and changes that alternate need? |
| [rollback-bugs](rollback-bugs.md) | What did real programs find wrong with rollback? |
| [exempted-looks](exempted-looks.md) | What did it cost to stop exempting libc's cache and `fstatfs` from the order of looks? |
| [exactness](exactness.md) | What could still leak or be silently wrong, and which waits can go without risking that? |
| [interrupts](interrupts.md) | What should Ctrl-C do to a command that has run ahead, and how does a waiting thread let the others in? |
| [process-identity](process-identity.md) | How does a process keep its pid, for its job and for outsiders, when a rollback replaces it? |
| [borrowed-mappings](borrowed-mappings.md) | How can a process with a writable shared mapping run ahead? |
| [beyond-checkpoints](beyond-checkpoints.md) | Which processes get no checkpoint, why, and when is a wait better than a fork? |
| [own-connections](own-connections.md) | How much of a TCP connection within a job can be undone, and how is its connect? |
| [what-still-waits](what-still-waits.md) | Which calls of real tools still wait for the link, flow by flow, and which could be cured? |
| [servers-and-event-loops](servers-and-event-loops.md) | Why were Bazel, asyncio and clients of a socket server slow, and what is left? |
| [system-v](system-v.md) | How can fakeroot run ahead, when anybody can reach its queues and its semaphore? |
| [fewer-turns-on-local-disk](fewer-turns-on-local-disk.md) | How does a job get a `/tmp` of its own without a mount, and why is a JVM refused its counters? |
| [large-processes](large-processes.md) | How does a process that is larger than the cap run ahead? |
| [shared-memory](shared-memory.md) | How do processes that share memory run ahead, and go back, together? |
| [claimed-mappings](claimed-mappings.md) | How can a job keep a mapped file's pages to itself, and neither tear nor lose a store? |
| [mappings](mappings.md) | How do those lose no store and keep no outsider waiting, and who knows what is mapped? |
| [build-speed](build-speed.md) | Where does the main job's time go, and what won some of it back? |
| [token-race](token-race.md) | Why did a checkpoint of a millisecond leave cores idle for seventy? |
| [everyday-speed](everyday-speed.md) | Where does the time go in git, the kernel's build, grep, tar and SQLite? |
| [other-programs](other-programs.md) | Which of eighty other workloads still wait, and for what? |
| [hand-over](hand-over.md) | How does an open file keep one offset and one owner of its locks, when a job shares it with an outsider? |
| [scratch-work](scratch-work.md) | What do real tools wait for, and why did a test runner fork when it had nothing to guess? |
| [mount-writers](mount-writers.md) | How does Linux know that a job has a file open for writing on a mount? |
| [remainders-of-open-files](remainders-of-open-files.md) | How do a refused `splice`, two closes of sockets and a removed folder's name come out right, and why not a remount? |
| [deadlocks-between-jobs](deadlocks-between-jobs.md) | Why did two jobs sometimes miss their deadlock, and which ones may stay unreported? |
| [dead-jobs](dead-jobs.md) | How can a killed job be sure that its last batch will never land? |
| [plain-programs](plain-programs.md) | How do gdb, sudo and 32-bit programs get out of a filter that cannot be removed? |
| [stopping-with-the-command](stopping-with-the-command.md) | How does `ahead run` stop exactly when its command does, and predict nothing? |
| [every-pid-is-a-relay](every-pid-is-a-relay.md) | How do outsiders reach a process by any pid that it has had, and what bounds the relays? |
| [copies-of-group-signals](copies-of-group-signals.md) | What may a checkpoint do with its copies of the signals to its group? |
| [never-guess-a-dead-mount](never-guess-a-dead-mount.md) | What becomes of a call that was on its way when the daemon ended, and who is ended in a shell? |
| [long-uploads](long-uploads.md) | Why did a colleague's `ls` keep rolling back a copy over a narrow link? |

## The client and its mount

| Entry | The question |
|---|---|
| [one-inode-for-all](one-inode-for-all.md) | How do a shared host's users share one inode, and whom does a revocation kill? |
| [orderly-stop](orderly-stop.md) | How does a daemon stop and leave no change in doubt? |
| [folder-locks](folder-locks.md) | How does a `flock` that sends the daemon nothing hold across machines? |
| [seen-pages](seen-pages.md) | How does a mapping's page avoid undoing another machine's bytes? |
| [client-cache](client-cache.md) | How can thousands of short processes read one cache without a lock? |
| [client-prefetch](client-prefetch.md) | How is a cold cache filled without downloading the whole share? |
| [followers-zeros](followers-zeros.md) | Why did the follower of a log read zeros on Linux 6.1? |
| [page-keeper](page-keeper.md) | How do a rename, a job and `sendfile` come to agree with the kernel's pages? |
| [write-spool](write-spool.md) | How does a plain `sync` keep writes that the servers do not have yet, and what can the mount not wait for? |
| [client-link](client-link.md) | How does a client tell a dead sequencer from a slow link? |
| [office-cache](office-cache.md) | How can an office share downloads through a machine that nobody trusts? |
| [around-the-build](around-the-build.md) | What do the daemon and the servers spend on one build, and on its last write? |
| [bytes-on-the-wire](bytes-on-the-wire.md) | Does a large file fill a real link, and which temporary files need not cross it? |
| [mount-one-round-trip](mount-one-round-trip.md) | How can a call through FUSE cost one round trip and never be stale? |
| [mount-writes](mount-writes.md) | Who buffers writes on the mount, and how did some get lost? |
| [mount-moves-and-fences](mount-moves-and-fences.md) | What does the kernel answer without asking, and whom does a lost lock stop? |
| [mount-speed](mount-speed.md) | How can the plain mount stop asking, yet be never stale and stall no writer? |
| [cache-start](cache-start.md) | How does a daemon start before it has checked its cache? |
| [first-use-of-a-toolchain](first-use-of-a-toolchain.md) | What should a miss fetch when one process starts a tool from the share? |
| [syncfs-on-older-kernels](syncfs-on-older-kernels.md) | How can a write return unsaved before Linux 6.16, and `syncfs` still wait for it? |
| [kept-attributes](kept-attributes.md) | May the kernel keep attributes? We let it, and why we took that out again |
| [leases-without-cliffs](leases-without-cliffs.md) | How are trees beyond the table, wide directories and hard links leased? |
| [mount-threads](mount-threads.md) | How can the calls that wait be bounded, when they wait for each other? |
| [mount-dots](mount-dots.md) | Who checks `.` and `..`, and why not the kernel? |
| [mount-kernel-answers](mount-kernel-answers.md) | Which stale answers does NFS give too, and who frees the kernel's lock for moves? |
| [mount-gambles](mount-gambles.md) | What does the daemon do about a dead mount that it cannot swap, and a call that it cannot read? |
| [import-export](import-export.md) | How does a copy resume and verify itself without a state file? |
| [cut-over](cut-over.md) | When may a mirror delete, and how does a read-only mount hold for jobs? |
| [volume-names](volume-names.md) | How is a volume renamed at one moment, and why does a deleted one go on being served? |
| [setting-up](setting-up.md) | What made a new administrator stumble, and how far were etcd 3.5 and 3.6 checked? |

## The servers

| Entry | The question |
|---|---|
| [server-validation](server-validation.md) | How are guesses checked, on more data than fits in memory? |
| [reservations](reservations.md) | How does a batch wait in the sequencer, and what does a writer pay for warning others' jobs? |
| [facts-that-keep-changing](facts-that-keep-changing.md) | How does a build keep its speed while colleagues save its headers? |
| [read-leases](read-leases.md) | Leases or guesses for reads, and what do leases cost writers, builds and servers? |
| [succession](succession.md) | Why did a restart of the daemon roll back bystanders, and what does the job now tell the sequencer? |
| [times](times.md) | How is an edit that is saved late kept newer than what was built meanwhile? |
| [seen-times-never-move](seen-times-never-move.md) | May a late rename move a time that somebody has seen? |
| [overdrafts](overdrafts.md) | How is a write that has returned saved beyond a quota, within a bound? |
| [cut](cut.md) | How do a backup and snapshots get one moment across volumes, with no clock? |
| [standby](standby.md) | How does a second site stay seconds behind, take over, and say what it lacks? |
| [old-site-returns](old-site-returns.md) | How does the old site come back without copying everything, and how is a standby tried without harm? |
| [recovering-a-survivors-log](recovering-a-survivors-log.md) | How does a new founding get all that its one survivor holds? |
| [restores-that-ask](restores-that-ask.md) | Which volume is which after a loss, and what becomes of quotas, schedules and groups? |
| [server-storage](server-storage.md) | Where does content live, and how is it collected and backed up? |
| [snapshots](snapshots.md) | How does a snapshot come to cost nothing, and a clone need no rules of its own? |
| [small-writes](small-writes.md) | How does a write of 100 bytes come to cost under 500 on disk? |
| [budgets](budgets.md) | How is one user kept from stalling the sequencer, without refusing an honest program? |
| [server-scale](server-scale.md) | What was the bottleneck under 2,400 clients, from each fix to the next? |
| [server-latency](server-latency.md) | Where did a server's milliseconds go, and what caused its stalls? |
| [server-last-write](server-last-write.md) | How does a single server tell a damaged last write from a torn one? |
| [server-followers](server-followers.md) | How do followers serve fetches and changes without ever being stale? |
| [cluster-log](cluster-log.md) | What goes through etcd, and what goes beside it? |
| [blob-log](blob-log.md) | How do large records reach the disks, and what does etcd still cost each commit? |
| [cluster-failover](cluster-failover.md) | Who becomes the sequencer, and how long do clients wait? |
| [removed-members](removed-members.md) | Why did a removed server join again, and what becomes of a crash of its etcd member? |
| [crowds](crowds.md) | Why did 10,000 clients not get in, and what did a failover at the peak wait for? |
| [failover-at-peak](failover-at-peak.md) | Where does a failover's time go, and why did its backlog not drain? |
| [builds-on-separate-machines](builds-on-separate-machines.md) | How many builds, and how many small operations, do servers carry that have their machines to themselves? |
| [hung-disks](hung-disks.md) | How is a hung disk told from a slow one, and what else delayed a failover? |
| [thread-shortages](thread-shortages.md) | What does a server do when it cannot start a thread? |
| [dependency-defects](dependency-defects.md) | What did etcd, RocksDB and OpenSSL leave to us that we had missed? |
| [cluster-old-disks](cluster-old-disks.md) | What stops a server that has forgotten writes from erasing them? |
| [lost-histories](lost-histories.md) | What must a server hear before it serves, if it may have gone back in time? |
| [beyond-a-majority](beyond-a-majority.md) | Which losses and stale answers can no server prevent, and why? |
| [backups-that-mislead](backups-that-mislead.md) | How does a backup know that a base is needed, a snapshot recent, and which number a volume had? |
| [parallel-backups](parallel-backups.md) | How can a backup copy volumes side by side, and go into a pipe? |
| [snapshot-differences](snapshot-differences.md) | How do the servers tell what has changed since a snapshot that is gone? |
| [many-volumes](many-volumes.md) | How does a share get 16,640 volumes, and an idle one come to cost no thread? |
| [operators-tools](operators-tools.md) | How are load, reserved room, locked snapshots and a rollback in place done? |
| [volumes](volumes.md) | How is one tree spread over groups of servers, and a part of it moved while in use? |
| [ordering](ordering.md) | How does one job use several volumes, with no trip to the client and no two-phase commit? |
| [connections](connections.md) | How do TLS, priorities and compression fit on one connection? |
| [formats](formats.md) | How can a message or a row change while the firm keeps working? |
| [administration](administration.md) | What could a slip of an administrator's lose or open, and what stops it? |
| [access-lists](access-lists.md) | How does a list of any length reach a client whose inodes have a fixed size, and one that has never heard of lists? |
| [walls](walls.md) | What may a user do with an inode number, a hash or a guess? |
| [credentials](credentials.md) | Why are there two authorities, and how is a user revoked? |
| [renewals](renewals.md) | How does a daemon renew its certificate when no server has the authority? |

## Finding out whether it works

| Entry | The question |
|---|---|
| [lab](lab.md) | How are distant links emulated, and how did that mislead us? |
| [differential-testing](differential-testing.md) | What did random calls find, when compared with a local disk? |
| [simulator](simulator.md) | How does the real code run under a seed, and can that fail? |
| [defences](defences.md) | How do assertions, lock annotations and the simulator's seam work in a runtime that has no libc? |
| [audit](audit.md) | Does all that racing clients saw fit one run in which each call waited? |
| [ci](ci.md) | How did CI come from 43 minutes to about 20, and what does it no longer hide? |
| [chance-failures](chance-failures.md) | Which tests fail one run in fifty, and was the test or the system wrong? |
| [tests-by-subject](tests-by-subject.md) | How were 400 test files regrouped, and what did read leases by default show? |
| [races-of-jobs-files](races-of-jobs-files.md) | Which tests of a job's files rested on luck, and how were they found before they failed? |
| [races-of-processes](races-of-processes.md) | Which signals and deaths could a job miss, and which of its tests rested on luck? |
| [stalls-on-purpose](stalls-on-purpose.md) | How are such tests found in one run, and what did they hide? |
| [read-through](read-through.md) | What was still wrong after all those tests, and which questions found it? |
| [shared-hosts](shared-hosts.md) | How can one mount and one cache serve users who do not trust each other? |
| [one-mount-for-all](one-mount-for-all.md) | Why has a shared host neither a mount for each user nor the kernel's permission checks? |
| [packs](packs.md) | How is content written once, what did that gain, and what limits a large write now? |
| [packs-read-again](packs-read-again.md) | What did a second reading of packs find, and what made long reads, small caches and copies of a store faster? |
| [filling-a-server](filling-a-server.md) | How does an empty server copy from peers whose packs differ, and resume? |
| [room-after-removals](room-after-removals.md) | How does a server know that a sweep pays, when nothing has been written? |
| [power-cuts](power-cuts.md) | Do packs keep every saved byte when separate machines really lose power? |
| [cheaper-reads](cheaper-reads.md) | Why did serving a block take 25 look-ups, and why is a small cache slower than an empty one? |
| [lossy-links](lossy-links.md) | What does packet loss cost a build, and a verdict? |
| [audit-runs](audit-runs.md), [exceptions-to-the-promises](exceptions-to-the-promises.md) | What did each run of the promise checks find, and what did the documents once excuse? |
| [passes-of-testers](passes-of-testers.md) | What have new testers found since 0.3.0, and what have the fixes cost? |
| [speed-runs](speed-runs.md), [scale-runs](scale-runs.md), [conformance](conformance.md) | What did the benchmarks, the load and the standard test suites show for each release? |
| [deployment](deployment.md) | What went wrong when we installed it from the guide? |
| [nfs-gateway](nfs-gateway.md) | Ganesha or the kernel's NFS server, and over what kind of mount? |
| [older-kernels](older-kernels.md) | What happens on the kernels that our users have? |
| [client-for-rhel](client-for-rhel.md) | How does a client that is built on Debian 12 run on RHEL 8, and when do its jobs wait? |
| [release-walks](release-walks.md) | What does somebody meet who takes release 0.3.0 from its packages and its manual alone? |
| [outlasting-outages](outlasting-outages.md) | How does a job wait for ever, and move to a new daemon? |
| [login-shell](login-shell.md) | What kept `ahead shell` from being a login shell or a farm job's wrapper? |
| [exit-keeper](exit-keeper.md) | Who holds up the end of a killed job or daemon until its changes have expired? |
| [tmpdir-after-sudo](tmpdir-after-sudo.md) | How does a shell's `$TMPDIR` stay guarded after `sudo` or `gdb`? |
| [turns-and-colleagues](turns-and-colleagues.md) | Why did warnings not help a build that takes turns? |
| [where-the-time-goes](where-the-time-goes.md) | What is the main job's limit, and where does the rest of its time go? |
| [lines-and-turns](lines-and-turns.md) | How does a build print more than its terminal holds without missing its turn? |
| [huge-heaps](huge-heaps.md) | What stopped every parallel build in the middle, and how do programs' heaps get huge pages without harming a sparse one? |
| [forks-of-a-pipeline](forks-of-a-pipeline.md) | How does a pipeline's reader keep its checkpoint without rolling back a bystander? |
| [turns](turns.md) | What must the turns of a printing build cost, and what do they? |
| [local-disk-cliffs](local-disk-cliffs.md) | Why did a JVM pay three round trips for each class, and what is left? |
| [waits-for-local-times](waits-for-local-times.md) | Why did each compilation with ccache wait seven times, and which of those waits are forced? |
| [logs-of-build-tools](logs-of-build-tools.md) | Why did Snakemake take a turn for each command, and get rolled back for `/tmp`? |
| [guarded-tmpdir](guarded-tmpdir.md) | How can changes to the share overtake a compiler's temporary files, and no outsider tell? |
| [own-local-changes](own-local-changes.md) | Why were builds rolled back with no colleague about? |
| [what-a-running-process-shows](what-a-running-process-shows.md) | What can outsiders tell of a wrong guess, whatever the client does? |
| [kernel-stamps-local-files](kernel-stamps-local-files.md) | What time does a held write to local disk get, and who waits for it? |
| [handlers-return-through-the-runtime](handlers-return-through-the-runtime.md) | Why is `rt_sigreturn` trapped? |
| [cliffs-of-processes](cliffs-of-processes.md) | Why were LMDB, shells with job control and large parents slow? |
| [sparse-files](sparse-files.md) | Who counts a sparse file's holes, and what inode numbers does a 32-bit tool see? |
| [looks-without-waits](looks-without-waits.md) | Why need a read of `/proc/meminfo` not wait, and why did each `flock` take a turn? |
| [guessed-free-space](guessed-free-space.md) | How can `rm -r` ask for the free space without a round trip? |
| [mapped-installed-files](mapped-installed-files.md) | Why did rustc wait after every guess? |
| [looks-at-cgroups](looks-at-cgroups.md) | How does a look at `/proc/self/cgroup` run ahead, and why does `/proc/meminfo` not? |
| [watchers](watchers.md) | How does inotify come to hear of a change that never passed through the kernel? |
| [stored-closes](stored-closes.md) | How does a watcher learn of a close that it was cut off from? |
| [load-of-builds](load-of-builds.md) | What load costs the servers what real builds do? |
| [server-costs](server-costs.md) | What does a build still cost the servers, and what is the floor? |
| [folder-stamps](folder-stamps.md) | How can the sequencer pass half a million guesses without looking at each file? |
| [silent-keepers](silent-keepers.md) | How does Ctrl-C end the wait for a lock that a cut-off mount keeps? |
| [stopping-the-daemon](stopping-the-daemon.md) | What kept a stopped daemon from ending, and how could the next miss a lock's holder? |
| [what-one-inode-forces](what-one-inode-forces.md) | Why can a shared host neither refuse every watch nor join two users' mappings? |
| [terminal-owner](terminal-owner.md) | How can a program that takes its keys by `SIGIO` be checkpointed? |
| [asking-the-mount](asking-the-mount.md) | How does a user find out why a program is slow on the plain mount? |
| [size-floor](size-floor.md) | Which offsets can the mount be sure are not the kernel's end of a file? |
| [plain-mount-floor](plain-mount-floor.md) | Which round trips of `tar` and SQLite on the plain mount can go, with no answer changed? |
| [cost-of-a-process](cost-of-a-process.md) | Why does a build with no turns still take 1.25 times local, and what is the floor? |
| [cost-of-threads](cost-of-threads.md) | What do real tools cost in a job with no wait, and how long should a batch stay open beside a large process? |
| [where-the-clock-goes](where-the-clock-goes.md) | Is a full build held up by a serial path, and do huge pages for programs help? |
| [what-is-left-of-the-build](what-is-left-of-the-build.md) | What is the floor under each bar that the build misses, and why was a large simulator slow only on idle machines? |
| [races-of-the-mount](races-of-the-mount.md) | What went wrong when the daemon heard late of a close, or a `stat` slept in the kernel? |
| [races-of-volumes](races-of-volumes.md) | Which of the administrator's commands returned before their effect held everywhere? |
| [races-of-servers](races-of-servers.md) | Which background work of a server did a command or a test take for done? |
