# When to take a checkpoint

[cheaper-checkpoints](cheaper-checkpoints.md) later corrected these costs, and cut the number of forks to a third.

**The problem.** A fork costs 0.05 ms in the loader and 0.2 to 0.5 ms in `gcc` or `make`, and as much again in faults
and teardown. Too few, and a rollback takes back what others have seen.

**The rule.** A checkpoint serves until an effect made since is seen by another process or goes into a batch. A full
build of 6,911 processes takes about 18,000: one in the loader for each, 2.4 in each `gcc`, and one in `make` for each
child that it hears from.

| Option | Outcome |
|---|---|
| One before every guess that follows an effect | Not built: 52,000 for the build's `cat` alone |
| One old checkpoint, and replay of logged calls | Not built: a program that reads the clock can diverge after its effects have committed, and nothing can repair that |
| Keep using a checkpoint whose effects have been seen | Not built: it rolls back bystanders |

## Cases that needed more

- **`cat * | cksum`.** The reader sees each write at once, so each `open` would need a checkpoint. The reader now hangs
  back for 2 ms when its writer is busy guessing, and the pipe stretches. The build's `cat`s take about 700.
- **`gcc` took three, where we expected two.** It learns of a failed exec from a pipe that both it and its child close,
  and a mark could not tell that the earlier closer was the reader itself. Remembering who took `gcc`'s from 6,200 to
  4,700.
- **vfork.** The child runs in its parent's memory, so it cannot have its own. Its guesses are the parent's. If a cut
  falls between the vfork and the guess, the child has to wait a round trip: 6 s in all in a cold kernel build. The cut
  was already put off for up to 2 ms, but on a busy machine some child is nearly always in that state. Now new spawns
  also wait for the cut. That kernel build went from 1.41 to 1.33 times local, one run each and among other changes.
- **Serial scripts.** A shell needs a checkpoint to hear from each child, and took it after the child had ended. It now
  takes it while the child runs, and a child that already has one takes no second at exec.
- **What cannot be cloned** (shared memory, local `fcntl` locks, half the cap in size) goes back to the start of its
  system call, and waits at the end of it. The same undo serves both kinds.
  We overlooked the call's own buffer: a shorter second answer left the end of the wrong one there. A read now keeps what
  it overwrites, since waiting before the copy would need a second guess. `stat` and `readlink` wait before they copy.
