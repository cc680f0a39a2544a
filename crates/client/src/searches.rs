//! Lookups that take several calls.

use mesa_api::methods::{FindWallets, GetBalance, GetTransactionByNonce};
use mesa_api::{HoldInfo, ReadOptions, Response};
use mesa_types::{Instruction, PublicKey, Transaction, WalletId};

use crate::{Client, ClientError};

impl Client {
    /// Returns the wallets whose key is `key`. Anyone can give a wallet any key, and remain its guardian.
    pub async fn find_wallets(
        &self,
        key: PublicKey,
        mut options: ReadOptions,
    ) -> Result<Vec<WalletId>, ClientError> {
        let (mut wallets, mut cursor) = (Vec::new(), None);
        loop {
            let Response { context, value: page } = self.read(&FindWallets { key, cursor }, options).await?;
            wallets.extend(page.items);
            (cursor, options) = (page.next_cursor, options.with_min_slot(context.slot));
            if cursor.is_none() {
                return Ok(wallets);
            }
        }
    }

    /// Builds the capture of `amount` from `hold`, with the reference of the transaction that placed it.
    pub async fn build_capture(&self, hold: &HoldInfo, amount: u64) -> Result<Instruction, ClientError> {
        let HoldInfo { from, to, hold_id, .. } = *hold;
        let payer = self.read(&GetBalance { account: from }, ReadOptions::CONFIRMED).await?;
        let method = GetTransactionByNonce { wallet: payer.value.wallet, nonce: hold_id };
        // Pruned history does not return, so a retry would only wait for its timeout.
        let record =
            self.read_once(&method, ReadOptions::CONFIRMED.with_min_slot(payer.context.slot)).await?.value;
        let transaction = record.as_ref().map(|record| Transaction::decode(&record.transaction.0)).transpose().map_err(|_| {
            ClientError::InvalidInput(format!("the transaction of hold {hold_id} has an unknown version or instruction; upgrade the client"))
        })?;
        match transaction.map(|transaction| transaction.body.instruction) {
            Some(Instruction::PlaceHold { reference, .. }) if reference.is_empty() => {
                Ok(Instruction::CaptureHold { from, to, hold_id, amount })
            }
            Some(Instruction::PlaceHold { reference, .. }) => {
                Ok(Instruction::CaptureHoldWithReference { from, to, hold_id, amount, reference })
            }
            _ => Err(ClientError::InvalidInput(format!("account {from} has placed no hold {hold_id}"))),
        }
    }
}
