"""Checks the answers of a private node against the table "Who can see what" of docs/access.md."""

PUBLIC_METHODS = {
    "getSlot",
    "getGenesis",
    "getValidators",
    "getSetProofs",
    "getAssets",
    "getMarkets",
    "getBook",
    "getHeaders",
    "findHeight",
    "getSignedHeight",
}
PARTICIPANT_METHODS = {
    "getRawBlocks",
    "getAccountProof",
    "getAccountListProof",
    "getReceiptProof",
    "getPostings",
}


def iterate_objects(value):
    if isinstance(value, dict):
        yield value
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from iterate_objects(item)


def list_parties(execution, events, accounts):
    """Returns the wallets that signed the transaction, or that one of its JSON events names."""
    transaction = execution.transaction
    parties = {transaction.wallet, *transaction.cosigners} if transaction else set()
    for item in iterate_objects(events):
        parties.update(accounts[item[name]].wallet for name in ("account", "from", "to") if name in item)
        parties.add(item.get("wallet"))
    return parties - {None}


def find_subject(method, params, accounts):
    """Returns the wallet whose data alone the method returns, or None."""
    if method in ("getBalance", "getHolds", "getHistory"):
        return accounts[params["account"]].wallet
    return params["wallet"] if method in ("getOrders", "getFills") else None


def list_access_violations(chain, event):
    """event["viewer"] is None without a token, and otherwise a wallet that is no guardian."""
    method, viewer, accounts = event["method"], event["viewer"], chain.blocks[-1].state.accounts
    subject, response = find_subject(method, event["params"], accounts), event["response"]
    if "error" in response:
        is_permitted = (
            method in PUBLIC_METHODS - {"findHeight", "getSignedHeight"} or viewer == subject is not None
        )
        if is_permitted and response["error"]["data"]["name"] in ("unauthorized", "forbidden"):
            yield f"a refusal: {response['error']}"
        return
    if (
        method in PARTICIPANT_METHODS
        or subject not in (None, viewer)
        or (viewer is None and method not in PUBLIC_METHODS)
    ):
        yield "an answer"
    for item in iterate_objects(response["result"]["value"]):
        if "balance" in item:
            is_own = accounts[item.get("account", item.get("id"))].wallet == viewer
            is_hidden = item.get("isHidden") and item["balance"] == item.get("held", "0") == "0"
            if is_own == bool(is_hidden):
                yield f"a disclosed foreign or a hidden own balance: {item}"
        if "receipt" in item:
            execution = chain.blocks[item["height"]].executions[item["entryIndex"]]
            if viewer not in list_parties(
                execution, chain.format_record(execution)["receipt"]["events"], accounts
            ):
                yield f"a foreign record: {item}"
            transaction = execution.transaction
            if (
                transaction
                and transaction.name.endswith("_batch")
                and viewer not in (transaction.wallet, *transaction.cosigners)
                and item["transaction"]
            ):
                yield f"the bytes of a foreign batch: {item}"
        if int(item.get("receiptsHash", "0"), 16) or int(item.get("resultHash", "0"), 16):
            yield f"a hash of receipts: {item}"
