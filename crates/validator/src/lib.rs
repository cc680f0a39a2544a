//! One validator process: connects consensus, the guard, storage, the network and RPC.

pub mod admin;
mod config;

pub use config::{Config, Tuning};
