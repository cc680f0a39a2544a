"""Drives the status page of a real cluster in Chromium.

Build `mesa` first with `cargo build --features fault-injection`. MESA_PROGRAM overrides its path.
"""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Locator, Page, Route, expect, sync_playwright

PROGRAM = os.environ.get("MESA_PROGRAM", str(Path(__file__).parents[3] / "target/debug/mesa"))
VALIDATOR_COUNT = 4
PORT_COUNT = 3 * VALIDATOR_COUNT
MARKUP = "<img src=x onerror=alert(1)>"
# Its width makes the addresses beside it wrap.
REFERENCE_UUID = "3f2b8c1e-9d47-4a6b-8e15-7c0a5d92f4b3"
OVERFLOW_SCRIPT = """
    [document.documentElement, document.getElementById("lookup-result")].map((box) => box.scrollWidth - box.clientWidth)
"""
TEXT_POSITION_SCRIPT = """
    (cells) => cells.filter((cell) => cell.innerText).map((cell) => {
      const range = new Range();
      range.selectNodeContents(cell);
      return [Math.round(range.getBoundingClientRect().top), cell.innerText];
    })
"""

expect.set_options(timeout=90_000)


@dataclass
class Cluster:
    directory: Path
    validators: list[dict[str, Any]]
    addresses: list[str]

    def build_transfer_command(self, reference: str) -> list[str]:
        address = self.validators[0]["rpc"].removeprefix("http://")
        key_path = str(self.directory / "wallets/alice.json")
        arguments = ["--key", key_path, "--to", "2", "--amount", "12.34", "--reference", reference]
        return [PROGRAM, "transfer", "--output", "json", "--rpc", address, *arguments]

    def run_command(self, wallet: str, arguments: str, validator_index: int = 0) -> dict[str, Any]:
        """Returns the result of a command that sends a transaction, which may fail."""
        options = ["--key", self.directory / f"wallets/{wallet}.json", "--state-dir", self.directory / "state"]
        options += ["--rpc", self.validators[validator_index]["rpc"], "--commitment", "confirmed", "--output", "json"]
        process = subprocess.run([PROGRAM, *arguments.split(), *options], stdout=subprocess.PIPE, check=False)
        return json.loads(process.stdout)

    def run_program(self, *arguments: object, check: bool = True) -> str:
        options = ["--rpc", self.validators[0]["rpc"], "--state-dir", self.directory / "state"]
        command = [*map(str, [PROGRAM, *arguments, *options])]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=check).stdout

    def submit_settlement(self, legs: list[str]) -> dict[str, Any]:
        """Returns the result of a settlement in which wallets 1, 2 and 3 pay. It may fail."""
        draft_path = self.directory / "draft.json"
        options = ["--reference", REFERENCE_UUID, "--allow-wallet-ids", *(f"--leg={leg}" for leg in legs)]
        self.run_program("settle", "create", draft_path, *options)
        for name in ["alice", "bob", "carol"]:
            self.run_program("settle", "sign", draft_path, f"--key={self.directory}/wallets/{name}.json", "--yes")
        return json.loads(self.run_program("settle", "submit", draft_path, "--output=json", check=False))

    @contextmanager
    def run_validator(self, index: int) -> Iterator[None]:
        config_path = self.directory / f"validator-{index}/config.toml"
        with subprocess.Popen([PROGRAM, "validator", "--config", config_path]) as process:
            try:
                yield
            finally:
                process.kill()

    def inject_fault(self, index: int, kind: str) -> None:
        config_path = self.directory / f"validator-{index}/config.toml"
        subprocess.run([PROGRAM, "admin", "--config", config_path, "inject-fault", kind, "--slot", "0"], check=True)


