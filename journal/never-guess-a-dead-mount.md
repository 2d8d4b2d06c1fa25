# A job never guesses what a dead mount did

## The problem

A job outlives its daemon, but its mappings, inherited files and sockets belong to the dead mount. Three rounds of fixes inferred their fate from the file: its bytes, size and change time, and a record of each page.
Each inference had a test that fooled it, as a rule by a colleague who saw a change and undid it, and each kind of call needed its own. That left audit1, audit2, audit4, audit5, remap1, keep8, twice1, daily2, daily3 and closing3,
and a tester then found four more in a few hours. The last commit with that code is 989d9ddd.

## The options

| Option | Why, or why not |
|---|---|
| More inference | A file that a colleague has put back looks just like one that was never changed |
| Keep `/dev/fuse` open for the next daemon | Every handle, lock and node would have to survive, and the holder can die too, so a rule for doubt is needed anyway |
| Carry the stream's batch ids through the mount | It would spare a write that is in doubt, but brings back no page that the kernel has dropped |
| Ask the daemon, and otherwise end the process | Chosen. An [orderly stop](orderly-stop.md) says that it has saved all, and `ENOTCONN` says that a request was never taken |

## The rule

`vfs/mount_rule.h` has it, for `pass()`, inherited files, changes of names and attributes that the kernel makes, `bind`, and the supervisor's held output.
The two nested loops that an inherited file and a stand-in each had are now one, in `MountCall`. With two, `copy_file_range` from an inherited file was tried again with the dead stand-in of its target.

- **A short count hides an error,** so a short write is followed by an `fsync`, whose error stands for that of the missing part.
- **A synchronous write is two requests.** Its `ENOTCONN` may be the `FSYNC`'s, so it is always in doubt. Stand-ins therefore drop `O_SYNC`, and are saved by their close or by `kSaveEachWrite`.
- **`EIO` is always in doubt for a change,** since the mount gives it when `patience` runs out with the request on its way. So a change first waits if the job knows of an outage. Only one that is sent before the outage is noticed ends the job.
- **A copy from an inherited file to the job's own** is now a read and one of the job's own writes, so it is never in doubt.

## Who is ended

Ending every mapper would have deleted all of `dead_mount.cc`. But a mapping that was never writable has nothing in doubt, and git, `ld` and search tools have those. They still move, now after the job has rejoined, so the supervisor no longer waits for anybody.
A page that is on its way at the daemon's end gives `SIGBUS`, or `EFAULT` inside a call. The runtime then asks whether the mount still answers, and if not moves the mappings and tries again.

In `ahead shell`, killing the mapper is not enough: its parent may have been told through a pipe that the stores are made, and then remove the original.

| In a shell | Fault |
|---|---|
| Note the loss for the whole job, as `ahead run` does | The next `rm` at the prompt ends the shell |
| Kill the mapper's process group | It takes `make -k`, or an editor that has run the command, for a child's sake |
| Mark that group, and kill a member only when it destroys something | Chosen |

Held output has no process left to kill, since its writer may have exited. So a shell does not hold output for a file that it has inherited or has handed to a plain program, unless that appends or is its own standard output or error. Each such write now waits a round trip.

## What it costs

A job with a writable mapping ends at every stop, though all its stores may be saved: nothing can show that. `sim >log` ends at a kill with output on its way, where the look at the file was mostly right.

## Wrong guesses

- I took an `fsync`'s `EIO` for doubt even after a stop that had saved all. But that call ends the mount's hold for a long write with an empty batch, which the stopping daemon fails. Both orderly stops of a 12 MiB write ended with 125.
- I expected a log to end where the job was ended. It had all of the held output: the mount had answered those writes, and the next daemon sent them from its spool.
- An inherited folder's offset looked reusable. The mount's offsets count the names of one listing, which goes with the daemon, so only a listing at its start or by cookies goes on. Any other gives `ESTALE` until it is rewound.
- `test_only_the_holder_of_a_lost_lock_ends` failed once, and not for this change. It waited for `42` at the end of a line, where bash prints the background job's process id.
