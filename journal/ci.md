# A quicker CI that hides less

## The problem

CI took 43 minutes on 32 cores, so it was seldom run whole on a final commit. Its six stages ran in turn, the suite had 8 workers, and a fourth build ran in the middle of it. No test's
time was kept. Fuzzers started from a random seed, so an old bug could refuse any change. And an expected failure swallowed every error, a sanitizer's report included.

## What was measured first

The suite's 3,182 tests took 12,600 s of workers' time, and few took over a minute. With 8 workers that is 26 minutes, though most tests only wait on an emulated link. A full build takes 48
minutes of processor time, and each sanitizer needs another.

## The changes

| Change | What it gave |
|---|---|
| 20 workers, the 150 longest tests first, handed out one at a time | 3,490 tests in 644 s, beside all the other stages |
| The other stages run beside the suite, each on a quarter of the cores | They took 135 to 991 s each, and ended four minutes after the suite |
| The next release is built before the suite | No gain in time. It no longer takes every core from tests that are timing a failover |
| Fuzzers replay 952 stored inputs, of 45 kB | 8 s for 20 s, and the result depends only on the source |
| A known bug excuses only its own test's failure | Tested in `tests/unit/test_known_bug_marks.py` |

The first whole run, from an empty compiler cache and beside other work, took 1,218 s. ASan was last, so the side stages now have five workers for four. That run also failed three tests. Two were
races in the tests, and one was [a loss of data](guarded-tmpdir.md#what-went-wrong-on-the-way). That is why a failure is never retried.

The second run, with a warm cache, took 733 s, and failed one old test whose control raced with a compaction. Both runs had the processors saturated when they failed. So the suite now has 16 workers
and not 20, and lint runs at the lowest priority. The third run passed, in 795 s with a warm cache. One pass does not show that it is steadier.

## What did not work, or was not tried

- **Sorting alone.** xdist's default gives each worker a run of consecutive tests, so one would get all the longest. `--dist loadgroup` hands them out singly.
- **Precompiled headers** for the standard library and Abseil gained nothing on two typical files: 4.9 s for 4.8, and 8.9 s for 8.6. `-Og` saved 30 to 40% on those, but CI should test what is shipped.
- **Servers' data in tmpfs** was not tried. The disk was not the limit, and tests of birth times and lost power need a real one.
- **Named pause points** are not built. Many tests still sleep to hit a window, and 21 marks of known bugs still call themselves races, so those can neither pass nor fail.
- A plain `sync` in one test writes back every other test's mapped pages. Three tests now sync only the root file system; three others still call it.
