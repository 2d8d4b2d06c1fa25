# A name that always exists showed no links, and could not be linked

Bug: link2
Found by: the test of [another fix](a-link-brings-back-a-removed-file.md), under load

**How it showed.** A colleague keeps renaming new files onto a name. A client's first `link` from it gave `ENOENT` 7 times of 40, and the kernel sent no LINK.
On a shared host the first `link` failed at once. A job's `stat` showed no links 72 times of 75, at a round trip of 20 ms.

**Causes.** Each is a second look at the file, after its name has been found.

1. Every reply with attributes reads the cache again, since attributes must never go back. If the removal has arrived meanwhile, the reply has no links, and the kernel refuses a `link` by itself.
   A shared host's kernel asks once more, after it has looked up the new name, so there the window is up to a round trip.
2. A job asks for a contended name, and a round trip later for its file's attributes. By then that file has nearly always gone.
3. The cache forgets another user's file once it is removed. The mount asked the cache whether the source was a regular file, and so sent the link without its name.

**Wrong guesses.** Asking again in `Share::fresh_name` left 10 failures in 110: its answer was right, and the reply did not use it. Nor was it only the first link.

**Fix.** A file that this call has found by name shows at least one link, on the mount and in a job. The walk remembers the file that it found, for the link and for the kernel's check before it,
which would otherwise turn `ESTALE` into `EPERM`. That last case was read, and not seen.

**What remains.** If the daemon cannot see the call, or another program's `fstat` of the removed file reaches the kernel in between, the link can still give `ENOENT`. Both are from reading the code.

**Test.** `tests/system/files/test_links_to_removed_files.py`. Six of the twelve cases with a replacer failed before.
