# Asking the mount why it waits

**The problem.** `--explain` covers a job. An IDE that crawled on the plain mount gave no hint of why, and `ahead status` showed only a count of open requests.

**What is shown.** A list of the calls in hand would miss the usual case, which is thousands of calls of one round trip each. So slow calls are also summed, by user, program and kind.
The remedy is inferred from the kind, the link's state and whether the client takes leases. The daemon does not record what each call really waited for, so on an overloaded machine a call that was only short of a processor gets the same advice.

| Choice | Why |
|---|---|
| An added field of the status, and not an extended attribute of the mount's root | The question must be answered in an outage, inside a job, and when the user's threads on the mount are used up |
| Noted just before the reply | After it, a short program such as `mkdir` may be gone with its name |
| Paths come from the cache, when asked | Nothing is paid for each call, and the servers may be down. A file whose name is not cached is shown by its number |
| 64 sums for each user | A shared host's user cannot push out another's, or see them |

**The cost.** A clock reading, a mutex and a copy of the name for each request, and two reads of `/proc` for one that has taken 10 ms already. It was not timed.
