# Outside the job, `ipcs` shows an older last pid and time

**What happens.** A message that goes straight to a receiver of the job never reaches the kernel's queue, and a lock that covers only such messages never reaches its semaphore. So for an outsider `msg_lspid`, `msg_lrpid`, `msg_stime`, `msg_rtime`, `sempid` and `sem_otime` tell of the last call that did. Messages, counts and values are right, and so is what the job itself sees.

**The way round.** Ask within the job, or make the queue or the semaphore outside it, which leaves every call to the kernel.

**Proof** that no fix leaves `fakeroot` running ahead. A build under it alternates changes to the share with calls to its daemon.

1. The fields cannot be set. `IPC_SET` changes only the owner, the mode and the size. The kernel writes the others in a `msgsnd`, `msgrcv` or `semop` that succeeds, with the caller's pid. An outsider's `msgctl` asks nobody, so it cannot be answered or delayed either.
2. No stand-in can be sent. Any message that the kernel accepts goes to an outsider who sleeps in `msgrcv`, and nothing shows such a sleeper. It would receive a message that no program sent, or a second copy of one, which is worse. So the call must send the true message, whose true receiver must not have taken it for good.
3. That call cannot come before its sender's guesses are confirmed, for the same outsider would receive the message of a wrong guess (P361).
4. It cannot come after a later change is sent to the server. Others can see a change as soon as it is saved, which is before the job hears so. An outsider who had seen it would then find the older pid.

By 3 and 4 each message between two changes needs the first confirmed before the second is sent. That is a round trip for each file that `fakeroot` installs, which is what running ahead was to remove. A real call at confirmation only, for the last message, would narrow the gap in 4 and not close it, and by 2 it would be a second copy.

Step 4 takes for granted that a change shows as soon as the server has passed it. If the server hid a batch until the job had made its last real call, one more round trip would do for the whole batch.
But a colleague's reads would have to wait meanwhile, or they could see the pid and miss the change. And the field names the caller, which under `fakeroot` is a command that has long ended when its batch is passed.

A semaphore does have a harmless stand-in, a `semop` that takes and gives back at once. But 3 and 4 hold for it too: made early, it would show the pid and time of a wrong guess.

**Test.** The one in `tests/system/channels/test_system_v.py` that is marked `ipc1`, an expected failure.
