# System V messages that a job hands over by itself, and locks that it elides

Times are single runs over 60 ms with relayed output, on four cores of a busy machine.

## The problem

Under `fakeroot` each `stat` is four calls: take a semaphore with `SEM_UNDO`, send a request, receive the reply, give the semaphore back. Each waited for its process's guesses.
A package of 40 files, built with both kinds of fakeroot, took 21 s against 0.39 on local disk.

We had [written that this could not be helped](beyond-checkpoints.md), since any process of the user can reach a queue by its key and the kernel asks nobody. That is true of whatever *lies* in a queue or a semaphore. But fakeroot leaves nothing lying there.

## Messages

| Option | Outcome |
|---|---|
| Keep the queue in the job's memory until an outsider is seen | Not built. An outsider who receives leaves no trace, and would miss the job's messages |
| A private IPC namespace | Not built. It needs a user namespace, and two jobs could no longer talk |
| Hold a message as output, and let a receiver of the job take it first | Not built. If the take is undone after the send has been released, an outsider has found the queue empty when it was not. After a rollback of the daemon, hundreds of messages would also have to fit into 16 KiB |
| The sender stays in `msgsnd` until a receiver has taken its offer | Chosen. The kernel too gives a message straight to a waiting receiver, so the queue is empty throughout in the true run as well |

At first the sender depended on its receiver, so that an undone take undid the send. That rolls back a process which has learned nothing.

| Option | Outcome |
|---|---|
| The supervisor puts a message whose take was undone into the kernel's queue | Not built. The sender's later changes to the share can be saved first, so an outsider could see those and miss the message |
| The sender waits for the take to be confirmed, unless the receiver has no doubts of its own, or has last heard from this sender | Chosen. A lock's holder leaves its offer standing instead, and the reply settles it. It also saves a checkpoint for each message |

The job's own `msgctl` and `semctl` show the pids and times of such steps. Nothing can set those in the kernel, so an outsider's do not: that is the known issue [ipc1](cannot-fix/ipc1.md).

A receiver cannot sleep in the kernel, where it would take an outsider's message under a guess and no offer could wake it. So it looks every 5 ms, until the first outsider's message sends it back to the kernel for good.

## The semaphore

| Option | Outcome |
|---|---|
| Take the real semaphore at once, and give it back once that is confirmed | Not built. It always excludes, but an outsider's `IPC_NOWAIT` would fail for a hold that only a wrong guess had, for as long as the link is cut |
| Take it as an effect that may fail | Not built. Each change to the share after it would begin a turn, which is today's cost again |
| Elide it while the section only passes messages within the job | Chosen. Such a section could have happened in one instant |

Our first plan watched only the holder. But the daemon acts on the holder's behalf, and if it writes a file then an outsider who has the real semaphore meanwhile sees that. So whoever takes a message from a section comes into it, and its next other call waits until the section has ended or is real.

One case has no true run: a section has passed a message, must then become real, and an outsider has used the semaphore in between. It ends the job with a message, and is the known issue ipc2. It needs the first outsider ever to come within the first such section, since either event ends elision for that set.
The cure would be to roll both processes back to before the section, but its start may be confirmed by then. To take the real semaphore at the first message instead would show outsiders the holds of wrong guesses.

Trials then found three more ways to end or hang a job, with no outsider at all.

| Fault | Cure |
|---|---|
| A process of the job that cannot elide, such as one with threads, waited 250 ms for an open section and then went ahead. If the link was slow, the holder found its semaphore used, and the job ended | It now waits for a section that has passed a message. A call that only looks goes on, and does not count as a use |
| A holder that computed never noticed that its section was wanted in the kernel | The waiter calls its attention |
| A request that had to be sent again was retried for ever if a signal was waiting | It is sent with `IPC_NOWAIT` and signals blocked |

For ipc2 we also considered putting the whole section after the outsider's. That is exact only if the outsider has sent nothing under the lock, and a client of the same daemon always has. It was not built.

## What it gained

| | Before | After | Local |
|---|---|---|---|
| The package under `fakeroot-sysv` | About half of the 21 s | 1.0 s | 0.13 s |

What is left is a round trip each for making the queues and for removing them, and 1,248 checkpoints for 77 processes: each side takes one for each message that it hears.
A process with threads or shared memory takes the real semaphore, and from then on waits at each guess.

## Shared memory stays

We looked at guarding a System V segment as a mapping of `/dev/shm` is guarded. Each checkpoint would count in `shm_nattch`, by which programs find out that they are the last.
With `MADV_DONTFORK` it would not, but a segment that is marked for removal, as X's clients mark theirs, would then be destroyed by the rollback itself. Each access would wait in any case.
