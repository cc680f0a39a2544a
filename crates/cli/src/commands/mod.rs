//! One module per subcommand.

pub mod admin;
pub mod asset;
pub mod audit;
pub mod balance;
pub mod bench;
pub mod bench_check;
pub mod bench_merge;
pub mod check_promises;
pub mod cluster;
pub mod demo;
pub mod genesis;
pub mod history;
pub mod hold;
pub mod incident;
pub mod keygen;
pub mod market;
pub mod order;
pub mod payout;
pub mod recover;
pub mod settle;
pub mod statement;
pub mod status;
pub mod transaction;
pub mod transfer;
pub mod validator;
pub mod wallet;
