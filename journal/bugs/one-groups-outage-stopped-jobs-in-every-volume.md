# One group's outage stopped jobs in every volume

Bug: core13
Found by: a tester of the core

**How it showed.** Once a client had noticed that any group was down, a job whose last batch had gone there hung in healthy volumes. With group 1
down, so did every new job.

**Cause.** Every job was told of any volume's trouble, and held all batches back until an empty one was answered. That went where its last batch had
gone.

**Fix.** The daemon tells a job which volumes are down, and whether one of its own batches or questions waits for one. The job holds back only a batch
that such a volume would judge, and sends its empty batch there. A batch of cancelled guesses also kept all later ones waiting, so a shell was dead
after Ctrl-C. The daemon now answers it as skipped once the job has gone on without it.

**Cost.** Nothing while all servers answer. Three added fields between job and daemon.

**Test.** `test_a_job_writes_a_healthy_volume_while_a_neighbour_waits_for_another_group`, the test after it, and
`test_a_job_goes_on_once_its_reader_of_a_group_that_is_down_has_been_ended` in `tests/system/volumes/test_work_beside_a_group_down.py`.

**Elsewhere.** The one thread that recovers dead jobs' `$TMPDIR`s waited for a volume that was down. It now tries that folder again later.

**What remains.** A job that is in a long call on the mount may still print another volume's trouble, since the daemon does not match such calls with
jobs.

**Wrong guesses.** That any guess about a volume that is down should hold a batch back. Every path begins in the root volume, and the volume below
confirms those guesses by itself.
