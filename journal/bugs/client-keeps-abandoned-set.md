# A running client kept the validator set of an abandoned block

**Found by** a model tester of the operator's tools. A client fetched the proof of a scheduled set, the restart procedure lost the scheduling block, and the client rejected every proof from that set's start slot on.

**Cause.** Both clients only appended sets.

**Fix.** When a proof fails, the client fetches the node's sets above the settled one, and adopts them if the proof then holds. A set is settled if it is the trusted one or has signed a verified proof. Dropping any set was rejected, because the keys of retired validators could then deceive a running client. A client that signs checks a proof at each poll while it knows an unsettled set, which settles it within 30 s of its start, or drops it with its fee.

**Cost.** Until a new set is settled, its predecessor's keys can deceive a running client as they can a new one. If the restart procedure loses blocks that a new set had already signed for a client, that client must be created again.

**Tests.** `abandoned_set_is_dropped_unless_it_has_signed`, in both clients.
