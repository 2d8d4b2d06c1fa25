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


def test_its_own_mappings_go_where_it_puts_them_and_can_be_moved(lab):
    """P1."""
    script = f"{compiled(lab, 'heap')} by_hand"
    assert lab.client("office").run(script).output == local(script).output == "beyond 1 1\nmoved 1\n"


@pytest.mark.parametrize("call", ["raw_mmap", "mremap", "shmat"])
def test_a_mapping_just_beyond_the_break_stops_the_heap_and_outlives_its_shrinking(lab, call):
    """P1."""
    script = f"{compiled(lab, 'heap')} {call}"
    assert lab.client("office").run(script).output == local(script).output == "refused 1, kept 7\n"


@pytest.mark.skipif(not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="the kernel has no huge pages")
@pytest.mark.parametrize("use, least, most", [("dense", 40, 66), ("sparse", 0, 32), ("remapped", 0, 16)])
def test_a_process_earns_huge_pages_by_using_its_memory(lab, use, least, most):
    assert least <= int(lab.client("office").run(f"{compiled(lab, 'heap')} {use}").output) <= most
