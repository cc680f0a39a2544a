//! The access rule of every method and topic (`docs/access.md`, `journal/access-control.md`).
//!
//! A method without a rule is not served, and a read or a topic without one does not compile.

use mesa_api::methods::*;
use mesa_api::{Topic, TransactionStatus, Update};
use mesa_types::WalletId;

use super::masked_proof::mask_block_hashes;
use super::viewer::{Viewer, require_access};
use super::{Audience, build_forbidden_error};
use crate::backend::{Backend, RpcResult};
use crate::client::ClientConnection;

/// What a client that is no participant gets from a method.
pub(crate) trait AccessRule: Method {
    const AUDIENCE: Audience;

    /// Runs before any work, so that neither an error nor the time taken depends on hidden data.
    fn check_request(&self, _: &Viewer<'_>) -> RpcResult<()> {
        Ok(())
    }

    /// Runs after the answer is compared with the auditor's.
    fn restrict_output(_: &mut Self::Output, _: &Viewer<'_>) -> RpcResult<()> {
        match Self::AUDIENCE {
            // The validator set has changed while the read waited.
            Audience::Participants => Err(build_forbidden_error(Self::NAME, "a participant")),
            Audience::Anyone | Audience::TokenHolders => Ok(()),
        }
    }
}

macro_rules! define_rules {
    ($($audience:ident: $($method:ident $({
        $(request: $check:expr;)? $(output: $restrict:expr;)?
    })?),+;)*) => {
        $($(impl AccessRule for $method {const AUDIENCE: Audience = Audience::$audience; $(
            $(fn check_request(&self, viewer: &Viewer<'_>) -> RpcResult<()> {
                let check: fn(&Viewer<'_>, &Self) -> RpcResult<()> = $check;
                check(viewer, self)
            })?
            $(fn restrict_output(output: &mut Self::Output, viewer: &Viewer<'_>) -> RpcResult<()> {
                let restrict: fn(&Viewer<'_>, &mut Self::Output) -> RpcResult<()> = $restrict;
                restrict(viewer, output)
            })?
        )?})+)*

        /// Returns who may call the method `name`, or `None` if it has no rule.
        pub(crate) fn find_audience(name: &str) -> Option<Audience> {
            match name {
                $($($method::NAME)|+ => Some(Audience::$audience),)*
                _ => None,
            }
        }
    };
}

// An answer in which something may be hidden needs a token, so that an earlier client never takes a hidden value for 0.
define_rules! {
    Anyone:
        GetStatus, GetGenesis, GetSetProofs, GetSignedHeight, GetChallenge, Authenticate, GetSlot, GetAssets, GetMarkets,
        GetBook, FindHeight, GetHeaders, GetValidators, StreamTransactions, Unsubscribe,
        // `check_topic` has the rule of each topic.
        Subscribe;
    // A proof holds neighboring records, or hashes from which a payer can find its payee's balance by trial.
    Participants: GetRawBlocks, GetAccountProof, GetAccountListProof, GetReceiptProof;
    TokenHolders:
        FindWallets,
        GetLimits,
        // `nonces` has its rule.
        GetPayments,
        GetPaymentLog { request: |viewer, request| viewer.check_wallet(request.wallet); },
        GetPaymentRecords { request: |viewer, request| viewer.check_wallet(request.wallet); },
        GetTemporaryNonce { request: |viewer, request| viewer.check_wallet(request.wallet); },
        GetNonces { request: |viewer, request| request.wallets.iter().try_for_each(|wallet| viewer.check_wallet(*wallet)); },
        GetStateProof {
            // Everyone needs the proof of account 0, which has the catalog. `restrict_state_proof` masks each.
            request: |viewer, request| if request.account.0 == 0 { Ok(()) } else { viewer.check_account(request.account) };
        },
        GetBalance { request: |viewer, request| viewer.check_account(request.account); },
        GetGenesisBalance { request: |viewer, request| viewer.check_account(request.account); },
        GetHolds { request: |viewer, request| viewer.check_account(request.account); },
        GetOrders { request: |viewer, request| viewer.check_wallet(request.wallet); },
        GetPostings { request: |viewer, request| check_guardian(viewer, request.guardian); },
        GetBalancesAtHeight {
            request: |viewer, request| request.wallets.iter().try_for_each(|wallet| viewer.check_wallet(*wallet));
        },
        GetBalances {
            output: |viewer, accounts| {
                accounts.iter_mut().flatten().for_each(|account| viewer.restrict_account(account));
                Ok(())
            };
        },
        GetWallet {
            output: |viewer, wallet| {
                viewer.restrict_wallet(wallet);
                Ok(())
            };
        },
        GetHistory {
            request: |viewer, request| viewer.check_account(request.account);
            output: |viewer, page| page.items.iter_mut().try_for_each(|record| viewer.restrict_record(record));
        },
        GetFills {
            request: |viewer, request| viewer.check_wallet(request.wallet);
            output: |viewer, page| page.items.iter_mut().try_for_each(|record| viewer.restrict_record(record));
        },
        // `nonces` has further rules for this and for the lookups by nonce and by key.
        GetHold {
            output: |viewer, state| {
                state.ending.iter_mut().chain(&mut state.placement).try_for_each(|record| viewer.restrict_record(record))
            };
        },
        GetTransaction { output: |viewer, found| found.iter_mut().try_for_each(|record| viewer.restrict_record(record)); },
        GetTransactionByNonce {
            output: |viewer, found| found.iter_mut().try_for_each(|record| viewer.restrict_record(record));
        },
        FindTransactions {
            output: |viewer, page| {
                page.is_restricted = Some(true);
                // The reference of a batch changes if it is that of another payee.
                page.items.retain_mut(|record| {
                    let reference = record.reference.clone();
                    viewer.restrict_record(record).is_ok() && record.reference == reference
                });
                Ok(())
            };
        },
        GetTransactionStatuses {
            output: |viewer, statuses| statuses.iter_mut().try_for_each(|status| restrict_status(viewer, status));
        },
        LookUpTransaction { output: |viewer, result| restrict_status(viewer, &mut result.status); },
        Submit {
            // Whoever has the signed bytes gets the outcome, also if the transaction has replaced their key.
            output: |viewer, results| {
                for result in results {
                    if let TransactionStatus::Executed(record) = &mut result.status {
                        viewer.hide_balances(record);
                    }
                }
                Ok(())
            };
        },
        SubmitAndWait { output: |viewer, results| Submit::restrict_output(results, viewer); },
        GetBlock {
            output: |viewer, block| {
                mask_block_hashes(viewer.backend, block);
                Ok(())
            };
        };
}

fn check_guardian(viewer: &Viewer<'_>, guardian: Option<WalletId>) -> RpcResult<()> {
    let is_guardian = guardian.is_some_and(|guardian| viewer.has_main_key(guardian));
    require_access(is_guardian, "a feed of postings", "the guardian that it selects or a participant")
}

fn restrict_status(viewer: &Viewer<'_>, status: &mut TransactionStatus) -> RpcResult<()> {
    if let TransactionStatus::Executed(record) = status { viewer.restrict_record(record) } else { Ok(()) }
}

/// Fails unless `client` may now follow `topic`.
pub(crate) fn check_topic(backend: &Backend, client: &ClientConnection, topic: &Topic) -> RpcResult<()> {
    let is_public = matches!(topic, Topic::Slots | Topic::Book { .. });
    backend.check_audience(
        client,
        "the topic",
        if is_public { Audience::Anyone } else { Audience::TokenHolders },
    )?;
    backend.apply_rule(client, |viewer| match topic {
        Topic::Slots | Topic::Book { .. } | Topic::Blocks | Topic::Trades { .. } => Ok(()),
        Topic::Accounts { accounts } => {
            accounts.iter().try_for_each(|account| viewer.check_account(*account))
        }
        Topic::Fills { wallet } | Topic::Orders { wallet } => viewer.check_wallet(*wallet),
        Topic::Postings(filter) => check_guardian(viewer, filter.guardian),
    })
}

/// Removes from an `update` of `topic` what `client` may not see, or fails if it may no longer follow the topic.
pub(crate) fn restrict_update(
    backend: &Backend,
    client: &ClientConnection,
    topic: &Topic,
    update: &mut Update,
) -> RpcResult<()> {
    match topic {
        // Each record is checked instead, so that the work follows the changes and not the number of accounts.
        Topic::Accounts { .. } => backend.check_audience(client, "the topic", Audience::TokenHolders)?,
        topic => check_topic(backend, client, topic)?,
    }
    if *update == Update::Slot {
        return Ok(());
    }
    backend.apply_rule(client, |viewer| {
        match update {
            Update::Transactions { transactions } => {
                for record in transactions {
                    if let Topic::Accounts { accounts } = topic {
                        viewer.check_event_accounts(record, accounts)?;
                    }
                    viewer.restrict_record(record)?;
                }
            }
            Update::Trades { trades } => trades.iter_mut().for_each(|trade| viewer.restrict_trade(trade)),
            Update::Block(block) => mask_block_hashes(viewer.backend, block),
            Update::Slot
            | Update::BookSnapshot(_)
            | Update::BookDelta { .. }
            | Update::OrdersSnapshot { .. }
            | Update::Orders { .. }
            | Update::Postings { .. } => {}
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_method_has_an_access_rule() {
        assert_eq!(Vec::from_iter(iter_method_names().filter(|name| find_audience(name).is_none())), [""; 0]);
    }
}