def find_base_port() -> int:
    """Returns the first of PORT_COUNT free ports, below the range of outgoing connections."""
    for base_port in random.sample(range(7_000, 8_800, PORT_COUNT), 50):
        with ExitStack() as stack:
            try:
                for port in range(base_port, base_port + PORT_COUNT):
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
            return base_port
    raise OSError(f"cannot find {PORT_COUNT} consecutive free ports")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    directory = tmp_path / "network"
    arguments = ["--data-dir", str(directory), "--base-port", str(find_base_port()), "--tuning", "core_count=1"]
    with subprocess.Popen([PROGRAM, "cluster", "--output", "json", *arguments], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            summary = json.loads(process.stdout.readline())
            yield Cluster(directory, summary["validators"], summary["addresses"])
        finally:
            process.terminate()


@pytest.fixture
def page(cluster: Cluster) -> Iterator[Page]:
    """Opens validator 0's page. A script error, a dialog or a request to another origin fails the test."""
    origin = cluster.validators[0]["monitoring"]
    origins = tuple(validator["monitoring"] for validator in cluster.validators)
    browser_path = shutil.which("chromium")
    assert browser_path, "chromium is not on PATH"
    problems: list[object] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=browser_path)
        page = browser.new_page()
        page.on("pageerror", lambda error: problems.append(error))
        page.on("dialog", lambda dialog: problems.append(dialog.message))
        page.on("request", lambda request: None if request.url.startswith(origins) else problems.append(request.url))
        page.goto(origin)
        expect(page.locator("#state")).to_have_text("ready")
        yield page
        browser.close()
    assert problems == []


def submit_lookup(page: Page, kind: str, text: str) -> Locator:
    page.select_option("#lookup-kind", kind)
    page.fill("#lookup-text", text)
    page.get_by_role("button", name="Look up").click()
    return page.locator("#lookup-result")


def test_page_follows_the_chain_and_its_validators(cluster: Cluster, page: Page) -> None:
    for name in ["current", "confirmed", "finalized"]:
        slot = page.locator(f"#{name}-slot")
        expect(slot).not_to_have_text(slot.inner_text())
    for _ in range(10):
        texts = page.locator("#current-slot, #confirmed-slot").all_inner_texts()
        current_slot, confirmed_slot = (int(text.replace(",", "")) for text in texts)
        assert current_slot >= confirmed_slot
        expect(page.locator("#confirmed-slot")).not_to_have_text(texts[1])
    expect(page.locator("#auditor")).to_have_text("agreeing")
    expect(page.locator("#tower div")).to_have_count(32)
    expect(page.locator("#leaders li").first).to_have_text(re.compile(r"validator \d"))
    expect(page.locator("#latency b").last).to_have_text(re.compile(r"\d+\.\d ms"))
    expect(page.locator("#peers .connected")).to_have_text(["1", "2", "3"])

    page.set_viewport_size({"width": 360, "height": 740})
    expect(page.locator("#peer-faults")).to_be_hidden()
    os.kill(cluster.validators[3]["pid"], signal.SIGKILL)
    expect(page.locator("#peer-faults")).to_have_text("Validator 3 is unreachable.")
    expect(page.locator("#peer-faults")).to_be_in_viewport(ratio=1)
    os.kill(cluster.validators[2]["pid"], signal.SIGKILL)
    expect(page.locator("#peers .unreachable")).to_have_text(["2unreachable", "3unreachable"])
    expect(page.get_by_role("alert")).to_contain_text("stalled: no block was confirmed")
    expect(page.get_by_role("alert")).to_contain_text("Validators 2 and 3 are unreachable. Start each validator")
    assert page.evaluate(OVERFLOW_SCRIPT) == [0, 0]
    os.kill(cluster.validators[0]["pid"], signal.SIGKILL)
    expect(page.locator("#state")).to_have_text("unreachable")
    expect(page).to_have_title("Mesa validator 0: unreachable")


def test_lookups_show_users_text_as_text(cluster: Cluster, page: Page) -> None:
    subprocess.run(cluster.build_transfer_command(MARKUP), check=True)
    result = submit_lookup(page, "reference", MARKUP)
    expect(result.locator("bdi")).to_have_text(MARKUP)
    transaction_id = result.locator("code").inner_text()

    submit_lookup(page, "transaction", f" {transaction_id.upper()} ")
    expect(result).to_contain_text(f"Payerwallet 1 ({cluster.addresses[1]}), account 3: 12.34 USD")
    expect(result).to_contain_text(f"Payeewallet 2 ({cluster.addresses[2]}), account 6: 12.34 USD")
    expect(result).to_contain_text(re.compile(r"TypepaymentResultapplied.*Fee0\.01 USD.*Time20\d\d-.* UTC"))
    expect(result).to_contain_text("Finalityfinalized")
    page.reload()
    expect(result).to_contain_text(f"Payeewallet 2 ({cluster.addresses[2]}), account 6: 12.34 USD")
    page.set_viewport_size({"width": 360, "height": 740})
    assert page.evaluate(OVERFLOW_SCRIPT) == [0, 0]
    expect(submit_lookup(page, "account", "6")).to_contain_text("1,000,012.34 USD")
    expect(result.locator("code")).to_have_text(transaction_id)
    expect(result).to_contain_text("+12.34 USD")
    assert page.evaluate(OVERFLOW_SCRIPT) == [0, 0]
    expect(submit_lookup(page, "wallet", "2")).to_contain_text("10,000 ACME")

    expect(submit_lookup(page, "transaction", "ab" * 32)).to_contain_text("No such transaction has executed up to slot")
    expect(submit_lookup(page, "transaction", "abc")).to_contain_text("has 3 characters, expected 64")
    expect(submit_lookup(page, "transaction", "x" * 64)).to_contain_text('contains "x"')
    expect(submit_lookup(page, "account", "999")).to_have_text("account 999 does not exist")
    expect(submit_lookup(page, "account", MARKUP)).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)


