//! Single rules of the specification with their expected results, on both executors.

mod fees;
mod holds;
mod limits;
mod markets;
mod support;
mod version_1;
