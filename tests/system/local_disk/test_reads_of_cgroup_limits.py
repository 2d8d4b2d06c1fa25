"""Ninja, rustc, Node and a JVM read their cgroup's limits as they start. That runs ahead, and keeps its order."""
from harness import eventually, local
from harness.rigs.outsider import job_with_mounts_of_its_own, python


def with_a_limit(lab, client, script):
    """A plain folder stands in for the cgroup, since the test must not change the machine."""
    limit = lab.scratch / "cgroup/cpu.max"
    limit.parent.mkdir(), limit.write_text("0")
    return limit, job_with_mounts_of_its_own(lab, client, f"mount --bind {limit.parent} /sys/fs/cgroup", script)


def test_a_look_at_a_limit_follows_the_change_before_it(lab):
    client, other = lab.client("client"), lab.client("other")
    limit, job = with_a_limit(lab, client, "echo ready; read; mkdir mine; cat /sys/fs/cgroup/cpu.max")
    assert other.plain(f"printf 1 1<>{limit}; [ -e mine ] || echo first").output == "first\n"
    client.link("--heal")
    assert job.finish().output == "1"


def test_the_looks_run_ahead(lab):
    client = lab.client("client")
    _, job = with_a_limit(lab, client, python("""import ctypes, os
print("ready"), input(), os.mkdir("mine")
for path in "/proc/self/cgroup", "/proc/self/mountinfo", "/proc/mounts", "/sys/fs/cgroup/cpu.max": open(path).read()
ctypes.CDLL(None).prctl(15, b"has-run-ahead"), input()"""))
    eventually(lambda: local(f"pgrep -s {job.process.pid} -x has-run-ahead", status=None).output, 20)
    client.link("--heal"), job.tell(), job.finish()


def test_the_looks_of_a_process_that_has_ended_are_still_borne_out(lab):
    client, other = lab.client("client"), lab.client("other")
    _, job = with_a_limit(lab, client, python("""import os
print("ready"), input(), os.mkdir("mine")
os.fork() or (open("/proc/self/cgroup").read(), os._exit(0))
os.wait(), print("done")"""))
    other.plain("[ ! -e mine ]")  # So the batch is late, and its looks are repeated.
    client.link("--heal")
    assert job.finish().output == "done\n" and job.stats["processes_rolled_back"] == 0 and job.stats["late_batches"] > 0
