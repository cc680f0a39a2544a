//! The postings feed: one decoded row for each change of a balance (`journal/postings.md`).

use std::cmp::Ordering;

use mesa_api::limits::MAX_PAGE_POSTINGS;
use mesa_api::methods::GetPostings;
use mesa_api::{
    AccountInfo, Commitment, Context, ErrorCode, Page, Posting, PostingFilter, PostingKind, RpcError,
};
use mesa_served_check::{AuditedOwner, Execution};
use mesa_storage::{ReadLevel, StateView};
use mesa_types::state::Account;
use mesa_types::{AccountId, BlockHeader, Event, Instruction, ReceiptView, Transaction};
use rustc_hash::FxHashMap;

use super::{IndexedBlock, read_block};
use crate::backend::{Backend, RpcResult, check_limit, retry_outdated, to_level};
use crate::history::HistoryRead;
use crate::records::verify_receipts;

/// A page ends once this many bytes of receipts were read for it. A block counts as at least `MIN_BLOCK_BYTES`.
const PAGE_RECEIPT_BYTE_TARGET: usize = 8 << 20;
const MIN_BLOCK_BYTES: usize = 2 << 10;
/// The first rules version with the event `guardians_changed`.
const GUARDIAN_EVENT_RULES_VERSION: u8 = 7;

struct CachedAccount {
    record: Account,
    /// The height of `record`.
    height: u64,
    /// Its postings are selected in the block's receipts below this index.
    end_index: u32,
    /// Set once a row names the account's wallet.
    audit: Option<AuditedOwner>,
}

/// Returns the states in which to look for an account. The auditor's record at the finalized height is found faster than
/// a later one.
fn open_views(backend: &Backend, commitment: Commitment) -> [StateView<'_>; 2] {
    [ReadLevel::Finalized, to_level(commitment)].map(|level| backend.store.read_state(level))
}

/// Returns the record of an account that has a posting, and the height of that record.
fn read_account(backend: &Backend, views: &[StateView], id: AccountId) -> RpcResult<(Account, u64)> {
    let record = views.iter().find_map(|view| Some((view.get_account(id)?, view.get_position().height)));
    record.ok_or_else(|| backend.report_contradiction(format!("account {id} has a posting but no record")))
}

fn describe_missing_events(header: &BlockHeader) -> RpcError {
    RpcError::from_permanent_gap(format!(
        "block {} has rules version {}, and only version {GUARDIAN_EVENT_RULES_VERSION} records who has removed a guardian; read \
         the earlier blocks without guardian, as a participant, or from a node of release 0.5.0",
        header.height, header.rules_version
    ))
}

/// The accounts that have a posting in some receipts of one block.
struct AccountCache<'a> {
    backend: &'a Backend,
    commitment: Commitment,
    accounts: FxHashMap<AccountId, CachedAccount>,
}

