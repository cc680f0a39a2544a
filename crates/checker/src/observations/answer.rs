//! Decodes the parameters and the value of a successful call.

use anyhow::{Context, bail};
use mesa_api::encoding::Base64;
use mesa_api::methods::{
    FindHeight, FindTransactions, GetAccountProof, GetAssets, GetBalance, GetBalances, GetBalancesAtHeight,
    GetBlock, GetBook, GetFills, GetHistory, GetHold, GetHolds, GetMarkets, GetNonces, GetOrders,
    GetRawBlocks, GetReceiptProof, GetSetProofs, GetSlot, GetStatus, GetTransaction, GetTransactionByNonce,
    GetTransactionStatuses, GetValidators, GetWallet, LookUpTransaction, Submit, SubmitAndWait,
};
use mesa_api::{Method, SubmitResult, TransactionKey};
use mesa_types::{ChainId, Transaction, TransactionId};
use serde::Deserialize;
use serde_json::Value;

macro_rules! define_answers {
    ($($method:ident),*) => {
        /// A method's parameters with its output.
        pub enum Answer {
            /// For `submit` and `submitAndWait`: the ids of the submitted transactions, and the results.
            Submission(Vec<TransactionId>, Vec<SubmitResult>),
            /// For `lookUpTransaction`, with either form of its parameters.
            Lookup(TransactionKey, SubmitResult),
            $(#[allow(dead_code, reason = "some methods have no parameter")] $method($method, Box<<$method as Method>::Output>),)*
        }

        /// Decodes a call. `params` holds no field of `ReadOptions`.
        pub fn decode_answer(chain_id: &ChainId, method: &str, params: &Value, value: &Value) -> anyhow::Result<Answer> {
            Ok(match method {
                Submit::NAME | SubmitAndWait::NAME => {
                    let transactions = Vec::deserialize(&params["transactions"])?;
                    Answer::Submission(compute_ids(chain_id, &transactions)?, Deserialize::deserialize(value)?)
                }
                LookUpTransaction::NAME => {
                    Answer::Lookup(decode_lookup_key(chain_id, params)?, Deserialize::deserialize(value)?)
                }
                $($method::NAME => Answer::$method(Deserialize::deserialize(params)?, Deserialize::deserialize(value)?),)*
                _ => bail!("method {method} is unknown"),
            })
        }
    };
}

define_answers!(
    FindHeight,
    FindTransactions,
    GetAccountProof,
    GetAssets,
    GetBalance,
    GetBalances,
    GetBalancesAtHeight,
    GetBlock,
    GetBook,
    GetFills,
    GetHistory,
    GetHold,
    GetHolds,
    GetMarkets,
    GetNonces,
    GetOrders,
    GetRawBlocks,
    GetReceiptProof,
    GetSetProofs,
    GetSlot,
    GetStatus,
    GetTransaction,
    GetTransactionByNonce,
    GetTransactionStatuses,
    GetValidators,
    GetWallet
);

fn decode_lookup_key(chain_id: &ChainId, params: &Value) -> anyhow::Result<TransactionKey> {
    let LookUpTransaction { key, transaction } = Deserialize::deserialize(params)?;
    let Some(bytes) = transaction else { return key.context("the call has neither key nor transaction") };
    let transaction = Transaction::decode(&bytes.0)?;
    Ok(TransactionKey::new(transaction.compute_id(chain_id), transaction.get_summary()))
}

pub fn compute_ids(chain_id: &ChainId, transactions: &[Base64]) -> anyhow::Result<Vec<TransactionId>> {
    transactions.iter().map(|bytes| Ok(Transaction::decode(&bytes.0)?.compute_id(chain_id))).collect()
}
