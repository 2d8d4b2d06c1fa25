"""A restart of the daemon fences those who held a lock, and should spare those who only read the file."""
import subprocess

import pytest
from harness.rigs.program import ASK, ask


@pytest.mark.parametrize("lock", [pytest.param("exec 9>>log; flock 9", id="writers_lock"),
                                  pytest.param("exec 9<log; flock 9", id="readers_lock"),
                                  pytest.param("exec 9>>log", id="control")])
def test_a_reader_that_never_locked_can_open_the_file_again_after_a_restart(lab, lock):
    """P16. The reader has yet to close its dead descriptor. The holder is no kin of it, and has ended."""
    ann = lab.client("ann")
    ann.plain("printf text >log")
    holder = ann.start_plain(f"{lock}; echo ready; read line", stdin=subprocess.PIPE)
    holder.read_line()
    reader = ann.start_plain(ASK, stdin=subprocess.PIPE)
    ask(reader, 'os.open("log", os.O_RDONLY)')
    ann.daemon("stop"), ann.daemon("start"), holder.finish(None)
    assert ask(reader, f'open("{ann.mount}/log").read()') == "text"


@pytest.mark.parametrize("modes", [[">>"], [">>", "<"], ["<", ">>"]], ids=["writer", "writer_first", "reader_first"])
def test_every_holder_is_fenced_however_it_has_the_file_open(lab, modes):
    ann = lab.client("ann")
    ann.plain("printf text >log")
    holders = []
    for mode in modes:
        script = f"exec 9{mode}log; flock -s 9; cd /; echo ready; read line; cat {ann.mount}/log || echo fenced"
        holders.append(ann.start_plain(script, stdin=subprocess.PIPE))
        holders[-1].read_line()
    ann.daemon("stop"), ann.daemon("start")
    assert ann.plain("cat log").output == "text"
    for holder in holders:
        holder.tell("\n")
        assert holder.read_line() == "fenced\n"


@pytest.mark.parametrize("then, answer", [(":", "text"), ("flock -s 3", "fenced")])
def test_a_script_that_had_the_file_open_first_is_fenced_only_if_it_has_locked_it_too(lab, then, answer):
    ann = lab.client("ann")
    ann.plain("echo text >log")
    script = ann.start_plain(f"exec 3<>log; cd /; echo; read; {then}; echo; read; cat {ann.mount}/log || echo fenced",
                             stdin=subprocess.PIPE)
    script.read_line()
    ann.start_plain("exec 9<log; flock -s 9; echo; read", stdin=subprocess.PIPE).read_line()
    script.tell(), script.read_line(), ann.plain("cat log")
    ann.daemon("stop"), ann.daemon("start"), script.tell()
    assert script.read_line() == answer + "\n"


def test_the_heir_of_a_lock_is_fenced_though_it_has_opened_the_file_itself_too(lab):
    ann = lab.client("ann")
    ann.plain("echo text >log")
    heir = f"exec 3<log; cd /; echo; read -u 8; exec 3<&-; cat {ann.mount}/log || echo fenced"
    script = ann.start_plain(f"exec 9<log 8<&0; flock 9; ({heir}) &", stdin=subprocess.PIPE)
    script.read_line(), script.process.wait()
    ann.daemon("stop"), ann.daemon("start"), script.tell()
    assert script.read_line() == "fenced\n"
