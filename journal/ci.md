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

## At twice the tests

With 6,846 tests CI took 26 minutes again. Each part was measured by itself, on a busy machine, and the whole was not run between the changes.

| Part | Processor time | How we know |
|---|---|---|
| The first build | 6,480 s, and 211 s on 32 cores | Ninja's log. The simulators are 1,270 s of that, and the unit tests 960 |
| The last release | 1,800 s | Ninja's log |
| The ASan and TSan builds | Roughly 5,000 and 3,000 s | Estimated from three files |
| Lint | About 7,000 s | 15 minutes on 8 cores |
| The suite, without its 150 longest | About 8,000 s, in 17,000 s of workers' time | 170 tests drawn at random took 425 s, and 203 s of processor time |

So there were two long paths. One was lint, with two stages queued behind it. The other was the suite: 16 workers need 18 minutes for the short tests alone, and keep only eight cores busy.

| Change | What it gave |
|---|---|
| A plug-in keeps clang-tidy's checks out of system headers | 17.6 s became 8.1 on one file, and 20.2 became 10.4 on another. With four whole families of checks turned on, six files had the same 3,455 findings with it and without |
| clang-tidy sees each file once | It had checked a file for each command that compiles it: 292 files twice or more, and one five times. With both changes, all of lint takes 3,430 s. The simulator's side of two `#ifdef`s, which only declares functions, is no longer checked |
| The simulators share five objects | 15 fewer compiles, of up to 33 s each |
| The side builds and lint run as `SCHED_IDLE`, on more cores | Not measured. Sixteen compilers used to compete with the tests as equals |
| One side stage runs tests at a time, and the suite has 21 workers for 16 | Not measured. The most tests at once is still 26 |

That leaves about 30,000 s of processor time, which is 16 minutes on 32 cores that are never idle. So this cannot reach 15 minutes from an empty compiler cache, and we expect a little over 20.

- No check of clang-tidy stood out: the costliest took 14%. The time went into matching the standard library's templates, whose findings are thrown away.
- Leaving libFuzzer's coverage out of the ASan build saved 0 to 6% of its compile time, and outlined checks 1 to 16%. Neither was kept.
- Starting and ending a lab takes 0.6 to 1.3 s, of an average test's 2.5. No single step stood out.
- The two longest tests repeat a fault 80 times. They start first and end before the suite does, so they were left as they are.

Three whole runs followed, each in a fresh clone, and none from an empty compiler cache:

| Commit | Beside it | Took | Outcome |
|---|---|---|---|
| `1a94a858` | Six other users of labs, at loads up to 300, which starved the idle builds | 39 minutes | One test failed by a race of its own: its writer could not enter a share whose server was already waiting for a descriptor |
| `0b97a161` | The promise checks, for its first five minutes | 20 minutes, of which the suite took 19 | Passed, with 6,868 tests |
| `213dcc0e` | Nothing | 20 minutes | One test failed, by [a bug of the product](bugs/a-rolled-back-reader-could-not-fetch-its-pipe-again.md) |

In the first, one case that takes 14 s in the suite took 420 s under TSan, and started last. With the longest tests of every stage first, that stage took 308 s for 661. **The aim of 15 minutes is missed.** The suite is now the longest path.

## What did not work, or was not tried

- **Sorting alone.** xdist's default gives each worker a run of consecutive tests, so one would get all the longest. `--dist loadgroup` hands them out singly.
- **Precompiled headers** for the standard library and Abseil gained nothing on two typical files: 4.9 s for 4.8, and 8.9 s for 8.6. `-Og` saved 30 to 40% on those, but CI should test what is shipped.
- **Servers' data in tmpfs** was not tried. The disk was not the limit, and tests of birth times and lost power need a real one.
- **Named pause points** are not built. Many tests still sleep to hit a window, and 21 marks of known bugs still call themselves races, so those can neither pass nor fail.
- A plain `sync` in one test writes back every other test's mapped pages. Three tests now sync only the root file system; three others still call it.
