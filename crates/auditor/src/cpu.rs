//! The vector instructions that this crate's kernels use.

use std::sync::LazyLock;

use blake3::platform::Platform;
use mesa_auditor_ed25519::Backend;
use pulp::Arch;

pub struct Kernels {
    /// `None` without AVX2.
    pub signatures: Option<Backend>,
    pub messages: Arch,
    pub tree_nodes: Platform,
}

/// The fastest kernels that the CPU supports. `MESA_DISABLE_AVX512=1` selects AVX2, which is slower and serves only to
/// measure CPUs without AVX-512 (`journal/auditor-signatures.md`).
pub static KERNELS: LazyLock<Kernels> = LazyLock::new(|| {
    let backends = Backend::list_supported();
    #[cfg(target_arch = "x86_64")]
    if std::env::var_os("MESA_DISABLE_AVX512").is_some_and(|value| value == "1")
        && let (Some(messages), Some(tree_nodes)) = (pulp::x86::V3::try_new().map(Arch::V3), Platform::avx2())
    {
        let signatures = backends.into_iter().find(|backend| backend.get_name() == "avx2");
        return Kernels { signatures, messages, tree_nodes };
    }
    Kernels { signatures: backends.first().copied(), messages: Arch::new(), tree_nodes: Platform::detect() }
});
