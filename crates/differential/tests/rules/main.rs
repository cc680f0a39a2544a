//! Single rules of the specification with their expected results, on both executors.

mod acceptance;
mod batches;
mod cancel_only;
mod capacity;
mod card_holds;
mod deadlines;
mod fees;
mod freezing;
mod guardians;
mod holds;
mod limits;
mod markets;
mod orders;
mod payment_ids;
mod support;
mod temporary_sequences;
mod trade_keys;
mod validator_changes;
mod version_1;
mod version_3;
mod version_5;
