//! Operations: the lines of a trace, and their translation into instructions.
#![allow(missing_docs, reason = "docs/benchmarking.md defines each variant and field under the same name")]

use std::sync::LazyLock;

use anyhow::{Context, ensure};
use mesa_testnet::{StateLayout, derive_wallet_key};
use mesa_types::batch::Payment;
use mesa_types::transaction::MAX_SIGNERS;
use mesa_types::{
    AssetId, Funding, Instruction, Leg, MarketId, PublicKey, Quote, Reference, SelfTrade, ShortList, Side,
    Slot, TimeInForce, WalletId,
};
use serde::{Deserialize, Serialize};

/// The wallets that sign besides the sender.
pub type Cosigners = ShortList<WalletId, { MAX_SIGNERS - 1 }>;

/// A workload, in order of `time_us`.
pub type Operations = Box<dyn Iterator<Item = Operation> + Send>;

/// The key of every wallet that a workload opens.
static NEW_WALLET_KEY: LazyLock<PublicKey> =
    LazyLock::new(|| derive_wallet_key(WalletId(0)).get_public_key());

/// One transaction of a workload, in terms of wallets instead of accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub time_us: u64,
    pub wallet: WalletId,
    #[serde(flatten)]
    pub action: Action,
    /// Whether the sender takes no part in the workload's stress pattern.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unaffected: bool,
    /// Whether it is sent again once it is confirmed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retry: bool,
    /// Whether a transfer has a payment id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_payment_id: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Action {
    Transfer {
        to: WalletId,
        asset: AssetId,
        amount: u64,
    },
    Settle {
        legs: Vec<SettlementLeg>,
    },
    TransferBatch {
        asset: AssetId,
        payments: Vec<BatchPayment>,
    },
    OpenWallet,
    OpenAccount {
        owner: WalletId,
        asset: AssetId,
    },
    PlaceHold {
        to: WalletId,
        asset: AssetId,
        amount: u64,
        lifetime_slots: u32,
    },
    PlaceOrder {
        market: MarketId,
        client_order_id: u64,
        side: Side,
        price: u64,
        quantity: u64,
        time_in_force: TimeInForce,
    },
    CancelOrder {
        market: MarketId,
        client_order_id: u64,
    },
    ReplaceQuotes {
        market: MarketId,
        orders: Vec<OrderTerms>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettlementLeg {
    pub from: WalletId,
    pub to: WalletId,
    pub asset: AssetId,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPayment {
    pub to: WalletId,
    pub amount: u64,
    pub reference: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderTerms {
    pub client_order_id: u64,
    pub side: Side,
    pub price: u64,
    pub quantity: u64,
}

/// The groups whose latencies are reported separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Payment,
    Market,
}

impl Operation {
    /// Builds an operation without any flag.
    pub fn new(time_us: u64, wallet: WalletId, action: Action) -> Self {
        Self { time_us, wallet, action, unaffected: false, retry: false, has_payment_id: false }
    }

    pub fn get_class(&self) -> Class {
        match self.action {
            Action::PlaceOrder { .. } | Action::CancelOrder { .. } | Action::ReplaceQuotes { .. } => {
                Class::Market
            }
            _ => Class::Payment,
        }
    }

    /// Estimates the memory that the signed transaction takes in a schedule.
    pub(crate) fn estimate_signed_bytes(&self) -> usize {
        320 + match &self.action {
            Action::Settle { legs } => 100 * legs.len(),
            Action::TransferBatch { payments, .. } => 30 * payments.len(),
            Action::ReplaceQuotes { orders, .. } => 25 * orders.len(),
            _ => 56 * usize::from(self.has_payment_id),
        }
    }

    /// Resolves wallets to accounts. Fails if the operation names something that `layout` lacks, or
    /// exceeds a limit of the transaction format. A hold's lifetime starts at `slot`.
    pub fn build_instruction(
        &self,
        layout: &StateLayout,
        slot: Slot,
    ) -> anyhow::Result<(Instruction, Cosigners)> {
        let check_wallet = |wallet: WalletId| {
            let count = layout.wallet_count;
            ensure!(wallet.0 < count, "wallet is {wallet}, expected less than wallet_count {count}");
            Ok(())
        };
        let check_market = |market: MarketId| {
            let count = layout.market_count;
            ensure!(market.0 < count, "market is {market}, expected less than market_count {count}");
            Ok(market)
        };
        let find_account = |wallet, asset| {
            check_wallet(wallet)?;
            let account = layout.find_account(wallet, asset);
            account.with_context(|| format!("wallet {wallet} has no account in asset {asset}"))
        };
        let build_leg = |&SettlementLeg { from, to, asset, amount }: &SettlementLeg| {
            anyhow::Ok(Leg { from: find_account(from, asset)?, to: find_account(to, asset)?, amount })
        };
        let wallet = self.wallet;
        check_wallet(wallet)?;
        let is_transfer = matches!(self.action, Action::Transfer { .. });
        ensure!(
            is_transfer || !self.has_payment_id,
            "has_payment_id is true, expected it only in a transfer"
        );
        let mut cosigners = Vec::new();
        let instruction = match self.action {
            Action::Transfer { to, asset, amount } => Instruction::Transfer {
                leg: build_leg(&SettlementLeg { from: wallet, to, asset, amount })?,
                reference: Reference::default(),
            },
            Action::Settle { ref legs } => {
                let resolved_legs = legs.iter().map(build_leg).collect::<anyhow::Result<Vec<_>>>()?;
                cosigners.extend(legs.iter().map(|leg| leg.from).filter(|payer| *payer != wallet));
                cosigners.sort_unstable();
                cosigners.dedup();
                let legs = ShortList::try_from_iter(resolved_legs).context("legs")?;
                Instruction::Settle { legs, reference: Reference::default() }
            }
            Action::TransferBatch { asset, ref payments } => {
                let payments = payments.iter().map(|&BatchPayment { to, amount, reference }| {
                    let reference = Reference::try_from_iter(format!("{reference:016x}").bytes())?;
                    Ok(Payment { to: find_account(to, asset)?, amount, reference })
                });
                let payments = ShortList::try_from_iter(payments.collect::<anyhow::Result<Vec<_>>>()?)
                    .context("payments")?;
                Instruction::TransferBatch { from: find_account(wallet, asset)?, payments }
            }
            Action::OpenWallet => Instruction::OpenWallet { key: *NEW_WALLET_KEY },
            Action::OpenAccount { owner, asset } => {
                check_wallet(owner)?;
                Instruction::OpenAccount { wallet: owner, asset }
            }
            Action::PlaceHold { to, asset, amount, lifetime_slots } => Instruction::PlaceHold {
                leg: build_leg(&SettlementLeg { from: wallet, to, asset, amount })?,
                expiry_slot: Slot(slot.0 + u64::from(lifetime_slots)),
                reference: Reference::default(),
            },
            Action::PlaceOrder { market, client_order_id, side, price, quantity, time_in_force } => {
                let market = check_market(market)?;
                let funding = if layout.is_market_maker(wallet) {
                    Funding::Seat
                } else {
                    ensure!(
                        time_in_force == TimeInForce::Ioc,
                        "time_in_force is {}, expected \"ioc\" because wallet {wallet} is not a market maker",
                        serde_json::json!(time_in_force)
                    );
                    Funding::Accounts {
                        base_account: find_account(wallet, AssetId(market.0 + 1))?,
                        quote_account: layout.get_fee_account(wallet),
                    }
                };
                let quote = Quote { client_order_id, side, price, quantity };
                Instruction::PlaceOrder {
                    market,
                    quote,
                    time_in_force,
                    self_trade: SelfTrade::default(),
                    funding,
                }
            }
            Action::CancelOrder { market, client_order_id } => {
                Instruction::CancelOrder { market: check_market(market)?, client_order_id }
            }
            Action::ReplaceQuotes { market, ref orders } => {
                let quotes = orders.iter().map(|&OrderTerms { client_order_id, side, price, quantity }| {
                    Quote { client_order_id, side, price, quantity }
                });
                let quotes = ShortList::try_from_iter(quotes).context("orders")?;
                Instruction::ReplaceQuotes { market: check_market(market)?, quotes }
            }
        };
        Ok((instruction, ShortList::try_from_iter(cosigners).context("debited wallets besides the sender")?))
    }
}
