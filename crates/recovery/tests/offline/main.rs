//! Recovers hand-built data directories. `crates/cli/tests/recovery/disaster` runs real validators.

mod configurations;
mod damage;
mod evidence;
mod forks;
mod released_successors;
mod retirement;
mod support;
mod uncertified_blocks;
