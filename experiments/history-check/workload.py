"""A client written from docs/api.md, and a workload that records every request and response."""

import asyncio
import base64
import contextlib
import itertools
import random
import time
from collections import defaultdict, deque

import aiohttp
import orjson
from nacl.signing import SigningKey

from encoding import (
    ATOMIC_BATCH_TAGS,
    CAPTURES,
    FIRST_TRADE_NONCE,
    HOLD_FEE_THRESHOLD,
    INSTRUCTION_NAMES,
    build_signed_message,
    compute_hash,
    compute_keyed_hash,
    count_fee_units,
    decode_transaction,
    encode_body,
    list_required_resources,
)

TRANSPORT_ERRORS = (aiohttp.ClientError, asyncio.TimeoutError, OSError)
COMMITMENTS = ["confirmed", "finalized"]
SUBMITTER_COUNT, STREAM_COUNT, READER_COUNT = 16, 6, 12
FIRST_GATEWAY, ARCHIVE, PEER_PORT_OFFSET, MONITORING_PORT_OFFSET = 16, 19, 20, 40
# The operator is the guardian of the stale order wallets throughout, and of no other wallet.
FIXED_GUARDIAN = 0
FREEZABLE_ASSET = 3
EXPIRY_SLOTS, PRESIGNED_BATCH_SIZE = 250, 1000
FEE_HOLDING_WALLET_COUNT, LIMIT_MAKER_COUNT = 3, 13


def encode_base64(data):
    return base64.b64encode(data).decode()


def build_token(signing_key, chain_id, wallet, lifetime_s=600):
    """Returns the JSON Web Token of docs/access.md."""

    def encode_part(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = {
        "aud": chain_id.hex(),
        "exp": int(time.time()) + lifetime_s,
        "iss": bytes(signing_key.verify_key).hex(),
        "wallet": wallet,
    }
    message = b".".join(encode_part(orjson.dumps(part)) for part in ({"alg": "EdDSA", "typ": "JWT"}, claims))
    return (message + b"." + encode_part(signing_key.sign(message).signature)).decode()


class Client:
    """Calls validators and appends each event to the history file as one JSON line."""

    def __init__(self, options, history_file):
        self.base_port, self.history_file, self.min_fee, self.rules_version = (
            options.base_port,
            history_file,
            1,
            1,
        )
        self.is_upgraded = not options.upgrade_from
        self.reset_chain(list(range(options.validators)), options.archive)
        self.clock_offset = time.time() - time.monotonic()
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))

    def reset_chain(self, validators, has_archive):
        self.validators, self.archives, self.latest_slot, self.latest_height = (
            validators,
            [ARCHIVE] * has_archive,
            0,
            1,
        )
        self.gateways, self.recorded_heights, self.idle_sockets = [], set(), defaultdict(list)

    @property
    def nodes(self):
        return self.validators + self.gateways + self.archives

    def get_time(self):
        return time.monotonic() + self.clock_offset

    def get_address(self, node):
        return f"127.0.0.1:{self.base_port + node}"

    def get_url(self, node):
        return f"http://{self.get_address(node)}/"

    async def fetch_monitoring_path(self, validator, path):
        """Returns the response body, or None after a transport error."""
        try:
            async with self.session.get(
                f"http://127.0.0.1:{self.base_port + MONITORING_PORT_OFFSET + validator}/{path}",
                timeout=aiohttp.ClientTimeout(total=1),
                allow_redirects=False,
            ) as response:
                return await response.text()
        except TRANSPORT_ERRORS:
            return None

    def record_event(self, event_type, **fields):
        if not self.history_file.closed:
            self.history_file.write(
                orjson.dumps({"type": event_type, "end": self.get_time(), **fields}) + b"\n"
            )

    async def exchange_over_socket(self, validator, request):
        """Sends request on an idle WebSocket of validator, or on a new one, and returns the response."""
        sockets = self.idle_sockets[validator]
        socket = (
            sockets.pop()
            if sockets
            else await self.session.ws_connect(self.get_url(validator), max_msg_size=0)
        )
        try:
            await socket.send_json(request)
            message = await socket.receive()
            if message.type != aiohttp.WSMsgType.TEXT:
                raise ConnectionError(f"message type is {message.type}, expected TEXT")
            response = orjson.loads(message.data)
            if "id" not in response:
                raise ConnectionError(f"the connection ended with {response}")
        except BaseException:
            socket._response.close()
            raise
        sockets.append(socket)
        return response

    async def call_method(self, validator, method, params, timeout=2.5, **annotations):
        """Returns the result, or None after an error response or a transport error."""
        start_time = self.get_time()
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
        try:
            if random.random() < 0.6:
                response = await asyncio.wait_for(self.exchange_over_socket(validator, request), timeout)
            else:
                async with self.session.post(
                    self.get_url(validator),
                    json=request,
                    timeout=aiohttp.ClientTimeout(total=timeout),
                    allow_redirects=False,
                ) as http_response:
                    http_response.raise_for_status()
                    response = orjson.loads(await http_response.read())
        except TRANSPORT_ERRORS as error:
            response = {"transport_error": type(error).__name__}
        result = response.get("result")
        if result:
            self.latest_slot = max(self.latest_slot, result["context"]["slot"])
            self.latest_height = max(self.latest_height, result["context"]["height"])
            if method == "getStatus":
                result["value"]["node"]["tower"] = []
                self.rules_version = max(self.rules_version, result["value"]["rulesVersion"])
            if method == "getGenesis" and result["context"]["height"] > self.latest_height - 100:
                self.min_fee = int(result["value"]["minFee"])
        if result and method == "getRawBlocks":
            for height, raw_block in enumerate(result["value"], params["firstHeight"]):
                if height in self.recorded_heights:
                    raw_block["payloadHash"], raw_block["payload"] = (
                        compute_hash(base64.b64decode(raw_block["payload"])).hex(),
                        "",
                    )
                self.recorded_heights.add(height)
        self.record_event(
            "call",
            validator=validator,
            method=method,
            params=params,
            start=start_time,
            **annotations,
            **{key: response[key] for key in ("result", "error", "transport_error") if key in response},
        )
        if not result:
            await asyncio.sleep(0.03)
        return result

    async def wait_until_repaired(self, node, timeout):
        deadline = self.get_time() + timeout
        while self.get_time() < deadline:
            result = await self.call_method(node, "getStatus", {})
            if result and not result["value"].get("isRepairing"):
                return
            await asyncio.sleep(0.2)


