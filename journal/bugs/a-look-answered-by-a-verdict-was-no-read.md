# A look that a verdict answered did not count as a read

Bug: checker3
Found by: the promise check

**How it showed.** A job set an attribute of a file on the share and then read a local file. An outsider changed that local file and then
asked for the attribute on the plain mount. Each missed the other, against P1, P20 and P21. `./dev history` found it on `41fcc8c1`, four
times in two runs. It needs no fault, only a file that has changed within the last half round trip. `stat`, and `open` with `read`,
do the same, and so does `6784f15`.

**Cause.** The outsider's client guessed the file's old attributes. `Transaction::holds()` notes a read only for a guess that holds, and
`Walk::answer()` then answers with the attributes that the verdict has brought, without asking again. So the sequencer knows of no
read, and backdates the job's change past it. A fresh fetch is reported, and has no such hole. The test bears this out, but
it does not explain why all four findings were of `getxattr` and none of `stat`. So run `./dev history --trials litmus` after a fix.

**Fix.** `Walk::answer()` fetches whenever a guess about the name or its attributes has failed. [A folder's attributes](fetched-folder-was-no-read.md) had a like hole.

**Cost.** One more round trip on the mount for the first look at a file that has changed within the last one.

**Test.** `test_a_change_is_not_backdated_past_a_look_whose_guess_was_wrong` in `tests/system/rollback/test_backdated_batches.py`.
