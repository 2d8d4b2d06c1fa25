# Tests by subject, with users' defaults

**The problem.** The system tests lay in 402 files in one directory. 183 lines imported from another test file, so a test's helper could not change without breaking strangers.
Labs took no read leases unless a test asked, though users have them on. CI ran eleven files again with leases, and nothing with a virtual machine's defaults.

## Where shared code goes

| Option | Outcome |
|---|---|
| One module for each test file that others imported from | Not built: 45 modules of two or three names |
| A `conftest.py` for each subject | Not built: most helpers are functions, and their users are in several subjects |
| **A module in `tests/harness/rigs` for each topic** | Chosen. A script moved each imported name with whatever it needs, and reported clashes. There was one |

Two files ran other files' tests again on another kind of lab. They became decorators on those tests (`tests/harness/variants.py`).
The sets of test names before and after were compared. Only those that needed programs older than version 12 are gone.

## What leases by default showed

We expected dozens of tests to need a mark, since a leased read is no guess. Of the 4,785 that say nothing about leases, four failed, in 35 minutes beside other work:

| Cases | Cause |
|---|---|
| Two | The test turned leases off by a setting, which the lab's environment overrides. It now uses the mark |
| One | It ran out of its 100 s on the overloaded machine |
| One | **A bug that users had.** Under a lease, a write to an inherited file returns at once, so the supervisor makes it as held output. After `SIGTERM` in an outage the supervisor exited with that write unsaved, and the mount kept it in the file's close until the link was back |

The mount lets only a killed process go. Our first fix had the supervisor die of the same signal, as `ahead run` itself does. That failed: another thread closed the files, and it blocks that signal.
It now dies of `SIGKILL`, and leaves the signal's number in the memory that it shares with `ahead run`.

## The restore test that failed CI

`test_a_restore_that_is_killed_again_and_again…` kills a restore at its first message, then at its second, and so on, so its time is the square of the messages. It had crept up to its limit of 115 s, and we had twice put that down to chance.
A trace showed the cause: each of the restore's questions made a new key and certificate, and a new TLS connection of six messages.

| On a machine with a load of about 140, one run each | Seconds |
|---|---|
| Before: 213 runs | 115 |
| One certificate for the command, and one question fewer for each volume | 68 |
| Also one connection for the questions that come again with each volume | 32 |

The test is unchanged.

## What did not shorten a build

CI and everyday work are bound by the compiler. For `restore.cc`, of 16.5 s on a busy machine, parsing takes about half. `-O1` or `-O0` saved 15%, and a precompiled header of the standard library about 1 s a file.
Including `client/link/link.h` alone takes 5 s, of which 3 are beyond the protocol's headers. None of that was worth a second configuration.
