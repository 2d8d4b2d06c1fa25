"""All kinds of trial, and the loop that plays them one after another."""
import contextlib
import itertools
import shutil

from .bulk import Bulk
from .claimed import Claimed
from .foretold import Foretold
from .gateway import Gateway
from .operated import Asleep, Broken
from .outages import Blackout, Ended, Outlived, Overtaken, Restarted, Spool
from .piped import Piped
from .renamed import Renamed
from .rig import Failed
from .rolled import Rolled
from .room import Full, Room
from .stamped import Stamped
from .trials import (Archive, Bystander, Copied, Crowd, Handover, Kept, Killed, Leased, Lists, Litmus, Mapped, Order, Quota,
                     Revoke, Sigkill, Sqlite, Synchronous, Temporary, Wal, Walls)
from .watched import Watched

TRIALS = {kind.__name__.lower(): kind for kind in (Order, Crowd, Litmus, Sqlite, Bystander, Sigkill, Walls, Lists, Revoke, Quota,
                                                   Archive, Temporary, Killed, Handover, Synchronous, Mapped, Wal, Leased, Kept,
                                                   Foretold, Overtaken, Ended, Spool, Copied, Restarted, Gateway, Bulk,
                                                   Outlived, Renamed, Watched, Claimed, Stamped, Room, Full, Blackout,
                                                   Piped, Rolled, Broken, Asleep)}
PROMISE_OF = {"archive": "P83", "quota": "P82", "revoke": "P92", "spool": "P127", "blackout": "P127",
              "piped": "P351", "rolled": "P416", "full": "P66"}


def play_trials(rig, dice, kinds, finished):
    """One lane of the load. Kinds that use a volume of their own must be in only one lane."""
    for kind in itertools.cycle(kinds):
        if rig.stopping.is_set():
            return
        trial = TRIALS[kind](rig, dice)
        try:
            trial.plan()
            trial.play()
            finished.append(trial)
        except (Failed, OSError) as failure:
            rig.trouble(PROMISE_OF.get(kind, "P16"), f"trial {trial.number} ({kind}) could not be played: {failure}")
            with contextlib.suppress(OSError):
                shutil.rmtree(rig.mount("near") / f"quota/t{trial.number}")
