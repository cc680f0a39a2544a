"""Signs with an Ed25519 key in an HSM. It needs the package's `pkcs11` extra.

`run_command` is the program `mesa-pkcs11-signer`, for the `--signer-command` of `mesa`.
"""

import asyncio
import os
import sys
import threading
from collections.abc import Sequence
from typing import cast

import pkcs11
from pkcs11 import Attribute, KeyType, Mechanism, ObjectClass

_PUBLIC_KEY_BYTES = 32
_VARIABLES = ("MESA_PKCS11_MODULE", "MESA_PKCS11_TOKEN", "MESA_PKCS11_PIN")
_MODULE_LOCK = threading.Lock()
"""python-pkcs11 tells each module that no two threads call it at once, and then releases the GIL."""


def list_keys(session: pkcs11.Session) -> dict[str, str]:
    """Returns the label of each Ed25519 public key of the token, by the key in hexadecimal."""
    template = {Attribute.CLASS: ObjectClass.PUBLIC_KEY, Attribute.KEY_TYPE: KeyType.EC_EDWARDS}
    with _MODULE_LOCK:
        points = [
            (key[Attribute.EC_POINT], key[Attribute.LABEL]) for key in list(session.get_objects(template))
        ]
    # Some tokens wrap the point in a DER octet string, which adds two bytes. An Ed448 point is longer.
    return {
        point[-_PUBLIC_KEY_BYTES:].hex(): label
        for point, label in points
        if len(point) <= _PUBLIC_KEY_BYTES + 2
    }


class Pkcs11Signer:
    """A `Signer` for the key pair with `label`. `session` must be logged in, and have no other user."""

    def __init__(self, session: pkcs11.Session, label: str, wallet: int | None = None) -> None:
        public_keys = [key for key, key_label in list_keys(session).items() if key_label == label]
        if len(public_keys) != 1:
            raise ValueError(
                f"the token has {len(public_keys)} Ed25519 keys with label {label!r}, expected 1"
            )
        self.public_key, self.wallet = public_keys[0], wallet
        with _MODULE_LOCK:
            key = session.get_key(ObjectClass.PRIVATE_KEY, KeyType.EC_EDWARDS, label)
        self._key = cast(pkcs11.SignMixin, key)

    def _sign_blocking(self, messages: Sequence[bytes]) -> list[bytes]:
        with _MODULE_LOCK:
            return [self._key.sign(message, mechanism=Mechanism.EDDSA) for message in messages]

    async def sign_messages(self, messages: Sequence[bytes]) -> list[bytes]:
        return await asyncio.to_thread(self._sign_blocking, messages)


def run_command() -> None:
    """With a public key as the argument, signs each line of the input. Without one, lists the keys."""
    if missing := [name for name in _VARIABLES if name not in os.environ]:
        sys.exit(f"error: set {', '.join(missing)}")
    module, token, pin = (os.environ[name] for name in _VARIABLES)
    try:
        with pkcs11.lib(module).get_token(token_label=token).open(user_pin=pin) as session:
            labels = list_keys(session)
            if len(sys.argv) == 1:
                lines = [f"{key} {label}" for key, label in labels.items()]
            elif sys.argv[1] in labels:
                signing = Pkcs11Signer(session, labels[sys.argv[1]]).sign_messages(
                    list(map(bytes.fromhex, sys.stdin))
                )
                lines = [signature.hex() for signature in asyncio.run(signing)]
            else:
                raise ValueError(f"it has no key {sys.argv[1]}")
    except (pkcs11.PKCS11Error, ValueError) as error:
        sys.exit(f"error: token {token!r}: {str(error) or type(error).__name__}")
    sys.stdout.writelines(f"{line}\n" for line in lines)
