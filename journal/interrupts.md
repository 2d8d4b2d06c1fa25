# Ctrl-C on a cut link, and waits that stop nobody else

An independent review found that a shell in a job was hard to live in once the link was down. Ctrl-C brought no prompt.
An `rm` that had been cancelled ran when the next line was entered. One `SIGTERM` did not end a job. And while one thread
missed the cache, a second that only opened `/etc/passwd` froze for 2.02 s, against 0.008 s without running ahead.

## Why the `rm` ran

We first took it for a lost signal. It was not. bash looks at its folder before it searches its path, which is a guess.
It then forks, and waits for the verdict in `setpgid` with `SIGINT` blocked, while the child has already left the
foreground group. So Ctrl-C went to the shell alone, which forgot its child. bash has that window on any system, for some
microseconds; running ahead made it as long as the outage.

| Option | Outcome |
|---|---|
| Let handlers run during a wait | Needed, but not enough: the signal is blocked there |
| Make a shell's child wait before it leaves the group | Not built. It still has the shell's handler then, which drops the signal |
| Let the parent hear of a killed child without depending on its guesses | Not built. The prompt comes back, but the child's held output and changes follow later, and it does nothing for a command that has already exited |
| Roll the interrupted process back to its first open guess, and deliver the signal there | Chosen. That is where a run that waited would be, and the rollback already knows all that must go with it |

The checkpoints are what hears the key. They stay in the foreground group even when their process has exited or moved.

After such a rollback no survivor needs the server, so the batches pass at once and nothing else had to learn of
cancelling. The price is that open guesses of a background command still hold the prompt.

A change that has been sent may have been saved, so it cannot be cancelled, and a prompt before its verdict would let a
colleague see files vanish after the user had seen the command die. We wait there. To keep that rare, nothing is sent into
a link that the daemon has found silent; an empty batch stands in, so that its patience still runs out.

Python's and bash's handlers only set a flag, so a call that started over after the handler would guess again at once.
Ctrl-C therefore fails the call with `EINTR`, unless the handler has `SA_RESTART`.

What we got wrong:

- We left stopped processes alone, since a shell hears of a stop without depending on it. By hand, in tmux, a suspended
  `make` then printed its held output at the prompt when the link came back. They are cancelled too.
- vim could not be cancelled at all, and took 0.88 s of waits to open and save a small file over 60 ms. It has a timer
  that signals a thread, which we could not make again after a rollback. Now we can, and it waits 0.12 s.
- A test that presses the key at random moments ended the job about once in 200 times under `--chaos`. We suspected the new
  rollback, and then the relays. The fault was older: a child that is being forked as its group is signalled gets the
  signal with 0 for its sender, and looking up pid 0 matched a newborn whose pid the kernel had yet to write. After the fix,
  none of 576 failed.

## A thread that waits

| Option | Outcome |
|---|---|
| Release the process's lock during each wait | Not built. The call holds pointers to descriptors and listings that another thread may close, in code that was all written to hold the lock |
| Always unwind the call, wait, and start over | Not built. A call that guesses and then waits for that guess would do so for ever |
| Wait with the lock, and unwind only if somebody wants it | Chosen. A process with one thread, or with idle ones, does just what it did before |

A call that has had to wait all over again holds out for 250 ms, then twice that, so it always ends. The second thread's
longest turn during a cut of 3 s went from 3.02 s to under 0.01 s.

One run in six of that experiment still showed 3 s. The guess had really been wrong, and the rollback took the second
thread back to the middle of a turn, as it must.

A process that cannot be cloned still waits as a whole. Its way back is to start one call again, which would not undo
what other threads had done meanwhile.
