//! The handle of the guard, whose events go to the consensus thread.

use std::sync::Arc;

use mesa_guard::Guard;

#[derive(Clone)]
pub(crate) struct Execution {
    pub guard: Arc<Guard>,
}
