"""For writes that a daemon leaves in its spool."""
import subprocess

from harness.rigs.callers import python

STREAMS = {"settings": ["syncfs_may_miss_writes = true"]}  # on any kernel
CONTENT = bytes(range(251)) * 20_000


def start_writer(lab, client, flags="0", first="pass"):
    client.plain("printf old >file")
    writer = client.start_plain(python(lab, f"""
        file = os.open("file", os.O_WRONLY | {flags})
        {first}
        while print() or (line := input()): exec(line)"""), stdin=subprocess.PIPE)
    writer.read_line()
    return writer


def order(writer, step):
    writer.tell(step + "\n")
    assert writer.read_line() == "\n"


def restart(client, ending="kill", meanwhile=lambda: None):
    """What the link holds of the old daemon's is dropped."""
    client.daemon(ending), client.lab.server(1, "kill"), client.lab.server(1, "start")
    meanwhile(), client.link("--heal"), client.daemon("start")


def spooled(client):
    return sorted((client.folder / "state/unsaved").glob("*/*"), key=lambda path: int(path.name.split("-")[1]))


def set_aside(client):
    return {path.suffix: path.read_bytes() for path in client.folder.glob("state/set-aside/*")}


def as_after_a_reboot(client):
    for run in (client.folder / "state/unsaved").iterdir():
        run.rename(run.with_name("earlier" + run.name))
