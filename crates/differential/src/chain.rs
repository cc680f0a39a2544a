//! A test chain: its genesis, its keys, and the state at its tip.

use std::io::Write;
use std::sync::LazyLock;

use mesa_crypto::SigningKey;
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use mesa_types::capacity::{CapacityApproval, CapacityChange};
use mesa_types::payment_id::RECORDS_PER_PAGE;
use mesa_types::state::{Account, Asset, Global, Market, MarketTables, StateTables, Wallet};
use mesa_types::transaction::Authorization;
use mesa_types::{
    AccountId, AssetId, Block, BlockClock, BlockHeader, BlockId, BlockResult, ChainId, ChangeApproval,
    Envelope, ExecutedBlock, GenesisValidators, Hash, Instruction, LogPosition, Member, PayloadBuilder,
    PaymentId, PublicKey, ShortList, Signature, SigningDomain, Slot, TransactionBody, ValidatorChange,
    ValidatorId, ValidatorInfo, WalletId,
};

/// The id of every test chain.
pub const CHAIN_ID: ChainId = ChainId([7; 32]);
/// The genesis balance of every account.
pub const INITIAL_BALANCE: u64 = 1_000_000_000;
/// The time of the first block of rules version 7 in generated histories.
pub const START_TIME_MS: u64 = 1_800_000_000_000;
pub(crate) const KEY_COUNT: usize = 16;
const ASSET_COUNT: u32 = 3;

static KEYS: LazyLock<Vec<SigningKey>> =
    LazyLock::new(|| (0..KEY_COUNT as u8).map(|index| SigningKey::from_seed([index; 32])).collect());

/// Returns one of a few keys. At genesis, wallet `i` has key `i`.
pub fn get_key(index: usize) -> PublicKey {
    KEYS[index % KEY_COUNT].get_public_key()
}

/// Builds a validator that has key `key_index`, and neither a BLS key nor an address.
pub fn build_member(key_index: usize, stake: u64) -> Member {
    Member {
        info: ValidatorInfo { stake, key: get_key(key_index), bls: None },
        address: ShortList::default(),
    }
}

/// Returns the secret of `public_key`, or the first one if it is unknown.
fn find_signing_key(public_key: PublicKey) -> &'static SigningKey {
    KEYS.iter().find(|key| key.get_public_key() == public_key).unwrap_or(&KEYS[0])
}

/// Builds the `approve_change` of `validator`, signed with `key`.
pub fn build_approval(change: ValidatorChange, validator: u16, key: PublicKey) -> Instruction {
    let signature =
        find_signing_key(key).sign_digest(SigningDomain::Change, &change.compute_digest(&CHAIN_ID));
    Instruction::ApproveChange(Box::new(ChangeApproval {
        change,
        validator: ValidatorId(validator),
        signature,
    }))
}

/// Builds the `approve_capacity` of `validator`, signed with `key`.
pub fn build_capacity_approval(change: CapacityChange, validator: u16, key: PublicKey) -> Instruction {
    let signature =
        find_signing_key(key).sign_digest(SigningDomain::Change, &change.compute_digest(&CHAIN_ID));
    Instruction::ApproveCapacity(Box::new(CapacityApproval {
        change,
        validator: ValidatorId(validator),
        signature,
    }))
}

/// Builds a payment id that starts with `number`, and is otherwise zero.
pub fn build_payment_id(number: u64) -> PaymentId {
    let mut id = PaymentId::ZERO;
    id.0[..8].copy_from_slice(&number.to_le_bytes());
    id
}

/// Returns the position at `index` of the log of `wallet`, if that is retained or is the log's end.
pub fn find_position(tables: &StateTables, wallet: WalletId, index: u64) -> Option<LogPosition> {
    let log = tables.payment_logs.iter().find(|log| log.wallet == wallet)?;
    if index >= log.length {
        return (index == log.length).then(|| log.get_end());
    }
    let pages = tables.payment_pages.iter().zip(tables.payment_records.chunks(RECORDS_PER_PAGE as usize));
    pages.filter(|(page, _)| page.wallet == wallet).find_map(|(page, records)| {
        let start = page.get_start()?;
        let offset = index.checked_sub(start.index).filter(|offset| *offset < RECORDS_PER_PAGE.into())?;
        let chain_value = records[..offset as usize]
            .iter()
            .fold(start.chain_value, |value, record| value.compute_next(record));
        Some(LogPosition { index, chain_value })
    })
}

/// Returns the genesis account of `wallet` in `asset`.
pub fn get_account(wallet: u32, asset: u32) -> AccountId {
    AccountId(wallet * ASSET_COUNT + asset)
}

