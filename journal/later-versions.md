# Values of later versions in clients

An upgrade trial showed that one sponsored payment made the payee's history unreadable for the clients of `772eec4`. Their record checks required every value to be known, and the next rules version would have repeated that.

- **Skipping all checks of a record with an unknown value** is the smallest change. But one added event would then let a failed payment pass as applied.
- **Disabling only the checks that depend on the value (chosen).** The id is always computed from the bytes, so a known transaction cannot pass as unknown. Known events must match a known instruction once the unknown ones are removed.
  The price is a constraint on later rules, stated in `docs/api.md`: a fixed frame for transactions, and no new event that changes a balance.
- Searching all prefixes for the id would free the frame, but hashes up to 32 MB per record. It was not built.

In Rust, variants that hold the name would end `Copy` and the numeric casts of `Code` and `EventInfo`. So the variants are empty, and the record keeps its JSON. That field was first in `Receipt`, which broke code that builds receipts.
Each record is now parsed through a `serde_json::Value`, whose cost was not measured. Python decodes a response a second time only if the first attempt fails.

Binary events have no length prefix. A proof still covers the whole receipt, but a client can decode only the events before the first unknown one, so later rules should emit new events last.
Transaction statuses, update types, sides and commitments stay closed, since a client cannot act on an unknown one. A new one needs a new request parameter.
