# A server told systemd that it was ready, and then could not start

Bug: setup9
Found by: a tester of the operator's tools

**How it showed.** With the package under systemd, and port 7440 taken, `ahead setup` says "its service has started" and exits with 0. The server has
ended with an error, and systemd starts it again without end. From reading, `systemctl restart` succeeds likewise if etcd is missing or of an unknown
version, if the data folder is empty, or if the store is of a later release.

**Cause.** Read. `serve` in `src/server/volumes/main.cc` calls `announce_ready` before `Host::run`, which makes all of those checks.

**Fix.** The server announces itself once its ports are bound, its store has opened and etcd's release has been checked. It waits for no peer. One that is still
replaying or copying after 45 s does so all the same, or systemd would kill it.

**Cost.** `systemctl start` takes as long as opening the store.

**Test.** `test_a_server_says_that_it_is_ready_only_if_it_can_listen` in `tests/system/operating/test_services.py`.

**Wrong guesses.** Under systemd on Debian's kernel, jobs outlasted a reinstallation, a restart and a kill of both kinds of daemon.