/// How transactions are signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signing {
    /// Ed25519, verified by both verifiers.
    Real,
    /// No cryptography: a signature counts as valid if its last byte is 0.
    Simulated,
}

impl Signing {
    /// Encodes `body` with a signature by `get_signer_key(wallet)` for each signer.
    pub fn sign_transaction(
        self,
        body: &TransactionBody,
        mut get_signer_key: impl FnMut(WalletId) -> PublicKey,
    ) -> Vec<u8> {
        if self == Self::Simulated {
            let mut bytes = body.encode();
            for public_key in body.iter_signers().map(get_signer_key) {
                bytes.extend(bytemuck::bytes_of(&Authorization { public_key, signature: Signature::ZERO }));
            }
            return bytes;
        }
        let (_, bytes) = body.encode_signed(&CHAIN_ID, |wallet, id| {
            find_signing_key(get_signer_key(wallet)).authorize_transaction(id)
        });
        bytes
    }
}

/// The state after one block. Clone it to fork.
#[derive(Clone)]
pub struct Chain {
    /// Four validators with stakes 1 to 4 and the first four keys.
    pub genesis: GenesisValidators,
    /// The state, kept current from the primary's deltas.
    pub tables: StateTables,
    /// The tip's result.
    pub result: BlockResult,
    /// The tip's slot.
    pub slot: Slot,
    /// The tip's height.
    pub height: u64,
    /// The timestamp of the blocks that [`Self::build_block`] builds.
    pub time_ms: u64,
    /// The rules version of the blocks that [`Self::build_block`] builds.
    pub rules_version: u8,
}

impl Chain {
    /// Builds a genesis in which each wallet has an account in each of three assets. Wallet 0 is the operator
    /// and every issuer. Market 0 trades asset 1 for 0 with sizes of 1; market 1 trades asset 2 for 1 with
    /// tick size 2 and lot size 10. `configure` may then change the tables.
    pub fn new(wallet_count: u32, configure: impl FnOnce(&mut StateTables)) -> Self {
        let wallets = (0..wallet_count).map(|id| Wallet {
            key: get_key(id as usize),
            last_account: get_account(id, ASSET_COUNT - 1),
            ..Wallet::default()
        });
        let accounts = (0..wallet_count * ASSET_COUNT).map(|id| {
            let previous = if id % ASSET_COUNT == 0 { AccountId::NONE } else { AccountId(id - 1) };
            Account::new(WalletId(id / ASSET_COUNT), AssetId(id % ASSET_COUNT), INITIAL_BALANCE, previous)
        });
        let assets = (0..ASSET_COUNT as u8).map(|id| {
            let symbol = u128::from(b'A' + id).to_le_bytes();
            Asset { supply: INITIAL_BALANCE * u64::from(wallet_count), symbol, ..Asset::default() }
        });
        let markets = [(1, 0, 1, 1), (2, 1, 2, 10)].map(|(base, quote, tick_size, lot_size)| MarketTables {
            market: Market {
                base_asset: AssetId(base),
                quote_asset: AssetId(quote),
                tick_size,
                lot_size,
                ..Market::default()
            },
            ..MarketTables::default()
        });
        let mut tables = StateTables {
            global: Global {
                operator: WalletId(0),
                treasury: AccountId(0),
                min_fee: 2,
                block_cost_limit: u64::MAX,
            },
            wallets: wallets.collect(),
            accounts: accounts.collect(),
            assets: assets.collect(),
            markets: markets.into(),
            ..StateTables::default()
        };
        configure(&mut tables);
        let result = BlockResult {
            parent_result_hash: Hash::ZERO,
            block_id: BlockId(CHAIN_ID.0),
            state_hash: mesa_ledger::compute_state_hash(&tables),
            receipts_hash: Hash::ZERO,
        };
        let mut genesis =
            GenesisValidators { epoch_length_windows: 8, ..GenesisValidators::without_validators(CHAIN_ID) };
        genesis.set.members.extend((0..4).map(|index| build_member(index, index as u64 + 1)));
        Self {
            genesis,
            tables,
            result,
            slot: Slot::GENESIS,
            height: 0,
            time_ms: 0,
            rules_version: MAX_SUPPORTED_RULES_VERSION,
        }
    }

    /// Returns the tip's slot, with [`Self::time_ms`].
    pub fn get_clock(&self) -> BlockClock {
        BlockClock { slot: self.slot, time_ms: self.time_ms }
    }

    /// Loads the state into the primary's tables.
    pub fn load_state(&self) -> mesa_ledger::State {
        mesa_ledger::State::new(&self.tables, self.genesis.clone()).expect("the primary accepts the state")
    }

