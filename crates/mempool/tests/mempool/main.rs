//! Moves transactions from an outbox through a leader pool into blocks.

mod fairness;
mod ordering;
mod support;
