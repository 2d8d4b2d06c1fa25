# `$TMPDIR` after `sudo` or `gdb`

**The problem.** Every plain program [opened the folder for good](guarded-tmpdir.md), after which 120 small compilations took 4.0 s for 1.4. In a shell that lives for days, one `sudo` did that.

## An open folder cannot be closed again

Closing is exact only if no outsider holds anything there: a descriptor, a working folder, a mapping, a watch or a bind mount. We found no way for a user to learn that.

| Option | Why not |
|---|---|
| Search `/proc` | Root's processes are closed to it, and `sudo` is the very case. So is a descriptor on its way through a socket |
| Count opens and closes by inotify | It hears neither `chdir` nor `O_PATH`, and joins equal events |
| A write lease | The kernel gives none on a folder |
| Replace the folder when it is empty | Whoever holds the old one finds it removed. And one `pytest` leaves it never empty again |
| Give later commands a new `$TMPDIR` | The shell and its children would disagree |

None of these was built. What can be known is that **nobody came**, and most plain programs never do: libc even takes `$TMPDIR` out of a set-user-id program's environment.

## What was built

| The plain program | The folder |
|---|---|
| Starts there, inherits a file there, or has the path among its arguments | Is opened, as before |
| Is a sandbox, `setpriv` or `runuser`, or is named in the configuration | Is opened, as before. It may not see the gate, and may leave a bind mount behind |
| Is a tracer, or a foreign or unreadable program | Stays guarded. The gate takes it for the outsider that it is: it now knows the job's own processes by their descriptor of the job's memory, and not by descent alone |
| Has privileges | Is left *ajar* until it ends |

FUSE keeps root out of a user's mount, so `sudo` cannot pass the gate. Leaving the folder ajar begins like opening it: it stops counting as private, and the journal so far is made. Then `job` leads to the hidden folder through a second link, `way`,
and has its access time set to zero. Linux moves that when it follows the link. To shut the folder, the supervisor first points `way` at the gate and then reads the time. Whoever got past the old `way` had moved it by then. If it has moved, the folder is opened for good.

The supervisor first follows the link itself, and opens the folder if that leaves no trace, as under `noatime`.

## What is left

- An outsider who really comes still opens the folder for good.
- A visitor who sees `/tmp` through a read-only mount moves no time. If they come while `sudo` runs and keep a descriptor, they later find only what is confirmed, but it may lag behind the share, as for root by the hidden path.
- Until the supervisor has noticed a visit, within half a second, `realpath` gives visitors the hidden path.
- A `sudo` that a tracer starts meets the gate, and gets `EACCES` there unless the daemon is root's or something has opened the folder.

Opening exchanges `job` and `hidden`, and with the folder ajar the two links would then lead to each other for a moment. So `way` first goes by the supervisor's descriptor.

## Since: never ajar

Leaving the folder ajar showed `sudo` the hidden path through `realpath` and `pwd -P`, and it inferred a visit from a link's access time, which a read-only mount does not move. Both were wrong answers, in a state that served one rare case.

| For a set-user-id program | Outcome |
|---|---|
| Keep it ajar, and hide the path | The kernel resolves the link, so nothing can hide it from a program outside the job |
| Open the folder for good | Exact, but one `sudo` makes every later build of that shell 2.9 times slower, as above |
| Leave it guarded, unless the program starts there, inherits a file there or has the path in its arguments | Chosen. Any other way there gives `EACCES`, unless the daemon is root's |

The last refuses `sudo sh script` with the path inside the script. It spares `sudo make install`, since libc removes `$TMPDIR`. It deleted the latch, the second link and the check for `noatime`, about 130 lines.
