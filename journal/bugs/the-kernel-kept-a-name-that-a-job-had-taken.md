# The kernel's link gave a name that a job had taken from the file

Bug: names1
Found by: a reading of [the fix for the job's own programs](an-inherited-files-link-named-another-file.md)

**How it showed.** Under `ahead run ... <input`, after `mv input done; echo next >input`, a plain program or the job's parent read `/proc/PID/fd/0` as `input`, which was another file.

**Cause.** The kernel answers that link from its own entries, with no request. A job's rename goes from the daemon to the servers, and round the kernel.

| Option | Why not |
|---|---|
| Make such renames through the mount | The job would wait a round trip for each, and would first have to know what is open outside it |
| Play the rename to the kernel afterwards | Gives the new name, but watchers would hear of the rename twice, and it needs both directories' locks while the job waits |
| `FUSE_NOTIFY_INVAL_ENTRY` | Waits for the directory's lock in a thread that keeps `/dev/fuse` open, so a killed daemon might never end |
| **Look the old name up before the job hears its verdict** | Kept |

**Fix.** The kernel drops a file's entry when a look-up finds something else there, and the link then says "(deleted)", as on NFS. It moves a directory's entry when the new name is looked up, so files below a renamed directory keep a true path.
A plain program starts, and output leaves the job, only after the verdict, so neither can come too early.

**Cost.** Two look-ups in the daemon's tables for each name that a job takes away. If the kernel remembers one of those inodes, the verdict also waits for a thread to read the supervisor's descriptors, which finds `O_PATH` ones.
Only the names of open files and of moved directories are looked up, since `rm -r` of a tree that an IDE has indexed would otherwise make two requests for each file.

**Test.** The last two of `test_names_of_open_files.py`.
