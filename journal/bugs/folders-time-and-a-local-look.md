# A folder's time was not ordered with a look at local disk

Bug: k15
Found by: the review that listed the bugs

**How it showed.** A job made a file in a folder of the share and read a local file. An outsider changed that file and then asked for the
folder's time. Neither saw the other.

**Cause.** A folder's times were exempt from dates and holds, as close-to-open consistency would allow. But we promise that a call which
takes a path is never stale.

**Fix.** A `stat` of a folder counts against any dated change in it, and is held like any other guess. A client tells of those that its
other programs have made under its own lease, as a read of the name `.`. A path that only leads through the folder counts for nothing.

**Cost.** A job's batch is late, by a round trip, if a colleague has just asked for the attributes of a folder that it changes. A new name
in a folder can wait up to 0.35 s for a job that has asked for them after a change on local disk. Older servers ignore the new report.

**Test.** `test_a_folders_time_*` in `tests/system/local_disk/test_outsiders_order.py`.