def test_wallet_lookup_takes_addresses_of_this_chain_only(cluster: Cluster, page: Page) -> None:
    result = submit_lookup(page, "wallet", f" {cluster.addresses[2].upper()} ")
    expect(result.locator("code").first).to_have_text(cluster.addresses[2])
    expect(result).to_contain_text(f"2 ({cluster.addresses[2]})")
    page.set_viewport_size({"width": 360, "height": 740})
    assert page.evaluate(OVERFLOW_SCRIPT) == [0, 0]
    vectors = json.loads((Path(__file__).parents[3] / "docs/address-vectors.json").read_bytes())
    for case in vectors["refused"] + vectors["addresses"]:
        expect(submit_lookup(page, "wallet", "1")).to_contain_text(cluster.addresses[1])
        expect(submit_lookup(page, "wallet", case["text"])).to_contain_text(case.get("error", "another chain"))


def test_lists_are_paged_and_results_become_final(cluster: Cluster, page: Page) -> None:
    for _ in range(11):
        subprocess.run([*cluster.build_transfer_command("rent"), "--commitment", "confirmed"], check=True)

    # The lookup sees the records as confirmed, however fast the cluster is.
    def withhold_finality(route: Route) -> None:
        response = route.fetch()
        route.fulfill(response=response, body=response.text().replace('"finalized"', '"confirmed"'))

    page.route("**/lookup/findTransactions*", withhold_finality)
    result = submit_lookup(page, "reference", "rent ")
    expect(result.locator("bdi")).to_have_count(10)
    page.get_by_role("button", name="Show more").click()
    expect(result.locator(".finalized")).to_have_count(11)
    expect(result.get_by_role("button")).to_have_count(0)
    result.locator("code").last.click()
    expect(result).to_contain_text("nonce 0")
    shared_url = page.url
    page.go_back()
    expect(result.locator("bdi")).to_have_count(11)
    expect(result.locator("code").last).to_be_in_viewport()

    page.goto(cluster.validators[1]["monitoring"])
    page.goto(shared_url)
    expect(result.locator("dl")).to_be_in_viewport()
    unanswered_routes: list[Route] = []
    page.route("**/lookup/getTransaction*", lambda route: unanswered_routes.append(route))
    assert submit_lookup(page, "transaction", "ab" * 32).inner_text() == "Looking up…"


def test_show_more_keeps_the_keyboard_focus(cluster: Cluster, page: Page) -> None:
    cluster.run_command("alice", "transfer --to 2 --amount 1 --reference rent")

    def repeat_record(route: Route) -> None:
        body = route.fetch().json()
        body["result"]["value"]["items"] *= 21
        route.fulfill(json=body)

    page.route("**/lookup/findTransactions*", repeat_record)
    rows = submit_lookup(page, "reference", "rent").locator("tbody tr")
    button = page.get_by_role("button", name="Show more")
    button.press("Enter")
    expect(rows).to_have_count(20)
    expect(button).to_be_focused()
    page.keyboard.press("Enter")
    expect(rows).to_have_count(21)
    expect(rows.last).to_be_focused()


