"""What the tests of an operator's procedures share."""
import contextlib
import shutil
import subprocess
import urllib.request

HASTY = ["patience = '5s'"]
ACROSS_VOLUMES = "cat a >chip/c; cat chip/b >d; cat chip/c d"


def ends_within(job, seconds):
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.process.wait(seconds)
    return job.process.poll() is not None


def health(lab, number):
    try:
        return urllib.request.urlopen(f"http://{lab.server_config(number)['metrics']}/health", timeout=10).read().decode()
    except urllib.error.HTTPError as error:
        return f"{error.code} {error.read().decode()}"


def copy_of_the_clusters_folder(lab):
    """As docs/operate/install.md says to keep offline."""
    copy = lab.scratch / "offline"
    for part in "authority", "addresses", *(f"server-{number}" for number in range(1, lab.servers + 1)):
        shutil.copytree(lab.folder / part, copy / part, ignore=shutil.ignore_patterns("data"))
    return copy
