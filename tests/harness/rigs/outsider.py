"""What the tests of jobs that outsiders watch share."""
import ctypes
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BIN, PYTHON, Job, eventually
from harness.stale import await_rest, proc_file


class Scene:
    """A job that has gone as far as it can behind a cut link, and a colleague who shares its local disk, $L."""

    def __init__(self, lab, script, before=":"):
        self.local = lab.scratch / "local"
        self.client, self.other = lab.client("client"), lab.client("other")
        self.env = {"L": str(self.local)}
        self.colleague(f"mkdir -p $L out; : >old; : >lock; {before}; sleep 0.05")
        self.client.run("ls -lR >/dev/null; cat old")
        self.job = self.client.start(script, stdin=subprocess.PIPE, env=self.env)
        self.ready = self.job.read_line()
        assert self.ready.startswith("ready"), self.job.errors
        self.client.link("--cut")
        self.job.tell()
        time.sleep(0.5)
        await_rest(self.job)

    def colleague(self, script):
        return self.other.plain(script, env=self.env).output

    def heal(self):
        self.client.link("--heal")
        return self.job.finish(timeout=60)


def outsiders_answer(client, look):
    """What `look` gives, begun while the link is cut.

    In a job's guarded $TMPDIR it waits, so the link is healed once it has or is over."""
    with ThreadPoolExecutor(1) as pool:
        thread = pool.submit(threading.get_native_id).result()
        answer = pool.submit(look)
        eventually(lambda: answer.done() or is_at_gate(thread))
        client.link("--heal")
        return answer.result()


def is_at_gate(thread):
    """It waits for a mount's answer, and not just for a moment."""
    return all(proc_file(thread, "wchan") == "request_wait_answer" and not time.sleep(0.02) for _ in range(5))


def python(text):
    return f"{PYTHON} -uc '{text}'"


def sigqueue(pid, number):
    """A process that has had a real-time signal by kill() takes no more checkpoints. After this it still runs ahead."""
    assert ctypes.CDLL(None).sigqueue(pid, number, None) == 0


def job_with_mounts_of_its_own(lab, client, prepare, script):
    """It has gone as far as it can behind a cut link. Its namespace has had `prepare` run in it first."""
    if subprocess.run(["unshare", "-m", "true"], stderr=subprocess.DEVNULL).returncode != 0:
        pytest.skip("a mount namespace needs root")
    client.run("ls -l")
    stats = lab.scratch / "stats.json"
    launcher = ["unshare", "-m", "sh", "-ec", f'{prepare}; exec "$@"', "sh", BIN / "ahead", "run", "--stats", stats, "--"]
    job = lab.adopt(Job(script, client.mount, launcher, stats, stdin=subprocess.PIPE))
    assert job.read_line() == "ready\n", job.errors
    client.link("--cut"), job.tell(), time.sleep(0.5), await_rest(job)
    return job
