//! Balances at a past height, derived from the postings on both sides of it (`journal/past-balances.md`).

use std::collections::HashMap;
use std::ops::RangeInclusive;

use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{GetBalancesAtHeight, GetWallet};
use mesa_api::{AccountBalance, AccountInfo, Context, ErrorCode, Response, RpcError};
use mesa_storage::{PageRequest, ReadLevel, StorageError, TransactionRecord};
use mesa_types::AccountId;

use crate::backend::{Backend, RpcResult, check_limit};
use crate::history::{HistoryRead, PAGE_HASHED_RECEIPT_TARGET};
use crate::page_completeness::iter_postings;
use crate::state::read_state;

/// A call takes no further wallet once it has read this many bytes of receipts, which is at least 50,000 events.
const RECEIPT_BYTE_TARGET: usize = 2 << 20;

impl HistoryRead for GetBalancesAtHeight {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        check_limit("the wallet count", self.wallets.len(), MAX_PAGE_ITEMS)?;
        if self.height > context.height {
            return Err(RpcError::from_values(
                ErrorCode::NotFound,
                "height",
                self.height,
                "at most",
                context.height,
            ));
        }
        let mut reader = BalanceReader {
            backend,
            height: self.height,
            hashed_counts: HashMap::new(),
            receipt_byte_count: 0,
        };
        let (mut items, mut account_count) = (Vec::new(), 0);
        for &wallet in &self.wallets {
            // Each wallet has its own short view, so the disk reads between them pin no state.
            let Response { context, value } =
                match read_state(backend, GetWallet { wallet }, context.commitment) {
                    Err(error) if error.get_name() == ErrorCode::NotFound => {
                        items.push(None);
                        continue;
                    }
                    result => result?,
                };
            let accounts =
                value.accounts.iter().filter(|account| self.asset.is_none_or(|asset| account.asset == asset));
            let balances = accounts.map(|account| reader.read_balance(account, context.height));
            let balances = balances.collect::<RpcResult<Vec<_>>>()?;
            account_count += balances.len();
            items.push(Some(balances));
            if account_count >= MAX_PAGE_ITEMS
                || reader.receipt_byte_count >= RECEIPT_BYTE_TARGET
                || reader.hashed_counts.values().sum::<usize>() >= PAGE_HASHED_RECEIPT_TARGET
            {
                break;
            }
        }
        Ok(items)
    }
}

struct BalanceReader<'a> {
    backend: &'a Backend,
    height: u64,
    /// The receipt count of each old block that was hashed, by height.
    hashed_counts: HashMap<u64, usize>,
    /// The length of the receipts that were read.
    receipt_byte_count: usize,
}

impl BalanceReader<'_> {
    /// `account` is the audited record at `latest_height`.
    fn read_balance(&mut self, account: &AccountInfo, latest_height: u64) -> RpcResult<AccountBalance> {
        let (AccountInfo { id, wallet, asset, .. }, backend) = (*account, self.backend);
        let convert_error = |error| backend.convert_storage_error(error);
        let balance =
            match self.find_record(id, self.height + 1..=latest_height, false).map_err(convert_error)? {
                Some(record) => {
                    self.hashed_counts.insert(record.block.height, backend.build_checked_record(&record)?.1);
                    iter_postings(id, &record).next().and_then(|(before, _)| before)
                }
                None => Some(account.balance),
            };
        // A later posting that the index lacks makes the two sides differ.
        let expected = self.read_preceding_balance(id).map_err(convert_error)?.or(balance);
        let balance = balance.filter(|_| balance == expected).ok_or_else(|| {
            backend.report_contradiction(format!(
                "account {id} leaves height {} with balance {balance:?}, expected {expected:?} from its earlier history",
                self.height
            ))
        })?;
        Ok(AccountBalance { id, wallet, asset, balance })
    }

    /// Returns the balance that the last posting up to `height` or the genesis left, or `None` if that is pruned or absent.
    fn read_preceding_balance(&mut self, account: AccountId) -> mesa_storage::Result<Option<u64>> {
        match self.find_record(account, 1..=self.height, true) {
            Ok(Some(record)) => Ok(iter_postings(account, &record).last().map(|(_, after)| after)),
            Ok(None) => match self.backend.node.read_genesis_balance(account) {
                Err(StorageError::NoGenesisSnapshot) => Ok(None),
                result => Ok(Some(result?.unwrap_or(0))),
            },
            Err(StorageError::HistoryUnavailable { first_height, last_height })
                if self.backend.store.is_pruned(&(first_height..=last_height)) =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    fn find_record(
        &mut self,
        account: AccountId,
        heights: RangeInclusive<u64>,
        is_descending: bool,
    ) -> mesa_storage::Result<Option<TransactionRecord>> {
        let request =
            PageRequest { level: ReadLevel::Confirmed, heights, cursor: None, is_descending, limit: 1 };
        let mut page = self.backend.store.list_by_account(account, &request)?;
        self.receipt_byte_count += page.receipt_byte_count;
        Ok(page.records.pop())
    }
}
