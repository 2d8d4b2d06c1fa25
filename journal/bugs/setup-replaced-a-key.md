# `ahead setup` replaced a key

Bug: setup5
Found by: a tester of the operator's tools

**How it showed.** A user of two shares renames `~/.config/ahead/client.toml`, to make room, and sets up the second share's folder. That exits with 0
and overwrites `credentials`. The guide has had them delete the only other copy of that key.

**Cause.** Read. `Kit::put_in` in `src/tools/admin/setup_commands.cc` looks at the credentials only if the settings are there, and otherwise takes
them for an interrupted run's.

**Fix.** It refuses if another key is there, whether or not the settings are. An interrupted run leaves only the same key.

**Cost.** None.

**Test.** `test_setup_keeps_a_key_whose_settings_have_another_name` in `tests/system/operating/test_clients_paths.py`.
