"""P42: a job whose lock has gone neither changes the share nor shows what the next holder has written."""
import pytest
from harness import eventually
from harness.rigs.restart import pausing_python, start_ready
from harness.stale import await_rest, processes


@pytest.mark.lab(settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("write", ["os.write(1, last)", "os.writev(1, [last])"], ids=["write", "writev"])
@pytest.mark.parametrize("is_on_mount", [True, False], ids=["mount", "claimed"])
def test_a_write_that_waits_for_its_page_does_not_print_the_next_holders_bytes(lab, write, is_on_mount):
    """Only the mount serves an executable mapping."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("head -c 8M /dev/urandom >file; printf ours >>file")
    job = start_ready(office, pausing_python(lab, f"""file = os.open("file", os.O_RDONLY)
pages = mmap.mmap(file, 0, prot=mmap.PROT_READ | mmap.PROT_EXEC * {is_on_mount})
fcntl.flock(file, fcntl.LOCK_EX); last = memoryview(pages)[-4:]
pause(), {write}, os._exit(0)"""))
    office.link("--cut"), job.tell()
    eventually(lambda: "D" in processes(job).values()) if is_on_mount else await_rest(job)
    centre.plain("flock file sh -c 'printf next | dd of=file bs=8M seek=1 conv=notrunc status=none'")
    office.link("--heal")
    assert job.finish(125).output == ""
