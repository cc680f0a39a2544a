//! Models of a wide-area deployment. They have no I/O, so `mesa bench` applies them to real processes, and the simulator to
//! simulated ones. `journal/wide-area-measurement.md` compares each with a measurement.

mod pauses;
mod sites;
mod tcp;

pub use pauses::PauseModel;
pub use sites::{SiteMap, spread_indexes};
pub use tcp::{CongestionControl, PacketLoss, TcpLink, parse_loss_percent};
