//! Random transactions that are mostly valid for a given state, with each field wrong at a set rate.

mod batches;
mod controls;
mod markets;
mod payment_ids;
mod trade_keys;
mod version_7;

use std::collections::HashMap;

use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::limits::MAX_HOLD_LIFETIME_SLOTS;
use mesa_types::state::{Hold, StateTables, TradeSequence, Wallet};
use mesa_types::temporary_sequence::SequenceName;
use mesa_types::transaction::ClientFields;
use mesa_types::{
    AccountId, AssetId, Envelope, GenesisValidators, Instruction, Leg, PublicKey, Reference, Resource,
    ShortList, Slot, TransactionBody, WalletId,
};
use rand::RngCore;

use crate::chain::{Chain, KEY_COUNT, Signing, get_key};

/// It is odd, so that scaled amounts above 2^53 are not exact in a floating-point number.
const LARGE_AMOUNT_SCALE: u64 = (1 << 43) - 1;

/// The shape of generated blocks.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// The number of genesis wallets. Few wallets give many conflicts.
    pub wallet_count: u32,
    /// The maximum number of entries in a block.
    pub max_entry_count: usize,
    /// The probability, in 256ths, that any one field is drawn without regard to validity.
    pub error_rate: u8,
    /// The genesis `block_cost_limit`.
    pub block_cost_limit: u64,
    /// How transactions are signed.
    pub signing: Signing,
}

/// Generates the entries of one block.
pub struct Generator<'a, R> {
    random: &'a mut R,
    profile: Profile,
    tables: &'a StateTables,
    genesis: &'a GenesisValidators,
    slot: u64,
    time_ms: u64,
    rules_version: u8,
    /// The factor of every drawn amount and quantity.
    amount_scale: u64,
    /// The wallets that earlier entries of the block are expected to have changed.
    wallets: HashMap<WalletId, Wallet>,
    /// Every trade sequence, as the earlier entries are expected to have left it.
    trade_sequences: HashMap<WalletId, TradeSequence>,
    /// The next nonce of every temporary sequence, likewise.
    temporary_nonces: HashMap<(WalletId, SequenceName), u64>,
    /// The numbers of the payment ids that the drawn instruction was built for.
    id_numbers: Vec<u64>,
    sender: WalletId,
    cosigners: Vec<WalletId>,
}

impl<'a, R: RngCore> Generator<'a, R> {
    /// Starts a child of `chain`'s tip.
    pub fn new(random: &'a mut R, profile: Profile, chain: &'a Chain) -> Self {
        let (tables, slot) = (&chain.tables, chain.slot.0 + 1);
        Self {
            random,
            profile,
            tables,
            genesis: &chain.genesis,
            slot,
            rules_version: chain.rules_version,
            amount_scale: if tables.assets.iter().take(3).all(|asset| asset.supply > 1 << 63) {
                LARGE_AMOUNT_SCALE
            } else {
                1
            },
            wallets: HashMap::new(),
            trade_sequences: tables
                .trade_sequences
                .iter()
                .map(|sequence| (sequence.wallet, *sequence))
                .collect(),
            time_ms: chain.time_ms,
            temporary_nonces: (tables.temporary_sequences.iter())
                .map(|sequence| ((sequence.wallet, sequence.name), sequence.get_nonce()))
                .collect(),
            id_numbers: Vec::new(),
            sender: WalletId(0),
            cosigners: Vec::new(),
        }
    }

    /// Generates `entry_count` entries.
    pub fn generate_entries(mut self, entry_count: usize) -> Vec<Vec<u8>> {
        // From version 2 an invalid signature rejects the rest of a block, so few blocks have one before their end.
        let is_unrestricted = self.rules_version == FIRST_RULES_VERSION || self.draw_below(16) == 0;
        (0..entry_count)
            .map(|index| self.generate_entry(is_unrestricted || index + 3 >= entry_count))
            .collect()
    }

