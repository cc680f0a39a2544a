//! Gives the served-answer check the chain store's records, which it verifies against the auditor's sums.

use std::sync::Arc;

use bytemuck::Pod;
use mesa_served_check::RecordSource;
use mesa_storage::{ChainStore, ReadLevel, StateView};
use mesa_types::{AccountId, WalletId};

/// The finalized records of a store.
pub struct StoreRecords(pub Arc<ChainStore>);

impl StoreRecords {
    fn read_records<R: Pod>(
        &self,
        first_id: u32,
        buffer: &mut [u8],
        get_record: impl Fn(&StateView<'_>, u32) -> Option<R>,
    ) -> u64 {
        let view = self.0.read_state(ReadLevel::Finalized);
        for (id, bytes) in (first_id..=u32::MAX).zip(buffer.chunks_exact_mut(size_of::<R>())) {
            let Some(record) = get_record(&view, id) else { break };
            bytes.copy_from_slice(bytemuck::bytes_of(&record));
        }
        view.get_position().height
    }
}

impl RecordSource for StoreRecords {
    fn read_wallets(&self, first_id: u32, buffer: &mut [u8]) -> u64 {
        self.read_records(first_id, buffer, |view, id| view.get_wallet(WalletId(id)))
    }

    fn read_accounts(&self, first_id: u32, buffer: &mut [u8]) -> u64 {
        self.read_records(first_id, buffer, |view, id| view.get_account(AccountId(id)))
    }
}
