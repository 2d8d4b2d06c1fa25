# Defending the runtime

## The problem

A review of 0.1 counted no assertion in the 20,500 lines of the runtime, the supervisor and their shared state, and 46
comments that said "needs the job's lock". All four wrong answers that it found lay in what the job simulator left out.
These defences went in before the file layer, the mappings and the effects were rewritten, so that they would be there
during that work. [docs/runtime-rules.md](../docs/internals/runtime-rules.md) says what they are now.

## How an assertion fails in somebody else's process

A trap looks like the program's own crash: its parent carries on, and `cc … || echo failed >log` is saved. Writing to
descriptor 2 reaches `/dev/null` as often as not. So the message goes into the job's memory, and the supervisor looks
there whenever it takes the job's lock, which it must do to confirm anything and to reap the process. That needed no new
message and no wake-up.

## Lock types: a parameter, or annotations

A `const JobLock&` parameter is checked by any compiler, but has to be threaded through every function of the shared state
and all their callers, while that code was being rewritten in five places. Clang's annotations change only declarations, and
can be inferred: we marked the primitives and what the comments named, and a throw-away script added a mark wherever clang then complained, until
after six rounds it was silent. We did not build the other design. The price is that only lint checks the marks, so the
primitives assert the lock as well. The analysis found no real race; one call ran without the lock before the job had a
second process.

## The simulator's seam

The old simulator linked a hand-picked part of the source with `--unresolved-symbols=ignore-all`, wrapped five mangled names,
and imitated the supervisor's loop. Within ten minutes of the first renames, one wrap had silently stopped applying.

| Option | Why not |
|---|---|
| An interface for the supervisor's outputs, with a fake behind it | It would have left out just the code that was about to change, and every change of that interface breaks the fake |
| A file system modelled in memory | It knows only today's choice of calls, and its mistakes would look like ours |
| Replacing libc's functions one by one | One that is forgotten acts on the real machine, silently |
| **Syscall user dispatch, with real files behind the descriptors** | Chosen |

The simulator now calls `run_job()` and knows nothing of the supervisor's classes. The rewrite of effects, which replaced the
whole path of held output, needed no change to it. Run on the code from before that rewrite, its new classes found the known
defects by themselves, in 150 seeds each: a write saved before the local write that it followed (7 seeds), a full disk (76), a
refused write (60) and a closed pipe (116).

One hint had to be exact. The search for a waiting run tries the colleague's changes at the journal position that the servers
had reached. Taken from the supervisor, that was now a verdict late, and 1 seed in 200 made the search give up. It now comes
from a probe where the batch is sent.

## What the defences found

- `thread()` read `%gs` with an `asm` that depended on nothing, so the compiler was free to move it above the call that sets
  `%gs`. It did so in the simulator's build; the real one was right by luck.
- Once a local write took a checkpoint, a process that could not be cloned moved its offset before the verdict: 8 seeds in 800.
- A direct write to a local file moved a shared offset first and wrote afterwards, so that a sibling could seek and write in
  between: 1 seed in 30,000. The search had only given up on that seed. It became a clear failure once the search used the
  final files to drop wrong orders, so do not dismiss a search that gives up.
- A committed process leaves its changes to the kernel, and raced with siblings that held theirs: a reader saw a held append
  without a direct one that landed before it, and a process missed the file that it had just created. And a reader whose file
  was replaced between the look and the open saw the old file's held writes in the new one. Together 7 seeds in 50,000. Only
  the simulator tests these fixes. A last seed had the kernel refuse to replace a folder that a held removal had emptied.

With local files switched on, we planted three bugs in the local overlay, and two passed the suite's 600 seeds: processes
seldom met in one local file. Now they often do, and those two fail 25 and 5 of the 600. Renamed folders first failed for a
fault of the model, which took a call for one step. Linux too finds the folder first, and gives `ENOENT` if it is replaced
before the file is made in it.

## What we got wrong

Replacing the `memcpy` of half of `Program` by a struct, we left the signal actions out of it. They had been copied only because
they stood just before the member that marked the end, below a comment that said the opposite. The differential test showed it
at once, as `trap -p` in a spawned shell.