def test_wallet_links_to_its_history_and_dates_its_holds(cluster: Cluster, page: Page) -> None:
    hold = cluster.run_command("alice", f"hold place --to 2 --amount 80 --expires-in 48h --reference {REFERENCE_UUID}")
    expected_expiry = datetime.fromtimestamp(hold["record"]["timestampMs"] / 1000, UTC) + timedelta(hours=48)
    for wallet in [1, 2]:
        result = submit_lookup(page, "wallet", str(wallet))
        expect(result.locator("td[data-heading=Reference]")).to_have_text(REFERENCE_UUID)
        expiry_text = result.locator("td[data-heading=Expiry]").inner_text()
        assert abs(datetime.fromisoformat(expiry_text.replace(" UTC", "Z")) - expected_expiry) < timedelta(minutes=1)
        for width in [360, 1161]:
            page.set_viewport_size({"width": width, "height": 740})
            assert page.evaluate(OVERFLOW_SCRIPT) == [0, 0], width
        result.get_by_role("link", name=hold["id"]).click()
        expect(result).to_contain_text(f"Holdopen until {expiry_text}")
        page.go_back()
        result.get_by_role("link", name="USD history").click()
        expect(page).to_have_url(re.compile(f"#account={3 * wallet}$"))

    error = {"message": "the block is pruned", "data": {"name": "history_unavailable"}}
    page.route("**/lookup/getTransactionByNonce*", lambda route: route.fulfill(json={"error": error}))
    expect(submit_lookup(page, "wallet", "1").locator("tr", has_text="unavailable")).to_contain_text("80.00 USD")


def test_funds_are_traced_through_holds_markets_and_failures(cluster: Cluster, page: Page) -> None:
    for amount, lifetime in [(80, "1h"), (70, "1h"), (60, "1h"), (50, "4s")]:
        cluster.run_command("alice", f"hold place --to 2 --amount {amount} --expires-in {lifetime}")
    cluster.run_command("bob", "hold capture --from 1 --id 1 --amount 65")
    cluster.run_command("bob", "hold void --from 1 --id 2")
    cluster.run_command("alice", "transfer --to 3 --amount 40 --asset EUR")
    failure = cluster.run_command("alice", "transfer --to 3 --amount 2000000")
    cluster.run_command("alice", "order deposit --amount 500 --asset USD")
    cluster.run_command("alice", "order place --side buy --quantity 4 --price 100.50")
    trade = cluster.run_command("bob", "order place --side sell --quantity 3 --price 100 --ioc")

    result = submit_lookup(page, "transaction", failure["id"])
    expect(result).to_contain_text(f"Payeewallet 3 ({cluster.addresses[3]}), account 9: 2,000,000.00 USD (not moved)")
    expect(submit_lookup(page, "transaction", trade["id"])).to_contain_text("wallet 2 sold 3 ACME for 301.50 USD")
    key = json.loads((cluster.directory / "wallets/alice.json").read_bytes())["public_key"]
    submit_lookup(page, "key", key).get_by_role("link").click()
    for text in ["In orders3 ACME0 ACME98.00 USD100.50 USD", "buy 1 ACME for", "bought 3 ACME for 301.50 USD"]:
        expect(result).to_contain_text(text)
    expect(result).to_contain_text(f"2 ({cluster.addresses[2]})80.00 USD")

    result = submit_lookup(page, "account", "3")
    hold_row = result.locator("tr", has_text="50.00 USD (h")
    deadline = time.monotonic() + 90
    while "open until" in hold_row.inner_text() and time.monotonic() < deadline:
        page.wait_for_timeout(500)
        page.reload()
    for amount, text in [
        ("80.00 USD (held)", "open until 20"),
        ("70.00 USD (hold ended)", "captured 65.00 USD at"),
        ("60.00 USD (hold ended)", "voided at"),
        ("50.00 USD (hold ended)", "expired at"),
        ("\N{MINUS SIGN}65.00 USD", f"2 ({cluster.addresses[2]})\N{MINUS SIGN}65.00 USD999,934.96 USD"),
        ("40.00 EUR (other account)", "\N{MINUS SIGN}0.01 USD999,934.95 USD"),
        ("2,000,000.00 USD (not moved)", "failed: insufficient_funds"),
        ("\N{MINUS SIGN}500.00 USD", "market depositmarket ACME/USD"),
    ]:
        expect(result.locator("tr", has_text=amount)).to_contain_text(text)
    for width in [360, 768, 1024, 1161]:
        page.set_viewport_size({"width": width, "height": 740})
        assert page.evaluate(OVERFLOW_SCRIPT) == [0, 0], width


def read_aligned_cells(result: Locator, *headings: str) -> list[tuple[str, ...]]:
    """Returns the texts of the columns `headings` that are drawn at the same height, from the top."""
    rows: dict[int, list[str]] = {}
    for heading in headings:
        for top, text in result.locator(f"td[data-heading={heading}]").evaluate_all(TEXT_POSITION_SCRIPT):
            rows.setdefault(top, []).append(text)
    return [tuple(rows[top]) for top in sorted(rows)]


