# What comparing with a local disk found

One program makes random calls and prints each outcome; the transcript on ext4 is the oracle. It knows no rule of its
own, so it cannot share a misunderstanding with `files/rules.h`.

**On the mount** it found nothing, since the kernel does the path walk. The mount's bugs were all races, which needed
other tests: [lost writes](mount-writes.md), and ESTALE reaching programs. Six processes on two clients churning a few
names saw 44 of those in 48,000 calls.

- First guess: the walk left its careful mode too early. Fixing that changed nothing.
- Second: our echo of an ESTALE hit the kernel's retry. Also real, and also not it.
- A trace showed it. The kernel walks again after ESTALE from any request but one: the look-up of the name that `mkdir`,
  `link` or `symlink` is to create. So that look-up now says "absent", and the request to create gives the ESTALE. What
  remains is the kernel's own ESTALE when it cannot move a cached folder at once: 6 in 36,000 calls when folders move
  between parents as fast as they can.

**Under `ahead run`**, where we walk paths ourselves, 12 of the first 12 seeds differed within 240 calls. Mostly it was
the order of errors, or a descriptor allowed more than it was opened for. Three were wrong data: `O_RDONLY | O_TRUNC`
did not truncate a local file; the offset after an append was worked out too late; and, once in 48 seeds with forced
rollbacks, `fstat` gave a local file's size as 0. The kernel had answered before the held writes left, and we had looked
for them after. A count of forgotten files now restarts such a call. A run that timed out showed one more: a process
that could not be cloned, killed while its guess was wrong, was "resumed" with nothing to run, and its job hung.

What differed after that, and how it was mended, is in [exactness](exactness.md).
