"""A look-up that waits for a volume that is down holds up no other name in its directory."""
import pytest
from harness import eventually
from harness.outage import is_in_trouble


@pytest.mark.lab(group_down=False, servers=2, groups=2, leases=False)
@pytest.mark.parametrize("cache", ["cold", "warm"])
@pytest.mark.parametrize("command, answer", [("ls site/tools", "cc"), ("stat -c %a site/tools", "750"),
                                             ("cat site/tools/cc", "text")])
def test_a_file_is_made_beside_a_volume_that_somebody_waits_for(lab, cache, command, answer):
    """P75. Linux holds a folder's lock during the first look-up of a name, so that must not wait for another volume."""
    ann, bob = lab.client("ann"), lab.client("bob")
    bob.plain("mkdir site"), lab.volume("create", "site/tools", group=2), bob.plain("cd site/tools; chmod 750 .; echo text >cc")
    if cache == "warm":
        ann.run(command)  # of which the kernel hears nothing
    lab.server(2, "kill")
    waiter = ann.start_plain(command)
    eventually(lambda: is_in_trouble(ann))
    ann.plain("touch new site/new", timeout=60)
    lab.server(2, "start")
    assert waiter.finish().output == answer + "\n"
