//! Lists facts of one kind, whichever method or notification carried them.

use std::collections::HashMap;

use mesa_api::{
    BlockSummary, Commitment, Context, ServerMessage, TransactionRecord, TransactionStatus, Update,
};
use mesa_types::{BlockHeader, Slot, TransactionId};

use super::{Answer, Call, Observations, Source};

impl Call {
    /// Lists the transaction statuses in the answer.
    pub fn list_statuses(&self) -> Vec<(TransactionId, &TransactionStatus)> {
        match &self.answer {
            Answer::Submission(ids, results) => {
                ids.iter().copied().zip(results.iter().map(|result| &result.status)).collect()
            }
            Answer::GetTransactionStatuses(method, statuses) => {
                method.transactions.iter().map(|key| key.id).zip(statuses.iter()).collect()
            }
            Answer::Lookup(key, result) => vec![(key.id, &result.status)],
            _ => Vec::new(),
        }
    }

    /// Returns the slot and height of the state in the answer. An account proof may be older than its context.
    pub fn get_state_position(&self) -> (Slot, u64) {
        match &self.answer {
            Answer::GetAccountProof(_, proof) => (
                self.context.slot.min(proof.block.header.slot),
                self.context.height.min(proof.block.header.height),
            ),
            _ => (self.context.slot, self.context.height),
        }
    }

    fn list_records(&self) -> Vec<&TransactionRecord> {
        match &self.answer {
            Answer::GetTransaction(_, record) | Answer::GetTransactionByNonce(_, record) => {
                record.iter().collect()
            }
            Answer::GetHold(_, state) => state.ending.iter().collect(),
            Answer::GetHistory(_, page) | Answer::GetFills(_, page) | Answer::FindTransactions(_, page) => {
                page.items.iter().collect()
            }
            _ => (self.list_statuses().into_iter())
                .filter_map(|(_, status)| match status {
                    TransactionStatus::Executed(record) => Some(&**record),
                    _ => None,
                })
                .collect(),
        }
    }
}

impl Observations {
    fn iter_messages(&self) -> impl Iterator<Item = &(Source, ServerMessage)> {
        self.sockets.values().flat_map(|socket| &socket.messages)
    }

    fn iter_updates(&self) -> impl Iterator<Item = (Source, &Update)> {
        self.iter_messages().filter_map(|(source, message)| match message {
            ServerMessage::Subscription(notification) => Some((*source, &notification.update)),
            _ => None,
        })
    }

    /// Lists the record of every transaction in any response. It leaves out block receipts.
    pub fn list_records(&self) -> Vec<(Source, &TransactionRecord)> {
        let mut records = self.list_all_records();
        records.retain(|(_, record)| record.wallet.is_some());
        records
    }

    /// Lists every record in any response, including block receipts.
    pub fn list_all_records(&self) -> Vec<(Source, &TransactionRecord)> {
        let mut records = Vec::new();
        for call in &self.calls {
            records.extend(call.list_records().into_iter().map(|record| (call.source, record)));
        }
        for (source, update) in self.iter_updates() {
            if let Update::Transactions { transactions } = update {
                records.extend(transactions.iter().map(|record| (source, record)));
            }
        }
        records
    }

    /// Lists the headers in raw blocks and proofs.
    pub fn list_headers(&self) -> Vec<(Source, &BlockHeader)> {
        let mut headers = Vec::new();
        for Call { source, answer, .. } in &self.calls {
            match answer {
                Answer::GetRawBlocks(_, blocks) => {
                    headers.extend(blocks.iter().map(|block| (*source, &block.header)))
                }
                Answer::GetAccountProof(_, proof) => headers.push((*source, &proof.block.header)),
                Answer::GetReceiptProof(_, proof) => headers.push((*source, &proof.block.header)),
                _ => {}
            }
        }
        headers
    }

    pub fn list_blocks(&self) -> Vec<(Source, &BlockSummary)> {
        let notified = self.iter_updates().filter_map(|(source, update)| match update {
            Update::Block(block) => Some((source, block)),
            _ => None,
        });
        let read = self.calls.iter().filter_map(|call| match &call.answer {
            Answer::GetBlock(_, block) => Some((call.source, &**block)),
            _ => None,
        });
        notified.chain(read).collect()
    }

    /// Lists every statement that a height has a slot and has reached a commitment.
    pub fn list_contexts(&self) -> Vec<(Source, Context)> {
        let mut contexts = Vec::new();
        let mut add_context = |source, slot, height, commitment| {
            contexts.push((source, Context { slot, height, commitment }));
        };
        for (source, message) in self.iter_messages() {
            match message {
                ServerMessage::Subscription(notification) => {
                    let Context { slot, height, commitment } = notification.context;
                    add_context(*source, slot, height, commitment);
                }
                ServerMessage::Outcomes(block) => {
                    add_context(*source, block.slot, block.height, Commitment::Confirmed)
                }
                ServerMessage::Finalized(block) => {
                    add_context(*source, block.slot, block.height, Commitment::Finalized)
                }
                _ => {}
            }
        }
        for Call { source, context, answer, .. } in &self.calls {
            add_context(*source, context.slot, context.height, context.commitment);
            if let Answer::GetStatus(_, status) = answer {
                add_context(*source, status.confirmed_slot, status.confirmed_height, Commitment::Confirmed);
                add_context(*source, status.finalized_slot, status.finalized_height, Commitment::Finalized);
            }
        }
        for (source, record) in self.list_records() {
            add_context(source, record.slot, record.height, record.commitment);
        }
        let mut blocks_by_id = HashMap::new();
        for (source, block) in self.list_blocks() {
            add_context(source, block.slot, block.height, Commitment::Confirmed);
            blocks_by_id.insert(block.id, block);
        }
        // The confirmation in a proof finalizes its root, even if no validator has reported that yet.
        for call in &self.calls {
            let proof = match &call.answer {
                Answer::GetAccountProof(_, proof) => &proof.block,
                Answer::GetReceiptProof(_, proof) => &proof.block,
                _ => continue,
            };
            if let Some(root) =
                proof.confirmation.as_ref().and_then(|encoded| blocks_by_id.get(&encoded.0.vote.root_id))
            {
                add_context(call.source, root.slot, root.height, Commitment::Finalized);
            }
        }
        contexts
    }
}
