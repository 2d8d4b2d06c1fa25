# Jobs ran out of numbers while group 1 was down

Bug: down4
Found by: a tester of the core

**How it showed.** With group 1 down, a loop ran `ahead run -- true` in a healthy volume of group 2. About the 1,023rd hung before its command began,
and printed nothing in 10 s. By the code a client that has been in use may have only 512 left.

**Cause.** Each job takes `kJobInos` (16,384) of a lease's 2^24 numbers and gives none back, and only the root
volume grants leases. The job waits for its welcome, so it is told of no trouble. The mount's next 4,096 numbers wait in the same queue.

**Fix.** While a request for a lease is unanswered, `Engine::serve_takers` hands out 32 numbers at a time. Half a lease is left by then, which is 262,144
such rations. A job takes one, and another once it changes anything. A client that uses up those too waits for group 1.

**Not built.** Taking numbers back needs an exact account of what a killed job has used, and a mistake gives one number to two files.
Beginning every job with few would make an ordinary build wait for its supervisor.

**Cost.** In such an outage a job asks its daemon once for every 32 files that it makes.

**Test.** `test_any_number_of_jobs_start_in_a_healthy_volume_while_group_1_is_down` in `tests/system/volumes/test_numbers_in_later_volumes.py`.

**Wrong guesses.** A first loop ran `sh`, and hung at its 223rd job. That shell looks at `$PWD`, whose path passes through the root volume.
