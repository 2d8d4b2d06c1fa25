"""A restart of the daemon fences those who held a lock, and should spare those who only read the file."""
import subprocess

import pytest
from test_found_by_history import ASK, ask


@pytest.mark.known_bug("retry4", controls=("writers_lock", "control"))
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
