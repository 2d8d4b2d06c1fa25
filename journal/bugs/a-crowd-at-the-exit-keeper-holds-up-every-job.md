# One user's crowd at the exit keeper holds up every job of a host

Bug: seat5
Found by: a tester of shared hosts and rights

**How it showed.** With a job of her own making, a user of a shared host left 1,000 processes waiting to end, while 2,000 threads asked for deaths.
Another user's `ahead run -- true` took 10 s in place of 0.05 s.

**Cause.** After each request, `ProcessExits::advance` compares every listener with every closing, on the one thread that serves all
users. Neither is capped.

**Fix.** Closings are kept by ticket and pid, so a request looks only at its own. One that can be answered is at once. The look at all waiters is now linear, and with
over 256 of them it takes at most a fifth of the thread's time. A job can have 64 closings under one pid.

**Cost.** With such a crowd, a job's end can come a few milliseconds later. The kernel's one queue still serves threads in turn, and not users.

**Test.** `test_one_users_dying_processes_hold_up_no_other_users_job`.

**Wrong guesses.** A crowd that only sleeps delays nobody. It takes threads that keep asking.
