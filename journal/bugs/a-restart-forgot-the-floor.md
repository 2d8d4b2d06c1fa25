# A restart of the servers left an edit older than its object

Bug: vfs10
Found by: a tester of a job's file calls

**How it showed.** A shell built an object, which was restamped, and edited its source. The server was restarted between the two batches. The edit kept its first time, and `make` skipped it.

**Cause.** The floor, which keeps a stream's later changes after a restamped one, was only in the sequencer's memory. The client had a copy, but gave it only to other volumes.

**Fix.** On a new connection, a stream's batches bring the floor until a verdict shows it. It is added as a batch is sent, since the edit was queued before the floor was known.
If the verdict is lost with the sequencer, the next one repeats it without a floor. The client then works one out from the files' change times.

**What remains.** A floor does not pass to the new stream of a job that has outlasted its daemon. That is from reading the code.

**Test.** `test_an_edit_stays_newer_than_its_restamped_object_through_a_restart`.
