# Late news of a sibling carried none of its output

Bug: moves1
Found by: a tester of commands that move files

**How it showed.** A script polled for the end of `cat original` and removed the original. The quota refused the job's output, and both
copies were gone. A blocking `wait` was safe.

**Cause.** A stamp asked its maker for the antecedents, and had no maker once confirmed. But sure output is made and saved after the
confirmation, and a backlog outlasts even the release.

**Fix.** A stamp copies its maker's antecedents with each effect, and again when a write is merged into the last. The last maker's
`streamed` is kept apart, so that an exit which is undone and made again holds nobody behind output that never was.

**Tried and rejected.** On paper: asking the maker until the release. It may be freed by the time that a backlog matters, and its later
output would hold up those who heard only of its earlier steps.

**Cost.** A copy of 100 bytes for each effect, and a barrier where news comes between a verdict and its release.

**Test.** The first two tests of `tests/system/rollback/test_order_between_siblings.py`.
