"""Run a test once more as its own control, with the trigger left out."""
import pytest

TRIGGER_AND_CONTROL = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
job_or_waiting = pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["job", "control"])


def trigger(*ids):
    return pytest.mark.parametrize("case", [*ids, "control"])
