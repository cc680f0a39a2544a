//! Single rules of the specification with their expected results, on both executors.

mod batches;
mod cancel_only;
mod card_holds;
mod fees;
mod freezing;
mod guardians;
mod holds;
mod limits;
mod markets;
mod orders;
mod support;
mod trade_keys;
mod validator_changes;
mod version_1;
mod version_3;
mod version_5;
