# A paused server took a batch that had expired

Bug: known21
Found by: a review of the known issues

**How it showed.** A server's machine was paused with its clocks. A job was killed meanwhile, and waited for its batch to expire. By the server's clock it had not, and it landed on a later save.

**Cause.** An expiry compares two clocks' rates.

**Fix.** [`alive_at`](a-dead-clients-change-landed-on-a-later-save.md) compares only the order of events at the sequencer. The date is that of the last message heard from it, so a batch that is sent
during the pause is not dated beyond it. It is counted from the latest reading alone, and the sequencer refuses one from its future.

**Elsewhere.** A job's own dates keep the highest reading, so they run ahead of a server that has been paused, and guard less for the rest of its term. That is from reading the code, and is not mended.

**Test.** `test_an_ended_job_changes_nothing_after_its_server_was_paused`.
