# A round trip for every program that reads its cgroup

## The problem

Ninja, rustc, Node and every JVM read `/proc/self/cgroup`, `/proc/self/mountinfo` and a limit or two as they start. Such a look tells what outsiders have done,
so it waited for the guesses before it. CMake starts Ninja eleven times, and paid 0.7 s for that in a flow of 2 s. Cargo's processes waited 1.0 to 1.5 s in all.

## Options

| | |
|---|---|
| Repeat only the limits' texts, as for other settings | No gain: `/proc/self/cgroup` comes first, and after one wait the rest are free |
| Repeat the look in the supervisor's own `/proc/self` | Not exact: an outsider may move one process to another cgroup |
| Repeat it in the process's own folder, and wait at its exit | No gain for Ninja, which ends within a round trip |
| **The same, and keep the folder by a relay** | Chosen. The waits are gone in both flows, for at most one fork |

A process that has a guess of its own already stays as a relay until that is confirmed, so the look is simply given one. A process that has been rolled back waits as before,
and one with shared memory, which may leave no relay, waits at its exit. If a process is killed first, and its batch needs a new date, the look cannot be borne out and counts as a wrong guess.

## What still waits

`/proc/meminfo` never reads the same twice, so ngspice, which reads it 13 times a run, takes four times local disk's time. A JVM's compiler thread reads its cgroup's `memory.stat`, which cost Gradle 19 s. The same goes for `statfs`, which Mercurial
and Cargo call only to learn the type of the file system: 0.5 to 0.9 s a flow. Both would have to be exempted, which [was undone](exempted-looks.md) for being wrong.
