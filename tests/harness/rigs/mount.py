"""For tests of what the mount shows, and what its watchers hear."""
import os
import select
import time

from harness import PROGRAMS, local


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.05)
    return condition()


def while_away(lab, client, script, colleague):
    """The server restarts, and the colleague is back before the client is."""
    lab.server(1, "stop"), client.link("--cut"), lab.server(1, "start")
    colleague.plain(script)
    client.link("--heal"), client.plain("stat -f .")


class Watch:
    def __init__(self, client, path):
        self.program = client.start_plain(
            f"exec timeout 100 inotifywait -m -e create,delete,modify,attrib,move,delete_self --format '%e %f' {path} 2>&1"
        )
        self.text = ""
        while "established" not in self.program.read_line():
            pass

    def heard(self):
        pipe = self.program.process.stdout.fileno()
        while select.select([pipe], [], [], 0)[0] and (more := os.read(pipe, 65536)):
            self.text += more.decode()
        return [line.strip() for line in self.text.splitlines()]


def await_line(watcher, event):
    assert event + "\n" in iter(watcher.read_line, "")


def hear_late_of_closes(lab):
    local(f"cc -shared -fPIC -o late.so {PROGRAMS}/late_release.c", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/late.so"]
