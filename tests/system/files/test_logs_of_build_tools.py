"""A tool that logs on the share between its commands costs them no turns: see journal/logs-of-build-tools.md."""
import subprocess

from harness import Lab
from harness.rigs.outsider import python
from harness.stale import run_ahead

# It has a thread and 64 MiB, so it is too large to fork just for a write.
TOOL = """import os, subprocess, sys, threading
threading.Thread(target=threading.Event().wait, daemon=True).start()
heap = b"x" * (64 << 20)
log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(log, b"start\\n"), os.fsync(log), os.listdir()
print("halted", file=sys.stderr, flush=True), input()
for n in range(4):
    subprocess.run(["touch", f"result{n}"], check=True)
    os.write(log, b"%d\\n" % n)
"""


def test_a_line_of_the_log_costs_the_next_command_no_turn(lab: Lab) -> None:
    client = lab.client("client")
    job = run_ahead(client, client.start(python(TOOL), stdin=subprocess.PIPE)).finish()
    assert job.stats["barriers"] == 0
    saved = lab.client("other").plain("cat log; ls result*").output
    assert saved.split() == ["start", *"0123", *(f"result{n}" for n in range(4))]
