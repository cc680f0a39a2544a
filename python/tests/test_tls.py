"""Private gateways that serve TLS and require a client certificate, and the host that tokens name."""

import base64
import json
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Any

import pytest
from conftest import Cluster, run_cluster

from mesa_client import (
    Client,
    ClientOptions,
    MesaError,
    TlsOptions,
    TransportError,
    Wallet,
    instructions,
    is_applied,
    models,
)
from mesa_client.connection import Socket

ALICE_EUR, BOB_EUR = 4, 7


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory, options = tmp_path_factory.mktemp("tls") / "mesa-data", ["--tls", "--tls-client-certificates"]
    with run_cluster(
        directory, 1, tuning=["rpc.access=private"], gateway_count=1, options=options
    ) as cluster:
        yield cluster


@pytest.fixture
def tls(cluster: Cluster) -> TlsOptions:
    return TlsOptions(*(cluster.directory / "tls" / name for name in ("ca.pem", "client.pem", "client.key")))


async def connect_client(addresses: list[str], tls: TlsOptions | None) -> Client:
    return await Client.connect(addresses, ClientOptions(tls=tls, trusts_node=True))


async def test_wallet_pays_and_subscribes_with_tokens_for_the_dialed_host(
    cluster: Cluster, tls: TlsOptions, monkeypatch: pytest.MonkeyPatch
) -> None:
    send_request, tokens = Socket.send_request, list[str]()

    async def record_tokens(
        socket: Socket, request_id: int, method: str, params: Mapping[str, Any], *rest: Any
    ) -> None:
        tokens.extend(params.get("tokens", ()))
        await send_request(socket, request_id, method, params, *rest)

    monkeypatch.setattr(Socket, "send_request", record_tokens)
    async with await connect_client(cluster.addresses, tls) as client:
        alice = await Wallet.open(client, cluster.read_key("alice"))
        async with await client.subscribe(models.AccountsTopic([ALICE_EUR])) as updates:
            assert is_applied(await alice.execute_instruction(instructions.transfer(ALICE_EUR, BOB_EUR, 1)))
            while not hasattr((await anext(updates)).update, "transactions"):
                pass
    claims = [json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "==")) for token in tokens]
    assert {item["host"] for item in claims} == {"127.0.0.1"}


async def test_node_refuses_the_token_of_another_host(cluster: Cluster, tls: TlsOptions) -> None:
    async with await connect_client(cluster.addresses, tls) as client:
        challenge = (await client.call_method("getChallenge", {}, models.Response[models.Challenge])).value
        token = cluster.read_key("alice").sign_token(challenge.aud, challenge.exp, "other.example")
        with pytest.raises(MesaError, match=r"other\.example"):
            await client.call_method("authenticate", {"tokens": [token]}, models.Response[None])


async def test_connection_needs_the_authority_and_the_client_certificate(
    cluster: Cluster, tls: TlsOptions
) -> None:
    with pytest.raises(TransportError, match="CERTIFICATE_VERIFY_FAILED"):
        await connect_client(cluster.addresses, replace(tls, ca_file=None))
    with pytest.raises(TransportError, match="certificate"):
        await connect_client(cluster.addresses, TlsOptions(tls.ca_file))
    with pytest.raises(TransportError, match="HTTP 400: this port serves TLS"):
        await connect_client([cluster.addresses[0].removeprefix("https://")], None)


async def test_unusable_options_are_refused(cluster: Cluster, tls: TlsOptions) -> None:
    for options, message in [
        (replace(tls, ca_file=cluster.directory / "absent.pem"), "cannot load .*absent"),
        (replace(tls, key_file=tls.ca_file), "cannot load"),
        (replace(tls, certificate_file=None), "key_file is set"),
    ]:
        with pytest.raises(ValueError, match=message):
            await connect_client(cluster.addresses, options)
    with pytest.raises(ValueError, match="expected https://"):
        await connect_client([cluster.addresses[0].removeprefix("https://")], tls)
