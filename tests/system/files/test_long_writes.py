"""One write() stays in one piece, however many batches it takes."""
import itertools

import pytest
from harness import PYTHON

RECORD = 3 * 2**20 + 5
RECORDS = 8

# The arguments are its letter, how it opens and writes, and the logs. It starts when all three writers are there.
WRITER = f"""import os, sys, time
letter, how, *names = sys.argv[1:]
logs = [os.open(name, (os.O_RDWR if how == "paged" else os.O_WRONLY) | os.O_APPEND) for name in names]
os.mkdir("ready/" + letter)
while len(os.listdir("ready")) < 3:
    time.sleep(0.01)
record = letter.encode() * {RECORD - 1} + b"\\n"
for _ in range({RECORDS}):
    for log in logs:
        parts = [record[at:at + 5000] for at in range(0, len(record), 5000)]
        assert (os.writev(log, parts) if how == "writev" else os.write(log, record)) == len(record)
for log in logs:
    os.close(log)
"""


def assert_whole(log):
    runs = [(chr(line[0]), len(line), line.count(line[0])) for line in log.read_bytes().splitlines()]
    assert sorted(runs) == [(letter, RECORD - 1, RECORD - 1) for letter in "abc" for _ in range(RECORDS)]


@pytest.mark.parametrize("ways", [("job write", "job writev", "job write"), ("plain write", "plain paged", "job write"),
                                  ("plain writev", "plain write", "job writev")], ids=" ".join)
def test_long_records_that_clients_append_to_one_log_stay_whole(lab, ways):
    """The first and the last writer share a client, and so a connection. Two logs, in both orders, invite a deadlock."""
    clients = [lab.client("a", "4ms"), lab.client("b", "10ms")]
    (lab.scratch / "writer.py").write_text(WRITER)
    clients[0].plain("mkdir ready; touch one two")
    jobs = []
    for letter, way, client, logs in zip("abc", ways, itertools.cycle(clients), ["one two", "two one", "one two"]):
        where, how = way.split()
        start = client.start if where == "job" else client.start_plain
        jobs.append(start(f"{PYTHON} {lab.scratch}/writer.py {letter} {how} {logs}"))
    for job in jobs:
        job.finish()
    for name in "one", "two":
        assert_whole(clients[0].mount / name)
