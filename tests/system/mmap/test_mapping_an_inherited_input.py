"""A job maps a file that it inherited from a mount that has since died."""
import pytest
from harness.rigs.restart import after_a_restart


@pytest.mark.parametrize("ending", ["kill", "stop", "control"])
def test_an_inherited_input_can_be_mapped_after_a_restart(lab, ending):
    """P186."""
    assert after_a_restart(lab, ending, "print(mmap.mmap(0, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:4])") == "b'text'\n"
