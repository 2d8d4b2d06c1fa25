"""For tests with several owners."""
import pytest

UNLISTED_OR_NOT = pytest.mark.parametrize("mode", [pytest.param("711", id="unlisted"), pytest.param("755", id="control")])


@pytest.fixture
def root(lab):
    client = lab.client("root", user="0:0")
    client.plain("chmod 755 .")
    return client
