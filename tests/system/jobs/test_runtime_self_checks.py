"""What stands between a bug in the runtime and a wrong answer: docs/internals/runtime-rules.md."""
import subprocess

from harness import BIN, PYTHON

GUARD_BYTES, STACK_BYTES = 0x10000, 0x30000


def address_in_runtime(name):
    symbols = subprocess.check_output(["nm", "-C", BIN / "ahead-runtime"], text=True).splitlines()
    return next(int(line.split()[0], 16) for line in symbols if name in line)


def test_a_failed_assertion_ends_the_job_and_says_where_even_if_errors_are_discarded(lab):
    client = lab.client("a")
    job = client.start(f"""{PYTHON} -c 'import ctypes
fail = ctypes.CFUNCTYPE(None, ctypes.c_char_p, ctypes.c_char_p, ctypes.c_int)({address_in_runtime("check_failed(")})
fail(b"a < b", b"file.cc", 7)' 2>/dev/null || echo "it went on" >after""")
    # Job.finish() would fail the test on that line, as it should any other.
    assert job.process.wait(60) == 125
    assert "ahead: internal error at file.cc:7: a < b" in job.errors
    assert client.plain("ls").output == ""


def test_every_stack_of_the_runtime_has_a_guard_below_it(lab):
    """%gs points at a thread's state, which lies just above its stack."""
    job = lab.client("a").run(f"""{PYTHON} -c 'import ctypes, threading
def look():
    top = ctypes.c_ulong()
    ctypes.CDLL(None).syscall(158, 0x1004, ctypes.byref(top))  # arch_prctl(ARCH_GET_GS)
    bottom = top.value - {STACK_BYTES}
    for line in open("/proc/self/maps"):
        start, end = (int(word, 16) for word in line.split()[0].split("-"))
        if start <= bottom - {GUARD_BYTES} and end == bottom:
            print(line.split()[1])
look()
threading.Thread(target=look).start()'""")
    assert job.output == "---p\n---p\n"
