# An IPv6 address lost its brackets

Bug: tools9
Found by: a tester of the operator's tools

**How it showed.** `ahead cluster init site '[fd00::17]'` made a cluster for the host `fd00:` and the port 17.

**Cause.** CLI11 takes a bracketed word for a list wherever a parameter takes several. So `snapshot delete '[a,b]'` would have deleted a and b.
`Address::parse` then took the last group for a port.

**Fix.** CLI11 ties that rule to the very setting that makes a positional parameter take several words. So the parameter takes one, and the others
come from the parser's leftover words. An IPv6 address without brackets is refused everywhere.

**Cost.** A configuration that has `::1:7440` must say `[::1]:7440`.

**Test.** `test_a_server_may_be_given_by_its_ipv6_address`, and the test after it.
