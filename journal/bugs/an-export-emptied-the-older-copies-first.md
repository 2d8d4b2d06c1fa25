# An export emptied the older copies before it had the new ones

Bug: tools12
Found by: a tester of the operator's tools

**How it showed.** The servers were lost during a nightly `export --mirror`. All 20 changed files were empty, with neither version.

**Cause.** A differing copy was removed when its folder was visited, up to 512 folders before any content came. Import shares that code, and lost
files in the same way at a quota.

**Fix.** A replacement is made under a hidden name, and renamed over the older copy after a barrier: `syncfs` on local disk, and nothing on the share,
where a batch passes only after those before it. Further hard links are replaced only once their first name is whole, or they would lose their older
bytes instead. The hidden name is a hash of the real one, so that a rerun resumes it, and two long names cannot collide. Only a file that gives way to
a folder is still removed first.

**Cost.** Room for both versions of about 32 MiB of files, or of one larger file. An import no longer reads a changed source twice. The time was not
measured.

**Test.** `test_an_export_that_loses_its_servers_keeps_the_older_copies`, which now wants all 20 files and not 19, and
`test_an_import_that_meets_the_quota_keeps_the_older_copies`. The first used to wait for an older copy to change before it killed the server, which
would now be too late, so it waits for the folder to change.
