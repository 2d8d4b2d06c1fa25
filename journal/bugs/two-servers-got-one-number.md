# Two servers that were added at once got one number

Bug: tops5
Found by: a tester of the operator's tools

**How it showed.** Two `cluster add`s at once, to different groups, gave both servers the number 7. From then on `cluster
remove` failed in those groups before it had revoked its server.

**Cause.** The number went into the group's membership before it went into the table of volumes, which is where groups learn of
each other's.

**Fix.** It is reserved in the table first, as `group add` does. A share with one group and one volume has no table, so there a
`cluster add` at the moment of the first `group add` still meets the old refusal.

**Cost.** An `add` that is refused uses up a number.

**Test.** `test_servers_that_are_added_to_two_groups_at_once_get_two_numbers`.
