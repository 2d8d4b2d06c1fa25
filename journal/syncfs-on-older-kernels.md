# How can a write return unsaved before Linux 6.16, and `syncfs` still wait for it?

**The problem.** FUSE tells its daemon nothing of `syncfs`. From Linux 6.16 on [a barrier](bugs/syncfs-saves-nothing.md) holds the call up: a helper closes a hidden file, and we do not answer its page's WRITE.
An older kernel sends a copy of the page and holds nothing meanwhile. So on every RHEL and on Debian 12, each write on the mount waited a round trip. We had believed that no exact way round existed.

**Where else can `syncfs` wait?** We read each step of `sync_filesystem` in Linux 6.1.

| It waits for | Can an ordinary user's daemon cause that? |
|---|---|
| `s_umount`, in a remount or a freeze | No |
| A SETATTR, for an inode whose times are dirty | Only with the kernel's write-back cache, or by the side effect of `O_TMPFILE`, which RHEL lacks. And its error is dropped |
| A page that is being written | No: only the copy is |
| **The lock of a dirty page** | Yes, if some call keeps that lock while it waits for the daemon |

**What we built** is `hold_page` in [`sync_helper.cc`](../src/client/fuse/writeback/sync_helper.cc). A `write` keeps a page locked only if that is not up to date, and a dirty page always is. But a `write` that fails
leaves its page dirty and no longer up to date. So the helper

1. dirties page 0 and starts its WRITE, which the daemon holds,
2. dirties page 1, and makes a one-byte `write` there, which the daemon fails,
3. writes two bytes across both pages. That locks page 1, and then waits for the WRITE of page 0.

**Why it is exact.** No step is assumed to have worked. The second byte shows in the mapping only once the page is locked. Another thread then writes that page back, as the flusher would, and must be seen asleep on it.
Only then does the daemon count the barrier as standing. If anything goes otherwise, the real write waits until it is saved, as it always did.

The simpler way is to hold the WRITE of the `write` that has the lock. But if the daemon then died, the kernel would wake that caller and note the other WRITE's error in no certain order, and `syncfs` could return 0.
Here the lock ends only through the end of page 0's WRITE, which notes its error first.

**Wrong guesses.** We thought that the flusher would seldom get to page 1 first, and let the real write wait in that case. It did so in two of 32 tests, whose writers then hung in their outage. The helper now tries again with fresh pages.

And we meant this to replace the other barrier. On Linux 7.3 the page does not stay locked, so each kind of kernel has its own, and the daemon tries them out as it starts.
For the same reason only `tests/on-kernel` tests this one. The shim for old kernels tests the case in which there is none.

## Figures

Debian 12's 6.1.0-61 under QEMU, on three emulated cores of a busy machine, over 60 ms. A file is written in pieces of 128 KiB, closed, and compared on another client. Three files in each row.

| Link | 989d9ddd, share of the link | Now |
|---|---|---|
| 25 Mbit/s | 0.19 to 0.25 | 0.87 to 0.90 |
| 50 Mbit/s | 0.15 | 0.63 to 0.65 |

Both rates of the second row are limited by the emulated processor, so a link of 1 Gbit/s remains to be measured on a real one. All of `test_mount_syncfs.py` that applies passed on that kernel, with the daemon killed and stopped.

## What it costs

- Such a kernel waits for the flusher in a plain `sync` too. So that now waits for the mount's unsaved writes, in an outage for as long as the client's patience, as it does for NFS.
- `syncfs` reports errors only from Linux 5.8 on. Below that the daemon fails one WRITE to see whether the vendor has added it, and otherwise lets writes wait. We had no RHEL kernel to try.
