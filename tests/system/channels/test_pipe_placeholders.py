"""A pipe whose bytes pass through a job's memory is closed to outsiders: see runtime/vfs/pipe_placeholders.h."""
import os
import subprocess

import pytest
from harness import BIN, PYTHON, local

# Without these, root is bound by a mode as any owner is.
AS_OWNER = "setpriv --bounding-set=-dac_override,-dac_read_search" if os.geteuid() == 0 else ""
USES = {
    "status": "echo | { stat -L -c %A /dev/stdin /proc/$BASHPID/fd/0; stat -c %A -; find -L /dev/stdin -printf %m; }",
    "rights": "echo | { for right in r w x; do /bin/test -$right /dev/stdin && echo $right; done; :; }",
    "substitution": "diff <(echo one) <(echo one) && cat <(echo two) && echo three | tee /dev/stdout | cat",
    "reopened": "echo text | dd if=/dev/stdin iflag=nofollow,nonblock count=0 2>/dev/null; echo text | sort /dev/fd/0",
    "a parent's": "echo text | { cat /proc/$BASHPID/fd/0 </dev/null; :; }",
    "a plain program's": "echo text | strace -o /dev/null sh -c 'stat -L -c %a /dev/stdin; cat /dev/stdin'",
    "by O_PATH": f"""echo text | {PYTHON} -c 'import os; path = os.open("/dev/stdin", os.O_PATH)
print(os.fstat(path).st_mode, open(f"/dev/fd/{{path}}").read())'""",
    "links": "echo | { for who in self $BASHPID; do stat -c %A /proc/$who/fd/0; readlink /proc/$who/fd/0 | tr -d 0-9; done; }",
    "file system": "echo | { stat -fc %T /dev/stdin /proc/$BASHPID/fd/0; }",
    "identity": """echo | { look() { stat -Lc %d:%i /dev/stdin /proc/$BASHPID/fd/0; }
        look >ids; strace -o /dev/null stat -Lc %d:%i /dev/stdin >>ids; look >>ids; sort -u ids | wc -l; }""",
    "fdinfo": """echo | { grep -v ^ino /proc/self/fdinfo/0
        grep -c "^ino:.$(stat -Lc %i /dev/stdin)$" /proc/self/fdinfo/0; }""",
    "lowest number": f"""echo | {{ {PYTHON} -c "import os
print(os.open('/proc/$BASHPID/fd/0', 0), os.open('/dev/stdin', 0))"; :; }}""",
    "no rights": "echo text | { chmod 0 /dev/stdin; strace -o /dev/null cat; }",
    "a plain program's close": """mkfifo done
        setpriv sh -c 'echo text; exec >&-; read x <done; :' | { cat; : >done; }; rm done""",
    "own mode": "echo | { chmod 640 /dev/stdin; stat -L -c %a /dev/stdin; strace -o /dev/null stat -L -c %a /dev/stdin; }"}


@pytest.mark.parametrize("use", USES)
def test_the_job_itself_meets_no_placeholder(lab, use):
    (lab.scratch / "script").write_text(USES[use].replace("$BASHPID", "$p").replace("| { ", "| { p=$BASHPID; "))
    expected = local(f"{AS_OWNER} bash {lab.scratch}/script", lab.scratch).output
    assert lab.client("client", "10ms").plain(f"{AS_OWNER} {BIN}/ahead run -- bash {lab.scratch}/script").output == expected != ""


@pytest.mark.parametrize("redirection", ["<", ">"])
@pytest.mark.parametrize("rights", [AS_OWNER, ""], ids=["owner", "as the tests run"])
def test_an_outsider_is_refused_a_pipe_that_the_kernel_does_not_serve(lab, redirection, rights):
    """P1. A reader would find it empty, and a writer would not keep the job's reader from its end. Root is refused too."""
    job = lab.client("client").start_plain(
        f"{rights} {BIN}/ahead run -- bash -c 'exec 3<&0; sleep 0 | {{ echo $BASHPID; read -u 3; }}'", stdin=subprocess.PIPE)
    opener = local(f"{rights} sh -c ': {redirection}/proc/{int(job.read_line())}/fd/0'", lab.scratch, status=None)
    job.tell(), job.finish()
    assert "No such device or address" in opener.errors