impl<'a> AccountCache<'a> {
    /// Reads each table in a short loop of its own, so that its cache misses overlap.
    fn load_accounts<'r>(
        backend: &'a Backend,
        filter: PostingFilter,
        commitment: Commitment,
        header: &BlockHeader,
        receipts: impl Iterator<Item = ReceiptView<'r>>,
    ) -> RpcResult<Self> {
        let mut ids = Vec::new();
        for event in receipts.flat_map(|receipt| receipt.iter_events()) {
            if let Event::Fee(change) | Event::Debit(change) | Event::Credit(change) = event {
                ids.push(change.account);
            }
        }
        ids.sort_unstable();
        ids.dedup();
        let views = open_views(backend, commitment);
        let (latest, latest_height) = (&views[1], views[1].get_position().height);
        let mut records = Vec::with_capacity(ids.len());
        for &id in &ids {
            records.push(read_account(backend, &views, id)?);
        }
        let wallets = Vec::from_iter(
            records.iter().map(|(record, _)| filter.guardian.and_then(|_| latest.get_wallet(record.wallet))),
        );
        let (mut accounts, mut undecided_ids) = (FxHashMap::default(), Vec::new());
        accounts.reserve(ids.len());
        for (id, ((record, height), wallet)) in ids.into_iter().zip(records.into_iter().zip(wallets)) {
            let mut is_selected = filter.asset.is_none_or(|asset| asset == record.asset);
            if let Some(guardian) = filter.guardian.filter(|_| is_selected) {
                // A policy is never removed, so a wallet without one has never had a guardian.
                let policy = wallet.and_then(|wallet| latest.get_policy(&wallet));
                is_selected = policy.is_some_and(|policy| policy.get_guardians().contains(&guardian));
                undecided_ids.extend((policy.is_some() && !is_selected).then_some(id));
            }
            let end_index = if is_selected { u32::MAX } else { 0 };
            accounts.insert(id, CachedAccount { record, height, end_index, audit: None });
        }
        drop(views);
        let mut cache = Self { backend, commitment, accounts };
        if let Some(guardian) = filter.guardian.filter(|_| !undecided_ids.is_empty()) {
            let wallets = Vec::from_iter(undecided_ids.iter().map(|id| cache.get_account(*id).record.wallet));
            let removals = backend.find_removals(guardian, &wallets, header.height..=latest_height)?;
            for (id, removal) in undecided_ids.into_iter().zip(removals) {
                // A former guardian gets only the postings that it was allowed to read before its removal.
                cache.get_account(id).end_index =
                    match removal.map(|removal| (removal.height.cmp(&header.height), removal.index)) {
                        Some((Ordering::Greater, _)) => u32::MAX,
                        Some((Ordering::Equal, index)) => index + 1,
                        _ if header.rules_version >= GUARDIAN_EVENT_RULES_VERSION => 0,
                        _ => return Err(describe_missing_events(header)),
                    };
            }
        }
        Ok(cache)
    }

    fn get_account(&mut self, id: AccountId) -> &mut CachedAccount {
        self.accounts.get_mut(&id).expect("the account of every posting is loaded")
    }

    fn load_audited_account(&mut self, id: AccountId) -> RpcResult<Account> {
        let Self { backend, commitment, .. } = *self;
        let account = self.get_account(id);
        if account.audit.is_none() {
            let audit_record = |(record, height): (Account, u64)| {
                Ok((record, Some(backend.reference.audit_owner(height, &AccountInfo::new(id, &record))?)))
            };
            let result: RpcResult<_> = audit_record((account.record, account.height));
            (account.record, account.audit) = match result {
                // A large block takes longer than the reference retains a height.
                Err(error) if error.get_name() == ErrorCode::Timeout => retry_outdated(|| {
                    let record = read_account(backend, &open_views(backend, commitment), id)?;
                    audit_record(record)
                }),
                result => result,
            }?;
        }
        Ok(account.record)
    }

    /// Appends the selected rows of `receipt`, which is that of `execution`.
    fn append_rows(
        &mut self,
        rows: &mut Vec<Posting>,
        execution: Execution<'_>,
        receipt: ReceiptView<'_>,
        timestamp_ms: u64,
    ) -> RpcResult<()> {
        let body = std::cell::LazyCell::new(|| Some(Transaction::decode(execution.entry).ok()?.body));
        let (mut events, mut previous) = ((0..).zip(receipt.iter_events()).peekable(), None);
        // For a batch, the instruction, the reference and the payment's index of each event.
        let payment_ids = std::cell::LazyCell::new(|| {
            Vec::from_iter(body.iter().flat_map(|body| body.get_identity().iter_ids()))
        });
        let batch_events = std::cell::LazyCell::new(|| Vec::from_iter(receipt.iter_events()));
        let causes = std::cell::LazyCell::new(|| match body.as_ref().map(|body| &body.instruction) {
            Some(batch @ (Instruction::TransferBatch { .. } | Instruction::AtomicBatch(_))) => batch
                .split_events(&batch_events[..])
                .enumerate()
                .flat_map(|(position, group)| {
                    // The first group is the fee.
                    let payment_index = position.min(batch.get_payments().len()).saturating_sub(1);
                    std::iter::repeat_n(
                        ((group.instruction, group.reference), payment_index),
                        group.events.len(),
                    )
                })
                .collect(),
            _ => Vec::new(),
        });
        while let Some((event_index, event)) = events.next() {
            // A payment emits each debit directly before its credit.
            let (kind, change, other_event) = match (event, previous.replace(event)) {
                (Event::Fee(change), _) => (PostingKind::Fee, change, None),
                (Event::Debit(change), _) => (PostingKind::Debit, change, events.peek().map(|next| next.1)),
                (Event::Credit(change), previous) => (PostingKind::Credit, change, previous),
                _ => continue,
            };
            if execution.entry_index >= self.get_account(change.account).end_index {
                continue;
            }
            let own_cause = body.as_ref().map(|body| (&body.instruction, body.instruction.get_reference()));
            let (batch_cause, payment_index) = causes.get(event_index as usize).copied().unzip();
            let (instruction, reference) = batch_cause.or(own_cause).unzip();
            let counterparty = match (instruction, other_event) {
                (
                    Some(
                        Instruction::Transfer { .. }
                        | Instruction::Settle { .. }
                        | Instruction::TransferBatch { .. }
                        | Instruction::CaptureHoldPart { .. }
                        | Instruction::AcceptHold { .. }
                        | Instruction::CaptureHold { .. }
                        | Instruction::CaptureHoldWithReference { .. },
                    ),
                    Some(Event::Debit(other) | Event::Credit(other)),
                ) => Some(self.load_audited_account(other.account)?.wallet),
                _ => body
                    .as_ref()
                    .filter(|body| body.is_sponsored && kind == PostingKind::Fee)
                    .map(|body| body.envelope.wallet),
            };
            let Account { wallet, asset, .. } = self.load_audited_account(change.account)?;
            rows.push(Posting {
                height: execution.height,
                entry_index: execution.entry_index,
                event_index,
                timestamp_ms,
                transaction_id: receipt.get_id(),
                kind,
                wallet,
                account: change.account,
                asset,
                amount: change.amount,
                balance: change.balance,
                counterparty,
                reference: String::from_utf8_lossy(reference.unwrap_or_default()).into(),
                payment_id: payment_ids
                    .get(payment_index.unwrap_or(0))
                    .copied()
                    .filter(|_| kind != PostingKind::Fee),
            });
        }
        Ok(())
    }
}