def test_settlement_legs_match_the_statement(cluster: Cluster, page: Page) -> None:
    legs = ["1,2,100,USD", "1,3,200,USD", "2,1,50,USD", "3,1,30,EUR"]
    assert cluster.submit_settlement(legs)["status"] == "applied"
    key_option = f"--key={cluster.directory}/wallets/alice.json"
    cluster.run_program("transfer", key_option, "--to=1", "--amount=7", "--reference=SELF", "--commitment=finalized")

    names = [f"{wallet} ({address})" for wallet, address in enumerate(cluster.addresses)]
    result = submit_lookup(page, "reference", REFERENCE_UUID)
    expect(result.locator("bdi")).to_have_count(1)
    expected = [
        (names[int(payer)], names[int(payee)], f"{amount}.00 {asset}")
        for payer, payee, amount, asset in (leg.split(",") for leg in legs)
    ]
    for width in [1161, 1280]:
        page.set_viewport_size({"width": width, "height": 740})
        assert read_aligned_cells(result, "Payer", "Payee", "Amount") == expected
    for account, asset in [("3", "USD"), ("4", "EUR")]:
        history = json.loads(cluster.run_program("history", 1, "--asset", asset, "--output=json"))
        result = submit_lookup(page, "account", account)
        expect(result.locator("td[data-heading=Balance]").first).to_contain_text(asset)
        actual = [
            (owner, amount.replace("\N{MINUS SIGN}", "-").removeprefix("+"))
            for owner, amount in read_aligned_cells(result, "Counterparty", "Amount")
        ]
        postings = [posting for posting in history["rows"] if posting["type"] != "fee"]
        assert len(postings) == {"USD": 5, "EUR": 1}[asset]
        assert sorted(actual) == sorted((names[row["counterparty"]], f"{row['amount']} {asset}") for row in postings)


def test_failed_settlement_names_its_failing_leg(cluster: Cluster, page: Page) -> None:
    settlement = cluster.submit_settlement(["1,2,100,USD", "2,3,2000000,USD", "3,1,30,EUR"])
    for kind, text, mark_count in [("transaction", settlement["id"], 2), ("reference", REFERENCE_UUID, 1)]:
        result = submit_lookup(page, kind, text)
        expect(result).to_contain_text("failed: insufficient_funds at index 1 (legs 0 to 2)")
        expected = ["2,000,000.00 USD (not moved, this leg failed)"] * mark_count
        expect(result.get_by_text("this leg failed")).to_have_text(expected)

    # The index is also 0 if the transaction failed before its first leg.
    receipt_fields: dict[str, object] = {"index": 0}

    def replace_receipt_fields(route: Route) -> None:
        body = route.fetch().json()
        body["result"]["value"]["receipt"] |= receipt_fields
        route.fulfill(json=body)

    page.route("**/lookup/getTransaction*", replace_receipt_fields)
    for code, position, mark_count in [("frozen", " at index 0 (legs 0 to 2)", 2), ("insufficient_fee_funds", "", 0)]:
        receipt_fields["code"] = code
        result = submit_lookup(page, "transaction", settlement["id"])
        expect(result.get_by_text("failed:")).to_have_text(f"failed: {code}{position}")
        expect(result.get_by_text("this leg failed")).to_have_count(mark_count)


def test_page_reports_wrong_answers(cluster: Cluster, page: Page) -> None:
    cluster.inject_fault(0, "store:delta-wrong-record")
    with subprocess.Popen(cluster.build_transfer_command("wrong")) as transfer:
        try:
            expect(page.locator("#incident-notice")).to_contain_text("The auditor has caught wrong answers")
        finally:
            transfer.kill()
    expect(page.locator("#state")).to_have_class("badge bad")
    expect(page.locator("#state")).to_have_text("inconsistent")
    expect(page).to_have_title("Mesa validator 0: inconsistent")
    expect(page.locator("#auditor")).to_have_text("wrong answer")
    command = [PROGRAM, "status", "--rpc", cluster.validators[0]["rpc"]]
    assert b"the state is inconsistent" in subprocess.run(command, capture_output=True, check=False).stderr

    os.kill(cluster.validators[0]["pid"], signal.SIGKILL)
    expect(page.locator("#state")).to_have_text("unreachable")
    with cluster.run_validator(0):
        expect(page.locator("#state")).to_have_text("ready")
        expect(page.locator("#auditor")).to_have_text("agreeing")
        expect(page.get_by_role("alert")).to_contain_text("It has restarted since")
        cluster.inject_fault(0, "auditor-bug")
        cluster.run_command("bob", "transfer --to 1 --amount 1", validator_index=1)
        expect(page.locator("#auditor")).to_have_text("mismatch")
        expect(page.locator("#incident-notice")).to_contain_text("It has restarted since")


