//! Recovers hand-built data directories. `crates/cli/tests/recovery/disaster` runs real validators.

mod damage;
mod forks;
mod retirement;
mod support;
mod uncertified_blocks;