    fn draw_below(&mut self, bound: usize) -> usize {
        self.random.next_u32() as usize % bound.max(1)
    }

    fn draw_error(&mut self) -> bool {
        self.draw_below(256) >= 256 - usize::from(self.profile.error_rate)
    }

    /// Whether to use a feature of rules version 3: once in `period` draws, and rarely where it is malformed.
    fn draw_version_3(&mut self, period: usize) -> bool {
        self.draw_below(period) == 0 && (self.rules_version >= 3 || self.draw_error())
    }

    /// Like [`Self::draw_version_3`].
    fn draw_version_5(&mut self, period: usize) -> bool {
        self.draw_below(period) == 0 && (self.rules_version >= 5 || self.draw_error())
    }

    /// Like [`Self::draw_version_3`], but never before version 6, whose vectors depend on the sequence of draws.
    fn draw_version_7(&mut self, period: usize) -> bool {
        self.rules_version >= 6
            && self.draw_below(period) == 0
            && (self.rules_version >= 7 || self.draw_error())
    }

    fn draw_item<T: Copy, const N: usize>(&mut self, items: [T; N]) -> T {
        items[self.draw_below(N)]
    }

    /// Returns `valid`, or at the error rate a value at or near a boundary.
    fn perturb_value(&mut self, valid: u64) -> u64 {
        if !self.draw_error() {
            return valid;
        }
        let arbitrary = self.random.next_u64() >> self.draw_below(64);
        self.draw_item([
            0,
            1,
            valid.wrapping_add(1),
            valid.wrapping_sub(1),
            u64::MAX,
            1 << 63,
            arbitrary,
            arbitrary,
        ])
    }

    /// Returns `valid`, or at the error rate any index up to slightly past `length`.
    fn perturb_id(&mut self, valid: u32, length: usize) -> u32 {
        if !self.draw_error() {
            return valid;
        }
        let arbitrary = self.draw_below(length + 2) as u32;
        self.draw_item([arbitrary, arbitrary, length as u32, u32::MAX])
    }

    fn draw_amount(&mut self, bound: usize) -> u64 {
        let amount = (1 + self.draw_below(bound) as u64) * self.amount_scale;
        self.perturb_value(amount)
    }

    fn draw_size(&mut self) -> u64 {
        let size = self.draw_item([1, 2, 3]);
        self.perturb_value(size)
    }

    fn draw_slot(&mut self) -> Slot {
        let slot = self.slot + self.draw_below(6) as u64;
        Slot(self.perturb_value(slot))
    }

    /// Draws mostly from the genesis wallets, so that the conflict rate stays as configured.
    fn draw_wallet(&mut self) -> WalletId {
        let bound = self.draw_item([
            4,
            self.profile.wallet_count as usize,
            self.profile.wallet_count as usize,
            usize::MAX,
        ]);
        WalletId(self.draw_below(bound.min(self.tables.wallets.len())) as u32)
    }

    fn draw_asset(&mut self) -> AssetId {
        let bound = self.draw_item([3, 3, 3, self.tables.assets.len()]);
        let id = self.draw_below(bound) as u32;
        AssetId(self.perturb_id(id, self.tables.assets.len()))
    }

    fn draw_key(&mut self) -> PublicKey {
        let mut identity = PublicKey::ZERO;
        identity.0[0] = 1;
        if self.draw_error() {
            self.draw_item([PublicKey::ZERO, identity])
        } else {
            get_key(self.draw_below(KEY_COUNT))
        }
    }

    fn get_wallet(&self, id: WalletId) -> Wallet {
        self.wallets.get(&id).or(self.tables.wallets.get(id.to_index())).copied().unwrap_or_default()
    }

