# A store was given up for an older one

Bug: c13
Found by: the review that listed the bugs

**How it showed.** With one disk lost and one server stale, the last current server found a flipped bit, copied the
stale store and deleted its own.

**Cause.** The source had only to be as far along as the other servers that were heard.

**Fix.** It must also have reached the log's trim point and all that this server has released, and the copy itself is
checked for that. A swap that failed half way no longer blocks later ones.

**Cost.** A store is replaced only while etcd has a majority.

**Test.** `test_a_store_with_one_flipped_bit_is_not_given_up_for_an_older_one`.