    /// Encodes the fields of `genesis.json` that execution depends on.
    pub fn encode_genesis(&self) -> Vec<u8> {
        let validators = Vec::from_iter(self.genesis.set.members.iter().map(|member| &member.info));
        let scheme = if self.genesis.requires_bls_keys { "bls" } else { "ed25519" };
        let genesis = serde_json::json!({
            "scheme": scheme, "epoch_length_windows": self.genesis.epoch_length_windows, "validators": validators,
        });
        genesis.to_string().into_bytes()
    }

    /// Encodes the state as a snapshot (specification, section 7).
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let (tables, result) = (&self.tables, &self.result);
        let mut bytes = [
            &b"MESASNAP"[..],
            &tables.select_snapshot_version().to_le_bytes(),
            &CHAIN_ID.0,
            &self.slot.0.to_le_bytes(),
            &self.height.to_le_bytes(),
            &result.block_id.0,
            &result.parent_result_hash.0,
            &result.state_hash.0,
            &result.receipts_hash.0,
        ]
        .concat();
        tables.write_snapshot_body(|part| bytes.write_all(part)).expect("writing to a Vec cannot fail");
        bytes
    }

    /// Builds a body for a genesis wallet that pays the required fee and declares what `instruction` requires.
    pub fn build_body(&self, wallet: u32, nonce: u64, instruction: Instruction) -> TransactionBody {
        let envelope = Envelope {
            wallet: WalletId(wallet),
            nonce,
            expiry: Slot(u64::MAX).into(),
            fee: self.tables.global.min_fee,
            fee_account: get_account(wallet, 0),
        };
        let mut body = TransactionBody::new(envelope, ShortList::default(), instruction);
        body.envelope.fee = body.compute_required_fee(self.rules_version, envelope.fee);
        body
    }

    /// Signs each (sender, instruction) with the sender's key and consecutive nonces.
    pub fn sign_all(
        &self,
        signing: Signing,
        instructions: impl IntoIterator<Item = (u32, Instruction)>,
    ) -> Vec<Vec<u8>> {
        let mut nonces = std::collections::HashMap::new();
        let sign = |(wallet, instruction): (u32, Instruction)| {
            let record = &self.tables.wallets[wallet as usize];
            let nonce = *nonces.entry(wallet).and_modify(|nonce| *nonce += 1).or_insert(record.nonce);
            signing.sign_transaction(&self.build_body(wallet, nonce, instruction), |_| record.key)
        };
        instructions.into_iter().map(sign).collect()
    }

    /// Builds a child of the tip in the next slot.
    pub fn build_block(&self, entries: &[Vec<u8>]) -> Block {
        let mut payload = PayloadBuilder::default();
        entries.iter().for_each(|entry| payload.push(entry));
        let payload = payload.finish();
        let header = BlockHeader {
            rules_version: self.rules_version,
            slot: Slot(self.slot.0 + 1),
            height: self.height + 1,
            parent_id: self.result.block_id,
            confirmed_id: self.result.block_id,
            timestamp_ms: self.time_ms,
            payload_hash: Hash::digest(&[&payload]),
        };
        Block::new(&CHAIN_ID, header, payload).expect("the entries fit in one block")
    }

    /// Makes `executed`, a child of the tip, the new tip.
    pub fn advance_chain(&mut self, executed: &ExecutedBlock) {
        self.tables.apply_delta(&executed.delta);
        (self.result, self.slot, self.height) =
            (executed.result, executed.block.get_header().slot, self.height + 1);
    }
}

/// Raises every balance so that each asset's supply is close to 2^64. [`crate::Generator`] then draws amounts to match.
pub fn maximize_balances(tables: &mut StateTables) {
    let balance = u64::MAX / (tables.wallets.len() as u64 + 1);
    tables.accounts.iter_mut().for_each(|account| account.balance = balance);
    tables.assets.iter_mut().for_each(|asset| asset.supply = balance * tables.wallets.len() as u64);
}

/// Gives the issuer of every asset but the first the power to freeze.
pub fn make_assets_freezable(tables: &mut StateTables) {
    tables.assets[1..].iter_mut().for_each(|asset| asset.is_freezable = 1);
}

/// The number of wallets in the genesis of the specification's vectors.
pub const VECTOR_WALLET_COUNT: u32 = 4;

/// Builds that genesis for `rules_version`, with a cost limit that a block of three entries can reach.
pub fn build_vector_genesis(rules_version: u8) -> Chain {
    let chain = Chain::new(VECTOR_WALLET_COUNT, |tables| {
        tables.global.block_cost_limit = if rules_version >= 7 { 8_000 } else { 2_500 };
        if rules_version >= 3 {
            make_assets_freezable(tables);
        }
    });
    Chain { rules_version, time_ms: if rules_version >= 7 { START_TIME_MS } else { 0 }, ..chain }
}
