"""The certificates with which a client verifies nodes, and identifies itself to them."""

import ssl
from dataclasses import dataclass
from os import PathLike


@dataclass(frozen=True, slots=True)
class TlsOptions:
    """PEM files for `https://` and `wss://` addresses."""

    ca_file: str | PathLike[str] | None = None
    """The authorities that replace the system's."""
    certificate_file: str | PathLike[str] | None = None
    """The client's certificate chain, for a node that requires one."""
    key_file: str | PathLike[str] | None = None
    """Its unencrypted key, unless `certificate_file` contains that."""

    def create_context(self) -> ssl.SSLContext:
        """Raises `ValueError` if a file is unusable."""
        if self.key_file and not self.certificate_file:
            raise ValueError("key_file is set, but certificate_file is None")
        try:
            context = ssl.create_default_context(cafile=self.ca_file)
            if self.certificate_file:
                # Without a password, OpenSSL would prompt on the terminal.
                context.load_cert_chain(self.certificate_file, self.key_file, password="")
        except OSError as error:
            raise ValueError(f"cannot load {self}: {error}") from error
        return context
