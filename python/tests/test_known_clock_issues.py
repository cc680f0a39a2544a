"""Open bugs of a node with a wrong clock."""

import subprocess
import time

from conftest import REPOSITORY
from known_issues import KnownIssueError, known_issue
from test_known_issues import post_request
from test_known_storage_issues import Network, network, wait_until

from mesa_client import SigningKey

__all__ = ["network"]


@known_issue
def test_known_issue_node_without_new_blocks_judges_tokens_by_its_wrong_clock(network: Network) -> None:
    """Only one validator of two runs, so it confirms no block."""
    library, link = network.directory / "clock_offset.so", network.directory / "clock-offset"
    source = REPOSITORY / "experiments/history-check/clock_offset.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    validator, _ = network.create_validators(2)
    link.symlink_to("0")
    network.environment |= {"LD_PRELOAD": str(library), "CLOCK_OFFSET_LINK": str(link)}
    network.start_node(validator, "rpc.access = 'private'")
    wait_until("the validator answers", lambda: "result" in post_request(validator.address, "getChallenge"))
    chain_id = post_request(validator.address, "getChallenge")["result"]["value"]["aud"]
    token = SigningKey.generate().sign_token(chain_id, int(time.time()) + 3600)

    def is_token_refused() -> bool:
        response = post_request(validator.address, "getAssets", token, minContextSlot=0)
        return bool(response.get("error", {}).get("data", {}).get("name") == "unauthorized")

    assert not is_token_refused()
    link.unlink()
    link.symlink_to("7200")
    if is_token_refused():
        raise KnownIssueError("a valid token is refused with an error that is not retryable")
