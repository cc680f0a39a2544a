//! Carries consensus between more validators than a full mesh can connect. See `docs/overlay.md`.
//!
//! Validators form a [`Grid`] and keep connections only to their row and their column. The
//! [`Overlay`] sits between the consensus core and the transport, and like the core it does no I/O.
//! It affects only when messages arrive: the core still checks every certificate.

mod cache;
mod collection;
mod leaders;
mod links;
mod overlay;
mod parameters;
mod wire;

pub use cache::CachingAuthenticator;
pub use leaders::RecentLeaders;
pub use mesa_consensus::MAX_FULL_MESH_VALIDATORS;
pub use mesa_network::dissemination::Grid;
pub use overlay::{Action, Event, Overlay, OverlayConfig, OverlayCounters};
pub use parameters::{NetworkParameters, build_grid, derive_parameters};
