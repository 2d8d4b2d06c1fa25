# What one process of a job sees of another in `/proc`

Closes vjob4, files1, the `/proc` and limits parts of chan3, and the reused name of alast3. The rest of alast3 is open: nothing keeps the last name of a removed local file that the job made.

## The problem

For most files in another process's folder the kernel answered, and the kernel knows only the real process. So the reader saw what a wrong guess had done and kept it (vjob4),
saw the runtime's limits and the runtime as the program (chan3), and met a placeholder for a file of the share (files1). Reading the code showed two more that no list had:
`/proc/PID/cwd` of a process that works in the share named whatever local folder it had been in last, and a file such as `maps` that was open across a rollback told of the relay.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| A wrong guess shows | Refuse with `EACCES`; wait after each look until the other's guesses are confirmed; depend on them | Depend. Refusing breaks `ps`, and a wait is a round trip for each file of each process that `ps` reads. Neither was built |
| Another's open files and working folder | Publish each table in the job's memory; have the other answer; have the supervisor read its memory | The supervisor. Publishing costs every `open`, and a stopped process cannot answer. It is the ancestor, so Yama's level 1 allows it |
| Limits | Read them in the same way; keep them in `Process` | `Process`, which a zombie still has. A checkpoint keeps a copy, as it does of `runs` |
| Texts under `ulimit -f` | Have the supervisor write the memfd; keep the text in the process's memory | Memory. It removes the memfd, and `fstat` now shows the kernel's own file |
| A local program | A longer path in `Process`; the program's line in `maps` | `maps`, which also follows a move or a removal. The 128-byte path is gone |

**The dependency** is noted after the kernel has answered (`depend_on_process`). The reader appends an empty record in the other's name and observes it, so any rollback of the other to
before that moment takes the reader along. If the real process has been replaced meanwhile, the call starts over. A dependency noted before the look would miss a guess made in between.

An earlier attempt at files1 was dropped for three reasons. The missing dependency is the above. A half-written entry is harmless, since the inode is one word and the rest only finds a name.
Where the supervisor may not read memory either (an undumpable process, Yama's levels 2 and 3), `cwd` gives `EACCES` and a descriptor's placeholder cannot be opened.

A wrong guess of ours: `maps` alone would do for `exe`. A program that the job has only just written is loaded from a copy, and has no line there. Its link goes by the path that it was started from.

## What is refused, or differs

- A local program that has been removed while it runs can be named and looked at through `exe`, but opening it gives `EACCES`. Only a descriptor would reach it, and the runtime keeps none. It used to open the runtime.
- A zombie has `stat`, `status`, `statm`, `comm`, `limits`, `task`, and an empty `cmdline` and `maps`. Its other files give `EACCES`, as most do for an ordinary user on Linux.
- **K.** The link to an open file of the share that has been removed reads `.ahead-inodes/NUMBER`, and not its last name. NFS renames such a file to `.nfsNUMBER` (`nfs_sillyrename`), and its link shows that. POSIX has no `/proc`.

## A second reading

It checked the dependency and the proof about `.nfsNUMBER`, and ran `ps`, `top`, `pgrep`, `lsof`, `fuser`, `pmap` and `prlimit` against local disk. It found these:

- A `peek` that met the start of an `execve` gave `ENOENT` for `cwd` or a descriptor, and so did one at a process whose first thread had ended, and a listing that met a rollback. The first and last start over, and the second asks the thread that was named.
- A file that was open for writing across a rollback, such as `oom_score_adj` or `comm`, still led to the relay. It now follows the real process, as the others do.
- `exe` kept its first name after a move if the program's code had been patched, as a static program's is, or had been loaded from a copy, as after a held `chmod`. Any private mapping now counts, and the loader keeps a page of a file that it copies.
- `fdinfo` listed the runtime's descriptors. Its texts were [mended later](hand-over.md#three-remainders-and-how-they-went) (proc1).

## Cost

Nothing for a program that does not look. One who does costs the other a new checkpoint at its next guess, and a link in `fd` or `cwd` takes one question to the supervisor. Not timed.

Tests: `tests/system/processes/test_proc_of_other_processes.py`, and the former expected failures of those ids.