class Workload:
    def __init__(self, options, client, chain_id, operator_seed):
        self.options, self.client, self.chain_id = options, client, chain_id
        self.random, self.is_running = random.Random(options.seed), True
        self.signing_keys, self.wallet_keys, self.trade_keys, self.accounts = {}, {}, {}, {}
        self.granting_wallets, self.predecessor_transactions = set(), []
        self.cursor_fields = {}
        self.wallet_keys[0] = self.create_key(operator_seed)
        self.transactions, self.executed_ids, self.holds, self.last_quotes = [], [], deque(maxlen=12), {}
        self.recent_encodings, self.policies, self.all_holds, self.known_keys = (
            deque(maxlen=300),
            {},
            [(0, 0, 0)],
            [self.wallet_keys[0]],
        )
        self.connection_ids, self.stream_tasks, self.ends_streams, self.followed_height = (
            itertools.count(),
            [],
            False,
            0,
        )

    def create_key(self, seed=None):
        key = SigningKey(seed or self.random.randbytes(32))
        self.signing_keys[bytes(key.verify_key)] = key
        return bytes(key.verify_key)

    def choose_endpoint(self):
        """Returns a node that accepts transactions. Gateways get half of the requests."""
        groups = [self.client.validators, self.client.gateways or self.client.validators]
        return self.random.choice(self.random.choice(groups))

    def choose_node(self):
        return self.random.choice(self.client.nodes)

    def build_transaction(
        self,
        wallet,
        nonce,
        name,
        arguments,
        cosigners=(),
        expiry_slots=EXPIRY_SLOTS,
        key=None,
        defect=None,
        sponsor=None,
        fee_factor=1,
    ):
        """Returns base64 bytes. defect is None, "undeclared", "fee" (one unit only), "signature" or
        "key"; the last two must never execute."""
        writes, reads = ([], []) if defect == "undeclared" else list_required_resources(name, arguments)
        if self.options.padding and wallet > getattr(self, "issuer", wallet):
            writes, reads = writes + writes[:1] * 240, writes[:1] * 240
        expiry_slot = self.client.latest_slot + expiry_slots
        cosigners = [sponsor] * (sponsor is not None) + list(cosigners)
        for signer in [wallet, *cosigners]:
            if self.policies.get(signer, {}).get("requiresApproval") and self.random.random() < 0.97:
                cosigners += self.policies[signer]["guardians"][: self.policies[signer]["threshold"]]
        if key and self.random.random() < 0.5:
            cosigners = [
                cosigner for index, cosigner in enumerate(cosigners) if cosigner != wallet or index == 0
            ]
        fee_account = self.accounts[wallet if sponsor is None else sponsor][0]
        has_suffix = self.client.rules_version >= 5 and self.random.random() < 0.5
        suffix = (self.random.getrandbits(32), self.random.choice([0, 0, 3, 65535])) if has_suffix else None
        body = encode_body(
            wallet,
            nonce,
            expiry_slot,
            1,
            fee_account,
            cosigners,
            writes,
            reads,
            name,
            arguments,
            sponsor is not None,
            suffix,
        )
        fee = self.client.min_fee * (
            1
            if defect == "fee"
            else count_fee_units(len(body) + 96 * (1 + len(cosigners)), len(cosigners), name, arguments)
        )
        body = body[:21] + (fee * fee_factor).to_bytes(8, "little") + body[29:]
        transaction_id, data = compute_keyed_hash(self.chain_id, body), body
        for public_key in [key or self.wallet_keys[wallet]] + [
            self.wallet_keys[cosigner] for cosigner in cosigners
        ]:
            message = build_signed_message(0, bytes(32) if defect == "signature" else transaction_id)
            data += public_key + self.signing_keys[public_key].sign(message).signature
        self.transactions.append(
            {"id": transaction_id.hex(), "wallet": wallet, "nonce": nonce, "expirySlot": expiry_slot}
        )
        if defect in ("signature", "key"):
            self.client.record_event("unauthorized", id=transaction_id.hex())
        self.recent_encodings.extend([] if defect == "signature" else [encode_base64(data)])
        return encode_base64(data)

    async def execute_setup(self, instructions):
        """Executes instructions as the operator on the first validator, and returns the last event of
        each receipt."""
        wallet = await self.client.call_method(self.client.validators[0], "getWallet", {"wallet": 0}, 20)
        self.accounts[0] = {account["asset"]: account["id"] for account in wallet["value"]["accounts"]}
        transactions = [
            self.build_transaction(0, wallet["value"]["nonce"] + offset, *instruction, expiry_slots=2000)
            for offset, instruction in enumerate(instructions)
        ]
        result = await self.client.call_method(
            self.client.validators[0], "submitAndWait", {"transactions": transactions}, 35
        )
        if not result or any(
            item["status"] != "executed" or item["receipt"]["code"] != "applied" for item in result["value"]
        ):
            raise RuntimeError(f"a setup transaction did not apply: {str(result)[:500]}")
        return [item["receipt"]["events"][-1] for item in result["value"]]

    async def create_wallets(self):
        """Opens wallets with ample fee funds and 400 units of assets 1 and 2, so that the execution order
        decides outcomes."""
        keys = [self.create_key() for _ in range(SUBMITTER_COUNT + STREAM_COUNT)]
        for key, event in zip(
            keys, await self.execute_setup([("open_wallet", [key]) for key in keys]), strict=False
        ):
            self.wallet_keys[event["wallet"]], self.accounts[event["wallet"]] = key, {0: event["account"]}
        self.wallets = sorted(set(self.wallet_keys) - {0})
        self.issuer, rules_version = (
            self.wallets[SUBMITTER_COUNT - 1],
            (await self.client.call_method(self.client.validators[0], "getStatus", {}, 20))["value"].get(
                "rulesVersion", 1
            ),
        )
        await self.execute_setup(
            [("create_freezable_asset" if rules_version >= 3 else "create_asset", [self.issuer, 0, b"BOND"])]
        )
        self.markets = [
            event["market"]
            for event in await self.execute_setup(
                [("create_market", [2, 1, 1, 1]), ("create_market", [FREEZABLE_ASSET, 1, 1, 2])]
            )
        ]
        self.market, self.market_assets = (
            self.markets[0],
            dict(zip(self.markets, [(2, 1), (FREEZABLE_ASSET, 1)], strict=False)),
        )
        for event in await self.execute_setup(
            [
                ("open_account", [wallet, asset])
                for wallet in self.wallets
                for asset in (1, 2, FREEZABLE_ASSET)
            ]
        ):
            self.accounts[event["wallet"]][event["asset"]] = event["account"]
        await self.execute_setup(
            [
                ("transfer", [self.accounts[0][asset], account, 400 if asset else 1_000_000, b""])
                if asset != FREEZABLE_ASSET
                else ("mint", [asset, account, 600], [self.issuer])
                for wallet in self.wallets
                for asset, account in self.accounts[wallet].items()
            ]
        )
        self.stale_order_wallets = await self.create_funded_wallets(2)
        for wallet in self.stale_order_wallets:
            await self.execute_instructions(
                wallet, {wallet: 0}, [("set_guardians", [[(FIXED_GUARDIAN,)], 1, 0])]
            )
        # The finalized postings feed must start after the guardians are finalized.
        await self.execute_setup([("noop", [])])
        self.presigned_transfers = {
            wallet: [
                self.build_transaction(
                    wallet, nonce, "transfer", [*self.choose_transfer(wallet), b""], expiry_slots=10**7
                )
                for nonce in range(self.options.presigned // 2)
            ]
            for wallet in self.wallets[SUBMITTER_COUNT + 1 :][:2]
        }
        if self.options.limits:
            self.limit_wallets = await self.create_funded_wallets(LIMIT_MAKER_COUNT + 1)
            self.limit_market = (await self.execute_setup([("create_market", [2, 1, 1, 1])]))[0]["market"]

    def choose_reference(self):
        number = self.random.randrange(300)
        return (
            (["ref-", 'r\u00e9f"\\\0\n', "\ufffd"][max(0, number % 10 - 7)] + str(number))
            .encode()
            .ljust(64 if number % 7 == 0 else 0, b"x")
        )

    def choose_binary_reference(self):
        """Returns a reference that is sometimes not UTF-8."""
        return self.choose_reference().replace(
            "\ufffd".encode(), self.random.choice(["\ufffd".encode(), b"\xff", b"\xe2\x82"])
        )

    def choose_transfer(self, wallet):
        """Streaming wallets mostly pay each other, because their higher rate would otherwise empty them."""
        asset = self.random.choice([1, 2] + [FREEZABLE_ASSET] * (wallet <= self.issuer))
        payees = (
            self.wallets[SUBMITTER_COUNT:]
            if wallet > self.wallets[SUBMITTER_COUNT - 1] and self.random.random() < 0.97
            else self.wallets
        )
        return [
            self.accounts[wallet][asset],
            self.accounts[self.random.choice(payees)][asset],
            self.random.randint(1, 30),
        ]

    def build_random_transaction(self, wallet, nonce, is_streamed=False):
        """A streamed transaction does not expire, and changes neither the keys nor the policy of its
        sender."""
        generator = self.random
        options = {"expiry_slots": generator.randint(0, 6) if generator.random() < 0.06 else EXPIRY_SLOTS}
        weights = {
            "transfer": 18,
            "settle": 8,
            "open_wallet": 0.7,
            "open_account": 2,
            "deposit": 9,
            "withdraw": 4,
            "place_order": 22,
            "cancel_order": 2,
            "replace_quotes": 8,
            "schedule_cancel": 3,
            "place_hold": 4,
            "capture_hold": 3,
            "void_hold": 1,
            "mint": 1,
            "burn": 1,
            "rotate_key": 0.3,
            "set_trade_key": 1,
            "noop": 1,
            "capture_hold_with_reference": 2,
            "freeze_account": 2,
            "freeze_seat": 2,
            "set_guardians": 1.5,
            "recover_wallet": 1,
            "reduce_order": 6,
            "place_expiring_order": 10,
        }
        # The previous release cannot decode these instructions. An upgraded node must refuse them until
        # the activation.
        if not is_streamed and self.client.is_upgraded:
            weights.update(grant_trade_key=2, revoke_trade_key=0.7)
        if self.client.rules_version >= 5 or "grant_trade_key" in weights:
            weights.update(
                freeze_wallet=2,
                transfer_batch=6,
                atomic_batch=12,
                extend_hold=3,
                capture_hold_part=3,
                set_market_status=2,
            )
        if is_streamed:
            options["expiry_slots"] = 10**7
            weights.update(rotate_key=0, set_guardians=0, open_wallet=0, recover_wallet=0, settle=1)
        name = generator.choices(list(weights), list(weights.values()))[0]

        if generator.random() < 0.12:
            options["sponsor"] = generator.choice(self.wallets[:SUBMITTER_COUNT])
        arguments = self.choose_arguments(wallet, nonce, name, options)
        if (
            name in ("noop", "cancel_order", "schedule_cancel", "reduce_order")
            and not is_streamed
            and generator.random() < 0.4
        ):
            # A trade key signs with several fee units, or beside a wallet whose guardian is the sender.
            guarded_wallets = [
                other
                for other, policy in self.policies.items()
                if policy.get("requiresApproval") and wallet in policy["guardians"]
            ]
            options["key"], options["cosigners"] = (
                self.trade_keys.get(wallet),
                guarded_wallets[:1] or generator.sample(self.wallets, 4),
            )
        if wallet in self.granting_wallets and generator.random() < 0.9:
            # A granted trade key cannot sign a wallet nonce, and each refusal delays the rest of its batch.
            options.pop("key", None)
        return self.build_transaction(wallet, nonce, name, arguments, **options)

    def choose_payments(self, wallet):
        """Returns the arguments of a transfer_batch in which some payments fail."""
        generator = self.random
        asset, count = generator.choice(
            [(1, 3), (2, 9), (FREEZABLE_ASSET, 5)] * 8 + [(0, 0), (0, 40), (0, 255)]
        )
        payments = []
        for _ in range(count):
            payee_asset = asset if generator.random() < 0.95 else generator.randrange(4)
            account = self.accounts[generator.choice(self.wallets)][payee_asset]
            amount = generator.choice([1, 2, 3] * 10 + [0, 10**12])
            reference = self.choose_binary_reference() if count < 40 else b""
            payments.append((account if generator.random() < 0.98 else 10**6, amount, reference))
        return [self.accounts[wallet][asset], payments]

    def choose_arguments(self, wallet, nonce, name, options):
        """Returns random arguments of the instruction, and adds the cosigners, key and defect to options."""
        generator, own_accounts, market = self.random, self.accounts[wallet], self.random.choice(self.markets)
        base_asset, quote_asset = self.market_assets[market]

        def choose_quote():
            side = generator.randrange(2)
            return generator.randrange(6), side, generator.randint(1, 4) + 2 * side, generator.randint(1, 5)

        if name == "transfer":
            arguments = [
                *self.choose_transfer(
                    wallet if generator.random() < 0.95 else generator.choice(self.wallets)
                ),
                self.choose_binary_reference(),
            ]
            options["defect"] = "undeclared" if generator.random() < 0.02 else None
        elif name == "transfer_batch":
            arguments = self.choose_payments(
                wallet if generator.random() < 0.97 else generator.choice(self.wallets)
            )
        elif name == "atomic_batch":
            names = [INSTRUCTION_NAMES[tag] for tag in sorted(ATOMIC_BATCH_TAGS)] + [
                "transfer",
                "place_order",
            ] * 3
            parts = generator.choices(names, k=generator.choice([1, 2, 2, 3, 4] * 5 + [0, 32]))
            arguments = [[(part, self.choose_arguments(wallet, nonce, part, {})) for part in parts]]
            options["defect"] = "undeclared" if generator.random() < 0.02 else None
        elif name == "set_market_status":
            arguments, options["cosigners"] = (
                [market, int(generator.random() < 0.15)],
                [0] * (generator.random() < 0.9),
            )
        elif name == "settle":
            payers = [wallet, *generator.sample(self.wallets, generator.choice([1, 1, 2, 2, 3, 3, 4, 8]))]
            extra_legs = [[own_accounts[0], own_accounts[0], 1]] * (
                generator.randrange(20, 36) if generator.random() < 0.1 else 0
            )
            arguments = [
                [self.choose_transfer(payer) for payer in payers] + extra_legs,
                self.choose_reference(),
            ]
            options["defect"] = "fee" if generator.random() < 0.1 else None
            options["cosigners"] = payers[1:] if generator.random() < 0.9 else payers[2:]
        elif name in ("open_wallet", "rotate_key", "set_trade_key"):
            arguments = [
                self.create_key()
                if generator.random() < 0.6 or name == "set_trade_key"
                else generator.choice(self.known_keys[1:] or [self.create_key()])
            ]
            self.known_keys += arguments * (name != "set_trade_key")
        elif name in ("grant_trade_key", "revoke_trade_key"):
            reuses_key = generator.random() < (0.3 if name == "grant_trade_key" else 0.9)
            arguments = [(reuses_key and self.trade_keys.get(wallet)) or self.create_key()]
        elif name == "set_guardians":
            guardians = generator.sample(self.wallets[:SUBMITTER_COUNT], generator.randrange(4))
            arguments = [
                [(guardian,) for guardian in guardians],
                generator.randint(bool(guardians), len(guardians)),
                int(generator.random() < 0.25),
            ]
            options["cosigners"] = guardians
        elif name == "recover_wallet":
            arguments = [generator.choice(self.wallets[:SUBMITTER_COUNT]), self.create_key()]
            options["cosigners"] = self.policies.get(arguments[0], {}).get("guardians", [])[
                generator.random() < 0.3 :
            ]
        elif name in ("freeze_account", "freeze_seat", "freeze_wallet"):
            owner, options["cosigners"] = (
                generator.choice(self.wallets),
                [self.issuer] * (generator.random() < 0.9),
            )
            arguments = [
                FREEZABLE_ASSET,
                *(
                    [self.accounts[owner][FREEZABLE_ASSET]]
                    if name != "freeze_seat"
                    else [self.markets[1], owner]
                ),
                int(generator.random() < 0.2),
            ]
        elif name == "reduce_order":
            arguments = [market, generator.randrange(6), generator.randrange(4)]
        elif name == "place_expiring_order":
            arguments = [
                market,
                *choose_quote(),
                generator.choice([0, 0, 0, 2, 2, 1]),
                generator.randrange(2),
                self.client.latest_slot + generator.randrange(80),
            ]
        elif name == "open_account":
            arguments = [generator.randrange(150), generator.randrange(4)]
        elif name in ("deposit", "withdraw"):
            arguments = [
                market,
                own_accounts[generator.choice([base_asset, quote_asset])],
                generator.randint(1, 30),
            ]
        elif name == "place_order":
            funding = (
                (own_accounts[base_asset], own_accounts[quote_asset]) if generator.random() < 0.25 else None
            )
            arguments = [
                market,
                *choose_quote(),
                generator.choice([1, 3] if funding else [0, 0, 0, 1, 2, 3]),
                generator.randrange(2),
                funding,
            ]
            options["key"] = self.trade_keys.get(wallet) if not funding and generator.random() < 0.3 else None
        elif name == "cancel_order":
            arguments = [market, generator.randrange(6)]
        elif name == "replace_quotes":
            quotes = [quote for quote in self.last_quotes.get(wallet, [])[-2:] if generator.random() < 0.7]
            self.last_quotes[wallet] = quotes + [choose_quote() for _ in range(generator.randrange(3))]
            arguments = [market, self.last_quotes[wallet]]
        elif name == "schedule_cancel":
            arguments = [
                market,
                generator.choice([0, 0, 0, 0, 2**40, self.client.latest_slot + generator.randrange(60)]),
            ]
        elif name == "place_hold":
            arguments = [
                *self.choose_transfer(wallet),
                self.client.latest_slot + generator.randrange(120),
                self.choose_reference(),
            ]
            if generator.random() < 0.15:
                arguments[2:4] = 1, self.client.latest_slot + 2**28 + generator.randrange(12)
            self.holds.append((arguments[0], arguments[1], nonce))
            self.all_holds.append(self.holds[-1])
        elif name in (*CAPTURES, "void_hold", "extend_hold"):
            hold = generator.choice(self.holds) if self.holds else (1, 1, 0)
            arguments = (
                [*hold]
                + [generator.randint(1, 15)] * (name != "void_hold")
                + [self.choose_reference()] * name.endswith(("reference", "part"))
                + [self.client.latest_slot + generator.choice([0, 60, 200, 2**28 + 8])]
                * (name == "extend_hold")
            )
            options["cosigners"] = [
                owner
                for owner in self.wallets
                if hold[name != "extend_hold"] in self.accounts[owner].values()
            ]
        elif name in ("mint", "burn"):
            arguments, options["cosigners"] = (
                [1, own_accounts[1], generator.randint(1, 5)],
                [0] * generator.randrange(2),
            )
        else:
            arguments = []
        return arguments

    def build_trade_nonce_batches(self, value):
        """Returns competing batches for the wallet in value: trades of a granted key, or the revocation
        of a shared one."""
        generator, wallet, key = self.random, value["id"], bytes.fromhex(value["tradeKey"])
        first_nonce = value.get("tradeNonce", FIRST_TRADE_NONCE)
        if not value.get("isTradeKeyGranted"):
            return (
                [[self.build_transaction(wallet, first_nonce, "revoke_trade_key", [key])]]
                if generator.random() < 0.08
                else []
            )

        def build_trade(nonce):
            market, side = generator.choice(self.markets), generator.randrange(2)
            quote = generator.randrange(6), side, generator.randint(1, 4) + 2 * side, generator.randint(1, 5)
            if generator.random() < 0.03:
                transfer = "transfer", [*self.choose_transfer(wallet), b""]
                instruction = generator.choice(
                    [transfer, ("atomic_batch", [[("cancel_order", [market, 0]), transfer]])]
                )
                return self.build_transaction(
                    wallet, nonce, *instruction, key=generator.choice([key, None]), defect="key"
                )
            trades = [
                ("cancel_order", [market, quote[0]]),
                ("replace_quotes", [market, [quote]]),
                ("place_order", [market, *quote, generator.randrange(4), 0, None]),
            ]
            instruction = generator.choice(
                [*trades, ("noop", []), ("atomic_batch", [generator.sample(trades, 2)])]
            )
            return self.build_transaction(
                wallet, nonce, *instruction, key=key, expiry_slots=generator.choice([3] + [EXPIRY_SLOTS] * 15)
            )

        nonces = range(first_nonce, first_nonce + generator.randint(1, 3))
        return [list(map(build_trade, nonces)) for _ in range(generator.choice([1, 1, 2]))]

    def build_unauthorized_transaction(self, wallet, nonce):
        defect = self.random.choice(["signature", "key"])
        key = self.trade_keys.get(wallet) or self.wallet_keys[0] if defect == "key" else None
        return self.build_transaction(
            wallet,
            nonce,
            "transfer",
            [*self.choose_transfer(wallet), self.random.randbytes(8)],
            key=key,
            defect=defect,
        )

    async def submit_transactions(self, transactions, attempt_count):
        """Retries the same bytes on random validators, and returns the slot of the last executed
        transaction or 0."""
        slot = 0
        if self.random.random() < 0.2:
            await self.client.call_method(
                self.choose_endpoint(), "submit", {"transactions": transactions}, 0.5
            )
        for _ in range(attempt_count):
            params = {
                "transactions": transactions,
                "commitment": self.random.choices(COMMITMENTS, [4, 1])[0],
                "timeoutMs": 1000,
            }
            result = await self.client.call_method(self.choose_endpoint(), "submitAndWait", params, 1.5)
            items = result["value"] if result else []
            for item in items:
                if item["status"] == "executed":
                    self.executed_ids.append(item["id"])
                    slot = max(slot, item["slot"])
            if items and all(item["status"] in ("executed", "superseded", "expired") for item in items):
                break
        return slot

    async def submit_unpaid_exits(self, wallet, value):
        """Holds the whole fee balance for 60 slots, and then submits one exit of each kind at the next
        nonce until one executes."""
        account = next(account for account in value["accounts"] if account["asset"] == 0)
        hold = [
            account["id"],
            self.accounts[0][0],
            max(1, int(account["balance"]) - int(account["held"]) - 1),
            self.client.latest_slot + 60,
            b"",
        ]
        slot = await self.submit_transactions(
            [self.build_transaction(wallet, value["nonce"], "place_hold", hold)], 2
        )
        params = {"market": self.market, "wallet": wallet, "commitment": "confirmed", "minContextSlot": slot}
        result = await self.client.call_method(self.choose_endpoint(), "getOrders", params, 1)
        if slot and result and result["value"]:
            exits = [
                ("replace_quotes", [self.market, []]),
                ("withdraw", [self.market, self.accounts[wallet][1], int(result["value"]["quoteFree"])]),
            ]
            exits += [
                ("cancel_order", [self.market, int(order["clientOrderId"])])
                for order in result["value"]["orders"][:1]
            ]
            for name, arguments in self.random.sample(exits, len(exits)):
                cosigners = self.wallets[-4:] * self.random.randrange(2)
                if exit_slot := await self.submit_transactions(
                    [self.build_transaction(wallet, value["nonce"] + 1, name, arguments, cosigners)], 1
                ):
                    return exit_slot
        return slot

    async def wait_while_idle(self):
        while self.options.idle and self.is_running and self.client.get_time() % 11 > 2:
            await asyncio.sleep(0.1)

    async def run_submitter(self, wallet):
        generator, slot, previous_batches = self.random, 0, []
        while self.is_running:
            await self.wait_while_idle()
            params = {"wallet": wallet, "commitment": "confirmed", "minContextSlot": slot}
            result = await self.client.call_method(self.choose_endpoint(), "getWallet", params, 1)
            if not result:
                continue
            value = result["value"]
            self.wallet_keys[wallet], self.trade_keys[wallet] = (
                bytes.fromhex(value["key"]),
                value["tradeKey"] and bytes.fromhex(value["tradeKey"]),
            )
            (self.granting_wallets.add if value.get("isTradeKeyGranted") else self.granting_wallets.discard)(
                wallet
            )
            self.policies[wallet] = value.get("policy") or {}
            if wallet in self.wallets[: FEE_HOLDING_WALLET_COUNT - 1] and generator.random() < 0.03:
                slot = max(slot, await self.submit_unpaid_exits(wallet, value))
                continue
            nonces = range(value["nonce"], value["nonce"] + generator.randint(1, 4))
            batch = [self.build_random_transaction(wallet, nonce) for nonce in nonces]
            batches = [batch[::-1] if generator.random() < 0.2 else batch]
            if generator.random() < 0.25:
                batches.append(batch)
            if generator.random() < 0.25:
                batches.append([self.build_random_transaction(wallet, nonce) for nonce in nonces])
            if previous_batches and generator.random() < 0.2:
                batches.append(generator.choice(previous_batches))
            submissions = [self.submit_transactions(transactions, 2) for transactions in batches]
            if generator.random() < 0.1:
                submissions.append(
                    self.submit_transactions([self.build_unauthorized_transaction(wallet, nonces[0])], 1)
                )
            if self.client.rules_version >= 5 and value["tradeKey"]:
                submissions += [
                    self.submit_transactions(transactions, 2)
                    for transactions in self.build_trade_nonce_batches(value)
                ]
            previous_batches.append(batch)
            slot = max(slot, *await asyncio.gather(*submissions))
            await asyncio.sleep(generator.uniform(0, 0.1))

    async def receive_stream(self, socket, connection, validator, unreported, start_time):
        """Records notifications until the connection closes, or until the sender has stopped and each
        sequence is reported and finalized."""
        outcome_height = finalized_height = 0
        while (
            unreported["is_sending"] or unreported["sequences"] or finalized_height < outcome_height
        ) and not self.ends_streams:
            try:
                message = await socket.receive(timeout=0.5)
            except TimeoutError:
                continue
            if message.type != aiohttp.WSMsgType.TEXT:
                self.client.record_event("stream_close", connection=connection, validator=validator)
                break
            notification = orjson.loads(message.data)
            params, method = notification.get("params", {}), notification.get("method")
            self.client.record_event(
                "stream",
                connection=connection,
                validator=validator,
                start=start_time,
                method=method,
                params=params,
            )
            for field in ("sequences", "superseded", "expired"):
                unreported["sequences"].difference_update(params.get(field, ()))
            if method == "outcomes" and params["sequences"]:
                outcome_height = max(outcome_height, params["height"])
            elif method == "finalized":
                finalized_height = params["height"]
            if method == "refusals":
                unreported["has_refusal"] = True
            if method not in ("outcomes", "finalized") or params.get("expired"):
                unreported["is_sending"] = False
        else:
            self.client.record_event("stream_end", connection=connection, validator=validator)
        unreported["is_sending"] = False
        await socket.close()

    async def run_stream(self, wallet, is_exclusive, is_mixed):
        """An exclusive stream's transactions do not expire, and go to no other validator while its
        connection lasts."""
        batch_size, sent_transactions, _slot = (
            max(1, self.options.rate // STREAM_COUNT // 20),
            deque(maxlen=2000),
            0,
        )
        while self.is_running:
            await self.wait_while_idle()
            validator, connection, is_early = (
                self.choose_endpoint(),
                next(self.connection_ids),
                self.random.random() < 0.5,
            )
            params = {
                "wallets": [wallet],
                "commitment": "confirmed",
                "minContextSlot": self.client.latest_slot * is_exclusive,
            }
            result = await self.client.call_method(self.choose_endpoint(), "getNonces", params, 1)
            if not result or result["value"][0] is None:
                await asyncio.sleep(0.05)
                continue
            unreported, sequence, nonce, start_time, receiver = (
                {"is_sending": True, "sequences": set()},
                0,
                result["value"][0],
                self.client.get_time(),
                None,
            )
            try:
                socket = await asyncio.wait_for(
                    self.client.session.ws_connect(self.client.get_url(validator), max_msg_size=0), 1
                )
                receiver = asyncio.create_task(
                    self.receive_stream(socket, connection, validator, unreported, start_time)
                )
                self.stream_tasks.append(receiver)
                end_time = self.client.get_time() + self.random.uniform(1, 2 if self.options.idle else 8)
                while self.is_running and unreported["is_sending"] and self.client.get_time() < end_time:
                    presigned_batch = self.presigned_transfers.get(wallet, [])[
                        nonce : nonce + PRESIGNED_BATCH_SIZE
                    ]
                    if len(unreported["sequences"]) < 20 * (len(presigned_batch) or batch_size):
                        transactions = presigned_batch or [
                            self.build_random_transaction(wallet, nonce + offset, True)
                            if is_mixed
                            else self.build_transaction(
                                wallet,
                                nonce + offset,
                                "transfer",
                                [*self.choose_transfer(wallet), b""],
                                expiry_slots=10**7 if is_exclusive else EXPIRY_SLOTS,
                            )
                            for offset in range(batch_size)
                        ]
                        nonce += len(transactions)
                        if sent_transactions and not is_exclusive and self.random.random() < 0.1:
                            transactions.append(
                                sent_transactions[
                                    -self.random.randint(
                                        1, min(len(sent_transactions), self.random.choice([10, 2000]))
                                    )
                                ]
                            )
                        sent_transactions.extend(transactions[:batch_size])
                        params = {
                            "firstSequence": sequence,
                            "transactions": transactions,
                            "earlyOutcomes": is_early,
                        }
                        self.client.record_event(
                            "stream_send",
                            connection=connection,
                            validator=validator,
                            params=params,
                            is_exclusive=is_exclusive,
                        )
                        unreported["sequences"].update(range(sequence, sequence + len(transactions)))
                        sequence += len(transactions)
                        await asyncio.wait_for(
                            socket.send_json(
                                {"jsonrpc": "2.0", "method": "streamTransactions", "params": params}
                            ),
                            2,
                        )
                    await asyncio.sleep(0.05)
            except TRANSPORT_ERRORS:
                pass
            unreported["is_sending"] = False
            start_height = self.client.latest_height
            while (
                is_exclusive
                and receiver
                and not receiver.done()
                and unreported["sequences"]
                and self.is_running
                and "has_refusal" not in unreported
            ):
                if self.client.latest_height > start_height + 2500:
                    self.client.record_event(
                        "stream_stall",
                        connection=connection,
                        validator=validator,
                        start=start_time,
                        sequences=sorted(unreported["sequences"]),
                    )
                    break
                await asyncio.sleep(0.05)
            await asyncio.sleep(0.05)

    async def run_subscriptions(self, name, topics, commitment, uses_snapshots, max_silence_seconds):
        """Follows topics on one connection, and resumes on a random node after an error, a silence or a
        random time."""
        heights = dict.fromkeys(range(len(topics)), 1)
        for index, topic in enumerate(topics):
            self.client.record_event(
                "subscribe", name=f"{name}-{index}", topic=topic, commitment=commitment, after_height=1
            )
        while self.is_running:
            validator, socket, start_time = self.choose_node(), None, self.client.get_time()
            start_heights = {}
            try:
                socket = await asyncio.wait_for(
                    self.client.session.ws_connect(self.client.get_url(validator), max_msg_size=0), 1
                )
                for index, topic in enumerate(topics):
                    await socket.send_json(
                        {
                            "jsonrpc": "2.0",
                            "id": index,
                            "method": "subscribe",
                            "params": {
                                "subscription": index,
                                "topic": topic,
                                "commitment": commitment,
                                **(
                                    {}
                                    if uses_snapshots
                                    else {"afterHeight": heights[index], **self.cursor_fields}
                                ),
                            },
                        }
                    )
                end_time = self.client.get_time() + self.random.uniform(0.1, 2 * max_silence_seconds)
                while self.client.get_time() < end_time and self.is_running:
                    message = await socket.receive(timeout=max_silence_seconds)
                    notification = (
                        orjson.loads(message.data) if message.type == aiohttp.WSMsgType.TEXT else {}
                    )
                    if notification.get("method") == "subscription":
                        index = notification["params"]["subscription"]
                        self.client.record_event(
                            "notification",
                            name=f"{name}-{index}",
                            validator=validator,
                            start=start_time,
                            start_height=start_heights.get(index, 0),
                            params=notification["params"],
                        )
                        heights[index] = notification["params"]["context"]["height"]
                    elif "result" not in notification:
                        self.client.record_event(
                            "subscription_end", name=name, validator=validator, message=notification
                        )
                        break
                    elif uses_snapshots:
                        self.client.record_event(
                            "subscribe",
                            name=f"{name}-{notification['id']}",
                            topic=topics[notification["id"]],
                            commitment=commitment,
                            after_height=notification["result"]["context"]["height"],
                            expects_snapshot=True,
                        )
                    else:
                        start_heights[notification["id"]] = notification["result"]["context"]["height"]
            except TimeoutError:
                if socket:
                    self.client.record_event(
                        "subscription_silence",
                        name=name,
                        validator=validator,
                        commitment=commitment,
                        after_height=min(heights.values()),
                        start=self.client.get_time() - max_silence_seconds,
                    )
            except TRANSPORT_ERRORS:
                pass
            if socket:
                self.stream_tasks.append(asyncio.create_task(socket.close()))
            await asyncio.sleep(0.05)

    async def follow_postings(self, commitment, *filters):
        while self.is_running and not self.client.is_upgraded:
            await asyncio.sleep(0.2)
        topics = [{"type": "postings", **fields} for fields in filters]
        await self.run_subscriptions(f"postings-{commitment}", topics, commitment, False, 3)

    def choose_read(self, wallet=None):
        generator, wallet = self.random, wallet or self.random.choice(self.wallets)
        account, height = (
            generator.choice(list(self.accounts[wallet].values())),
            generator.randint(1, self.client.latest_height),
        )
        market, hold = (
            generator.choice(self.markets),
            generator.choice(self.all_holds[-40:] if generator.random() < 0.5 else self.all_holds),
        )
        height = generator.choice(
            [height, max(1, self.client.latest_height - int(generator.expovariate(0.01)))]
        )
        transaction = generator.choice(
            self.transactions[-300:] if generator.random() < 0.5 else self.transactions
        )
        if self.predecessor_transactions and generator.random() < 0.2:
            transaction = generator.choice(self.predecessor_transactions)
        if self.client.is_upgraded and generator.random() < 0.03:
            wallets = generator.choices(range(150), k=generator.choice([1, 2, 10, 100, 1000]))
            return "getAccountListProof", {"wallets": wallets, "asset": generator.randrange(4)}
        if self.client.is_upgraded and generator.random() < 0.08:
            postings = {
                "afterHeight": height - 1,
                "limit": generator.choice([3, 40, 200]),
                **generator.choice([{}, {"maxHeight": height + generator.randrange(30)}]),
                **generator.choice([{}, {"asset": generator.randrange(4)}, {"guardian": FIXED_GUARDIAN}]),
                **self.cursor_fields,
            }
            return generator.choice(
                [("getPostings", postings)] * 2
                + [
                    ("getHeaders", {"firstHeight": height, "limit": 5}),
                    ("getStateProof", {"account": generator.choice([account, 0])}),
                ]
            )
        return generator.choice(
            [
                ("getBalances", {"accounts": generator.sample(range(200), 25)}),
                ("getBalances", {"accounts": generator.sample(range(12, 96), 12)}),
                ("getBalance", {"account": account}),
                ("getWallet", {"wallet": generator.randrange(100)}),
                ("getNonces", {"wallets": self.wallets}),
                ("getSlot", {}),
                ("getAssets", {}),
                ("getBlock", {}),
                ("getBlock", {"height": height}),
                ("getFills", {"wallet": wallet, "limit": generator.choice([1, 4, 20])}),
                ("getHold", {"from": hold[0], "holdId": hold[2]}),
                (
                    "getBalancesAtHeight",
                    {
                        "wallets": generator.sample(range(60), 4),
                        "height": height - generator.randrange(2),
                        **generator.choice([{}, {"asset": generator.randrange(4)}]),
                    },
                ),
                ("findWallets", {"key": generator.choice(self.known_keys).hex()}),
                ("getValidators", {}),
                ("getMarkets", {}),
                ("getWallet", {"wallet": wallet}),
                ("getSetProofs", {"firstNumber": generator.randint(1, 3)}),
                ("getGenesis", {}),
                ("getBook", {"market": market, **generator.choice([{}, {"depth": generator.randint(1, 3)}])}),
                ("getOrders", {"market": market, "wallet": wallet}),
                ("getHolds", {"account": account}),
                ("getTransaction", {"id": transaction["id"]}),
                ("getTransactionByNonce", {"wallet": transaction["wallet"], "nonce": transaction["nonce"]}),
                ("getTransactionStatuses", {"transactions": generator.sample(self.transactions[-2000:], 4)}),
                (
                    "getHistory",
                    {
                        "account": generator.choice([account] * 9 + [0]),
                        "limit": generator.choice([1, 4, 4, 30]),
                        "oldestFirst": generator.random() < 0.4,
                        **generator.choice(
                            [
                                {},
                                {"maxHeight": height},
                                {"minHeight": height},
                                {
                                    "minHeight": height,
                                    "maxHeight": max(0, height + generator.randint(-2, 300)),
                                },
                            ]
                        ),
                    },
                ),
                ("findTransactions", {"reference": self.choose_reference().decode(), "limit": 4}),
                ("getSignedHeight", {"nonce": generator.randbytes(32).hex()}),
                ("getAccountProof", {"account": generator.choice([account, account, 0])}),
                ("getReceiptProof", {"id": generator.choice(self.executed_ids or [transaction["id"]])}),
                ("getRawBlocks", {"firstHeight": height, "limit": 1}),
                ("getGenesisBalance", {"account": generator.randrange(20)}),
                ("lookUpTransaction", {"key": transaction}),
                ("lookUpTransaction", {"transaction": generator.choice(self.recent_encodings)}),
                (
                    "findHeight",
                    {"timestampMs": int(1000 * (self.client.get_time() - generator.expovariate(0.2)))},
                ),
            ]
        )

    async def run_reader(self):
        while self.is_running:
            method, params = self.choose_read()
            if method not in ("getSetProofs", "getGenesis"):
                params["commitment"] = self.random.choices(COMMITMENTS, [1, 1])[0]
                # Only a sealed archive runs without validators, and it requires minContextSlot.
                if (
                    self.random.random() < (0.25 if self.client.validators else 0.75)
                    and method != "getSignedHeight"
                ):
                    params["minContextSlot"] = self.random.choice(
                        [0, self.client.latest_slot + self.random.randrange(4)]
                    )
            result = await self.client.call_method(
                self.choose_node(), method, params, self.random.choice([0.7, 0.7, 0.7, 6])
            )
            while (
                result
                and method in ("getHistory", "findTransactions", "getFills", "getPostings")
                and result["value"]["nextCursor"]
                and result["value"]["items"]
                and self.random.random() < 0.75
            ):
                last_item = result["value"]["items"][-1]
                params = {
                    **params,
                    "cursor": result["value"]["nextCursor"],
                    "minContextSlot": result["context"]["slot"],
                }
                result = await self.client.call_method(
                    self.choose_node(),
                    method,
                    params,
                    0.7,
                    after=[
                        last_item[name]
                        for name in ("height", "entryIndex", "eventIndex")
                        if name in last_item
                    ],
                )
            await asyncio.sleep(0.01)

    async def run_private_reader(self):
        """Reads as a client that is no participant. A streaming wallet keeps its key, and is no guardian."""
        while self.is_running and self.options.private:
            await asyncio.sleep(0.01)
            viewer, node = self.random.choice([None, *self.wallets[SUBMITTER_COUNT:]]), self.choose_node()
            method, params = self.choose_read(self.random.choice([viewer, None]))
            # It replaces the session's token.
            headers = {"Authorization": "None"}
            if viewer is not None:
                headers["Authorization"] = "Bearer " + build_token(
                    self.signing_keys[self.wallet_keys[viewer]], self.chain_id, viewer
                )
            with contextlib.suppress(*TRANSPORT_ERRORS):
                async with self.client.session.post(
                    self.client.get_url(node),
                    json={"jsonrpc": "2.0", "id": 1, "method": method, "params": params},
                    headers=headers,
                    timeout=aiohttp.ClientTimeout(total=0.7),
                    allow_redirects=False,
                ) as response:
                    self.client.record_event(
                        "private_call",
                        validator=node,
                        viewer=viewer,
                        method=method,
                        params=params,
                        response=await response.json(),
                    )

    async def probe_validator(self, validator):
        """Sends finalized reads to one validator, so that one is in flight when it restarts or resumes."""
        while self.is_running:
            if validator not in self.client.nodes:
                await asyncio.sleep(0.2)
                continue
            method, params = self.choose_read() if self.random.random() < 0.5 else ("getSlot", {})
            if method not in ("getSlot", "getSetProofs", "getGenesis", "getSignedHeight"):
                params.update(
                    commitment=self.random.choice(COMMITMENTS)
                    if method not in ("getAccountProof", "getAccountListProof")
                    else "confirmed",
                    minContextSlot=0,
                )
            await self.client.call_method(validator, method, params, 5)
            await asyncio.sleep(0.004 * self.options.validators)

    async def follow_chain(self):
        """Reads each block soon after its confirmation, so that the record has the chain even if the
        nodes lose it."""
        while self.is_running:
            params = {"firstHeight": self.followed_height + 1, "limit": 200, "commitment": "confirmed"}
            result = await self.client.call_method(self.choose_node(), "getRawBlocks", params, 1)
            self.followed_height += len(result["value"]) if result else 0
            await asyncio.sleep(0.05)

    async def execute_instructions(self, wallet, nonces, instructions, fee_factor=1):
        """Executes instructions in order in batches of 500, and advances nonces[wallet]."""
        for offset in range(0, len(instructions), 500):
            batch = [
                self.build_transaction(
                    wallet, nonces[wallet] + index, *instruction, expiry_slots=10**6, fee_factor=fee_factor
                )
                for index, instruction in enumerate(instructions[offset : offset + 500])
            ]
            nonces[wallet] += len(batch)
            for _ in range(100):
                validator = self.choose_endpoint()
                await self.client.call_method(validator, "submit", {"transactions": batch}, 5)
                result = await self.client.call_method(
                    validator,
                    "submitAndWait",
                    {"transactions": batch[-1:], "commitment": "confirmed", "timeoutMs": 3000},
                    5,
                )
                if result and result["value"][0]["status"] == "executed":
                    break
                await asyncio.sleep(0.5)
            else:
                raise RuntimeError(
                    f"nonce {nonces[wallet] - 1} of wallet {wallet} did not execute in 100 attempts"
                )

    async def create_funded_wallets(self, wallet_count):
        keys = [self.create_key() for _ in range(wallet_count)]
        events = await self.execute_setup([("open_wallet", [key]) for key in keys])
        wallets = [event["wallet"] for event in events]
        for key, event in zip(keys, events, strict=False):
            self.wallet_keys[event["wallet"]], self.accounts[event["wallet"]] = key, {0: event["account"]}
        for event in await self.execute_setup(
            [("open_account", [wallet, asset]) for wallet in wallets for asset in (1, 2)]
        ):
            self.accounts[event["wallet"]][event["asset"]] = event["account"]
        await self.execute_setup(
            [
                ("mint", [asset, account, 10**9])
                for wallet in wallets
                for asset, account in self.accounts[wallet].items()
            ]
        )
        return wallets

    async def cross_stale_orders(self):
        """Suspends a seat that has orders, and sends crossing quotes with it, so that one block often has
        both."""
        generator, market, slot = self.random, self.market, 0
        while self.is_running:
            await self.wait_while_idle()
            maker, quoter = wallets = generator.sample(self.stale_order_wallets, 2)
            result = await self.client.call_method(
                self.choose_endpoint(),
                "getNonces",
                {"wallets": wallets, "commitment": "confirmed", "minContextSlot": slot},
                1,
            )
            if not result or None in result["value"]:
                await asyncio.sleep(0.05)
                continue
            nonces, side, price = (
                dict(zip(wallets, map(itertools.count, result["value"]), strict=False)),
                generator.randrange(2),
                generator.randint(3, 4),
            )
            quote, order_count = (7, 1 - side, price, 1), generator.choice([2] * 8 + [256, 257])
            preparation = [
                (wallet, name, arguments)
                for wallet in wallets
                for name, arguments in [
                    *(("deposit", [market, self.accounts[wallet][asset], 10_000]) for asset in (1, 2)),
                    ("replace_quotes", [market, []]),
                    ("schedule_cancel", [market, 0]),
                ]
            ]
            preparation += [
                (maker, "place_order", [market, client_order_id, side, price, 8, 0, 0, None])
                for client_order_id in range(order_count)
            ]
            crossing = [
                (maker, "schedule_cancel", [market, 1]),
                (maker, "schedule_cancel", [market, 0]),
                *[(quoter, "noop", [])] * 2,
                (
                    quoter,
                    *generator.choice(
                        [
                            ("replace_quotes", [market, [quote]]),
                            ("place_order", [market, *quote, generator.choice([0, 2, 2, 3]), 0, None]),
                        ]
                    ),
                ),
            ]
            if self.client.rules_version >= 5 and generator.random() < 0.1:
                # Cancelling these orders reaches the event limit of an atomic batch.
                preparation += [
                    (maker, "place_order", [market, client_order_id, side, price, 1, 0, 0, None])
                    for client_order_id in range(order_count, generator.randint(510, 513))
                ]
                preparation.append((maker, "atomic_batch", [[("replace_quotes", [market, []])]]))
            for instructions in (preparation, crossing):
                batch = [
                    self.build_transaction(wallet, next(nonces[wallet]), name, arguments)
                    for wallet, name, arguments in instructions
                ]
                slot = max(slot, await self.submit_transactions(batch, 2))
            await asyncio.sleep(0.2)

    async def reach_limits(self):
        """Exceeds 20,000 orders per seat, 250,000 per market and 16,384 holds per account, and then
        trades on the full market."""
        generator, market, nonces = self.random, self.limit_market, dict.fromkeys(self.limit_wallets, 0)
        holder, *makers = self.limit_wallets

        def choose_quote(client_order_id, max_distance):
            side = generator.randrange(2)
            return client_order_id, side, 1000 + (2 * side - 1) * generator.randint(1, max_distance), 1

        def list_orders(first_id, order_count, max_distance):
            return [
                ("place_order", [market, *choose_quote(first_id + index, max_distance), 0, 0, None])
                for index in range(order_count)
            ]

        hold = ("place_hold", [self.accounts[holder][1], self.accounts[0][1], 1, 10**6, b""])
        await asyncio.gather(
            self.execute_instructions(holder, nonces, [hold] * 16_390),
            *(
                self.execute_instructions(
                    wallet,
                    nonces,
                    [("deposit", [market, self.accounts[wallet][asset], 10**8]) for asset in (1, 2)]
                    + list_orders(0, 20_005 if wallet == makers[0] else 19_200, 50),
                )
                for wallet in makers
            ),
        )
        await asyncio.gather(
            *(self.execute_instructions(wallet, nonces, list_orders(10**5, 200, 70)) for wallet in makers)
        )
        await self.execute_instructions(
            holder,
            nonces,
            [("deposit", [market, self.accounts[holder][asset], 10**8]) for asset in (1, 2)]
            + [
                ("replace_quotes", [market, [choose_quote(index, 70) for index in range(quote_count)]])
                for quote_count in range(0, 33, 4)
            ]
            + [("place_order", [market, 99, 0, 2000, 5000, 0, 0, None])],
        )
        cancel = ("schedule_cancel", [market, self.client.latest_slot + 100])
        await asyncio.gather(*(self.execute_instructions(wallet, nonces, [cancel]) for wallet in makers[:5]))

    async def reach_hold_fee(self):
        """Places HOLD_FEE_THRESHOLD holds, and then places and extends holds near the limit of each fee."""
        (wallet,) = await self.create_funded_wallets(1)
        nonces, route = {wallet: 0}, [self.accounts[wallet][1], self.accounts[0][1]]
        await self.execute_instructions(
            wallet, nonces, [("place_hold", [*route, 1, 2**27, b""])] * (HOLD_FEE_THRESHOLD - 50)
        )
        for fee_factor in (1, 2, 5, 100):
            limit = (fee_factor + 1) * 2**38 // HOLD_FEE_THRESHOLD
            lifetimes = [int(limit * self.random.uniform(0.99, 1.01)) for _ in range(100)]
            instructions = [
                ("place_hold", [*route, 1, self.client.latest_slot + lifetime, b""]) for lifetime in lifetimes
            ]
            instructions += [
                ("extend_hold", [*route, hold_id, 1, 2**27 + lifetime])
                for hold_id, lifetime in enumerate(lifetimes, 100 * fee_factor)
            ]
            await self.execute_instructions(wallet, nonces, instructions, fee_factor)

    def start_tasks(self):
        if self.options.hold_fee:
            return [asyncio.create_task(self.reach_hold_fee())]
        coroutines = [self.run_submitter(wallet) for wallet in self.wallets[:SUBMITTER_COUNT]] + [
            self.follow_chain(),
            self.run_private_reader(),
            self.cross_stale_orders(),
        ]
        coroutines += [
            self.run_stream(wallet, index < 3, index == 0 and not self.options.padding)
            for index, wallet in enumerate(self.wallets[SUBMITTER_COUNT:])
        ]
        coroutines += [self.run_reader() for _ in range(READER_COUNT)] + list(
            map(self.probe_validator, range(ARCHIVE + 1))
        )
        for index, commitment in enumerate(COMMITMENTS):
            market, wallets = self.markets[index], self.wallets[2 * index + 3 :][:2]
            state_topics = [{"type": "book", "market": market}] + [
                {"type": "orders", "wallet": wallet} for wallet in [*wallets, self.stale_order_wallets[index]]
            ]
            topics = [
                *state_topics,
                {"type": "trades", "market": market},
                {"type": "fills", "wallet": wallets[0]},
                {
                    "type": "accounts",
                    "accounts": [self.accounts[wallets[0]][1], self.accounts[wallets[1]][FREEZABLE_ASSET]],
                },
            ]
            coroutines += [
                self.run_subscriptions(f"resumed-{commitment}", topics, commitment, False, 2 + 4 * index),
                self.run_subscriptions(
                    f"chain-{commitment}",
                    [{"type": ["blocks", "slots"][index]}],
                    commitment,
                    False,
                    6 - 4 * index,
                ),
                self.run_subscriptions(f"snapshot-{commitment}", state_topics, commitment, True, 0.5),
                self.run_subscriptions(
                    f"heartbeat-{commitment}", [{"type": "trades", "market": 0}], commitment, True, 5
                ),
            ]
        coroutines += [
            self.follow_postings("confirmed", {}),
            self.follow_postings("finalized", {"asset": FREEZABLE_ASSET}, {"guardian": FIXED_GUARDIAN}),
        ]
        coroutines += [self.reach_limits()] if self.options.limits else []
        return [asyncio.create_task(coroutine) for coroutine in coroutines]

    async def fetch_chain(self, validator, first_height, last_height, deadline):
        """Reads blocks first_height to last_height from one validator, retrying until deadline while it
        repairs its history."""
        height = first_height
        while height <= last_height and self.client.get_time() < deadline:
            params = {
                "firstHeight": height,
                "limit": min(200, last_height - height + 1),
                "commitment": "confirmed",
            }
            result = await self.client.call_method(validator, "getRawBlocks", params, 10)
            height += len(result["value"]) if result else 0
            if not result or not result["value"]:
                await asyncio.sleep(0.2)
        self.client.record_event(
            "chain_read", validator=validator, height=height - 1, expected_height=last_height
        )

    async def audit_sealed_archive(self, last_height):
        """Reads the whole ended chain and the statuses of the last transactions, then sends random reads
        and subscribes."""
        client = self.client
        await asyncio.gather(*self.stream_tasks, return_exceptions=True)
        await self.fetch_chain(ARCHIVE, 1, last_height, client.get_time() + self.options.recovery_seconds)
        await client.call_method(
            ARCHIVE,
            "getTransactionStatuses",
            {"transactions": self.transactions[-1000:]},
            10,
            expects_history=True,
        )
        await client.call_method(
            ARCHIVE, "submit", {"transactions": list(self.recent_encodings)}, 10, expects_history=True
        )
        self.is_running = True
        asyncio.get_running_loop().call_later(2, setattr, self, "is_running", False)
        topics = [{"type": "trades", "market": self.market}, {"type": "orders", "wallet": self.wallets[3]}]
        await asyncio.gather(
            self.run_subscriptions("sealed", topics, "finalized", False, 2),
            *(self.run_reader() for _ in range(READER_COUNT)),
        )

    async def continue_on_successor(self, chain_id):
        """Signs for chain_id from now on, and replays the predecessor's last transactions, which must not
        execute."""
        replays, self.predecessor_transactions = list(self.recent_encodings), self.transactions[-3000:]
        self.chain_id, self.cursor_fields = chain_id, {"afterChainId": chain_id.hex()}
        (
            self.transactions,
            self.executed_ids,
            self.presigned_transfers,
            self.followed_height,
            self.is_running,
        ) = [], [], {}, 0, True
        self.recent_encodings.clear()
        for encoded in replays:
            self.client.record_event(
                "unauthorized", id=decode_transaction(chain_id, base64.b64decode(encoded)).id.hex()
            )
        await self.client.call_method(self.choose_endpoint(), "submit", {"transactions": replays})
        await self.client.call_method(self.choose_endpoint(), "getGenesis", {})
        await self.execute_setup([("noop", [])] * 4)

    async def audit_network(self, is_recovered):
        """Lets every transaction expire, then reads statuses, the final state and the whole chain from
        every node that keeps all history."""
        retention = next(
            (
                int(setting.split("=")[1])
                for setting in self.options.tuning
                if setting.startswith("history_retention_blocks=")
            ),
            None,
        )
        client = self.client
        validators = (
            client.archives + client.gateways * bool(self.options.history_store)
            if retention
            else client.nodes
        )
        final_slot = (
            max(
                client.latest_slot,
                *(item["expirySlot"] for item in self.transactions[-5000:] if item["expirySlot"] < 10**6),
                0,
            )
            + 40
        )
        deadline = client.get_time() + self.options.recovery_seconds * is_recovered
        while client.latest_slot < final_slot + 40 and client.get_time() < deadline:
            await client.call_method(self.choose_endpoint(), "getSlot", {"commitment": "confirmed"})
            await asyncio.sleep(0.1)
        self.ends_streams = True
        await asyncio.gather(*self.stream_tasks, return_exceptions=True)
        if is_recovered:
            for validator in validators:
                await client.call_method(validator, "getBalances", {"accounts": list(range(1000))}, 10)
                params = {
                    "transactions": self.random.sample(
                        self.transactions, min(len(self.transactions), 1000, 4000 // len(validators))
                    )
                }
                # The first read may find a changed byte that the scrub has not reached, so only the
                # second must succeed.
                for attempt in range(2):
                    await client.wait_until_repaired(validator, self.options.recovery_seconds)
                    if await client.call_method(
                        validator,
                        "getTransactionStatuses",
                        params,
                        10,
                        expects_final=True,
                        expects_history=attempt == 1,
                    ):
                        break
        await asyncio.gather(*(client.call_method(validator, "getStatus", {}) for validator in client.nodes))
        last_height, deadline = client.latest_height, client.get_time() + self.options.recovery_seconds
        await asyncio.gather(
            *(
                self.fetch_chain(
                    node,
                    1 if node in validators else max(1, last_height - retention // 2),
                    last_height,
                    deadline,
                )
                for node in client.nodes
            )
        )
