//! Opens and funds the clients' wallets, and creates their two assets and their market.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use mesa_api::methods::{GetGenesis, GetNonces, GetStatus, GetWallet};
use mesa_api::{AccountInfo, Commitment, EventInfo, GenesisInfo, MarketInfo, TransactionStatus, WalletInfo};
use mesa_crypto::SigningKey;
use mesa_testnet::derive_wallet_key;
use mesa_types::{
    AssetId, Code, Envelope, Hash, Instruction, Leg, ShortList, Slot, TransactionBody, WalletId,
};
use rand::rngs::StdRng;

use super::sender::{RETRY_INTERVAL, Signer, wait_for_final_status};
use super::transport::Transport;
use crate::model::count_fee_units;

/// Small enough that many transfers fail or succeed depending on their order.
const INITIAL_BALANCE: u64 = 10_000;
/// An odd amount that no `f64` represents. 43 of them, for the most wallets, fit in the supply.
const LARGE_BALANCE: u64 = (1 << 58) + 1;
/// The wallets whose index is a multiple of this start with `LARGE_BALANCE` of each traded asset.
pub const LARGE_WALLET_STRIDE: usize = 3;
const FUNDED_TRANSACTION_COUNT: u64 = 200_000;

/// The clients' part of the state after the setup.
pub struct Setup {
    pub genesis: GenesisInfo,
    pub initial_height: u64,
    pub wallets: Vec<WalletInfo>,
    pub market: MarketInfo,
    /// As in [`crate::history::Header`].
    pub freezing_issuer: Option<WalletId>,
    pub signer: Signer,
}

impl Setup {
    /// Returns the wallet without a client, which is the sponsor and the guardian.
    pub fn get_idle_wallet(&self) -> &WalletInfo {
        self.wallets.last().expect("the setup opens at least 3 wallets")
    }

    /// Returns the fee per unit. It is not 0, so each paid transaction is in its fee account's history.
    pub fn get_fee(&self) -> u64 {
        self.genesis.min_fee.max(1)
    }
}

/// Sends the setup's transactions from one wallet, with the operator as cosigner.
struct Funder<'a> {
    transport: &'a Transport,
    rng: &'a mut StdRng,
    signer: Signer,
    operator: WalletId,
    envelope: Envelope,
    last_height: u64,
}

impl Funder<'_> {
    /// Applies `instructions` and returns their events in order.
    async fn apply_instructions(
        &mut self,
        instructions: impl IntoIterator<Item = Instruction>,
        commitment: Commitment,
    ) -> anyhow::Result<Vec<EventInfo>> {
        let mut outstanding = Vec::new();
        for instruction in instructions {
            let mut body =
                TransactionBody::new(self.envelope, ShortList::try_from_iter([self.operator])?, instruction);
            body.envelope.fee *= count_fee_units(&body);
            outstanding.push(self.signer.sign_transaction(self.transport, &body, None).await);
            self.envelope.nonce += 1;
        }
        let mut events = Vec::new();
        while !outstanding.is_empty() {
            let statuses = wait_for_final_status(self.transport, self.rng, &outstanding, commitment).await;
            for status in statuses.into_iter().map_while(|status| status) {
                let key = outstanding.remove(0).key;
                match status {
                    TransactionStatus::Executed(record) if record.receipt.code == Code::Applied => {
                        self.last_height = record.height;
                        events.extend(record.receipt.events);
                    }
                    TransactionStatus::Executed(record) => {
                        bail!(
                            "setup transaction {} has code {:?}, expected Applied",
                            key.id,
                            record.receipt.code
                        )
                    }
                    status => bail!(
                        "nonce {} of wallet {} is {status:?}, expected no other client to use this wallet",
                        key.nonce,
                        key.wallet
                    ),
                }
            }
        }
        Ok(events)
    }
}

/// Finds the last wallet of a benchmark genesis, which the built-in workloads never send from.
async fn find_last_benchmark_wallet(transport: &Transport, rng: &mut StdRng) -> anyhow::Result<WalletId> {
    let (mut lower_count, mut upper_count) = (0u32, 1 << 31);
    // Every state has the genesis wallets, so these reads need no quorum round.
    let options = transport.build_local_options();
    while lower_count < upper_count {
        let wallet = WalletId(lower_count.midpoint(upper_count));
        let exists =
            transport.repeat_read(rng, &GetNonces { wallets: vec![wallet] }, options).await != [None];
        let expected_key = derive_wallet_key(wallet).get_public_key();
        if exists && transport.repeat_read(rng, &GetWallet { wallet }, options).await.key == expected_key {
            lower_count = wallet.0 + 1;
        } else {
            upper_count = wallet.0;
        }
    }
    let index = lower_count.checked_sub(1);
    index.map(WalletId).context("the genesis has no benchmark wallet, so the operator's key file is required")
}

async fn create_funder<'a>(
    transport: &'a Transport,
    rng: &'a mut StdRng,
    genesis: &GenesisInfo,
    operator_key: Option<SigningKey>,
) -> anyhow::Result<Funder<'a>> {
    let operator = genesis.operator;
    let keys = match operator_key {
        Some(key) => vec![(operator, key)],
        None => [find_last_benchmark_wallet(transport, rng).await?, operator]
            .map(|wallet| (wallet, derive_wallet_key(wallet)))
            .into(),
    };
    let wallet = transport.read_with_retries(rng, &GetWallet { wallet: keys[0].0 }).await;
    let (actual, expected) = (keys[0].1.get_public_key(), wallet.key);
    ensure!(actual == expected, "the key of wallet {} is {actual}, expected {expected}", wallet.id);
    let envelope = Envelope {
        wallet: wallet.id,
        nonce: wallet.nonce,
        expiry: Slot(u64::MAX).into(),
        fee: genesis.min_fee,
        fee_account: wallet.find_account(AssetId::FEE).context("the funding wallet has no fee account")?.id,
    };
    let signer = Signer::new(genesis.chain_id, keys);
    Ok(Funder { transport, rng, signer, operator, envelope, last_height: 0 })
}

