# A failover rolled back a process that appended to its own file

Found by: the audit of the promises

**How it showed.** `./dev audit --seed 20270111 --only depose_unawares` undid a bystander in each of 7 runs, and 989d9ddd's programs in none of 3. Its own file "was changed". The answers were right.

**Wrong guesses.** We suspected the three newest kinds of guess: logged looks, free space and lines for a terminal. None had a part in it. The audit kept no cause of a rollback, and now does; with that it took one run.

**Cause.** A new sequencer gives a new time to every change on its way, except to a file that is private to its job. There were two ways round that mark.

- Several jobs kept their files in one directory. After the failover each client missed its own job's file, and asked for a lease on it and on its 7 neighbours. That ended the colleagues' marks, though nobody had read their files.
- The old sequencer had saved a batch in which one process's change was late, and its verdict was lost. The client [works out a floor](a-restart-forgot-the-floor.md) from the repeated verdict, and had put every process of the batch under it. 989d9ddd does that too.

**Fix.** The first miss in a directory asks for that file alone, and a miss of a file of the client's own job ends no colleague's mark. `ls -l` of a running job's files takes one more round trip.
A process is left out of the floor if each file that it changed has the time of its own last change.

**Test.** `AMissOfOnesOwnPrivateFileLeavesAColleaguesPrivate` and `LeavesOutOfThatFloorAProcessWhoseFileHasKeptItsTime`.
