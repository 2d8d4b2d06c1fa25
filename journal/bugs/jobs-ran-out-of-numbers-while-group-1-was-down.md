# Jobs ran out of numbers while group 1 was down

Bug: down4 (open)
Found by: a tester of the core

**How it showed.** With group 1 down, a loop ran `ahead run -- true` in a healthy volume of group 2. About the 1,023rd hung before its command began,
and printed nothing in 10 s. By the code a client that has been in use may have only 512 left.

**Cause.** By reading, and borne out by the count: each job takes `kJobInos` (16,384) of a lease's 2^24 numbers and gives none back, and only the root
volume grants leases. The job waits for its welcome, so it is told of no trouble. The mount's next 4,096 numbers wait in the same queue.

**Fix.** None yet. Take back the numbers that an ended job has not used, or begin each job with few and double them. Tell a job that waits for its
welcome why.

**Test.** `test_any_number_of_jobs_start_in_a_healthy_volume_while_group_1_is_down` in `tests/system/test_numbers_in_later_volumes.py`.

**Wrong guesses.** A first loop ran `sh`, and hung at its 223rd job. That shell looks at `$PWD`, whose path passes through the root volume.
