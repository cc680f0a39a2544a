//! One module per subcommand.

pub mod bench;
pub mod bench_check;
pub mod bench_merge;
pub mod cluster;
pub mod demo;
pub mod genesis;