impl IndexedBlock {
    /// Returns the checked rows of the receipts from `first_index` on. If it stops at `row_limit` rows, it also returns
    /// the index of the last receipt.
    pub(super) fn select_postings(
        &self,
        backend: &Backend,
        filter: PostingFilter,
        commitment: Commitment,
        first_index: u32,
        row_limit: usize,
    ) -> RpcResult<(Vec<Posting>, Option<u32>)> {
        let ((block, receipts, result), reference) = (self.get_parts(), &backend.reference);
        let header @ &BlockHeader { slot, height, .. } = block.get_header();
        let timestamp_ms = backend.get_block_time(height)?;
        retry_outdated(|| {
            let verify = || verify_receipts(reference, header, result, receipts, result.compute_hash());
            let verified = reference.needs_verified_receipts(height).then(verify).transpose()?;
            let unread_receipts = receipts.iter().skip(first_index as usize);
            let (mut cache, mut rows) = (
                AccountCache::load_accounts(backend, filter, commitment, header, unread_receipts)?,
                Vec::new(),
            );
            for (entry_index, receipt) in (0..).zip(receipts.iter()).skip(first_index as usize) {
                let (entry, start) = (self.get_entry(entry_index), rows.len());
                let execution =
                    Execution { slot: slot.0, height, entry_index, entry, receipt: receipt.as_bytes() };
                cache.append_rows(&mut rows, execution, receipt, timestamp_ms)?;
                let find_account = |id| cache.accounts.get(&AccountId(id));
                let is_selected = |id| find_account(id).is_none_or(|account| entry_index < account.end_index);
                reference.check_postings(
                    &rows[start..],
                    execution,
                    verified.as_ref(),
                    is_selected,
                    |id| find_account(id)?.audit,
                )?;
                if rows.len() >= row_limit {
                    return Ok((rows, Some(entry_index)));
                }
            }
            Ok((rows, None))
        })
    }
}

impl HistoryRead for GetPostings {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let limit = self.limit.map_or(MAX_PAGE_POSTINGS, |limit| limit as usize);
        check_limit("limit", limit, MAX_PAGE_POSTINGS)?;
        if limit == 0 {
            return Err(RpcError::from_values(ErrorCode::InvalidParams, "limit", limit, "at least", 1));
        }
        let (filter, start) =
            (PostingFilter { guardian: self.guardian, asset: self.asset }, (self.after_height, u32::MAX));
        // The last receipt that was read. The highest index stands for the whole block.
        let mut cursor =
            backend.parse_cursor(self.cursor.as_deref())?.map_or(start, |cursor| cursor.max(start));
        let end = (self.max_height.unwrap_or(u64::MAX).min(context.height), u32::MAX);
        let (mut items, mut byte_count) = (Vec::new(), 0);
        while cursor < end && items.len() < limit && byte_count < PAGE_RECEIPT_BYTE_TARGET {
            let (height, index) =
                cursor.1.checked_add(1).map_or((cursor.0 + 1, 0), |index| (cursor.0, index));
            let block = match read_block(backend, height) {
                // The next page starts at the unreadable block and reports it.
                Err(_) if byte_count > 0 => break,
                block => block?,
            };
            let (rows, last_index) =
                block.select_postings(backend, filter, context.commitment, index, limit - items.len())?;
            items.extend(rows);

            byte_count += block.get_parts().1.as_bytes().len().max(MIN_BLOCK_BYTES);
            cursor = (height, last_index.unwrap_or(u32::MAX));
        }
        let page = Page::new(items, (cursor < end).then(|| backend.format_cursor(cursor)));
        Ok(Page { complete_after_height: self.guardian.map(|_| 0), ..page })
    }
}
