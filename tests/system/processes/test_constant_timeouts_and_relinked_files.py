"""Timeouts in read-only memory, and the name of an open file that has been renamed and linked."""
from harness.controls import job_or_waiting
from harness.rigs.guess import guessing_python


@job_or_waiting
def test_a_threaded_program_may_give_select_a_constant_timeout(lab, flags):
    """P1, P103. Linux then leaves the time as it is."""
    job = lab.client("office").run(guessing_python(lab, """libc.mmap.restype = ctypes.c_long
threading.Thread(target=time.sleep, args=[999], daemon=True).start()
no_time, SELECT, PPOLL = libc.mmap(None, 4096, 1, 0x22, -1, None), 23, 271
print(call(SELECT, 0, 0, 0, 0, no_time), call(PPOLL, 0, 0, no_time, 0, 8))"""), *flags)
    assert job.output == "0 0\n"


@job_or_waiting
def test_an_open_file_keeps_its_name_after_a_rename_and_a_link_elsewhere(lab, flags):
    """P139."""
    script = "mkdir other; exec 3>draft; mv draft result; ln result other/copy; basename $(readlink /proc/$$/fd/3)"
    assert lab.client("office").run(script, *flags).output == "result\n"