/// Appends the accounts that `events` open to their wallets, with the balance that the setup gives them.
fn append_accounts(wallets: &mut [WalletInfo], events: &[EventInfo], balance: u64) {
    for event in events {
        if let EventInfo::AccountOpened { account, wallet, asset } = *event {
            let owners = wallets.iter_mut().filter(|owner| owner.id == wallet);
            owners.for_each(|owner| {
                owner.accounts.push(AccountInfo {
                    id: account,
                    wallet,
                    asset,
                    balance,
                    held: 0,
                    is_frozen: false,
                    is_hidden: false,
                })
            });
        }
    }
}

/// Runs the setup. It retries without limit, so the caller sets a timeout.
pub async fn run_setup(
    transport: &Transport,
    rng: &mut StdRng,
    wallet_count: usize,
    operator_key: Option<SigningKey>,
) -> anyhow::Result<Setup> {
    let (genesis, rules_version) = loop {
        let (validator, timeout) = (transport.select_validator(rng), Duration::from_secs(5));
        if let Ok(genesis) = transport.call_method(validator, &GetGenesis {}, timeout).await
            && let Ok(status) = transport.call_method(validator, &GetStatus {}, timeout).await
            && status.value.confirmed_height > 0
        {
            break (genesis.value, status.value.rules_version);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    };
    transport.set_read_timeout(&genesis.genesis);
    let mut funder = create_funder(transport, rng, &genesis, operator_key).await?;
    let (issuer, fee_account) = (funder.envelope.wallet, funder.envelope.fee_account);
    let freezing_issuer = (rules_version >= 3).then_some(issuer);
    let keys: Vec<_> = (0..wallet_count).map(|_| SigningKey::generate()).collect();

    let openings = keys.iter().map(|key| Instruction::OpenWallet { key: key.get_public_key() });
    let tag = Hash::digest(&[&keys[0].get_public_key().0]).to_string().to_uppercase();
    let creations = ["CHECKB", "CHECKQ"].map(|prefix| {
        let mut symbol = [0; 16];
        symbol[..12].copy_from_slice(format!("{prefix}{}", &tag[..6]).as_bytes());
        match freezing_issuer {
            Some(issuer) => Instruction::CreateFreezableAsset { issuer, decimals: 0, symbol },
            None => Instruction::CreateAsset { issuer, decimals: 0, symbol },
        }
    });
    let events = funder.apply_instructions(openings.chain(creations), Commitment::Confirmed).await?;
    let (mut wallets, mut assets) = (Vec::new(), Vec::new());
    for event in &events {
        match (*event, keys.get(wallets.len())) {
            (EventInfo::WalletOpened { wallet: id }, Some(key)) => {
                let key = key.get_public_key();
                wallets.push(WalletInfo {
                    is_hidden: false,
                    id,
                    key,
                    trade_key: None,
                    is_trade_key_granted: false,
                    trade_nonce: mesa_types::FIRST_TRADE_NONCE,
                    nonce: 0,
                    accounts: Vec::new(),
                    policy: None,
                    requires_acceptance: false,
                    is_registrar: false,
                });
            }
            (EventInfo::AssetCreated { asset }, _) => assets.push(asset),
            _ => {}
        }
    }
    ensure!(wallets.len() == wallet_count, "setup opened {} wallets, expected {wallet_count}", wallets.len());
    let [base_asset, quote_asset] = assets[..] else { bail!("setup created {assets:?}, expected 2 assets") };
    append_accounts(&mut wallets, &events, FUNDED_TRANSACTION_COUNT * genesis.min_fee.max(1));

    let (tick_size, lot_size) = (2, 3);
    let mut instructions = vec![Instruction::CreateMarket { base_asset, quote_asset, tick_size, lot_size }];
    for wallet in &wallets {
        instructions
            .extend(assets.iter().map(|&asset| Instruction::OpenAccount { wallet: wallet.id, asset }));
    }
    let events = funder.apply_instructions(instructions, Commitment::Confirmed).await?;
    append_accounts(&mut wallets, &events, INITIAL_BALANCE);
    for wallet in wallets.iter_mut().step_by(LARGE_WALLET_STRIDE) {
        wallet.accounts[1..].iter_mut().for_each(|account| account.balance = LARGE_BALANCE);
    }
    let id = events.iter().find_map(|event| match event {
        EventInfo::MarketCreated { market } => Some(*market),
        _ => None,
    });
    let id = id.context("the receipt of create_market has no market_created event")?;

    let accounts: Vec<_> = wallets.iter().flat_map(|wallet| wallet.accounts.clone()).collect();
    let fundings = accounts.into_iter().map(|AccountInfo { id, asset, balance: amount, .. }| match asset {
        AssetId::FEE => Instruction::Transfer {
            leg: Leg { from: fee_account, to: id, amount },
            reference: Default::default(),
        },
        _ => Instruction::Mint { asset, account: id, amount },
    });
    funder.apply_instructions(fundings, Commitment::Finalized).await?;
    let keys = wallets.iter().map(|wallet| wallet.id).zip(keys).chain(funder.signer.keys).collect();
    Ok(Setup {
        initial_height: funder.last_height,
        signer: Signer::new(genesis.chain_id, keys),
        genesis,
        freezing_issuer,
        wallets,
        market: MarketInfo { id, base_asset, quote_asset, tick_size, lot_size, is_cancel_only: false },
    })
}
