# Why Emacs took half a minute to start

**The problem.** Without leases, at 60 ms, `emacs -nw` with its home on the share took 37 s to start and quit in `ahead shell`, of which it waited 34 s as "a process that cannot be checkpointed". It asks its terminal for `SIGIO` by `F_SETOWN`.
That names a real process, so [such a process was never cloned again](bugs/rollback-released-a-semaphore.md), and each look for a file cost a round trip.

**Options.**

- Set the owner again in the resumed checkpoint. A key that comes between the old process's death and that call sends no signal, and the editor sits idle until the next.
- Name the process's first pid, which after a rollback is its relay. There is then no gap. We did this, and fall back on the first option only if a rollback leaves no relay, as where `ptrace` is forbidden.
  The process then gets a `SIGIO` if input is waiting, and waits for its guesses from there on.

It is only for a terminal, and one at a time. A socket's signal can follow from the process's own call, and must then be pending when that returns. `F_SETSIG` makes the process real again, since a relay cannot pass on `si_fd`.

**The gain.** 3.0 s, on a busy machine, in one run of each with the rule simply switched off. As built it took 4.6 s at a load of 260, where local disk took 2.5. Of that, 2 s are still waits without a checkpoint, which we have not traced. The slow run had also had time to start Emacs's compiler in the background.

**The cost.** After a rollback, the signal's `si_code` is `SI_USER` and not `SI_KERNEL`. With no relay, input that was signalled before the checkpoint and is still unread is signalled once more.

**Tests.** `tests/system/terminals/test_terminal_owner.py`.
