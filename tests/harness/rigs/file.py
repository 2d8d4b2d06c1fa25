"""What the tests of files in a job share."""
from harness import BIN, Job

RUN = f"{BIN}/ahead run --"


def script_file(lab, text, name="program.py"):
    (lab.scratch / name).write_text(text)
    return lab.scratch / name


def in_own_mounts(client, script, status=0):
    return client.lab.adopt(Job(script, client.mount, ["unshare", "-m"])).finish(status)
