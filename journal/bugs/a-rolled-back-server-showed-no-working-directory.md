# A server that had been rolled back showed `/` as its working directory

Found by: a Bazel build that now and then took as long as the first

**How it showed.** Bazel's client said "Server's cwd moved or deleted (/)", and started a new server.

**Cause.** A server enters its directory for real when it listens. If it had been rolled back before that, its first pid was a relay, which had gone to `/`. The test of build servers allowed for that.

**Fix.** The server has its relay follow it, then and at each later `chdir`. The test no longer allows it.
