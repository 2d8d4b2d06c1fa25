# The waiter for a lock starved

Bug: o13
Found by: the review that listed the bugs

**How it showed.** A job gave up a `flock` and took it again 300 times, and a colleague who was waiting never got it.

**Cause.** A waiter can only ask again now and then, and a job's unlock and next lock travel together.

**Fix.** A request says whether it waits. The sequencer remembers those that it has refused, and once one has waited a second and could have the
lock, it refuses later waiters (`src/server/sequencer/lock_turns.h`). A request that does not wait is never refused for that, since the waiter
may have gone. So a program that keeps taking a lock without waiting can still keep a waiter out, as can readers who overlap.

**Cost.** A flag, which older servers ignore. A waiter that gives up can delay the next by 2 s. A job that loses its turn is rolled back.

**Test.** `test_a_waiter_gets_a_lock_that_a_job_gives_up_three_hundred_times`, and the two tests after it.
