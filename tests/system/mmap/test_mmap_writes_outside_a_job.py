"""A program outside a job loses its stores to a file that the job has finished with."""
import pytest
from harness import ahead
from harness.rigs.restart import pausing_python, start_ready


@pytest.mark.parametrize("quota", ["256KiB", "64MiB"], ids=["refused", "control"])
def test_a_job_whose_own_stores_are_saved_outlasts_anothers_loss(lab, quota):
    """P16."""
    office = lab.client("office")
    lab.volume("create", "build"), ahead(f"quota set {lab.folder} build {quota}"), office.plain("truncate -s 1M build/table")
    store = pausing_python(lab, """pages, count = mmap.mmap(os.open("build/table", os.O_RDWR), 0), int(sys.argv[1])
pages[:count] = os.urandom(count)
pages.flush(), pages.close()""")
    job = start_ready(office, f"({store} 10); echo ready; read; touch other; rm other; echo done")
    office.plain(f"{store} {1 << 20}", status=None), job.tell()
    assert job.finish().output == "done\n"
