"""A trial of backups that are written to a pipe: see docs/operate/backups.md."""
import contextlib
from pathlib import Path

from .rig import BIN, Failed, run
from .trials import Archive


class Piped(Archive):
    """As `archive`, but each backup goes through a pipe to a slow reader. Any first part of one must be refused."""

    def back_up(self, file: Path, *options: object) -> None:
        run("bash", "-o", "pipefail", "-c", f'"$@" | (sleep 0.5; cat >{file})', "-",
            BIN / "ahead", "backup", self.rig.lab, "-", "--volume", "vault", *options, env=self.rig.shim)
        whole, part = file.read_bytes(), file.with_suffix(".part")
        part.write_bytes(whole[:-self.dice.choice([1, self.dice.randrange(1, len(whole))])])
        with contextlib.suppress(Failed):
            self.rig.ahead("verify-backup", part)
            self.rig.trouble("P351", f"{part.stat().st_size} bytes of a backup of {len(whole)} have passed as whole")
        part.unlink()
