"""What the writer of a file can still do with it once its writes have been lost."""
import subprocess

import pytest
from harness import BIN, eventually
from harness.rigs.callers import python

PUBLISH = {"control": 'os.rename("new/netlist", "out/netlist")',
           "folder": 'os.rename("out", "gone"), os.rename("new", "out")',
           "job": f'subprocess.run(["{BIN / "ahead"}", "run", "mv", "new/netlist", "out/netlist"], check=True)'}


def lose_a_write(lab, office, opening, then):
    """The writer runs `then` with the file still open, and its link back."""
    writer = office.start_plain(python(lab, f"""
        import subprocess
        {opening}; os.write(file, b"ne"); os.fsync(file); print(); input()
        os.write(file, b"w"); os.write(file, b"er"); print(); input()
        {then}
        print(); input()"""), stdin=subprocess.PIPE)
    writer.read_line()
    office.link("--cut")
    writer.tell(), writer.read_line()
    eventually(lambda: "were not saved" in lab.logs()["office"])
    office.link("--heal")
    eventually(lambda: office.plain("mkdir -p back", status=None).status == 0)
    writer.tell()
    return writer


@pytest.mark.parametrize("how", PUBLISH)
def test_a_file_whose_writes_were_lost_is_not_published_by_its_folder_or_by_a_job(lab, how):
    office, centre = lab.client("office", settings=['patience = "2s"']), lab.client("centre")
    centre.plain("mkdir out new; echo old >out/netlist")
    lose_a_write(lab, office, 'file = os.open("new/netlist", os.O_WRONLY | os.O_CREAT)', f"""try: {PUBLISH[how]}
        except (OSError, subprocess.CalledProcessError): pass""").read_line()
    assert centre.plain("cat out/netlist", status=None).output not in ("ne", "new")


TRIES = """import ctypes, os
def exchange(one, other):
    if ctypes.CDLL(None, use_errno=True).renameat2(-100, one, -100, other, 2): raise OSError(ctypes.get_errno(), "")
for call in ['os.rename("top", "moved")', 'os.rename("top/new", "moved")', 'os.rename("top/new/log", "moved")',
             'exchange(b"other", b"top")', 'os.mkdir("made"), os.link("top/new/log", f"made/{os.urandom(8).hex()}")',
             'os.rename("other", "another")', 'os.rename("top/beside", "top/new/below")', 'os.rename("top/new/sibling", "sibling")',
             'os.makedirs("a/b"), os.rename("a/b", "a/c"), os.rename("a", "d")']:
    try: eval(call); print(0, end=" ")
    except OSError as error: print(error.errno, end=" ")
"""
OPENINGS = {"made": 'file = os.open("top/new/log", os.O_WRONLY | os.O_CREAT)',
            "truncated": 'open("top/new/log", "w").close(); file = os.open("top/new/log", os.O_WRONLY | os.O_TRUNC)',
            "moved": 'file = os.open("other/log", os.O_WRONLY | os.O_CREAT); os.rename("other/log", "top/new/log")'}


@pytest.mark.parametrize("opened, how", [*[(opened, "plain") for opened in OPENINGS], ("made", "job")])
def test_only_what_would_give_that_file_a_new_path_is_refused_and_only_to_its_writer(lab, opened, how):
    office = lab.client("office", settings=['patience = "2s"'])
    office.plain("mkdir -p top/new top/beside other; touch top/new/sibling")
    (lab.scratch / "tries.py").write_text(TRIES)
    start = [str(BIN / "ahead"), "run"] if how == "job" else []
    writer = lose_a_write(lab, office, OPENINGS[opened], f'import sys; subprocess.run({start} + [sys.executable, "{lab.scratch}/tries.py"])')
    assert writer.read_line() == "5 5 5 5 5 0 0 0 0 \n"
    office.plain("mv top rotated"), office.run("mv rotated/new/log log; mv rotated top")
