"""The wallets, asset and market that one probe uses beside the benchmark's."""

import asyncio
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from blake3 import blake3
from mesa_client import Client, SigningKey, Wallet, instructions, is_applied, models
from mesa_client.instructions import Instruction, Quote

USD = 0
INITIAL_BALANCE = 1_000_000


@dataclass
class Network:
    binary: Path
    directory: Path
    addresses: list[str]
    process_ids: list[int]
    client: Client

    async def run_command(self, *arguments: object) -> str:
        """Returns the stdout of `mesa`, or raises `RuntimeError` with its stderr."""
        process = await self.start_command(*arguments)
        stdout, stderr = await process.communicate()
        if process.returncode:
            raise RuntimeError(stderr.decode().strip())
        return stdout.decode()

    async def run_json_command(self, *arguments: object) -> Any:
        return json.loads(await self.run_command("--output=json", *arguments))

    async def start_command(self, *arguments: object) -> asyncio.subprocess.Process:
        pipe = asyncio.subprocess.PIPE
        return await asyncio.create_subprocess_exec(
            self.binary, *map(str, arguments), stdout=pipe, stderr=pipe
        )

    async def open_benchmark_wallet(self, wallet: int) -> Wallet:
        seed = blake3(b"mesa-benchmark-wallet" + wallet.to_bytes(4, "little")).digest()
        return await Wallet.open(self.client, SigningKey(seed, wallet))


async def apply_instructions(
    wallet: Wallet, *batch: Instruction, commitment: models.Commitment = "finalized"
) -> list[models.Executed]:
    """Raises `RuntimeError` unless every instruction of `batch` applies."""
    outcomes = await wallet.execute_instructions(batch, commitment)
    applied = [outcome for outcome in outcomes if is_applied(outcome)]
    if len(applied) != len(batch):
        raise RuntimeError(f"the outcomes are {outcomes}, expected all to apply")
    return applied


@dataclass
class User:
    wallet: Wallet
    usd_account: int
    base_account: int


@dataclass
class Fixture:
    network: Network
    symbol: str
    asset: int
    market: int
    alice: User
    bob: User
    carol: User

    def build_payment(self, amount: int, reference: str = "") -> Instruction:
        return instructions.transfer(self.alice.usd_account, self.bob.usd_account, amount, reference)

    def build_hold(self, expiry_slot: int = 10_000_000, reference: str = "") -> Instruction:
        return instructions.place_hold(
            self.alice.usd_account, self.bob.usd_account, 5, expiry_slot, reference
        )

    def build_deposit(self, user: User) -> Instruction:
        return instructions.deposit(self.market, user.usd_account, 10_000)

    def build_bid(self, order_id: int, quantity: int) -> Instruction:
        return instructions.place_order(self.market, Quote(order_id, "buy", 100, quantity))


async def create_fixture(network: Network, operator: Wallet, funder: Wallet, index: int) -> Fixture:
    """Creates an asset with its market, and three wallets with `INITIAL_BALANCE` of it and of USD."""

    async def apply_and_get_event(wallet: Wallet, instruction: Instruction) -> Any:
        (outcome,) = await apply_instructions(wallet, instruction, commitment="confirmed")
        return outcome.receipt.events[-1]

    symbol = f"FIXTUREASSET{index:04}"
    asset = (await apply_and_get_event(operator, instructions.create_asset(funder.id, 0, symbol))).asset
    market = (await apply_and_get_event(operator, instructions.create_market(asset, USD, 1, 1))).market
    funder_account = (await network.client.get_wallet(funder.id, commitment="confirmed")).value.accounts[0].id

    async def create_user() -> User:
        key = SigningKey.generate()
        opened = await apply_and_get_event(funder, instructions.open_wallet(key.public_key))
        key.wallet = opened.wallet
        base_account = (
            await apply_and_get_event(funder, instructions.open_account(opened.wallet, asset))
        ).account
        await apply_instructions(
            funder,
            instructions.transfer(funder_account, opened.account, INITIAL_BALANCE),
            instructions.mint(asset, base_account, INITIAL_BALANCE),
        )
        return User(await Wallet.open(network.client, key), opened.account, base_account)

    users = await asyncio.gather(create_user(), create_user(), create_user())
    return Fixture(network, symbol, asset, market, *sorted(users, key=lambda user: user.wallet.id))
