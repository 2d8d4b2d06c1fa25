# A stopped daemon waited for a change to expire

Found by: a record of clients under faults (seed 60415)

**How it showed.** A shared host's daemon got `SIGTERM`, logged "a dead mount stays", and had not ended 30 s later. It had just been paused. 240 further stops did not repeat it.

**Cause.** A job's change expires after twice the wait for its last verdict, and a little more. A pause of the daemon counts as such a wait. The daemon stopped its engine with the next change
on its way, so no verdict came, and the exit keeper held its end until that change had expired. With a pause of 18 s and a round trip of 1 s, the stop took 43 s, with
the same last line in the log. Any daemon does that, not only a shared host's. That record was not kept, so this is a cause that fits and no proof that it was the one.

**Wrong guesses.** The line is logged just before the daemon's objects are destroyed, so we read those first: the threads of folder locks, the recovery of `$TMPDIR`, a user's client that is still starting.

**Fix.** A daemon that is stopping sends no more of its jobs' batches, and stays connected until those on their way are judged or have expired. The mount's changes already had that.
The jobs hear those verdicts too. If it takes over 5 s, as it can on a link that is down, the log says until when.

**Cost.** A stop takes up to a round trip more for each user with a busy job.

**Test.** `test_a_daemon_that_has_been_paused_stops_without_waiting_for_a_jobs_change_to_expire`.