    fn find_account(&mut self, wallet: WalletId, asset: AssetId) -> AccountId {
        let mut id = self.get_wallet(wallet).last_account;
        while let Some(account) =
            self.tables.accounts.get(id.to_index()).filter(|account| account.asset != asset)
        {
            id = account.previous_account;
        }
        AccountId(self.perturb_id(id.0, self.tables.accounts.len()))
    }

    fn add_signer(&mut self, wallet: WalletId) {
        if wallet != self.sender && self.cosigners.len() < 31 && !self.draw_error() {
            self.cosigners.push(wallet);
        }
    }

    fn draw_leg(&mut self, payer: WalletId) -> Leg {
        let (asset, payee) = (self.draw_asset(), self.draw_wallet());
        let (from, to) = (self.find_account(payer, asset), self.find_account(payee, asset));
        let available =
            self.tables.accounts.get(from.to_index()).map_or(0, |account| account.get_available());
        let amount = if self.draw_below(200) == 0 { available } else { self.draw_amount(10_000) };
        self.add_signer(payer);
        Leg { from, to, amount }
    }

    fn draw_reference(&mut self) -> Reference {
        let length =
            if self.draw_version_3(8) { self.draw_item([36, 64]) } else { self.draw_item([0, 0, 8, 35]) };
        Reference::try_from_iter(0..length).expect("at most 64 bytes")
    }

    /// Returns a live hold if there is one, after its two accounts, and adds its payee as a signer.
    fn draw_hold(&mut self) -> (AccountId, AccountId, Hold) {
        let index = self.draw_below(self.tables.holds.len());
        let mut hold =
            self.tables.holds[index..].iter().find(|hold| hold.amount != 0).copied().unwrap_or_default();
        self.add_signer(self.tables.accounts[hold.get_to().to_index()].wallet);
        hold.hold_id = self.perturb_value(hold.hold_id);
        (hold.get_from(), hold.get_to(), hold)
    }

    fn draw_registry_instruction(&mut self) -> Instruction {
        let wallet = self.draw_wallet();
        let wallet = WalletId(self.perturb_id(wallet.0, self.tables.wallets.len()));
        if !self.draw_version_7(2) {
            self.add_signer(self.tables.global.operator);
        }
        match self.draw_below(12) {
            0..3 => Instruction::OpenWallet { key: self.draw_key() },
            3..10 => Instruction::OpenAccount { wallet, asset: self.draw_asset() },
            10 => {
                let symbol =
                    u128::from(self.perturb_value(u64::from_le_bytes(*b"AZ09\0\0\0\0"))).to_le_bytes();
                let decimals = self.perturb_value(18) as u8;
                match self.draw_version_3(2) {
                    true => Instruction::CreateFreezableAsset { issuer: wallet, decimals, symbol },
                    false => Instruction::CreateAsset { issuer: wallet, decimals, symbol },
                }
            }
            _ => Instruction::CreateMarket {
                base_asset: self.draw_asset(),
                quote_asset: self.draw_asset(),
                tick_size: self.draw_size(),
                lot_size: self.draw_size(),
            },
        }
    }

