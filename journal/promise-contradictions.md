# Contradictions between the manual, the design brief and the product

A model listed every promise of release 0.4.0, and found 18 contradictions. Another model compared each with the current manual. A fix of the product was preferred wherever one exists.

## With the design brief

| The brief | The product | Resolution |
| --- | --- | --- |
| A finalized slot never reverts | A recovery can lose finalized blocks | No conflict. The brief assumes under 1/3 of faulty stake, and a recovery follows the loss of more. A block that no surviving disk holds cannot be kept. The recovery now refuses to drop one that a source holds |
| No wrong result is finalized, even if every copy agrees | The guard misses an error that both executors make and that breaks no invariant | No fix exists: a check can only compare a result with another statement of the rules. The README and [the guard](../docs/guard.md#what-it-cannot-catch) say so |
| A finalized read reflects every earlier finalized slot | With `minContextSlot` it may be older | The default is linearizable. The caller who passes that parameter selects the weaker read |
| A disagreement stops finalization | It resumes after a tie-break | It stops for the disputed block, and resumes only with a result that the auditor and a serial run agree on |
| Confirmation takes under 150 ms at 50,000 tx/s | Some p99s are higher | Most were measured at twice that load, and the README's performance section marks them as missed. Floods and the unexplained stalls are known issues |
| A scheduler with locks, and lockouts | Conflict components need no locks, the measured loads run serially, and lockouts add no safety under 1/3 | Design choices, with their reasons in [the guard](../docs/guard.md#execution) and [consensus](../docs/consensus.md#limits). No promise depends on them |

## Between documents

| Subject | Resolution |
| --- | --- |
| TypeScript permits a repetition after an unproven `expired` or `refused` | It requires `trustsNode`, and the promises say that it trusts its gateways. A stored transaction's refusal waits for its expiry |
| A payout "never pays a row twice", with exceptions | The product prevents more of them. That sentence is about repeating the command, and promise 29 names the exceptions |
| Two chains never both finalize, but dropping validators lowers the bound | The quorum rule was corrected, and the promise names the bound |
| "Not found" is never false, but indexes are only sampled | The promises about reads state that they trust the node's indexes. [No full check exists](bugs/limits-of-the-served-history.md) without a second index |
| The queue and the clients rely on proofs that private nodes deny | Each page names what replaces the proof |
| The order of an upgrade | The changelog and the operations page now both upgrade audits and archives first. The section of 0.4.0 keeps that release's order |
| 0.4.0's configurations "open unchanged", but nodes became private | That section names the change |
| `/health/ready` or `/health/serving` for a balancer | `/health/serving` everywhere |
| The backup list omitted `key.json.retirements` | Added |
| Open bugs "only stall or refuse" | The README's known issues say that some lose data or answer wrongly |
| The README omitted trade keys and the smaller leaks | Added |
| `overloaded` for a low disk | Both pages name both causes |
| Block times through an outage and a recovery | Promise 8 bounds the time by the submission and the confirmation, so a time before an outage satisfies it. It excludes a recovery's uncertified blocks |
