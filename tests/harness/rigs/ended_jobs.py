"""For jobs that are ended with work outstanding."""
import subprocess
from pathlib import Path

from harness import ahead, eventually
from harness.stale import proc_file


def has_no_batches(client):
    return " 0 batches" in ahead(f"status {client.mount}", status=None).output


def prepare(client, change):
    """A job that will make that change as the last thing that it does."""
    client.run("echo start >result")
    job = client.start(f"echo ready; read; {change}", stdin=subprocess.PIPE)
    job.read_line()
    eventually(lambda: has_no_batches(client))
    return job


def check_that_a_later_save_stands(office, centre):
    centre.plain("echo new >result; sync result")
    office.link("--heal")
    eventually(lambda: has_no_batches(office))
    assert centre.plain("cat result").output == "new\n"


def exit_keeper(client):
    children = proc_file(client.pid, f"task/{client.pid}/children").split()
    keeper, = [child for child in children if proc_file(child, "comm") == "ahead-exits\n"]
    return int(keeper)


def is_gone(pid):
    return not Path(f"/proc/{pid}").exists()
