"""A growing heap gets huge pages, and the program cannot tell (run/runtime/mm/huge_heaps.h)."""
from pathlib import Path

import pytest
from harness import local
from harness.rigs.process import compiled
from harness.stale import NEW, PAUSE, Stale


def test_the_break_moves_as_the_kernel_would_move_it_through_a_rollback(lab):
    """P1."""
    program = compiled(lab, "heap")
    expected = local(f"echo {NEW} >header; {program}", lab.scratch).output
    assert " 0\n" not in expected.replace("child 0\n", "") and "full" in expected
    assert Stale(lab, f"{PAUSE}; {program}").heal().output == expected


@pytest.mark.skipif(not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="the kernel has no huge pages")
@pytest.mark.parametrize("mappings, stride, least, most", [(0, 0, 40, 66), (16, 4096, 40, 64), (200, 2 << 20, 0, 32)],
                         ids=["break", "dense_mappings", "sparse_mappings"])
def test_a_process_earns_huge_pages_by_using_its_memory(lab, mappings, stride, least, most):
    advised = int(lab.client("office").run(f"{compiled(lab, 'heap')} {mappings} {stride}").output)
    assert least <= advised <= most
