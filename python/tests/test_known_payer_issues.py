"""Open bugs of payouts and of wallets."""

import asyncio
from typing import Any

from conftest import Cluster
from known_issues import KnownIssueError, known_issue
from test_faults import PAYMENT, TEST_TIMEOUT_SECONDS
from test_known_issues import BOB, CAROL, read_bobs_credit, run_command
from test_successors import run_proxy

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, is_applied

PAYOUT = "payout rows.csv --key alice --asset EUR"
SLOT_OFFSET = 1_000_000


def write_rows(cluster: Cluster, *lines: str) -> None:
    (cluster.directory.parent / "rows.csv").write_text("\n".join(lines))


@known_issue
async def test_known_issue_payout_repeats_a_transfer_that_precedes_its_submission(cluster: Cluster) -> None:
    """The transfer takes the nonce of the second row, and pays the third. Those two are sent together."""
    write_rows(cluster, "wallet,amount,reference", f"{CAROL},1,INV-0", f"{CAROL},2,INV-1", f"{BOB},50,INV-2")
    commands = ["transfer --key alice --to bob --amount 50 --asset EUR --reference INV-2 --state-dir other"]

    def run_transfer(request: Any) -> None:
        if request["method"] == "submitAndWait" and len(request["params"]["transactions"]) == 2 and commands:
            run_command(cluster, commands.pop())

    async with run_proxy(cluster.addresses[0]) as proxy:
        proxy.alter_request = run_transfer
        command = f"{PAYOUT} --single-transfers --trust-node --rpc {proxy.address}"
        result = await asyncio.to_thread(run_command, cluster, command, check=False)
    assert not commands, result.stderr
    if (credit := await read_bobs_credit(cluster)) == 10_000:
        raise KnownIssueError("the transfer and the payout have both paid INV-2")
    assert credit == 5_000


@known_issue
def test_known_issue_payout_pays_the_subtotal_of_an_inner_group(cluster: Cluster) -> None:
    rows = [f"Ann,{CAROL},5.55", f"Bob,{BOB},11.37", f"Carol,{CAROL},21.14", f"Razem,{BOB},32.51"]
    write_rows(cluster, "name,wallet,amount", *rows, f"Dan,{CAROL},7.00")
    result = run_command(cluster, f"{PAYOUT} --dry-run", check=False)
    if not result.returncode:
        raise KnownIssueError("the payout accepts the sum of lines 3 and 4 as a payment")
    assert "--not-total=5" in result.stderr


@known_issue
def test_known_issue_unparsable_payout_keeps_the_earlier_result_file(cluster: Cluster) -> None:
    write_rows(cluster, "wallet,amount", f"{BOB},1")
    run_command(cluster, f"{PAYOUT} --id january")
    write_rows(cluster, "wallet,amount", f"{BOB},#N/A")
    assert "line 2" in run_command(cluster, f"{PAYOUT} --id february", check=False).stderr
    path = cluster.directory.parent / "rows.result.csv"
    if path.exists() and ",paid," in path.read_text():
        raise KnownIssueError("the result file still has the paid row of the earlier payout")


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


@known_issue
def test_known_issue_failed_control_total_keeps_the_earlier_result_file(cluster: Cluster) -> None:
    write_rows(cluster, "wallet,amount", f"{BOB},1")
    run_command(cluster, f"{PAYOUT} --id january")
    write_rows(cluster, "wallet,amount", f"{BOB},2")
    result = run_command(cluster, f"{PAYOUT} --id february --expect-total 3", check=False)
    assert result.returncode
    assert "--expect-total" in result.stderr
    path = cluster.directory.parent / "rows.result.csv"
    if path.exists() and ",paid," in path.read_text():
        raise KnownIssueError("the result file still has the paid row of the earlier payout")


@known_issue
def test_known_issue_payout_omits_a_row_of_two_ditto_marks(cluster: Cluster) -> None:
    write_rows(cluster, "wallet,amount", f"{BOB},110.00", '","', f"{CAROL},50.00")
    result = run_command(cluster, f"{PAYOUT} --dry-run", check=False)
    if not result.returncode:
        raise KnownIssueError("the payout ignores line 3")
    assert "line 3" in result.stderr
