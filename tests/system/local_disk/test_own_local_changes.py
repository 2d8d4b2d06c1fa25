"""With no outsider about, nothing that a job does to local disk rolls it back: see journal/own-local-changes.md."""
import os
import subprocess

import pytest
from harness.rigs.outsider import python
from harness.stale import await_rest


def test_a_look_at_a_folder_that_the_job_has_just_changed(lab):
    client = lab.client("client", "20ms")
    job = client.run(python(f"""import ctypes, os
root = os.open("/", os.O_RDONLY)
for n in range(20):
    ctypes.CDLL(None).syncfs(root)
    os.mkdir(f"{lab.scratch}/{{n}}"), os.mkdir(f"made{{n}}"), os.write(1, b"."), os.stat(f"{lab.scratch}/{{n}}")"""))
    assert job.output == "." * 20 and job.stats["processes_rolled_back"] == 0


@pytest.mark.parametrize("look", ["os.stat(cache)", 'os.path.exists(cache + "/new")'], ids=["its times", "an absent name"])
def test_a_look_at_a_folder_that_a_sibling_changes_afterwards(lab, look):
    client, cache, fifo = lab.client("client"), lab.scratch / "cache", lab.scratch / "fifo"
    cache.mkdir(), os.mkfifo(fifo), client.run(": >old; ls -l")
    job = client.start(python(f"""import os
cache, go = "{cache}", os.open("{fifo}", os.O_RDWR)
if os.fork() == 0:
    os.read(go, 1), os.mkdir(cache + "/new"), os._exit(0)
print("ready"), input(), os.utime("old"), print("looking"), {look}, os.wait()"""), stdin=subprocess.PIPE)
    job.read_line(), await_rest(job), client.link("--cut"), job.tell(), await_rest(job)
    fifo.write_text("x"), await_rest(job), client.link("--heal")
    assert job.finish().output == "looking\n" and job.stats["processes_rolled_back"] == 0 and (cache / "new").exists()


def test_a_read_of_a_file_whose_writes_have_been_made_while_its_new_name_is_held(lab):
    """The change to the share waits for the writes alone. With some of these pauses, the rename is in a later batch."""
    script = """ls; for pause in 0.1 0.15 0.2 0.25; do
                  : >first$pause; echo text >$LOCAL/draft$pause; sleep $pause
                  [ -e absent$pause ] || mv $LOCAL/draft$pause $LOCAL/final$pause; cat $LOCAL/final$pause >copy$pause; sync .
                done; cat copy*"""
    job = lab.client("client", "300ms").run(script, env={"LOCAL": str(lab.scratch)})
    assert job.output == "text\n" * 4 and job.stats["processes_rolled_back"] == 0
