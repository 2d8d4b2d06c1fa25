# Checkpoints in a job that has nothing to guess

Counts are from single runs over 60 ms on four cores of a busy machine.

## What the flows wait for

Seconds that all processes together waited, from an empty cache in `ahead shell`. The other flows had no kind of wait that reached a second.

| Kind | Flows | |
|---|---|---|
| A store to a mapped local file | Gradle 109, Ant 39, Bazel 19 | [True turns](shared-memory.md#what-it-did-not-gain-a-jvms-counters) |
| The times of a local file with held changes | ccache 38, Meson 36, SCons 10, Go 5, Bazel 3 | [Only the kernel knows them](kernel-stamps-local-files.md). A private folder has no such wait |
| The machine's memory, in `/proc` or `/sys` | Gradle 10, ngspice 9 | Never reads the same twice |
| `mkdir` on local disk | ccache 10, Meson 6 | A watcher would hear a move. A private folder has no such wait |
| A look at `/tmp` while others change it | pytest 5 | `realpath` of `$TMPDIR`. It was gone in a folder that nobody else used |
| A shared mapping of a local file | Go 4 | [Not logged outside `/usr`](mapped-installed-files.md) |
| A pipe that turns real | autotools 4 | Not looked into |
| `statfs` | Cargo, Mercurial and autotools, 0.8 to 1 each | It could be guessed only if free space were rounded, which would hide a small write |

Bazel and Go also waited 2 to 3 s for held output, and Cargo and pytest as long for the job's lock. We found no exact cure for any of these.

## Forks for nothing

pytest took three times local disk's processor time, nearly half of it in forks and page faults. Yet its tests write only to `$TMPDIR`, and read the share only where it is leased.

| pytest: 400 tests, each with a subprocess. Each row includes those above | Guesses | Checkpoints |
|---|---|---|
| Before | 2,366 | 1,794 |
| Leases are used after a step in the guarded `$TMPDIR`, and no dependency is recorded while nothing in the job can be undone | 763 | 1,677 |
| Nothing waits for the emptying of a nameless file | 64 | 829 |
| After 16 commands in a row without a guess, the parent starts the next without a checkpoint | 66 | 495 |

By itself, the first took a loop of 100 temporary files and reads from 88 guesses and 29 checkpoints to none and one. The second was not counted apart.

**Why a leased read may pass a temporary file.** The danger is a colleague who changes the share and then finds the job's earlier step missing. In the guarded folder that colleague waits for the whole journal.
A file that has been moved or linked out counts as before.

**Why no dependency is needed.** A rollback begins at an unconfirmed change, or at a position on which some process depends. If the job has neither, no held step can be undone. A step that has been seen
ends its maker's checkpoint, as before, so no later guess takes it back. We first meant to count only guesses. But a look can be anchored at a dependency, and fail when a later guess makes that batch late.

**The emptying.** pytest truncates the file that captures a test's output. That counted as output which might be the only copy of something, so the next removal waited for it, and all reads were guessed again.
Writes to such a file still count, since a failed one must not be followed by the original's removal.

**The price of the last row.** A child that does guess before its `execve` then waits a round trip for it. The number doubles each time, so a long run pays that a few times.
