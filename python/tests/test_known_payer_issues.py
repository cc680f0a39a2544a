"""Open bugs of wallets."""

from typing import Any

from conftest import Cluster
from known_issues import KnownIssueError, known_issue
from test_faults import PAYMENT, TEST_TIMEOUT_SECONDS
from test_known_issues import run_command
from test_successors import run_proxy

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, is_applied

SLOT_OFFSET = 1_000_000


@known_issue
async def test_known_issue_omitted_trade_sequence_disables_the_trade_key(cluster: Cluster) -> None:
    """The first listed endpoint omits it only while the wallet opens."""
    run_command(cluster, "keygen trading.json")
    run_command(cluster, "wallet set-trade-key --key alice --new-key trading.json")
    run_command(cluster, "order deposit --key alice --amount 100 --asset ACME")
    key = SigningKey.read_file(cluster.directory.parent / "trading.json")
    async with run_proxy(cluster.addresses[0]) as proxy:
        proxy.alterations["getAccountProof"] = lambda proof: proof.pop("tradeSequence", None)
        options = ClientOptions(request_timeout=TEST_TIMEOUT_SECONDS)
        async with await Client.connect([proxy.address, *cluster.addresses], options) as client:
            wallet = await Wallet.open(client, key)
            proxy.alterations.clear()
            outcome = await wallet.execute_instruction(instructions.replace_quotes(0, []))
    if not is_applied(outcome):
        assert "unauthorized_key" in str(outcome)
        raise KnownIssueError("the trade key has signed a wallet nonce")


@known_issue
async def test_known_issue_overstated_outcome_slot_delays_a_confirmed_read(cluster: Cluster) -> None:
    def overstate_slot(method: str, message: Any) -> None:
        if method == "submitAndWait" and "result" in message:
            message["result"]["context"]["slot"] += SLOT_OFFSET

    async with run_proxy(cluster.addresses[0]) as proxy, await Client.connect(proxy.address) as client:
        proxy.alter_message = overstate_slot
        wallet = await Wallet.open(client, cluster.read_key("alice"))
        assert is_applied(await wallet.execute_instruction(PAYMENT, "confirmed"))
        # The highest slot stays stored after its deadline, so no timing decides this test.
        if client.endpoints._outcome_slot > SLOT_OFFSET:
            raise KnownIssueError("confirmed reads on every node wait for a slot that does not exist")
