"""A client runs on while the machines in its list are replaced."""
import pytest
from harness import eventually
from harness.rigs.cluster import ahead, await_spare, server, spare_host, state


@pytest.mark.lab(servers=3, seconds=115)
def test_a_client_outlasts_one_failure_after_two_machines_have_been_replaced(lab):
    """P16: one failed server in three is no reason to fail. Nor is it for a daemon that starts then, with its first list."""
    addresses = [lab.server_config(number)["listen"] for number in (1, 2, 3)]
    ann = lab.client("ann", settings=[f"servers = {addresses}", "discover_servers = true", "patience = '10s'"])
    for number in 4, 5:
        ahead("cluster", "add", lab.folder, spare_host(lab, number))
    with server(lab.folder, 4), server(lab.folder, 5):
        await_spare(lab.folder, 2)
        for number in 1, 2:
            ahead("cluster", "remove", lab.folder, number)
            await_spare(lab.folder, 1)
        ann.plain("echo a >a")
        saved = ann.folder / "state/members"
        eventually(lambda: saved.exists() and all(spare_host(lab, number).encode() in saved.read_bytes() for number in (4, 5)))
        lab.server(3, "kill")
        eventually(lambda: "sequencer" in (state(lab.folder, 4), state(lab.folder, 5)))
        ann.plain("echo b >b")
        ann.daemon("stop"), ann.daemon("start")
        assert ann.plain("cat a b").output == "a\nb\n"
