"""A transaction that its signers sign on their own machines."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Literal, Self

import msgspec

from .access import add_key
from .client import Client, find_open_endpoints
from .connection import Connection
from .encoding import decode_hex
from .errors import MesaError
from .instructions import Instruction
from .keys import SigningKey
from .models import Response, WalletInfo
from .signers import Signer, authorize_transactions
from .transactions import SignedTransaction, decode_body, hash_keyed


class _DraftFile(msgspec.Struct, forbid_unknown_fields=True):
    version: Literal[1]
    chain_id: str
    body: bytes
    signatures: dict[int, tuple[str, str]]


class Draft:
    """A body with the signatures collected so far. The commands and the Rust client read its JSON."""

    def __init__(self, chain_id: str, encoding: bytes) -> None:
        self._file = _DraftFile(1, chain_id, encoding, {})
        self.id = hash_keyed(chain_id, encoding).hex()
        self.body = decode_body(encoding)

    @classmethod
    def decode_json(cls, chain_id: str, text: bytes | str) -> Self:
        """Raises `ValueError` unless `text` is a draft of this chain. The validator checks its signatures."""
        try:
            file = msgspec.json.decode(text, type=_DraftFile)
        except msgspec.DecodeError as error:
            raise ValueError(f"the draft is malformed: {error}") from None
        if file.chain_id != chain_id:
            raise ValueError(f"chain_id is {file.chain_id}, expected {chain_id}")
        draft = cls(chain_id, file.body)
        draft._file = file
        return draft

    def encode_json(self) -> bytes:
        return msgspec.json.encode(self._file)

    def has_instruction(self, instruction: Instruction) -> bool:
        return self.body.instruction.encoding == instruction.encoding

    def _list_signers(self) -> list[int]:
        return [self.body.wallet, *self.body.list_cosigners()]

    def list_missing_signers(self) -> list[int]:
        return [wallet for wallet in self._list_signers() if wallet not in self._file.signatures]

    def _check_signer(self, key: Signer) -> int:
        if key.wallet is None or key.wallet not in self._list_signers():
            raise ValueError(f"key.wallet is {key.wallet}, expected one of {self._list_signers()}")
        return key.wallet

    def add_signature(self, key: SigningKey) -> None:
        """This authorizes the instruction to spend the funds of `key.wallet`, so check the body first."""
        wallet = self._check_signer(key)
        self._file.signatures[wallet] = key.public_key, key.authorize_transaction(self.id)[32:].hex()

    async def request_signature(self, key: Signer) -> None:
        """Like `add_signature` for any `Signer`."""
        wallet = self._check_signer(key)
        [authorization] = await authorize_transactions(key, [self.id])
        self._file.signatures[wallet] = key.public_key, authorization[32:].hex()

    async def add_sponsor_signature(self, client: Client, key: Signer, max_fee: int) -> None:
        """Signs only if that authorizes nothing but a fee of at most `max_fee`, or raises `ValueError`.

        A signature is valid for every signer that has its key, so this reads the keys of the others.
        """
        if key.wallet in (self.body.wallet, *self.body.cosigners):
            raise ValueError(f"wallet {key.wallet} would authorize the instruction, expected only a sponsor")
        if self.body.fee > max_fee:
            raise ValueError(f"fee is {self.body.fee}, expected at most {max_fee}")
        if self._file.chain_id != client.genesis.chain_id:
            raise ValueError(f"chain_id is {self._file.chain_id}, expected {client.genesis.chain_id}")

        # A private node shows a wallet's keys to the token of any key.
        if isinstance(key, SigningKey):
            add_key(client.endpoints.access_keys, key)
        elif not client.endpoints.access_keys:
            client.add_access_key(SigningKey.generate())

        async def check_keys(connection: Connection) -> None:
            for signer in (self.body.wallet, *self.body.cosigners):
                params = {"wallet": signer, "commitment": "confirmed"}
                info = (await connection.call_method("getWallet", params, Response[WalletInfo])).value
                if key.public_key in (info.key, info.trade_key):
                    raise ValueError(
                        f"wallet {signer} has the key of wallet {key.wallet}, so the signature would "
                        "authorize the instruction; sponsor from a wallet with a key of its own"
                    )

        async def attempt(index: int) -> None:
            await check_keys(await client.endpoints.get_connection(index))

        index, _ = await client.endpoints.retry_attempt(attempt, client.endpoints.options.retry_timeout)
        # No proof shows that a wallet's keys are current.
        if second := await client.endpoints.find_second_validator(index):
            with contextlib.suppress(MesaError):
                await check_keys(second[1])
        await self.request_signature(key)

    def sponsor_fee(self, key: SigningKey, max_fee: int) -> None:
        """Like `add_sponsor_signature`, but blocks. It needs an open `Client` of the chain."""
        if not (endpoints := find_open_endpoints(self._file.chain_id)):
            raise ValueError(f"no Client of chain {self._file.chain_id} is open to read the signers' keys")

        async def connect_and_sign() -> None:
            options = replace(endpoints.options, chain_id=self._file.chain_id)
            async with await Client.connect(endpoints.addresses, options) as client:
                await self.add_sponsor_signature(client, key, max_fee)

        # This thread may be running an event loop.
        with ThreadPoolExecutor(1) as executor:
            executor.submit(asyncio.run, connect_and_sign()).result()

    def merge_signatures(self, copy: Self) -> None:
        if copy.id != self.id:
            raise ValueError(f"copy.id is {copy.id}, expected {self.id}")
        self._file.signatures |= copy._file.signatures

    def build_transaction(self) -> SignedTransaction:
        """Raises `ValueError` if a signature is missing."""
        if missing := self.list_missing_signers():
            raise ValueError(f"the signatures of wallets {missing} are missing")
        encoding = self._file.body
        for key, signature in (self._file.signatures[wallet] for wallet in self._list_signers()):
            encoding += decode_hex("public_key", key, 32) + decode_hex("signature", signature, 64)
        return SignedTransaction.decode(self._file.chain_id, encoding)