def test_replayed_data_is_dated_by_its_block(cluster: Cluster, page: Page) -> None:
    subprocess.run(cluster.build_transfer_command("before the restart"), check=True)
    for validator in cluster.validators[:3]:
        os.kill(validator["pid"], signal.SIGKILL)
    expect(page.locator("#state")).to_have_text("unreachable")
    with cluster.run_validator(0):
        expect(page.locator("#state")).to_have_text("starting")
        expect(page.locator("#confirmed-slot")).not_to_have_text("0")
        submit_lookup(page, "account", "6")
        warning = page.locator("#lookup-warning")
        expect(warning).to_contain_text(
            re.compile(r"It shows slot [\d,]+, from 20\d\d-\d\d-\d\d [\d:]+ UTC, and later")
        )
        expect(warning).not_to_contain_text("ago")


def test_halted_validator_is_marked_and_denies_no_payment(cluster: Cluster, page: Page) -> None:
    cluster.inject_fault(3, "auditor-bug")
    subprocess.run(cluster.build_transfer_command("after the halt"), check=True)
    expect(page.locator("#peers .vetoing")).to_have_text("3vetoing")
    expect(page.locator("#peers .connected")).to_have_text(["1", "2"])

    # The newest files are an earlier halt's bundle and no bundle, so the page must name neither.
    (cluster.directory / "validator-3/data/incidents/slot-0.incident").touch()
    (cluster.directory / "validator-3/data/incidents/.mesa-a1b2c3.tmp").touch()
    page.goto(cluster.validators[3]["monitoring"])
    expect(page.get_by_role("alert")).to_contain_text(re.compile(r"data ends at slot \d.*mesa incident .*\.incident"))
    expect(page.get_by_role("alert")).not_to_contain_text("slot-0.incident")
    expect(submit_lookup(page, "reference", "after the halt")).to_contain_text("the validator is halted, so it cannot")
    expect(submit_lookup(page, "account", "6")).to_contain_text("1,000,000.00 USD")
    expect(page.locator("#lookup-warning")).to_contain_text("This node is halted. It shows slot")

    os.kill(cluster.validators[3]["pid"], signal.SIGKILL)
    expect(page.locator("#state")).to_have_text("unreachable")
    with cluster.run_validator(3):
        expect(page.locator("#lookup-result")).to_contain_text("1,000,012.34 USD")
        expect(page.locator("#lookup-warning")).to_be_hidden()
        page.goto(cluster.validators[0]["monitoring"])
        # It is no longer halted, but the proof of its wrong veto remains.
        expect(page.locator("#peers li").last).to_have_text("3dissenting")


def test_stalled_validator_names_its_halted_peers(cluster: Cluster, page: Page) -> None:
    for index in [2, 3]:
        cluster.inject_fault(index, "auditor-bug")
    with subprocess.Popen(cluster.build_transfer_command("never confirmed")) as transfer:
        try:
            expected = re.compile(r"is stalled: .*Validators 2 and 3 are vetoing\..*has halted.*docs/operations\.md")
            expect(page.get_by_role("alert")).to_contain_text(expected)
        finally:
            transfer.kill()


def test_page_names_a_dissenting_validator(cluster: Cluster, page: Page) -> None:
    cluster.inject_fault(3, "wrong-hash")
    expect(page.locator("#peers .dissenting")).to_have_text("3dissenting")
    expect(page.locator("#findings")).to_contain_text("Validator 3 is dissenting.")


def test_page_shows_a_halt_and_still_answers_lookups(cluster: Cluster, page: Page) -> None:
    for index in range(VALIDATOR_COUNT):
        cluster.inject_fault(index, "auditor-bug")
    with subprocess.Popen(cluster.build_transfer_command("never confirmed")) as transfer:
        try:
            expect(page.get_by_role("alert")).to_contain_text("halted: the tie-break did not settle block")
        finally:
            transfer.kill()
    expect(page.locator("#auditor")).to_have_text("mismatch")
    expect(page.locator("#vetoes")).to_contain_text("validator 0 at slot")
    expect(submit_lookup(page, "account", "6")).to_contain_text("1,000,000.00 USD")
