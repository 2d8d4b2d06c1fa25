"""--private-tmp, and the counters of a JVM: see runtime/vfs/private_tmp.h and runtime/syscalls/named_mappings.cc."""
import os
import tempfile
from pathlib import Path

import pytest
from harness import BIN, PYTHON
from harness.stale import NEW, OLD, PAUSE, Stale

USES = {
    "spellings": ("echo text >/tmp/NAME; cat //tmp/./NAME /usr/../tmp/NAME; cd /; cat tmp/NAME; cd tmp; cat NAME", "text\n" * 4),
    "through links": ("echo text >/tmp/NAME; ln -s /tmp link; ln -s /tmp/NAME /tmp/other; cat link/NAME /tmp/other",
                      "text\n" * 2),
    "its own name": ("mkdir /tmp/NAME; cd /tmp/NAME; exec 3>file; pwd -P; readlink /proc/self/fd/3; realpath ..; echo $TMPDIR",
                     "/tmp/NAME\n/tmp/NAME/file\n/tmp\n/tmp\n"),
    "its parent": (": >/tmp/NAME; [ /tmp/.. -ef / ] && cd /tmp && cd -P .. && pwd -P; ls -d /tmp/../usr", "/\n/tmp/../usr\n"),
    "listed": (": >/tmp/NAME; ls /tmp; find /tmp", "NAME\n/tmp\n/tmp/NAME\n"),
    "a program": ("cp /bin/echo /tmp/NAME; /tmp/NAME one; echo -e '#!/bin/sh\\necho $0' >/tmp/two; chmod +x /tmp/two; /tmp/two",
                  "one\n/tmp/two\n"),
    "a FIFO": ("mkfifo /tmp/NAME; echo text >/tmp/NAME & cat /tmp/NAME", "text\n"),
    "a socket": (f"""{PYTHON} -c 'from socket import *
listener, near = create_server("/tmp/NAME", family=AF_UNIX), socket(AF_UNIX)
near.connect("/tmp/NAME"), near.send(b"text"), print(listener.accept()[0].recv(9))'; ls /tmp""", "b'text'\nNAME\n"),
    "a socket by other paths": (f"""ln -s /tmp link; ln -s /tmp/NAME /tmp/alias; {PYTHON} -c 'from socket import *
listener = create_server("link/NAME", family=AF_UNIX)
print([socket(AF_UNIX).connect_ex(path) for path in ("/tmp/NAME", "//tmp/NAME", "/usr/../tmp/NAME", "link/NAME", "/tmp/alias")])'
        ls /tmp""", "[0, 0, 0, 0, 0]\nalias\nNAME\n"),
    "a plain program": ("echo text >/tmp/NAME; setpriv cat $AHEAD_TMP/NAME; cat /tmp/NAME; cd /tmp; pwd -P",
                        "text\ntext\n/tmp\n")}


@pytest.mark.parametrize("chaos", ["0", "25"])
@pytest.mark.parametrize("use", USES)
def test_the_job_has_a_tmp_of_its_own(lab, use, chaos):
    name = f"private-{os.getpid()}"
    script, expected = (text.replace("NAME", name) for text in USES[use])
    job = lab.client("client", "5ms").run(script, "--private-tmp", "--chaos", chaos, env={"TMPDIR": str(lab.scratch)}, timeout=60)
    assert job.output == expected and not os.path.lexists(f"/tmp/{name}")


@pytest.mark.parametrize("by", ["option", "configuration"])
def test_the_machines_files_are_hidden_but_for_those_that_a_session_needs(lab, by):
    client = lab.client("client", settings=["private_tmp = true"] if by == "configuration" else [])
    with tempfile.NamedTemporaryFile(dir="/tmp") as other, tempfile.NamedTemporaryFile(dir="/tmp") as tickets:
        script = f"for file in {other.name} {tickets.name} {lab.scratch}; do [ -e $file ] && echo seen || echo hidden; done"
        job = client.run(script, *["--private-tmp"] * (by == "option"), env={"KRB5CCNAME": f"FILE:{tickets.name}"})
    assert job.output == "hidden\nseen\nseen\n"


def test_scratch_files_there_cost_no_turn_and_are_undone(lab):
    stale = Stale(lab, f"""{PAUSE}; word=$(cat header); mkdir /tmp/$word
        for n in 1 2 3; do echo $word >/tmp/$word/$n; cat /tmp/$word/$n >result$n; rm /tmp/$word/$n; done
        while [ $word = {OLD} ]; do :; done; ls /tmp; cat result*; rmdir /tmp/$word""",
                  "--private-tmp", "--relay-output", spinning=1)
    assert stale.heal().output == f"{NEW}\n" * 4


def test_a_plain_program_is_refused_a_path_that_would_lead_it_elsewhere(lab):
    job = lab.client("client").run("setpriv cat /tmp/file", "--private-tmp", status=126)
    assert "Write $AHEAD_TMP in place of /tmp" in job.errors


def test_one_command_of_a_job_cannot_have_a_tmp_of_its_own(lab):
    assert "is for a whole job" in lab.client("client").run(f"{BIN}/ahead run --private-tmp -- true", status=125).errors


@pytest.mark.parametrize("settings, answer", [([], "ENODEV"), (["shares_java_counters = true"], "mapped")],
                         ids=["default", "shared"])
def test_a_jvm_is_refused_the_mapping_of_its_counters(lab, settings, answer):
    with tempfile.TemporaryDirectory(prefix="hsperfdata_", dir="/tmp") as folder:
        job = lab.client("client", settings=settings).run(f"""{PYTHON} -c 'import errno, mmap, os
for path in "{folder}/1", "{lab.scratch}/1":
    os.ftruncate(fd := os.open(path, os.O_RDWR | os.O_CREAT), 4096)
    try: mmap.mmap(fd, 4096), print("mapped")
    except OSError as error: print(errno.errorcode[error.errno])'""")
        assert job.output == f"{answer}\nmapped\n" and Path(folder, "1").exists()
