# Hiding nonces and guardians

## The problem

On a private node of 0.5.0, any new key read every wallet's nonces and guardians. Wallet ids are consecutive, so that listed each bank's customers and their transaction counts.

Removing the two fields from `getWallet` would have hidden nothing. A review of every method found these further channels:

| Channel | What it gave | Now |
| --- | --- | --- |
| `getNonces`, and `getStateProof` of any account | The values themselves | `forbidden`. The proof of account 0, which has the catalog, omits its wallet |
| `getTransactionByNonce`: null or `forbidden` | The nonce, by a binary search | One refusal, unless the record concerns the reader |
| `getTransactionStatuses` with an invented id: `unknown` or `superseded` | The same | The same. The signed bytes still get the status |
| `getHold`: null, `forbidden` or `history_unavailable` | The same, because a hold's id is a nonce | The same |
| A submission under any key, even without a token: `unauthorized_key` or `superseded` | The same. Admission checks the nonce first, so that a retry finds its receipt after a key rotation | Only `executed` is reported. Every other ending gives the refusal of a free nonce |
| The same with an invalid signature, on a node that is halted or an archive, and so checks none | The same | The server verifies that one signature before it reports an ending |
| The path in the reader's **own** state proof | Three neighbors' policies and trade sequences in the clear, and hashes of three wallet records of which only the nonce is unknown | The proof is isolated, see below |
| The masked `stateHash` of each block | With all keys public, the sender of a block's only transaction, by trying each wallet | It covers no wallet, policy or trade sequence |

Errors had to become uniform too: `history_unavailable` for a pruned record showed that the nonce was consumed an hour ago. The one exception is the recipient of a live hold, who needs that error to ask an archive for the hold's reference.

## Options for the proofs

| Option | |
| --- | --- |
| Salt each leaf | A change of the rules, a secret that all participants share, and a further hash per write. A changed sibling hash would still show a neighbor's activity |
| No proof for wallets | Every released client fails to open a wallet, because it takes its nonce from the proof |
| **A proof of a state that holds only the reader's wallet** | Chosen. Its siblings are zero, and its roots are computed for the answer. Released clients that trust their node verify it unchanged |

Without `trusts_node`, a client compared the proof's hash with other validators' `stateHash`. That now covers only the state without wallets, so the client also asks them for the wallet. If they answer from a later block, the heights of the records at the nonce and before it show what the nonce was. A Rust client of 0.5.0 cannot do that, so on private validators it needs the upgrade or `--trust-node`.

During a rolling upgrade, each release's validators confirm only their own hashes. One of the two groups holds at least half of the stake, which exceeds the third that is needed.

## What it costs

A key that is replaced loses the endings of its unexecuted transactions, and a sponsor cannot prove on a sealed archive that the sender's transaction was lost. Both get `forbidden`, never a wrong outcome. The recipient of a closed hold gets `forbidden` from a node that has pruned its ending.

The time that a refused lookup takes still depends on whether it read the history.

## Tests

`crates/rpc/tests/server/private_nonces.rs` builds two chains that differ only in one wallet's activity, and requires that another key gets equal answers from both.
