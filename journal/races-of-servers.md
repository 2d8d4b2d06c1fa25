# Races of servers

A server does much in the background: it polls the table of volumes, flushes, compacts, trims and elects. Each chance failure below took one of those for done, or for not yet begun.

## `volume move` did nothing, and reported success

**How it showed.** Once, on an idle machine, `test_an_old_copy_of_a_volume_is_deleted_only_if_the_move_took_all_that_it_has` waited in vain for a move. The logs showed the command connect, but no change to the table.

**Cause.** A single server that starts on an old disk hears the true table from another group, and acts on it at once. Commands read the root volume's row, which a poll mended up to 100 ms later.
By the old row the volume was already where it should go. By reading, a change in that window would even have made the old row the newest table.

| Option | |
|---|---|
| Wait in the test | An operator's script would meet it too |
| Answer `EAGAIN` until the poll has come | Every command would need a loop, and older ones have none |
| Answer from the server's copy | A write that followed would be compared with another table than was read |
| **The sequencer takes over a newer table before it answers** | Chosen. With the poll slowed to 4 s, the test failed 5 runs of 6 before, and none of 6 after |

Before the server has heard anybody, it has only the old row. So a move that finds nothing to do now waits until the volume is open, and looks again. Its test failed 6 runs of 6 before.

A new volume also lagged behind [its group's version](races-of-volumes.md). That version was itself only polled, and is now read as a volume starts.

## A sequencer that never answered

**How it showed.** Once, under stalls, a new founding logged that it was ready, and then answered nobody for a minute.

**Cause.** A sequencer's thread starts, and logs its first entry, before the server notes it as the one to tell of commits. That is safe when the log's own thread starts it, as after an election.
But after a founding's wait, or a move that was given up, another thread does. If that stalled for as long as one commit takes, the news was lost. Every answer waited for that entry, and no later one came.

The server now tells the sequencer how far the store has got, under the lock with which it notes it. With that thread stalled for 2 s, the new test hung in 3 runs of 3 before, and passed 12 of 12 after.

## Where the test was wrong

| It assumed | In fact | Known by | Now |
|---|---|---|---|
| The last bytes of a block, found in a pack, are live | A block that two batches share may end in a patch, whose copy in the log's pack nobody reads | Two failures. In 18 files of 64 blocks, 67 blocks were in no pack whole | It damages a block that a pack holds whole, and once |
| A batch reaches a disk while etcd is stopped | Only if both peers answer the sequencer within 20 ms. All eight tries could fail | Twice under stalls | The syncs hang instead, and one try does |
| A disk's fault is first met by the test's write | A store flushes a second after each start, and the server ended before the test had entered the mount | Once in each of two tests | The write names its file from outside |
| Every table of a store can be read | A compaction's is empty at first | Once | It waits until all are finished |
| No blobs means a trimmed log | Slow small writes make none | Once under stalls | It makes one large write |
| `**` can walk a running server's folder | Python 3.11 fails if a folder goes meanwhile | Reading | Fixed patterns |
| Followers apply within a second, and a new founding's store is copied at once | Nothing promises either | Reading | Both wait for a spare server |

**A wrong guess.** For the stopped etcd we first blamed a read that waited behind a small write. Without that write the test still failed 1 run of 6 under stalls.

## Looking for more

211 tests of the servers ran once in each of three ways, with temporary changes, at a load of 150 to 400.

| Change | Failures |
|---|---|
| Half of all rests are up to 0.8 s longer | 1, the dead patch |
| Polls come eight times as often, and stores flush after 0.7 s | None |
| Every poll is up to 2.5 s longer | 1, the early flush |

Neither failure needed its change. So few tests rest on a poll, and reading what a test takes a server's files to hold found more. But the first way, with 1.5 s, also missed the move's race in 6 runs of 6:
on a busy machine a test is too slow to overtake anything.

**What remains.** An election that nobody asked for changes the sequencer under a test that has chosen its victim. With each sequencer resigning about every 6 s, 1 test of 220 failed: it waits for a lock's lease of 35 s, which each election begins anew.
The test of a full etcd makes 400 writes in turn. It takes 30 to 40 s of its 115, took 86 s at a load of 220, and ran out of time in three crowded runs, two of them with stalls.
Each spent over 90 s on those writes, since with a server away every confirmation is a write to etcd. At a load of 90 they took 39 ms each and at most 128, with no trend, in three runs. So we found no back-off.

## A second reading of six fixes

| Fix | It assumes | Found |
|---|---|---|
| ec149592, no log for a server that it no longer reaches | That server's last report is its last flush | A clean stop flushes once more, so a copy may be needless. A majority's stores still bound every trimming |
| cf4c903e, an empty disk finishes its removal | A voter without an etcd member was removed by somebody else | It holds: a server gives up its vote first, and etcd's members are listed only after a write through the same member |
| 9934b80e, a lost handshake | A busy server's kernel acknowledges | Not once its queue of connections is full. The client then dials again. By reading only |
| 804406d3, a sweep that only warns | Nothing is erased once a chunk is lost | It holds: the loss is checked before each chunk is called dead |
| c97117b5, a failed read in a collection | An unread row is given as empty | It holds. The chunk is then copied, or no pack goes |
| f4128a2b, patches and places | No whole chunk is erased in the write that adds it | It holds: only patches are |

Three writers then made synced writes of 1 byte to 1 MiB, zeros and truncations, for 70 s in each run. Every server's files matched a model, and `fsck` passed.

| Faults | Rounds | Writes | Store copies | Collections |
|---|---|---|---|---|
| One server is away, the other two are killed, and one of those may be wiped | 5 | 1,965 | 7 | 178 |
| A server is wiped and killed eight times while it joins. It never took itself for removed | 4 | 2,700 | 5 | 6 |
| A single server's reads fail, and it is killed | 31 | 995 | | 67 |

## A second reading of this entry's changes

It found each changed test as strict, and those of upgrades and older clusters too. The commit that is cut short still was in 4 runs of 4 with a pause of 0.6 s between the job's two writes.
`group drain` and `group remove` went by an old disk's table as `volume move` had, which is [fixed](races-of-volumes.md) too.
The telling of a new sequencer was only read: it comes before the log's thread can find that sequencer, so the position cannot go back, and no commit falls between the two.
