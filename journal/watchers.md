# Watchers hear colleagues and jobs

**The problem.** An IDE's inotify watch heard only the calls of its own mount, so it missed a colleague's edit and the user's own build. In a job a watch was refused.

| Option | Verdict |
|---|---|
| FUSE's notifications | They drop entries and pages. None of them reports a new name or new content to a watcher |
| Imitate inotify in a job's runtime | A second mechanism, and nothing for an IDE on the mount. Not built |
| The daemon makes a like call on its own mount, and answers it without doing it | Chosen. The kernel builds the events, and a job's watch is an ordinary one on the mount |

Only the change stream and verdicts feed it, so no guess can be heard, and the servers already keep back folders that the user may not list.

## Finding the watches

An echo costs several requests, so only what is watched gets one. A watch by name shows in its look-up. One on `.` or on the root makes no request, so the daemon reads `/proc/PID/fdinfo` when it has news for a folder that the kernel knows, and now and then
besides. With some thousand processes that took about 80 ms of a processor, so it rests for 30 times its cost, and the news waits.

## What each echo must not disturb

- **A new name** needs the kernel to think it absent, which unhooks its entry. A program that had just been started from it showed `(deleted)` in `/proc/PID/exe`. So the echo waits while the file is open. That was not enough:
  in one run of 20 starts under load, a look-up passed between our answer and the kernel's acting on it. Such an open now walks again. A caller whose system call cannot be read still has that window, and so does an `O_PATH` descriptor.
- **New content.** `utimensat` gives `IN_MODIFY`, but the kernel takes the size from its answer whatever it has heard since, which could cut a mapping short. An open for writing with an empty `fallocate` is safe and gives `IN_CLOSE_WRITE` too,
  but would give `ETXTBSY` to somebody who starts the file. So executable files get the first.

## Shared hosts get no echoes on real inodes

Every watcher of a folder there hears every echo, whichever user it was made for.

| Option | Verdict |
|---|---|
| No echo while `/proc` shows a watch of a user who may not list the folder | Built first. A user who has been shut out parks the descriptor in a socket, and hears a colleague's new names. That widened host1 |
| No echo unless every user who has looked the folder up may list it | A watch on the root, or on an inherited working folder, needs no look-up |
| Echoes only in folders that everybody may list | It leaves out every team's folder, silently. And `rm secret; chmod 755 .` would be judged by the later mode |
| None at all, and a job is refused a watch, as in the last release | Chosen at first. But editors and build watchers then failed on the machines where most people work |
| A [mirror](../src/client/fuse/inotify/mirrors.h) for each user and inode | Chosen. A job watches a node that only its user can look up, and the echoes are played there. A plain program names its own path, so it cannot be given one |

A second reading accepted the change to `test_rare_file_calls.py`. The test of refused watches in `test_local_files.py` had been left failing, and now checks that the watch hears.

## Wrong guesses

- We took a cached listing to mean that the servers send the folder's changes. An empty folder has one without ever being asked for, and Node's watch on it stayed silent. Nor is a folder followed after only a `chdir`.
- `IN_DELETE_SELF` did not come while the inode had a second entry, the daemon's own by number.
- `tail -f` uses no watch: it takes any FUSE mount for remote, and looks once a second. On the mount it lags by 0.51 s (median) and 1.04 s (worst). In a job a rollback made it sleep again, so a long sleep now ends a checkpoint's service.
  By itself that gave 1.27 s and 2.62 s, for 1.32 s and 2.80 s, on a busy machine: most of the lag is in reading a file that keeps growing.
