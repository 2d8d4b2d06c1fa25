# A daemon that was killed after a pause lingered

Found by: a record of clients under faults (seed 7012)

**How it showed.** A daemon was paused for 11 s, resumed while its servers were down, and killed. For 46 s it neither ended nor could be replaced, and every call on its mount hung. The manual says about 3 s.

**Cause.** A killed daemon waits until its changes have expired. A job's change lives for 2 s, four round trips and twice the wait for the last verdict. The pause had passed for both: a verdict and a ping's answer had lain in the socket.
Of eight daemons that were paused for 11 s, cut off, resumed and killed, two had no change on its way. Five took 22 to 25 s, and one, which also had a ping out, 47 s.

**Wrong guess.** A thread that keeps `/dev/fuse` open while it waits for a page. But the callers' errors came at a time that the formula gives.

**Fix.** A batch that did not expire was on its way for no longer than its life, so no more than that counts as its wait. A ping that is over 2 s slower than usual counts only if the next is too.
A life that is too short costs only a second sending, so neither can change an answer.

**What is left.** A batch that expired in an outage cannot be told from one on a slow link. If the link fails again within the next round trip, a kill can still take 20 s.

**Tests.** `JobDeadlines.AVerdictThatIsHeardLateDoesNotCountAsASlowLink` and `Timing.TakesAVerySlowPingForTheRoundTripOnlyIfTheNextIsSlowToo`.
