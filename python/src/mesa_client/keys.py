"""Ed25519 keys, and the key files that `mesa keygen` writes."""

import base64
import json
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from .encoding import decode_hex

_KEY_FILE_VERSION = 1
TRANSACTION_DOMAIN = 0
VOTE_DOMAIN = 3
RESPONSE_DOMAIN = 11


def build_signed_message(domain: int, digest: bytes) -> bytes:
    """Returns the 38 bytes that a key signs."""
    return b"\x04mesa" + bytes([domain]) + digest


def _encode_token_part(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")


class SigningKey:
    """A secret key, and the wallet that it controls if that is known."""

    def __init__(self, seed: bytes, wallet: int | None = None) -> None:
        self._seed = seed
        self._public_key, self._secret_key = crypto_sign_seed_keypair(seed)
        self.wallet = wallet

    @classmethod
    def generate(cls) -> Self:
        """Generates a key from the operating system's random source."""
        return cls(os.urandom(32))

    @classmethod
    def read_file(cls, path: str | Path) -> Self:
        """Reads a key file, unless its group or other users have access to it."""
        path = Path(path)
        if os.name == "posix" and (mode := path.stat().st_mode & 0o777) & 0o077:
            raise PermissionError(f"key file {path} has mode {mode:03o}, expected 600")
        fields = json.loads(path.read_bytes())
        if (version := fields.get("version")) != _KEY_FILE_VERSION:
            raise ValueError(f"key file {path} has version {version}, expected {_KEY_FILE_VERSION}")
        key = cls(decode_hex("seed", fields["seed"], 32), fields.get("wallet"))
        if key.public_key != fields["public_key"]:
            raise ValueError(
                f"key file {path} has public_key {fields['public_key']}, expected {key.public_key}"
            )
        return key

    def write_file(self, path: str | Path) -> None:
        """Creates a key file with mode 0600. Fails if `path` exists."""
        fields = {
            "version": _KEY_FILE_VERSION,
            "public_key": self.public_key,
            "seed": self._seed.hex(),
            "wallet": self.wallet,
        }
        with open(path, "x", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            json.dump(fields, file, indent=2)
            file.flush()
            os.fsync(file.fileno())
        if os.name == "posix":
            directory = os.open(Path(path).parent, os.O_RDONLY)
            try:
                os.fsync(directory)
            finally:
                os.close(directory)

    @property
    def public_key(self) -> str:
        """The public key in hexadecimal."""
        return self._public_key.hex()

    def authorize_transaction(self, transaction_id: str) -> bytes:
        """Returns `public_key || signature`, which one signer contributes to a transaction."""
        message = build_signed_message(TRANSACTION_DOMAIN, decode_hex("transaction_id", transaction_id, 32))
        return self._public_key + crypto_sign(message, self._secret_key)[:64]

    async def sign_messages(self, messages: Sequence[bytes]) -> list[bytes]:
        """Implements `Signer`."""
        return [crypto_sign(message, self._secret_key)[:64] for message in messages]

    def sign_token(self, chain_id: str, expiry_time: int, host: str | None = None) -> str:
        """Returns the JSON Web Token with which private nodes show what this key may see.

        With `host`, only the node with that name or IP address accepts it.
        """
        claims = {"iss": self.public_key, "wallet": self.wallet, "aud": chain_id, "exp": expiry_time}
        if host is not None:
            claims["host"] = host
        parts = [_encode_token_part(json.dumps(part).encode()) for part in ({"alg": "EdDSA"}, claims)]
        signature = crypto_sign(b".".join(parts), self._secret_key)[:64]
        return b".".join([*parts, _encode_token_part(signature)]).decode()

    def __repr__(self) -> str:
        return f"SigningKey(public_key={self.public_key}, wallet={self.wallet})"
