# A job and an outsider each missed the other's change, once

Bug: checker2. Never reproduced, and closed in [exempted-looks](../exempted-looks.md).
Found by: the promise check

**How it showed.** Once in 149 *crowd* trials of `./dev history --minutes 12 --seed 21`, on `6784f15`. Times are seconds from the
trial's start. The job was 60 ms from the servers, the outsider 20 ms, and both took read leases.

| | Who | What |
|---|---|---|
| 0.05 | A process of the job | appends to a local log, under a guess; the append is made by 0.22 |
| 0.20 | Its sibling | makes a folder in `names`, on the share; that is reported as saved at 0.61 |
| 0.40 | The sibling | takes the log's size by `stat`: nine records, which was then true |
| 0.44 | The outsider | appends the tenth, and then lists `names` on its plain mount: empty, at 0.46 |

No order explains that, against P1, P20 and P21. A second job was appending to the log and listing `names` too. The two groups of
servers were cut off from each other, and one's log was stalled.

**Cause.** Unknown. The `mkdir` took 0.4 s, so it may have waited for a hold or a lease and then been backdated past the listing,
as in o1 and o2. If so, their fixes cure it. [checker3](a-look-answered-by-a-verdict-was-no-read.md) and [order2](fetched-folder-was-no-read.md) do not
explain it: both need a wrong guess of attributes, but `names` had never changed, and a listing was always asked for again and reported.

**Fix.** None. The trial's first second was played again 361 times on the same source, 164 of them under that fault, and held each time.
So did 30 directed tries each on `6784f15` and after the fixes, in which a second job's hold on the listing kept the `mkdir` waiting, with leases and no
fault. [`simulate-dates`](../../docs/internals/simulator.md#simulate-dates) finds nothing either, but it has neither leases nor volumes, so aim there.
After the fixes, 314 *crowd* and 296 *litmus* trials with the same seed held, with the groups parted 41 times, 27 of them with a stalled log. A second
reading of leases, recalls and new dates found no way to it either.

A third reading followed the date from one volume's clock to another's, a lease that is granted while it is recalled, and the look from the kernel's answer to
its repetition. It found one way to this very outcome, [order9](a-slow-look-came-before-the-change.md), which is fixed. But that needs the `stat` to have lasted until
the `mkdir` was saved, and the table above does not say when it ended. So this stays open.

**Cost.** None.

**Test.** `test_a_job_and_an_outsider_never_miss_each_other_...` in `tests/system/rollback/test_backdated_batches.py` plays the scene, and has never failed.
`./dev history --trials crowd` reports it as "no order, with local disk", with no "two readers disagree" in the same trial.
