"""The servers send no hints about a folder that its user may not list. What is open or watched there follows all the same."""
import subprocess

import pytest
from harness import eventually
from harness.rigs.callers import python
from harness.rigs.mount import Watch


@pytest.fixture
def clients(lab):
    office, centre = lab.client("office", user="1000:1000"), lab.client("centre")
    centre.plain("umask 022; mkdir -m 711 hall; printf wait >hall/status")
    return office, centre


def test_a_mapping_shows_a_change_of_which_no_hint_comes(lab, clients):
    office, centre = clients
    reader = office.start_plain(python(lab, """
        import mmap
        view = mmap.mmap(os.open("hall/status", os.O_RDONLY), 0, prot=mmap.PROT_READ)
        print(view[:].decode())
        while view[:] != b"done": time.sleep(0.05)"""))
    assert reader.read_line() == "wait\n"
    centre.plain("printf done 1<>hall/status")
    reader.finish()


def test_a_watch_on_a_file_hears_changes_of_which_no_hint_comes(clients):
    office, centre = clients
    watch = Watch(office, "hall/status")
    for script, event in ("echo >>", "MODIFY"), ("chmod 664", "ATTRIB"), ("rm", "DELETE_SELF"):
        assert event not in watch.heard()
        centre.plain(f"{script} hall/status")
        eventually(lambda event=event: event in watch.heard(), 60)


def test_a_look_at_a_running_program_that_a_colleague_has_overwritten_does_not_crash_it(clients):
    office, centre = clients
    centre.plain("cp /bin/bash hall/sim")
    program = office.start_plain("exec hall/sim -c 'echo; read; printf %q done'", stdin=subprocess.PIPE)
    program.read_line()
    centre.plain("echo >hall/sim")
    assert office.plain("stat -c %s hall/sim").output == "1\n"
    program.tell()
    assert program.finish().output == "done"
