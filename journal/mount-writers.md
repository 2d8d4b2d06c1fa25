# A job's open files keep their mount busy

Closes files3.

**The problem.** Linux refuses `mount -o remount,ro` while a file is open for writing through that mount. A job's files of the share are placeholders to the kernel,
so the remount succeeded, and the job's next `write` gave `EROFS`, which no run that waited can give. Only a real file that is open for writing refuses a remount.

| Option | Outcome |
|---|---|
| Each placeholder is a real writer | [Tried before](remainders-of-open-files.md): 60 µs more for each file, and `ENOTCONN` around a restart of the daemon. Checkpoints would keep them open, too |
| The supervisor opens one when it next looks at the journal | Not built. A remount in between still succeeds under an open file |
| Wait at each `open` for writing | Not built. A round trip for each output of a build |
| **One real file for each mount, which the supervisor opens while the first writer waits** | Chosen: `run/state/mount_writers.h` |

**The count was there already.** We had thought that it needed a new count of open files across forks, kills and rollbacks. But a `Description` counts its holders through all three,
so the processes that can write through a mount hold one. Its release leaves no writer stamp, or each compiler's close would have cost the one before it a checkpoint.

**The file.** A bind mount may show any directory, so every directory has a hidden one, whose name has 256 bytes: no real name is that long, and FUSE allows it. The daemon's reading thread answers for it,
with no server and no lock. The file lies one level down, where a watch on the real directory does not hear of it. For a bind mount of a single file, that file is opened.

**Cost.** Each `open` for writing takes the job's lock once more, and a process's first and last add a small record each. The real file is opened only when the job has had no writer for a whole round trip.

**What it gives up.** A mount counts as busy from a guessed `open` until the last `close` is confirmed. So root can get `EBUSY` for an `open` that is later rolled back, or for a round trip after a colleague
has seen what followed the `close`. That is a refusal which changes nothing, and `umount` gives it for any running job. Whoever hears of the `close` from the job itself finds the mount idle.

**Two gaps, each of which gave a `write` `EROFS`.**

- The first `open` waited only half a second for a paused daemon, and then ran ahead with the mount idle. It now waits until the real file is open, as a plain program's `open` would. It can still be killed.
- Between a new daemon's mount and the job's rejoining it, a remount succeeds. Nothing can refuse it: only an open file does, none can be opened before `fusermount3` has attached the mount, and a remount sends the daemon no request.
  But that is another mount than the one on which the file was opened, and on Linux a descriptor answers to its own. So the job's writes go on, and its next `open` gets `EROFS`.
  A write that needs the kernel, as to a locked or mapped file, can only go through the new mount. It gets `ENOTCONN`, which is what every plain program's does after a restart.

**Two more, found by reading and then shown.**

- The supervisor opened the real file by the mount's path, so not while another mount covered it. Once the cover was gone a remount succeeded, and a `write` gave `EROFS`. It now starts from the descriptor that it holds of the main mount.
  It holds none of a bind mount, since no automounter could then remove one while any job ran. That remount still succeeds, but no `write` looks at its mount's options any more, so the file stays writable.
- Until a job had rejoined a new daemon, it took the new mount for a stranger's, and its `mkdir` passed though that mount was read-only. It now takes its options from a mount of our type that stands where its own stood.

**Wrong guesses of ours.** At first the writer opened the real file itself. A paused daemon then stopped a job that could have run ahead, and only `SIGKILL` ends a wait for FUSE.
With one name for all jobs, a killed job did not end either, since its look-up waited uninterruptibly for another job's. And we forgot a file that is handed to a plain program,
which changes its kind without being closed, and kept the mount busy until its process ended.