    fn draw_instruction(&mut self) -> Instruction {
        if self.draw_version_7(3) {
            return self.draw_version_7_instruction();
        }
        if self.draw_version_3(12) {
            return self.draw_control_instruction();
        }
        if self.draw_version_5(16) {
            return self.draw_version_5_instruction();
        }
        if self.draw_version_5(8) {
            return self.draw_payer_instruction();
        }
        match self.draw_below(100) {
            0..28 => {
                Instruction::Transfer { leg: self.draw_leg(self.sender), reference: self.draw_reference() }
            }
            28..35 => {
                let count = if self.draw_below(30) == 0 { 64 } else { self.draw_below(5) };
                let payers = [self.sender, self.draw_wallet(), self.draw_wallet()];
                let legs = ShortList::try_from_iter((0..count).map(|index| self.draw_leg(payers[index % 3])));
                Instruction::Settle { legs: legs.expect("at most 64 legs"), reference: self.draw_reference() }
            }
            selector @ 35..39 => {
                let (asset, amount) = (self.draw_asset(), self.draw_amount(100_000));
                let account = self.find_account(self.sender, asset);
                self.add_signer(
                    self.tables.assets.get(asset.to_index()).map_or(self.sender, |asset| asset.issuer),
                );
                if selector < 37 {
                    Instruction::Mint { asset, account, amount }
                } else {
                    Instruction::Burn { asset, account, amount }
                }
            }
            39..84 => self.draw_market_instruction(),
            84..89 => {
                let payer = if self.draw_error() { self.draw_wallet() } else { self.sender };
                let (leg, expiry_slot) = (self.draw_leg(payer), self.draw_slot());
                let latest_slot = self.slot + MAX_HOLD_LIFETIME_SLOTS;
                let latest_slot = self.draw_item([self.slot + 50, latest_slot, latest_slot + 1, u64::MAX]);
                Instruction::PlaceHold {
                    leg,
                    expiry_slot: expiry_slot.min(Slot(latest_slot)),
                    reference: self.draw_reference(),
                }
            }
            89..92 => {
                let (from, to, Hold { hold_id, amount, .. }) = self.draw_hold();
                let amount = self.draw_item([amount, amount / 2]);
                let (amount, reference) = (self.perturb_value(amount), self.draw_reference());
                match self.draw_version_3(2) {
                    true => Instruction::CaptureHoldWithReference { from, to, hold_id, amount, reference },
                    false => Instruction::CaptureHold { from, to, hold_id, amount },
                }
            }
            92..94 => {
                let (from, to, Hold { hold_id, .. }) = self.draw_hold();
                Instruction::VoidHold { from, to, hold_id }
            }
            94 => Instruction::RotateKey { key: self.draw_key() },
            95..97 => Instruction::SetTradeKey { key: self.draw_key() },
            97 => Instruction::Noop,
            _ => self.draw_registry_instruction(),
        }
    }

    /// Adds the guardians that the signers require, and then those that these require.
    fn add_required_guardians(&mut self, sponsor: Option<WalletId>) {
        for index in 0.. {
            let signer = [self.sender].iter().chain(&sponsor).chain(&self.cosigners).nth(index).copied();
            let Some(policy) = signer.map(|wallet| self.get_policy(wallet)) else { break };
            if policy.requires_approval() && self.draw_below(16) > 0 {
                self.add_guardians(policy);
            }
        }
    }

    /// Prefers a wallet that has the sender as a guardian, so that trade keys meet thresholds.
    fn draw_sponsor(&mut self) -> WalletId {
        let candidates = [(); 4].map(|()| self.draw_wallet());
        let is_guarded = |wallet: &WalletId| self.get_policy(*wallet).get_guardians().contains(&self.sender);
        candidates.into_iter().find(is_guarded).unwrap_or(candidates[0])
    }

