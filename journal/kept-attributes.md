# What may the kernel keep?

**The problem.** A warm `read` of 4 KiB took 37 times as long as on libfuse's passthrough example with its cache on. The pages were cached, but the kernel asked for the file's attributes before each read, since we gave them no lifetime.
A warm `stat` took four times as long as on that example with its cache off.

**Why a lifetime alone is wrong.** The kernel's timer starts when the caller wakes, and stands still in a suspension. So no promise may rest on it. An experiment that let the kernel keep names and attributes for part of a lease was 20 times faster on `find`, and could be stale.

**What we built** rested on no timer (commit 1209117d). Names were still never kept. Its first two rows [have been taken out again](#why-the-loans-are-gone).

| Change | Why it is exact |
|---|---|
| A `stat`'s LOOKUP lends the attributes to the same call | Every later use of the path sends its own LOOKUP |
| The GETATTR before a read lends them to later reads | An open file is promised only to be as new as its open, and the loan is taken back at each open, lock, local write and piece of news |
| Under leases, the caller's system call is read once for a path, not for each name. Its `/proc` file stays open | The next names are those that the first reading predicted |

**What had to be kept out.**

- A shared host's kernel judges users by the attributes, so nothing is lent there. Nor on a gateway.
- `fstat` of an `O_PATH` descriptor, or `stat` of a bind-mounted file, sends no LOOKUP. Such files get no loans.
- The daemon learnt who was reading from the GETATTR before each read, and used that to [keep zeros from a log's followers](followers-zeros.md). It now waits for unseen readers when such a file first grows.
- Before Linux 5.16 nothing is lent.

**What was left.** Each lasted at most 20 ms.

- A killed daemon's pages can still be read. That breaks no promise: they are as of the open or later, and a locked file gets no loan.
- A 32-bit program without large files that inherits a busy descriptor can be shown its 64-bit inode number, and so gets `EOVERFLOW`. That breaks P200, and was the known issue kept1.
  At first the program's own reads had that effect too, so a file that it opens now gets no loan. To lend nothing whose number does not fit would cure the rest, and end the gain in every volume but the first.
- The first `stat` of a file that was bind-mounted from an ordinary descriptor can use a loan. That breaks P38, and was part of kept2. The rest of that is older: the daemon answers for any open file as for `fstat` unless a LOOKUP has confirmed it.
  A cure must confirm such a GETATTR, and lend nothing to the readers of a file that may have been bound.

## Why the loans are gone

We had argued that every path ends in a LOOKUP, and listed the files that can be reached without one. The list cannot be kept.

| Loan | The path that needs no request | Could it be mended? |
|---|---|---|
| To readers | Every open file has one, in `/proc/PID/fd` | Only by lending under a lease, and that rests on the kernel's timer |
| To a `stat` | A bind mount that was made from an ordinary descriptor, and `open_by_handle_at` with `O_PATH` | The first, by leaving out whatever has been opened. The daemon never hears of the second |

We also looked for attributes that are valid for `read` and not for `stat`. A read asks only for the size, and Linux can mark the access time alone as invalid. But `stat -c %s` asks only for the size too.
Without `FUSE_AUTO_INVAL_DATA` no read would ask, but that goes for the whole mount, and a holder who has lost its lock must get `EIO` for cached pages too.
So nothing is lent, and a warm `read` costs a request again, as in 989d9ddd. The older half of kept2 is cured apart: the GETATTR of an open file is confirmed unless the daemon sees that the call is by descriptor.
Where it may not look at the caller and has no lease, an `fstat` therefore takes a round trip.

Without them, the benchmark below gave 19.5 µs for a `read`, which is 52 times passthrough, 127 µs for a `stat` (1.2 times) and 116 µs for an `open` (0.7 times), at a load of 110.
The floor of a `read` is its one request. In a profile of both, a quarter of the daemon's time went on sleeping and waking, and about a tenth on reading its callers' system calls.

## Figures, with the loans

`bench/main.py --servers 1 mount-calls`, at 60 ms: medians of three turns with the last release, and then with this one. They are from four cores of a machine whose load was about 250. No quiet machine has been measured.

| Microseconds | Before | After | Over passthrough, before and after | Bar |
|---|---|---|---|---|
| `read` of 4 KiB | 29.3 | 0.46 | 60, 0.96 | 2 |
| `stat` of a path of four names | 579 | 119 | 8.5, 1.07 | 0.7 |
| `open`, `read` and `close` | 665 | 135 | 4.5, 1.3 | |

Earlier runs of this code gave 85 to 158 for `stat`, at up to 1.8 times passthrough, and up to 300 for `open`.

**The floor of `stat`** is its four LOOKUPs, each of which wakes two threads. They dominate the profile. Only names that the kernel keeps would remove them.
We tried again to [poll `/dev/fuse`](mount-speed.md) for 60 µs before sleeping. It gave 90 µs against 151 in one pair of runs, and 98 against 85 in the next. It was left out, [until a second reader no longer spoilt it](mount-speed.md#a-lone-caller).
