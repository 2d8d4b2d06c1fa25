"""What the writer of a file can still do with it once its writes have been lost."""
import subprocess

import pytest
from harness import BIN, eventually
from test_mount_killed_callers import python

PUBLISH = {"control": 'os.rename("new/netlist", "out/netlist")',
           "folder": 'os.rename("out", "gone"), os.rename("new", "out")',
           "job": f'subprocess.run(["{BIN / "ahead"}", "run", "mv", "new/netlist", "out/netlist"], check=True)'}


@pytest.mark.parametrize("how", ["control", *[pytest.param(how, marks=pytest.mark.known_bug("ccheck1")) for how in ("folder", "job")]])
def test_a_file_whose_writes_were_lost_is_not_published_by_its_folder_or_by_a_job(lab, how):
    office, centre = lab.client("office", settings=['patience = "2s"']), lab.client("centre")
    centre.plain("mkdir out new; echo old >out/netlist")
    publisher = office.start_plain(python(lab, f"""
        import subprocess
        file = os.open("new/netlist", os.O_WRONLY | os.O_CREAT); os.write(file, b"ne"); os.fsync(file); print(); input()
        os.write(file, b"w"); os.write(file, b"er"); print(); input()
        try: {PUBLISH[how]}
        except (OSError, subprocess.CalledProcessError): pass
        print(); input()"""), stdin=subprocess.PIPE)
    publisher.read_line()
    office.link("--cut")
    publisher.tell(), publisher.read_line()
    eventually(lambda: "were not saved" in lab.logs()["office"])
    office.link("--heal")
    eventually(lambda: office.plain("mkdir -p back", status=None).status == 0)
    publisher.tell(), publisher.read_line()
    assert centre.plain("cat out/netlist", status=None).output not in ("ne", "new")
