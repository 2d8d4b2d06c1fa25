# One user's crowd at the exit keeper holds up every job of a host

Bug: seat5
Found by: a tester of shared hosts and rights

**How it showed.** With a job of her own making, a user of a shared host left 1,000 processes waiting to end, while 2,000 threads asked for deaths.
Another user's `ahead run -- true` took 10 s in place of 0.05 s.

**Cause.** By the code: after each request, `ProcessExits::advance` compares every listener with every closing, on the one thread that serves all
users. Neither is capped.

**Fix.** None yet. Keep both by ticket, look only at the ticket that a request names, and allow one sleeping listener for each.

**Test.** `test_one_users_dying_processes_hold_up_no_other_users_job`, an expected failure.

**Wrong guesses.** A crowd that only sleeps delays nobody. It takes threads that keep asking.
