"""No `stat` by a path is stale, whatever else uses the file meanwhile, and no `read` misses this machine's writes."""
import subprocess

import pytest
from harness import PYTHON, local
from harness.own_disks import needs_root

# Two threads use the file without a pause. Each line of input is answered by what the main thread finds then.
BUSY = """{python} -uc 'import os, sys, threading
{prepare}
def keep_using():
    while True: {use}
for _ in range(2): threading.Thread(target=keep_using, daemon=True).start()
print()
for _ in sys.stdin: print({look})
os._exit(0)'"""


def busy(client, prepare, use, look):
    program = client.start_plain(BUSY.format(python=PYTHON, prepare=prepare, use=use, look=look), stdin=subprocess.PIPE)
    program.read_line()

    def ask():
        program.tell()
        return program.read_line().strip()
    return ask


@pytest.mark.parametrize("prepare, look", [
    ("", 'os.stat("file")'),
    ('os.link("file", "twin")', 'os.stat("twin")'),
    ('place = os.open("file", os.O_PATH)', "os.fstat(place)")], ids=["its name", "another name", "O_PATH"])
def test_a_stat_shows_a_colleagues_saved_write_beside_other_stats(lab, prepare, look):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(":>file")
    size = busy(office, prepare, 'os.stat("file")', f"{look}.st_size")
    for count in range(1, 41):
        with open(centre.mount / "file", "ab") as file:
            file.write(b"x")
        assert size() == str(count)


@pytest.mark.parametrize("writer", ["plain", "run"])
def test_a_busy_reader_sees_this_machines_overwrite_at_once(lab, writer):
    office = lab.client("office")
    office.plain("printf 00 >file")
    read = busy(office, 'file = os.open("file", 0)', "os.pread(file, 2, 0)", "os.pread(file, 2, 0).decode()")
    for number in map(str, range(10, 30)):
        getattr(office, writer)(f"printf {number} 1<>file")
        assert read() == number


def test_threads_that_share_a_descriptor_read_no_padding_as_a_colleague_appends(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf x >log")
    seen = busy(office, 'file, zeros = os.open("log", 0), []', 'b"\\0" in os.pread(file, 4096, 0) and zeros.append(1)',
                'len(zeros), len(os.pread(os.open("log", 0), 4096, 0))')
    for size in range(2, 22):
        centre.plain("printf x >>log")
        assert seen() == f"0 {size}"


@needs_root
@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("state", ["closed", "open"])
def test_a_stat_of_a_bind_mounted_file_shows_a_colleagues_saved_write(lab, state):
    office, centre = lab.client("office", "200ms"), lab.client("centre")
    centre.plain(":>file")
    alias = lab.scratch / "alias"
    source = office.mount / "file" if state == "open" else "/dev/null"
    size = local(f"""touch {alias}; unshare -m sh -ec 'mount --bind {office.mount}/file {alias}; exec 3<{source}
        printf x >>{centre.mount}/file; stat -c %s {alias}'""").output
    assert size == "1\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("use", ["os.pread(file, 1, 0)", 'os.stat("file")'])
def test_a_stat_of_a_descriptors_link_shows_a_colleagues_saved_write(lab, use):
    office, centre = lab.client("office", "40ms"), lab.client("centre")
    centre.plain("printf x >file")
    size = busy(office, 'file = os.open("file", 0)', use, 'os.stat(f"/proc/self/fd/{file}").st_size')
    for count in range(2, 12):
        with open(centre.mount / "file", "ab") as file:
            file.write(b"x")
        assert size() == str(count)


@pytest.mark.parametrize("change", ["rm cells/file", "rm -r cells"])
def test_a_descriptors_link_still_leads_to_a_file_that_a_colleague_has_removed(lab, change):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir cells; echo text >cells/file")
    assert office.plain(f"exec 3<cells/file; (cd {centre.mount}; {change}); stat -L -c '%s %h' /proc/self/fd/3").output == "5 0\n"
