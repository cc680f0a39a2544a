//! All simulations are in one binary, because `cargo test` runs binaries sequentially.

mod activation;
mod block_times;
mod byzantine_latency;
mod censorship;
mod dissemination;
mod evidence;
mod incidents;
mod known_delays;
mod model;
mod overlay;
mod overload;
mod peer_status;
mod performance;
mod predictions;
mod recovery;
mod routes;
mod seeds;
mod site_collectors;
mod slow_disks;
mod slow_validators;
mod substitutes;
mod validator_sets;
mod variants;
