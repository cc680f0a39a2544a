# Wallet addresses

## Problem

Wallet ids are consecutive, so nearly every typo names another wallet: `--to 2003` for 203 paid another customer. The same id also exists on a test network.

## Options

None of this is on a critical path, and nothing was benchmarked.

| Question | Options | Choice |
| --- | --- | --- |
| Checksum | Two decimal digits as in an IBAN; Base58Check; Bech32; Bech32m | Bech32. Two digits miss 1% of random errors, and a spreadsheet turns a long number into scientific notation. Base58 depends on letter case |
| Bech32 or Bech32m | Bech32m repairs a weakness against inserted characters | A fixed length excludes that too. Python's `bech32m` package has no type marker and imports `ByteString`, which Python is removing; `bech32` is the typed reference code |
| Binding to the chain | Hash the chain id into the checksum; carry a prefix of it | A prefix of 5 bytes. It costs 8 characters, but stock libraries can check the text, and the message can tell a typo from another chain |
| What it names | The public key; the id | The id. Keys rotate, one key can open two wallets, and an id needs no lookup that a validator could falsify |
| Where it is resolved | In the API; in clients | In clients. Transactions hold ids, so the signer must check the address, and no answer changes |
| The status page | A decoder in JavaScript; a route of the monitoring port | The route. The page loads no library, and the Rust code stays the only copy there |

## Limits

- Plain ids still work, so a typo in one still pays a stranger.
- The statement's CSV keeps its documented columns, and so has only ids. Its JSON rows have addresses.
- An address of a wallet that a confirmed block opened is permanent. One that is computed for an id that does not exist yet belongs to whoever opens that wallet.