    fn draw_body(&mut self) -> TransactionBody {
        self.sender = self.draw_wallet();
        let instruction = self.draw_instruction();
        let instruction = self.draw_timed_form(instruction);
        let sponsor = self.draw_version_3(10).then(|| self.draw_sponsor());
        self.add_required_guardians(sponsor);
        // Four cosigners raise the required fee, which an exit and a trade key must then match.
        if self.rules_version >= 3 && self.draw_below(32) == 0 {
            for _ in 0..4 {
                let wallet = self.draw_wallet();
                self.add_signer(wallet);
            }
        }
        let envelope = Envelope {
            wallet: self.sender,
            nonce: self.get_wallet(self.sender).nonce,
            expiry: Slot(self.slot + self.draw_item([0, 100])).into(),
            fee: 0,
            fee_account: self.find_account(sponsor.unwrap_or(self.sender), AssetId::FEE),
        };
        let cosigners = ShortList::try_from_iter(self.cosigners.drain(..)).expect("at most 31 cosigners");
        let mut body = TransactionBody::new(envelope, cosigners, instruction);
        if let Some(sponsor) = sponsor.filter(|_| body.cosigners.len() < 31) {
            body.add_sponsor(sponsor).expect("at most 31 cosigners");
        }
        if self.draw_error() {
            // Drop one declared write, demote it to a read, or replace it with a needless one.
            let mut writes = body.writes.to_vec();
            let index = self.draw_below(writes.len());
            let removed = (index < writes.len()).then(|| writes.remove(index));
            let needless = [Resource::REGISTRY, Resource::HOLDS, Resource::Account(AccountId(u32::MAX))];
            writes.extend(needless.get(self.draw_below(6)));
            body.writes = ShortList::try_from_iter(writes).expect("at most 129 writes");
            body.reads = ShortList::try_from_iter(removed.filter(|_| self.draw_below(2) == 0))
                .expect("at most 1 read");
        }
        if self.draw_version_5(4) {
            let salt = self.random.next_u32();
            body.client_fields =
                Some(ClientFields { salt, reserved_nonce_count: self.draw_item([0, 1, u16::MAX]) });
        }
        self.draw_extension(&mut body);
        let required_fee = body.compute_required_fee(self.rules_version, self.tables.global.min_fee);
        body.envelope.fee = required_fee + self.draw_item([0, 0, 0, 1]);
        body
    }

    fn generate_entry(&mut self, permits_invalid_signature: bool) -> Vec<u8> {
        let mut body = self.draw_body();
        let sender = self.get_wallet(self.sender);
        let can_use_trade_key = sender.trade_key != PublicKey::ZERO
            && body.instruction.permits_trade_key()
            && (body.get_attachment().is_none() && body.get_identity().count_ids() == 0 || self.draw_error())
            && body.has_exact_fee(self.rules_version, self.tables.global.min_fee);
        let fee_units = body.count_fee_units(self.rules_version);
        let mut sender_key = self.draw_sender_key(&mut body, can_use_trade_key);
        // Temporary nonce 0 costs one more unit.
        let min_fee = self.tables.global.min_fee;
        body.envelope.fee = body.envelope.fee + min_fee * u64::from(body.count_fee_units(self.rules_version))
            - min_fee * u64::from(fee_units);
        let rejection =
            self.draw_error().then(|| self.draw_below(if permits_invalid_signature { 9 } else { 7 }));
        match rejection {
            Some(0) => {
                body.envelope.expiry = match body.extension.is_some() {
                    true => mesa_types::Expiry::Deadline(self.time_ms),
                    false => Slot(self.slot - 1).into(),
                }
            }
            Some(1) => {
                body.envelope.fee = body
                    .compute_required_fee(self.rules_version, self.tables.global.min_fee)
                    .saturating_sub(1)
            }
            Some(2) => body.envelope.wallet = WalletId(u32::MAX),
            Some(3) if !can_use_trade_key => sender_key = sender.trade_key,
            Some(4) if self.draw_below(2) == 0 => self.swap_sequence(&mut body),
            Some(4) => body.envelope.nonce = body.envelope.nonce.wrapping_add(self.draw_item([1, u64::MAX])),
            Some(5) if self.draw_below(8) == 0 => body.envelope.fee = u64::MAX,
            _ => {}
        }
        let mut first_key = Some(sender_key);
        let mut entry = (self.profile.signing)
            .sign_transaction(&body, |wallet| first_key.take().unwrap_or(self.get_wallet(wallet).key));
        let position = self.draw_below(entry.len());
        match rejection {
            Some(7) => *entry.last_mut().expect("an entry has a signature") ^= 1,
            Some(6) => entry.truncate(position),
            Some(8) => entry[position] ^= 1 << self.draw_below(8),
            None | Some(3..=5) => self.predict_execution(&body, sender_key),
            _ => {}
        }
        entry
    }
}
