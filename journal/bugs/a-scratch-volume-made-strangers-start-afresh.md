# A scratch volume made strangers to it start afresh

Found by: a record of two sites, once it had a scratch volume (seed 7022)

**How it showed.** Planned changes of sites ended the jobs of all four clients, 24 programs in all. None had touched the scratch volume.

**Cause.** A client connects to each volume whose name it learns, to spare the first use four round trips. The `Welcome` has a point of that volume's log, which then counted as seen. The new site has no point of a scratch volume.
So one scratch volume beside the others ended every job of the firm at a change that is meant to lose nothing.

**Fix.** A link that has had no request, batch or watch, and has no points from a saved cache, forgets its points if the promotion has emptied its volume. Until its first use it also drops the change stream.

**Wrong guess.** That such a link brings nothing into the cache. But every session watches its volume's root. The first fix left the old root there, whose version was above the new one's, and the volume gave `ESTALE` for good.

**Not chosen.** Never to count a `Welcome` as seen. That would also spare clients after a loss of the main site. But a job that has outlasted its daemon may have read what the new daemon knows nothing of, and the `Welcome` covers that.

**What is left** is the known issue scratch1. A `stat` of the volume's root is a use, and so is a prefetch of it beside other directories. A daemon that is restarted across the change also takes the worst for granted.
The same seed then found nothing in 11 promotions. But in another run one client of four started afresh at each of the last five of seven. To spare it, a running cache would have to forget one volume, and know that no job has guessed from it.

**Test.** `test_a_client_that_has_only_listed_a_scratch_volumes_name_keeps_its_jobs_through_a_change_of_sites`.
