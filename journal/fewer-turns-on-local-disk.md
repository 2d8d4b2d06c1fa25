# A private `/tmp`, and a JVM's counters

A local effect that an outsider can reach must be made before the changes to the share that follow it, and that costs a round trip. The exact way to have fewer such turns is to make fewer such effects.
Times are single runs over 60 ms with relayed output, on four cores of a busy machine.

## `--private-tmp`

Many flows name `/tmp` and ignore `$TMPDIR`. Sixty scratch files, each turned into a result on the share, took 10.5 s against 0.26 on local disk. With the option they take 1.1 s.

| Option | Outcome |
|---|---|
| A mount namespace, as batch schedulers make | Not built. An ordinary user needs a user namespace for it, in which `sudo` fails and other users' files belong to `nobody`. That is too much for a setting that is on all day |
| Show `/tmp` as a symbolic link to `$TMPDIR` | Not built. `realpath` then leads away from a share or an agent's socket that lies below the real `/tmp` |
| A union, in which only new names are private | Not built. A file left by an earlier run would silently be shared, and slow |
| The walk turns aside at `/tmp`, and paths from the kernel are shown below `/tmp` again | Chosen |

`$TMPDIR` becomes `/tmp` too. With two names for the folder, `getcwd` could agree with only one, and git compares it with `realpath`.

The kernel resolves two kinds of path by itself. A socket's address is rewritten. A plain program cannot be shown the folder, so one that is given such a path is refused with a message: it would otherwise read another file or none.
A plain program that finds such a path elsewhere, as in a script, uses the machine's `/tmp`, and the manual says so.

## A JVM's counters

A JVM stores to a shared mapping of `/tmp/hsperfdata_USER/PID` all the time, and each store waits for the process's guesses. `jps` does read that file, so the waits are true ones.
The job now gives `ENODEV` for that mapping, and the JVM silently uses private memory. `shares_java_counters` allows it again.

Three runs of `javac` took 7.6 s, with 3.2 s of waits for those stores. Afterwards they took 6.2 s, with none. But the JVM's threads then waited 4.8 s for their looks at `/proc`, which the stores had hidden. With those looks logged too, the three took 3.9 s.

## Locks on the share

Forty rounds of a lock, an append and an unlock took no turn with `ln`, with `mkdir`, or with `flock 9` in a subshell. With `flock FILE COMMAND` they took 66. The unlock at that program's exit has no checkpoint, and the next program's looks at local disk then each begin a turn: the looks are the cause, and not the lock. Since one barrier serves all such looks, it takes one turn, and 0.6 s instead of 5.0.
