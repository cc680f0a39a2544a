//! Tests of the public API against a model of the chain.

mod chain_model;
mod damage;
mod diff_snapshots;
mod earlier_builds;
mod false_reports;
mod fixture;
mod forged_store;
mod full_disk;
mod history;
mod history_store;
mod memory_objects;
mod remaining_copy;
mod restored_volumes;
mod retention;
mod segments;
mod serving;
mod simulation;
mod snapshots;
mod state;
mod state_sync;
mod store_backups;
mod store_faults;
mod store_gaps;
mod time_descents;
mod trimming;
