//! Encoders for snapshots, transactions and blocks, written from the specification without the auditor's code.
#![allow(dead_code, reason = "each test binary uses a subset")]

pub mod instructions;
pub mod version_7;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography_curve25519::signing::SigningKey;
use mesa_auditor::{Auditor, BlockResult, CheckedBlock, GenesisValidators, Hash, Head, verify_snapshot};

pub const ZERO: Hash = [0; 32];
const CHAIN_ID: Hash = [7; 32];
pub const INITIAL_BALANCE: u64 = 1_000_000;

/// Concatenates the little-endian bytes of integers and arrays.
macro_rules! encode {
    ($($value:expr),* $(,)?) => { [$(bytemuck::bytes_of(&$value)),*].concat() };
}
pub(crate) use encode;

pub fn hash_bytes(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

/// `root(leaves)`, one node at a time.
pub fn compute_root(mut nodes: Vec<Hash>) -> Hash {
    for _ in 0..16 {
        nodes.resize(nodes.len().max(1).next_multiple_of(4), ZERO);
        let hash_node = |children: &[Hash]| {
            if children == [ZERO; 4] { ZERO } else { hash_bytes(children.as_flattened()) }
        };
        nodes = nodes.chunks(4).map(hash_node).collect();
    }
    nodes[0]
}

/// Consumes a table of a snapshot.
fn read_leaves(remaining: &mut &[u8], record_size: usize) -> Vec<Hash> {
    let length = u32::from_le_bytes(remaining.split_off(..4).unwrap().try_into().unwrap());
    let compute_leaf = |record: &[u8]| {
        let mut padded = [0; 128];
        padded[..record_size].copy_from_slice(record);
        let hash_record = |_| {
            if padded == [0; 128] { ZERO } else { hash_bytes(&padded[..record_size.next_multiple_of(64)]) }
        };
        record.try_into().unwrap_or_else(hash_record)
    };
    remaining
        .split_off(..length as usize * record_size)
        .unwrap()
        .chunks(record_size)
        .map(compute_leaf)
        .collect()
}

/// Sets the `state_hash` in a snapshot's header to the hash of its records.
pub fn seal_snapshot(snapshot: &mut [u8]) {
    let mut remaining = &snapshot[212..];
    let commit_leaves = |leaves: Vec<Hash>| encode![leaves.len() as u32, compute_root(leaves)];
    let mut commits =
        [80, 32, 32, 32].map(|record_size| commit_leaves(read_leaves(&mut remaining, record_size))).concat();
    let markets = read_leaves(&mut remaining, 32);
    let hash_market = |record: Hash| {
        hash_bytes(
            &[
                record.to_vec(),
                commit_leaves(read_leaves(&mut remaining, 48)),
                commit_leaves(read_leaves(&mut remaining, 48)),
            ]
            .concat(),
        )
    };
    let mut market_commit = commit_leaves(markets.into_iter().map(hash_market).collect());
    if snapshot[8] >= 2 {
        let extend_root = |root: &mut [u8], prefix: &[u8], suffix: &[u8]| {
            root.copy_from_slice(&hash_bytes(&[prefix, root, suffix].concat()))
        };
        let policies = read_leaves(&mut remaining, 32);
        if !policies.is_empty() {
            extend_root(&mut market_commit[4..], b"mesa-policies", &commit_leaves(policies));
        }
        let (length, remaining) = remaining.split_first_chunk().unwrap();
        let (governance, mut remaining) = remaining.split_at(u32::from_le_bytes(*length) as usize);
        let mut read_commit = |record_size| commit_leaves(read_leaves(&mut remaining, record_size));
        let trade_sequences = if snapshot[8] >= 3 { read_commit(32) } else { vec![0; 36] };
        if snapshot[8] >= 4 {
            extend_root(
                &mut commits[112..144],
                b"mesa-extensions",
                &[32, 32, 32, 64, 32, 64].map(read_commit).concat(),
            );
        }
        if trade_sequences[..4] != [0; 4] {
            extend_root(&mut commits[112..144], b"mesa-trade-sequences", &trade_sequences);
        }
        if let Some(&member_count) = governance.get(20) {
            let (set, approvals) = governance.split_at(governance.len() - 4 - 40 * usize::from(member_count));
            let hashes = encode![hash_bytes(&approvals[4..]), hash_bytes(&[b"mesa-set", set].concat())];
            extend_root(&mut commits[76..108], b"mesa-validators", &hashes);
        }
    }
    let state_hash = hash_bytes(&[b"mesa-state", &snapshot[188..212], &commits, &market_commit].concat());
    snapshot[124..156].copy_from_slice(&state_hash);
}

/// Builds a genesis snapshot with `min_fee` 1. Wallet `w` has `keys[w]` and owns account `w * asset_count + a` in
/// asset `a`. Wallet 0 is the operator, every issuer and the treasury's owner. Market 0 trades asset 1 for asset 2
/// with `tick_size` 5 and `lot_size` 10.
pub fn build_snapshot(keys: &[[u8; 32]], asset_count: u32, block_cost_limit: u64) -> Vec<u8> {
    let (wallet_count, chain_id) = (keys.len() as u32, CHAIN_ID);
    let mut bytes = encode![*b"MESASNAP", 1u32, chain_id, 3u64, 0u64, chain_id, ZERO, ZERO, ZERO];
    bytes.extend(encode![0u32, 0u32, 1u64, block_cost_limit, wallet_count]);
    for (wallet, key) in (0u32..).zip(keys) {
        bytes.extend(encode![*key, ZERO, 0u64, (wallet + 1) * asset_count - 1, 0u32]);
    }
    bytes.extend(encode![wallet_count * asset_count]);
    for id in 0..wallet_count * asset_count {
        let previous_account = if id % asset_count == 0 { u32::MAX } else { id - 1 };
        bytes.extend(encode![
            id / asset_count,
            id % asset_count,
            INITIAL_BALANCE,
            0u64,
            previous_account,
            1u32
        ]);
    }
    bytes.extend(encode![asset_count]);
    for _ in 0..asset_count {
        bytes.extend(encode![0u32, 0u32, u64::from(wallet_count) * INITIAL_BALANCE, u128::from(b'A')]);
    }
    bytes.extend(encode![0u32, 1u32, 1u32, 2u32, 5u64, 10u64, 0u64, 0u32, 0u32]);
    seal_snapshot(&mut bytes);
    bytes
}

/// Returns the header and the payload of a child of `parent` with rules version 1.
/// Checks that the roots of the subtrees of `snapshot` yield the state hash of `result`, and are those that it lists.
fn check_subtree_roots(snapshot: &[u8], result: &BlockResult) {
    use mesa_auditor::segments::*;
    let read_number = |offset: usize| u32::from_le_bytes(snapshot[offset..][..4].try_into().unwrap());
    let (mut tables, mut offset, mut market_count) = (std::collections::BTreeMap::new(), 212, 0);
    while let Some(layout) = TableLayout::iter_tables(read_number(8), market_count).nth(tables.len()) {
        let length = read_number(offset);
        let records = &snapshot[offset + 4..][..length as usize * layout.record_size];
        let compute_root = |records| compute_subtree_root(layout.record_size, records, SUBTREE_LEVEL_COUNT);
        let subtrees = records.chunks(layout.record_size << (2 * SUBTREE_LEVEL_COUNT));
        let content =
            if layout.has_subtrees() { subtrees.flat_map(compute_root).collect() } else { records.to_vec() };
        tables.insert(layout.number, (length, content));
        offset += 4 + records.len();
        market_count += if layout.number == MARKET_TABLE { length } else { 0 };
    }
    assert_eq!(offset, snapshot.len());
    let get_table = |number| tables.get(&number).map_or((0, &[][..]), |(length, content)| (*length, content));
    assert_eq!(compute_state_hash(&snapshot[188..212], get_table), Some(result.state_hash));
    let SubtreeRoots { tables: listed, roots } = &*result.get_state_update().subtrees;
    assert!(listed.iter().all(|(number, length)| get_table(*number).0 == *length));
    assert!(listed.iter().flat_map(|(number, _)| get_table(*number).1).eq(roots.as_flattened()));
    let global_numbers = TableLayout::iter_tables(u32::MAX, 0).map(|layout| layout.number);
    for number in result.iter_changes().map(|changes| changes.table.get_number()).chain(global_numbers) {
        let has_subtrees = TableLayout::find(number).unwrap().has_subtrees();
        assert_eq!(listed.iter().any(|entry| entry.0 == number), has_subtrees, "table {number}");
    }
}

pub fn build_block(parent: &Head, slot: u64, entries: &[Vec<u8>]) -> (Vec<u8>, Vec<u8>) {
    build_versioned_block(1, parent, slot, entries)
}

pub fn build_versioned_block(
    version: u8,
    parent: &Head,
    slot: u64,
    entries: &[Vec<u8>],
) -> (Vec<u8>, Vec<u8>) {
    let payload: Vec<u8> =
        entries.iter().flat_map(|entry| [&encode![entry.len() as u16], &entry[..]].concat()).collect();
    (encode![version, slot, parent.height + 1, parent.block_id, ZERO, 0u64, hash_bytes(&payload)], payload)
}

fn derive_signing_key(seed: u32) -> SigningKey {
    SigningKey::decode(Copying(&hash_bytes(&seed.to_le_bytes()))).unwrap()
}

pub fn derive_key(seed: u32) -> [u8; 32] {
    derive_signing_key(seed).verifying_key().as_ref().try_into().unwrap()
}

pub fn sign_digest(seed: u32, domain: u8, digest: Hash) -> Vec<u8> {
    derive_signing_key(seed).sign(b"mesa", &encode![domain, digest]).to_vec()
}

/// The fields of a transaction. Each signer is a wallet and the seed of its key.
#[derive(Clone)]
pub struct Draft {
    pub signers: Vec<(u32, u32)>,
    pub is_sponsored: bool,
    pub nonce: u64,
    pub expiry_slot: u64,
    pub fee: u64,
    pub fee_account: u32,
    pub writes: Vec<(u8, u32)>,
    pub reads: Vec<(u8, u32)>,
    pub instruction: Vec<u8>,
    /// If there is one, the transaction has version 5 or 6, and `expiry_slot` is its `deadline_ms`.
    pub envelope: Option<version_7::Envelope>,
}

impl Draft {
    pub fn encode_body(&self) -> Vec<u8> {
        let mut body = encode![
            1 + u8::from(self.is_sponsored) + 4 * u8::from(self.envelope.is_some()),
            self.signers[0].0,
            self.nonce,
            self.expiry_slot,
            self.fee,
            self.fee_account
        ];
        body.push(self.signers.len() as u8 - 1);
        body.extend(self.signers[1..].iter().flat_map(|signer| signer.0.to_le_bytes()));
        for resources in [&self.writes, &self.reads] {
            body.push(resources.len() as u8);
            body.extend(resources.iter().flat_map(|(kind, id)| encode![*kind, *id]));
        }
        body.extend(&self.instruction);
        body.extend(self.envelope.iter().flat_map(version_7::Envelope::encode));
        body
    }

    pub fn sign_transaction(&self, chain_id: &Hash) -> Vec<u8> {
        let mut bytes = self.encode_body();
        let id = blake3::keyed_hash(chain_id, &bytes).into();
        for (_, seed) in &self.signers {
            bytes.extend(derive_key(*seed));
            bytes.extend(sign_digest(*seed, 0, id));
        }
        bytes
    }
}

#[derive(Debug, PartialEq)]
pub struct Receipt {
    pub code: u16,
    pub index: u16,
    pub event_count: u32,
    pub events: Vec<u8>,
}

pub fn decode_receipts(result: &BlockResult) -> Vec<Receipt> {
    let decode_receipt = |bytes: &[u8]| Receipt {
        code: bytemuck::pod_read_unaligned(&bytes[32..34]),
        index: bytemuck::pod_read_unaligned(&bytes[34..36]),
        event_count: bytemuck::pod_read_unaligned(&bytes[36..40]),
        events: bytes[40..].to_vec(),
    };
    result.iter_receipts().map(decode_receipt).collect()
}

/// A chain of four wallets and three assets, laid out by [`build_snapshot`].
pub struct Chain {
    pub auditor: Auditor,
    /// The rules version of the next block.
    pub version: u8,
    /// The slot of the next block.
    pub slot: u64,
    /// The time of the next block.
    pub time_ms: u64,
    /// The block receipt of the last block.
    pub block_receipt: Option<Receipt>,
}

impl Chain {
    pub fn new() -> Self {
        Self::with_cost_limit(u64::MAX)
    }

    /// Asset 1 is freezable. The genesis has epochs of 64 windows, and validators with stake 1 and key seeds 0 to 3.
    pub fn with_version_3() -> Self {
        let keys = [0, 1, 2, 3].map(derive_key);
        let mut snapshot = build_snapshot(&keys, 3, u64::MAX);
        let assets_offset = 212 + 4 + 4 * 80 + 4 + 12 * 32 + 4;
        snapshot[assets_offset + 32 + 5] = 1;
        seal_snapshot(&mut snapshot);
        let validators =
            keys.map(|key| serde_json::json!({"stake": 1, "key": hex::encode(key), "bls": null}));
        let genesis =
            serde_json::json!({"scheme": "ed25519", "epoch_length_windows": 64, "validators": validators});
        let mut auditor = Auditor::load_snapshot(&snapshot[..]).unwrap();
        auditor.set_genesis(&GenesisValidators::parse_json(genesis.to_string().as_bytes()).unwrap());
        Self { auditor, version: 3, slot: 10, time_ms: 0, block_receipt: None }
    }

    pub fn with_cost_limit(block_cost_limit: u64) -> Self {
        let snapshot = build_snapshot(&[0, 1, 2, 3].map(derive_key), 3, block_cost_limit);
        Self {
            auditor: Auditor::load_snapshot(&snapshot[..]).unwrap(),
            version: 1,
            slot: 10,
            time_ms: 0,
            block_receipt: None,
        }
    }

    /// Returns a valid transaction that declares every resource with a small id.
    pub fn draft_transaction(&self, wallet: u32, instruction: Vec<u8>) -> Draft {
        let id_counts = [6, 16, 5, 3, 1, 1];
        Draft {
            signers: vec![(wallet, wallet)],
            is_sponsored: false,
            nonce: self.auditor.get_nonce(wallet).unwrap_or(0),
            expiry_slot: u64::MAX,
            fee: 1,
            fee_account: 3 * wallet,
            writes: (0..)
                .zip(id_counts)
                .flat_map(|(kind, count)| (0..count).map(move |id| (kind, id)))
                .collect(),
            reads: Vec::new(),
            instruction,
            envelope: None,
        }
    }

    pub fn sign_draft(&self, draft: &Draft) -> Vec<u8> {
        draft.sign_transaction(&self.auditor.get_head().chain_id)
    }

    pub fn check_entries(&self, entries: &[Vec<u8>]) -> CheckedBlock {
        let (mut header, payload) =
            build_versioned_block(self.version, &self.auditor.get_head(), self.slot, entries);
        header[81..89].copy_from_slice(&self.time_ms.to_le_bytes());
        self.auditor.get_checker().check_block(&header, &payload).unwrap()
    }

    pub fn write_snapshot(&self) -> Vec<u8> {
        let mut snapshot = Vec::new();
        self.auditor.write_snapshot(&mut snapshot).unwrap();
        snapshot
    }

    /// Executes a block, and checks its hashes against the definitions, the full scan and a rollback.
    pub fn run_block(&mut self, block: &CheckedBlock) -> Vec<Receipt> {
        let (parent, parent_snapshot) = (self.auditor.get_head(), self.write_snapshot());
        let result = self.auditor.execute_block(block).unwrap();
        let mut snapshot = self.write_snapshot();
        seal_snapshot(&mut snapshot);
        assert_eq!(verify_snapshot(&snapshot[..]).unwrap(), self.auditor.get_head());
        check_subtree_roots(&snapshot, &result);
        assert_eq!(result.receipts_hash, compute_root(result.iter_receipts().map(hash_bytes).collect()));
        assert!(result.iter_receipts().eq((0..).map_while(|index| result.find_receipt(index))));
        let hashes =
            encode![parent.compute_result_hash(), block.block_id, result.state_hash, result.receipts_hash];
        assert_eq!(result.result_hash, hash_bytes(&[b"mesa-result", &hashes[..]].concat()));

        self.auditor.rollback_to(&parent.block_id).unwrap();
        assert!(self.write_snapshot() == parent_snapshot, "the rollback did not restore the state");
        assert_eq!(self.auditor.execute_block(block).unwrap(), result);
        self.slot += 1;
        let mut receipts = decode_receipts(&result);
        self.block_receipt = receipts.pop();
        receipts
    }

    pub fn run_entries(&mut self, entries: &[Vec<u8>]) -> Vec<Receipt> {
        self.run_block(&self.check_entries(entries))
    }

    /// Runs one block of `wallet`'s instructions, with supplied verdicts in place of signatures.
    pub fn run_instructions(
        &mut self,
        wallet: u32,
        instructions: impl IntoIterator<Item = Vec<u8>>,
    ) -> Vec<Receipt> {
        let mut draft = Draft {
            writes: vec![(3, 0), (4, 0), (1, 3 * wallet + 1)],
            reads: vec![(1, 1)],
            ..self.draft_transaction(wallet, Vec::new())
        };
        let signer = encode![derive_key(wallet), ZERO, ZERO];
        let mut entries = Vec::new();
        for instruction in instructions {
            draft.instruction = instruction;
            entries.push([&draft.encode_body(), &signer[..]].concat());
            draft.nonce += 1;
        }
        let (header, payload) =
            build_versioned_block(self.version, &self.auditor.get_head(), self.slot, &entries);
        let verdicts = vec![true; entries.len()];
        self.run_block(
            &self.auditor.get_checker().check_block_with_verdicts(&header, &payload, &verdicts).unwrap(),
        )
    }

    /// Runs one transaction in its own block, after `adjust` has changed it.
    pub fn run_adjusted(
        &mut self,
        wallet: u32,
        instruction: Vec<u8>,
        adjust: impl FnOnce(&mut Draft),
    ) -> Receipt {
        let mut draft = self.draft_transaction(wallet, instruction);
        adjust(&mut draft);
        self.run_entries(&[self.sign_draft(&draft)]).remove(0)
    }

    pub fn run_instruction(&mut self, wallet: u32, instruction: Vec<u8>) -> Receipt {
        self.run_adjusted(wallet, instruction, |_| ())
    }

    /// Returns the code of an `approve_change`, and its events after the fee.
    pub fn run_approval(&mut self, change: &[u8], validator: u16, key_seed: u32) -> (u16, Vec<u8>) {
        let instruction = instructions::encode_approval(change, validator, key_seed);
        let receipt = self.run_adjusted(1, instruction, |draft| draft.fee = 200);
        (receipt.code, receipt.events[21..].to_vec())
    }

    /// Runs an instruction that must apply, and returns its events after the fee.
    #[track_caller]
    pub fn apply_instruction(&mut self, wallet: u32, instruction: Vec<u8>) -> Vec<u8> {
        let receipt = self.run_instruction(wallet, instruction);
        assert_eq!((receipt.code, receipt.index), (0, 0));
        receipt.events[21..].to_vec()
    }

    /// Checks that each of `wallet`'s instructions fails with its code and emits only the fee.
    #[track_caller]
    pub fn assert_failures(&mut self, wallet: u32, cases: impl IntoIterator<Item = (Vec<u8>, u16)>) {
        for (case, (instruction, code)) in cases.into_iter().enumerate() {
            let receipt = self.run_instruction(wallet, instruction);
            assert_eq!((receipt.code, receipt.event_count), (code, 1), "case {case}");
        }
    }
}
