"""How a node with a wrong clock judges tokens while it confirms no block."""

import subprocess
import time
from pathlib import Path

from conftest import REPOSITORY
from known_issues import KnownIssueError, known_issue
from test_known_issues import post_request
from test_known_storage_issues import Network, Node, network, wait_until

from mesa_client import SigningKey

__all__ = ["network"]


def preload_clock_offset(network: Network, offset_seconds: int) -> Path:
    """Returns the link whose target is the offset of the clocks of the nodes that start later."""
    library, link = network.directory / "clock_offset.so", network.directory / "clock-offset"
    source = REPOSITORY / "experiments/history-check/clock_offset.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    link.symlink_to(str(offset_seconds))
    network.environment |= {"LD_PRELOAD": str(library), "CLOCK_OFFSET_LINK": str(link)}
    return link


def present_token(node: Node, lifetime_seconds: int) -> str | None:
    """Returns the name of the error for a token that expires after `lifetime_seconds`, if there is one."""
    chain_id = post_request(node.address, "getChallenge")["result"]["value"]["aud"]
    token = SigningKey.generate().sign_token(chain_id, int(time.time()) + lifetime_seconds)
    response = post_request(node.address, "getChallenge", token)
    return str(response["error"]["data"]["name"]) if "error" in response else None


def test_stalled_node_notices_a_step_of_its_clock(network: Network) -> None:
    validator, peer = network.create_validators(2)
    link = preload_clock_offset(network, 0)
    for node in (validator, peer):
        network.start_node(node, "rpc.access = 'private'")
    wait_until("the validator answers", lambda: "result" in post_request(validator.address, "getChallenge"))
    validator.wait_for_blocks(100)
    peer.kill_process()
    assert [present_token(validator, seconds) for seconds in (3600, -3600)] == [None, "unauthorized"]
    link.unlink()
    link.symlink_to("7200")
    assert present_token(validator, 3600) == "catching_up"


def test_node_without_any_block_notices_a_step_of_its_clock(network: Network) -> None:
    """Only one validator of two runs, so it confirms no block."""
    validator, _ = network.create_validators(2)
    link = preload_clock_offset(network, 0)
    network.start_node(validator, "rpc.access = 'private'")
    wait_until("the validator answers", lambda: "result" in post_request(validator.address, "getChallenge"))
    assert present_token(validator, 3600) is None
    link.unlink()
    link.symlink_to("7200")
    assert present_token(validator, 3600) == "catching_up"


@known_issue
def test_known_issue_node_that_starts_with_a_slow_clock_accepts_expired_tokens(network: Network) -> None:
    """Only one validator of two runs, so it confirms no block."""
    validator, _ = network.create_validators(2)
    preload_clock_offset(network, -7200)
    network.start_node(validator, "rpc.access = 'private'")
    wait_until("the validator answers", lambda: "result" in post_request(validator.address, "getChallenge"))
    if present_token(validator, -3600) is None:
        raise KnownIssueError("a token that expired an hour ago is accepted")
