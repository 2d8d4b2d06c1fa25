"""Jobs on several clients race to fill a small quota. Each write is saved whole, or is refused at its own call."""
import itertools
import shutil
import sys

from harness import BIN, Job, local

from .plan import MODES
from .recorder import HANG_SECONDS

LIMIT, SIZE, FILES = 1 << 20, 50_000, 12  # two writers want more than there is
WRITER = f"""
import errno, os, sys
for name in (f"{{sys.argv[1]}}-{{number:02}}" for number in range({FILES})):
    try:
        file = os.open(name, os.O_WRONLY | os.O_CREAT)
        assert os.write(file, name.encode().ljust({SIZE})) == {SIZE}
        print(name, flush=True)
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
"""


class QuotaProbe:
    def __init__(self, site, writers):
        self.site, self.record, self.writers, self.name = site, site.record, writers, f"quota_probe-{site.first_case}"
        site.make_folder(self.name)
        local(f"{BIN}/ahead quota set {site.cluster} {self.name} {LIMIT >> 20}MiB")

    def keep(self, until):
        for turn in itertools.takewhile(lambda _: not until.wait(1), itertools.count()):
            path, launcher = f"{self.name}/{turn}", [BIN / "ahead", "run", *MODES["chaos" if turn % 3 else "ahead"], "--"]
            (folder := self.site.steady_mount / path).mkdir()
            jobs = [Job(f"exec {sys.executable} -ISB -c '{WRITER}' {number}", writer.mount / path, launcher)
                    for number, writer in enumerate(self.writers)]
            reported = [name for job in jobs for name in job.finish(timeout=HANG_SECONDS).output.split()]
            saved = {file.name: content for file in folder.iterdir() if (content := file.read_bytes())}
            if saved != {name: name.encode().ljust(SIZE) for name in reported} or not LIMIT - 2 * SIZE < len(saved) * SIZE <= LIMIT:
                self.record.add("troubles", f"quota probe: {path} holds {sorted(saved)}, and the jobs reported {reported}")
            shutil.rmtree(folder)
            self.record.add("quotas", path)
