//! Proves what placed a hold, and builds its capture.

use mesa_api::methods::{GetBalances, GetHold, GetTransactionByNonce};
use mesa_api::{ErrorCode, EventInfo, HoldInfo, ReadOptions, RpcError, TransactionRecord};
use mesa_types::hold::FIRST_PAYMENT_HOLD_ID;
use mesa_types::{Instruction, Leg, Reference, Transaction};

use crate::{Client, ClientError};

impl Client {
    /// Returns the unproven record that placed `hold`, with a client of its chain. `options` are those of this chain.
    async fn find_placement(
        &self,
        &HoldInfo { from, hold_id, .. }: &HoldInfo,
        mut options: ReadOptions,
    ) -> Result<(Self, Option<TransactionRecord>), ClientError> {
        if hold_id < FIRST_PAYMENT_HOLD_ID {
            let payer = self.read(&GetBalances { accounts: vec![from] }, options).await?;
            let account = payer.value[0]
                .ok_or_else(|| ClientError::InvalidInput(format!("account {from} does not exist")))?;
            let options = ReadOptions::CONFIRMED.with_min_slot(payer.context.slot);
            let (client, options) = self.find_nonce_chain(account.wallet, hold_id, options).await?;
            let method = GetTransactionByNonce { wallet: account.wallet, nonce: hold_id };
            let record = client.read_stored(&method, options).await?.value;
            return Ok((client, record));
        }
        let mut client = self.clone();
        loop {
            let state = client.read(&GetHold { from, hold_id }, options).await?.value;
            if state.placement.is_some() || state.hold.is_none() {
                return Ok((client, state.placement));
            }
            let predecessor =
                if client.has_old_archives() { client.connect_predecessor().await? } else { None };
            let message =
                format!("the node lacks the transaction that placed hold {hold_id} of account {from}");
            client = predecessor.ok_or_else(|| RpcError::new(ErrorCode::HistoryUnavailable, message))?;
            options = ReadOptions::FINALIZED;
        }
    }

    /// Returns the accounts, the amount and the reference with which `hold` is proven to have been placed.
    pub async fn prove_hold_placement(
        &self,
        hold: &HoldInfo,
        options: ReadOptions,
    ) -> Result<(Leg, Reference), ClientError> {
        let HoldInfo { from, to, hold_id, .. } = *hold;
        let build_error =
            || ClientError::InvalidInput(format!("account {from} has placed no hold {hold_id}"));
        let (client, record) = self.find_placement(hold, options).await?;
        let record = record.ok_or_else(build_error)?;
        let transaction = Transaction::decode(&record.transaction.0).map_err(|_| {
            ClientError::InvalidInput(format!(
                "the transaction of hold {hold_id} has an unknown version or instruction; upgrade the client"
            ))
        })?;
        let id = transaction.compute_id(&client.get_genesis().chain_id);
        let receipt =
            client.get_verified_receipt(id, ReadOptions::CONFIRMED.with_min_slot(record.slot)).await?.value;
        // The wallet of `from` is unproven, so this may be another wallet's transaction.
        let is_placement = |event: &EventInfo| matches!(*event, EventInfo::HoldPlaced { hold_id: id, .. } | EventInfo::TimedHoldPlaced { hold_id: id, .. } if id == hold_id);
        match transaction.body.instruction {
            Instruction::PlaceHold { leg, reference, .. }
            | Instruction::PlaceTimedHold { leg, reference, .. }
            | Instruction::RequestAcceptance { leg, reference, .. }
                if (leg.from, leg.to) == (from, to) && receipt.events.iter().any(is_placement) =>
            {
                Ok((leg, reference))
            }
            _ => Err(build_error()),
        }
    }

    /// Builds the capture of `amount` from `hold`, with the proven reference of the transaction that placed it.
    pub async fn build_capture(&self, hold: &HoldInfo, amount: u64) -> Result<Instruction, ClientError> {
        let HoldInfo { from, to, hold_id, .. } = *hold;
        let (_, reference) = self.prove_hold_placement(hold, ReadOptions::CONFIRMED).await?;
        Ok(match reference.is_empty() {
            true => Instruction::CaptureHold { from, to, hold_id, amount },
            false => Instruction::CaptureHoldWithReference { from, to, hold_id, amount, reference },
        })
    }

    /// Like [`Self::build_capture`], but the rest of `hold` stays live. It needs rules version 5.
    pub async fn build_partial_capture(
        &self,
        hold: &HoldInfo,
        amount: u64,
    ) -> Result<Instruction, ClientError> {
        let HoldInfo { from, to, hold_id, .. } = *hold;
        let (_, reference) = self.prove_hold_placement(hold, ReadOptions::CONFIRMED).await?;
        Ok(Instruction::CaptureHoldPart { from, to, hold_id, amount, reference })
    }
}
