# A server that restarted nightly never swept

Bug: known11
Found by: the review of the known issues

**How it showed.** A store of over 1 GiB kept removed files for good, and was never scrubbed.

**Cause.** Both are due once a day, counted from the server's start.

**Fix.** Two files in the store have the time of each, and its size then. A sweep still waits one period after a start, so that a lost chunk cannot
end the server at once. A scrub counts only once it has finished.

**Cost.** None.

**Test.** `test_dead_content_is_collected_though_the_server_is_restarted`.

The lab of that test was to last 115 s at most, and the test took 107 s at a load of 90. It now has the usual 240 s. A second reader found it as strict, since its waits and assertions are unchanged.
