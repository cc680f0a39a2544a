//! Lookups that take several calls.

use std::future::ready;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_api::methods::{FindWallets, GetBalances, GetSlot, GetTransactionByNonce};
use mesa_api::{HoldInfo, ReadOptions, Response};
use mesa_types::{Code, Instruction, PublicKey, Transaction, WalletId};

use crate::{Client, ClientError, Connection};

/// How long after the first node the others may answer a probe.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Returns a client of the listed nodes that report a finalized slot within 2 s of the first. If all or none do,
    /// that is this client. Use it for a series of reads that may fail on every node, since each waits for all.
    pub async fn connect_responsive_nodes(&self) -> Result<Self, ClientError> {
        let (addresses, mut responsive_addresses) = (self.list_addresses(), Vec::new());
        let read_slot = |connection: Connection| async move {
            connection.read(&GetSlot {}, ReadOptions::FINALIZED).await
        };
        let read_slot = &read_slot;
        let probes = addresses.iter().enumerate().map(|(index, address)| async move {
            self.call_endpoint(index, read_slot).await.map(|_| *address)
        });
        let mut answers = FuturesUnordered::from_iter(probes).filter_map(|answer| ready(answer.ok()));
        responsive_addresses.extend(answers.next().await);
        let deadline = tokio::time::sleep(RESPONSE_TIMEOUT);
        responsive_addresses.extend(answers.take_until(deadline).collect::<Vec<_>>().await);
        if responsive_addresses.is_empty() || responsive_addresses.len() == addresses.len() {
            return Ok(self.clone());
        }
        Self::connect_to_chain(
            &responsive_addresses,
            *self.get_options(),
            Some(self.get_chain()),
            self.get_endpoints().keyring.clone(),
        )
        .await
    }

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

    /// Builds the capture of `amount` from `hold`, with the proven reference of the transaction that placed it.
    pub async fn build_capture(&self, hold: &HoldInfo, amount: u64) -> Result<Instruction, ClientError> {
        let HoldInfo { from, to, hold_id, .. } = *hold;
        let payer = self.read(&GetBalances { accounts: vec![from] }, ReadOptions::CONFIRMED).await?;
        let account = payer.value[0]
            .ok_or_else(|| ClientError::InvalidInput(format!("account {from} does not exist")))?;
        let method = GetTransactionByNonce { wallet: account.wallet, nonce: hold_id };
        let options = ReadOptions::CONFIRMED.with_min_slot(payer.context.slot);
        let (client, options) = self.find_nonce_chain(method.wallet, hold_id, options).await?;
        let record = client.read_stored(&method, options).await?.value;
        let transaction = record.as_ref().map(|record| Transaction::decode(&record.transaction.0)).transpose().map_err(|_| {
            ClientError::InvalidInput(format!("the transaction of hold {hold_id} has an unknown version or instruction; upgrade the client"))
        })?;
        let build_error =
            || ClientError::InvalidInput(format!("account {from} has placed no hold {hold_id}"));
        let (record, transaction) = record.as_ref().zip(transaction).ok_or_else(build_error)?;
        // The id covers the transaction's bytes.
        let options = ReadOptions::CONFIRMED.with_min_slot(record.slot);
        let is_applied =
            client.get_verified_receipt(record.receipt.id, options).await?.value.code == Code::Applied;
        match transaction.body.instruction {
            // The wallet of `from` is unproven, so this may be another wallet's transaction.
            Instruction::PlaceHold { leg, reference, .. }
                if is_applied && (leg.from, leg.to) == (from, to) =>
            {
                Ok(match reference.is_empty() {
                    true => Instruction::CaptureHold { from, to, hold_id, amount },
                    false => Instruction::CaptureHoldWithReference { from, to, hold_id, amount, reference },
                })
            }
            _ => Err(build_error()),
        }
    }

    /// Like [`Self::build_capture`], but the rest of `hold` stays live. It needs rules version 5.
    pub async fn build_partial_capture(
        &self,
        hold: &HoldInfo,
        amount: u64,
    ) -> Result<Instruction, ClientError> {
        let reference = match self.build_capture(hold, amount).await? {
            Instruction::CaptureHoldWithReference { reference, .. } => reference,
            _ => Default::default(),
        };
        Ok(Instruction::CaptureHoldPart {
            from: hold.from,
            to: hold.to,
            hold_id: hold.hold_id,
            amount,
            reference,
        })
    }
}
