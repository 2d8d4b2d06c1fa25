# `ahead setup`, run again, dropped changed settings without a word

Bug: setup6
Found by: a tester of the operator's tools

**How it showed.** The settings in the folder are edited, here to `read_only = true`, and `ahead setup` is run again. It says "is set up" and exits
with 0, but the old settings stay. The guide's `&& rm -r` then removes the edited ones. From reading, any further file in the folder, such as the
`etcd_credentials` that its settings name, is left out as silently at the first run.

**Cause.** Read. `Kit::put_in` in `src/tools/admin/setup_commands.cc` compares only the certificate.

**Fix.** It fails if the settings in place differ, and names that file, so the guide's `&& rm -r` keeps the edited ones. Further files in the folder
are still not copied.

**Cost.** None.

**Test.** `test_setup_does_not_succeed_without_the_settings_that_it_was_given` in `tests/system/operating/test_clients_paths.py`.
