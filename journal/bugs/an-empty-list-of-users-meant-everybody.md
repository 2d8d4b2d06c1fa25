# An empty list of users let a host act for everybody

Bug: setup2
Found by: a tester of the operator's tools

**How it showed.** `ahead host add DIR farm --users "$UIDS"` with an empty variable exits with 0, and the host may act for every uid but root.
`--volumes ''` likewise gives a certificate with no limit on volumes. In the same way `ahead backup --volume ''` exits with 0 and a file of the root
volume alone, and `ahead quota set DIR '' 1MiB` limits the root volume.

**Cause.** Read. `NumberList::parse` in `src/wire/trust/host_policy.cc` takes the empty text for the empty list, which means all, and `add_host`
cannot tell it from an absent option.

**Fix.** Every command refuses an empty value: see [the option that was given twice](an-option-given-twice-was-dropped.md).

**Cost.** None.

**Test.** `test_an_empty_list_of_users_does_not_let_a_host_act_for_everybody` in `tests/system/security/test_reissued_credentials.py`.

**Wrong guesses.** `restore --path ''`, `restore --to ''` and `volume delete ''` are refused.
