# Tests that fail by chance

Twice, all of CI's checks had passed at our desks and then one test failed there. Running the suite a few times says
nothing about a failure in fifty runs, and 565 tests can hide many such. So we built the plain, ASan and TSan programs
and ran CI's stages in a loop on separate machines, keeping the logs and the process table of each failure.

CI has 8 tests at once on 32 cores. Ours had 8 to 16 on 8 cores, or 3 on 2. Some machines also had a writer that
synced up to 1.5 GB at a time, and others had bursts of up to 48 busy loops. This makes rare orders of events common, so
the rates below are higher than CI's, except the fuzzer's.

## What was found

Six causes were in the system:

| Seen | Cause | Now |
|---|---|---|
| The decoders' fuzzer stopped in 4 of 89 runs of 20 s | `[]:0` was read as an address with no host, which could not be read again | Refused |
| The intruder's fuzzer stopped on a shift by 64, after a quarter of an hour or more; never in 20 s | A resize that carried the append flag escaped the size limit, so any user could hang the sequencer with a crafted batch. We overlooked its report for half an hour, because our tally counted only the short runs | Refused with `EFBIG` |
| `cluster remove` said "no majority", in 3 of about 120 sanitized runs | Just after the sequencer is killed, a peer's last report says that it has no leader. That refusal was final | The command tries again, unless the peer is silent |
| `epoll` missed a hang-up, 3 times | A pipe was handed to the kernel while a checkpoint that had been killed, but was not yet dead, still had the closed end. With 100 MB to free: 6 times in 6 | The handover waits for those deaths |
| An edge-triggered `epoll` gave one event too many, once | Undoing a read or a write counted as a change. With batches cut between the calls: 31 times in 100 | A reader's edge is the count of bytes written, which a rollback sets back: 0 in 100 |
| An export ended before the test could interrupt it, once | While a file's index was on its way, reading ahead skipped what the export had wanted first, so a quarter of the file was written only when 52 of 57 MiB had come | At 32 to 36 MiB |

Two were in the lab, beside the one in [lab](lab.md):

- **A daemon "ignored SIGTERM", once, under ASan.** We suspected libfuse's cancelling of threads, and stopped 39,000
  daemons without a hang. Then the process table showed a daemon that had spun, and an idle child of the same name:
  LeakSanitizer, which stops the program with `ptrace` at its exit. The lab sent SIGCONT after SIGTERM, in case the
  daemon was paused, and a SIGCONT discards a pending SIGSTOP. Our experiment had left that signal out. Sending it on
  purpose hung 2 daemons of 8. The lab now sends it first.
- **The relay between servers** read all of `/proc/net/tcp` to learn who had dialled ([audit](audit.md)). It now asks
  the kernel about the one socket. With 30,000 sockets and three audits on each pair of cores, 11 of 12 runs had failed;
  now none of 141 did.

In four the test was wrong. Each was replaced by one as strict, and checked by somebody who had not written it:

- The intruder's fuzzer "overheard the secret" after 100,000 inputs. It had learnt the text from the comparison that
  looks for it, and said it itself. Each input now has a secret of its own.
- A reader of a changing file had to see a new value each time, and a stalled disk kept the writer from making one. Now
  it must see at least what was saved before it looked.
- A build beside a changing header had to guess wrong, which the same stall prevents. Every job must still be right, and
  one of five must guess wrong.
- A full disk had to be noticed by the server. Once its etcd member noticed first, and replacing that freed room. The
  test now keeps the disk full.

The suspects with which we began were innocent. Neither audit test failed, and no search gave up; the simulators' seeds
are fixed.

## Reports

The record of one of CI's failures held a hundred lines of reconnection warnings, and not the cause. A report now has a
short traceback, then any failed assertion or sanitizer's finding in a log, then the ends of the logs, in which lines
that differ only in their numbers count as one.

## Counts

In all, the suite ran 246 times on 8 cores and 72 times on 2, the ASan stage 255 times, the TSan stage 266 times, and
the fuzzers' stage 354 times. Of those, 96, 28, 99, 101 and 97 were on the source as it stood before the last fix, that
of the resize. One of these failed: a lab drew the addresses of a server that we had orphaned an hour earlier, by
killing a loop with SIGKILL.

## What remains

A pipe that is handed to the kernel just as a process that had it is exiting can still show its hang-up late, and an
edge-triggered *writer* can still get an extra edge from a rollback. No test saw either. The test of an interrupted
export still has to act within about 1.7 s.
