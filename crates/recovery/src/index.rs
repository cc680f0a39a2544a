//! The temporary tables of what the sources hold. They are on disk, so memory does not grow with the history.

use std::cell::RefCell;
use std::collections::HashMap;
use std::marker::PhantomData;
use std::ops::Bound;
use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use mesa_storage::salvage::Content;
use mesa_types::{
    Block, BlockHeader, BlockId, BlockResult, ChainId, Confirmation, Hash, ReceiptList, Slot, ValidatorId,
};
use redb::ReadableTable;

const CACHE_BYTES: usize = 256 << 20;

/// A slot, window or height, and a hash. A table that needs only one leaves the other zero.
#[derive(Clone, Copy)]
pub(crate) struct Key(pub u64, pub [u8; 32]);

impl From<u64> for Key {
    fn from(number: u64) -> Self {
        Self(number, [0; 32])
    }
}

impl From<Hash> for Key {
    fn from(hash: Hash) -> Self {
        Self(0, hash.0)
    }
}

impl From<BlockId> for Key {
    fn from(block_id: BlockId) -> Self {
        Self(0, block_id.0)
    }
}

impl From<(Slot, BlockId)> for Key {
    fn from((slot, block_id): (Slot, BlockId)) -> Self {
        Self(slot.0, block_id.0)
    }
}

type RawTable<'a> = redb::Table<'a, (u64, [u8; 32]), &'static [u8]>;

pub(crate) struct Table<V> {
    /// It is never committed, so nothing is synced.
    transaction: Rc<redb::WriteTransaction>,
    name: &'static str,
    value_type: PhantomData<V>,
}

impl<V: BorshSerialize + BorshDeserialize> Table<V> {
    fn new(transaction: &Rc<redb::WriteTransaction>, name: &'static str) -> Self {
        Self { transaction: transaction.clone(), name, value_type: PhantomData }
    }

    fn open_table(&self) -> Result<RawTable<'_>> {
        Ok(self.transaction.open_table(redb::TableDefinition::new(self.name))?)
    }

    pub fn get(&self, key: impl Into<Key>) -> Result<Option<V>> {
        let Key(number, hash) = key.into();
        Ok(self
            .open_table()?
            .get((number, hash))?
            .map(|value| borsh::from_slice(value.value()))
            .transpose()?)
    }

    pub fn contains(&self, key: impl Into<Key>) -> Result<bool> {
        let Key(number, hash) = key.into();
        Ok(self.open_table()?.get((number, hash))?.is_some())
    }

    pub fn insert(&self, key: impl Into<Key>, value: &V) -> Result<()> {
        let Key(number, hash) = key.into();
        self.open_table()?.insert((number, hash), &borsh::to_vec(value)?[..])?;
        Ok(())
    }

    pub fn clear(&self) -> Result<()> {
        Ok(self.open_table()?.retain(|_, _| false)?)
    }

    /// Returns the lowest number from `min_number` on that a key has.
    pub fn find_next_number(&self, min_number: u64) -> Result<Option<u64>> {
        let table = self.open_table()?;
        Ok(table.range((min_number, [0; 32])..)?.next().transpose()?.map(|(key, _)| key.value().0))
    }

    /// Iterates downward over a table that is keyed by slot and block id, from `last_slot`.
    pub fn iter_blocks_from(&self, last_slot: Slot) -> impl Iterator<Item = Result<(Slot, BlockId, V)>> {
        let mut end = Bound::Included((last_slot.0, [u8::MAX; 32]));
        let mut read_next = move || {
            let table = self.open_table()?;
            let Some((key, value)) = table.range((Bound::Unbounded, end))?.next_back().transpose()? else {
                return Ok(None);
            };
            let (slot, block_id) = key.value();
            end = Bound::Excluded((slot, block_id));
            Ok(Some((Slot(slot), BlockId(block_id), borsh::from_slice(value.value())?)))
        };
        std::iter::from_fn(move || read_next().transpose())
    }
}

/// A [`Content`] whose path is an index into [`Index::paths`].
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredContent {
    Inline(Vec<u8>),
    Extent { path_index: usize, offset: u64, length: u32 },
}

/// An ancestor of the tip, or the tip.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChainEntry {
    pub block_id: BlockId,
    pub header: BlockHeader,
    /// Present if a confirmation covers it through known results, or a replay has computed it.
    pub result_hash: Option<Hash>,
}

pub(crate) fn has_entries(header: &BlockHeader) -> bool {
    header.payload_hash != Hash::digest(&[])
}

pub(crate) struct Index {
    pub chain_id: ChainId,
    /// By block id.
    pub headers: Table<BlockHeader>,
    /// By result hash.
    pub results: Table<BlockResult>,
    /// By payload hash.
    payloads: Table<StoredContent>,
    /// By receipts hash.
    receipts: Table<StoredContent>,
    paths: RefCell<(Vec<PathBuf>, HashMap<PathBuf, usize>)>,
    /// The certified blocks by slot and id, each with its confirmation if one is known.
    pub certificates: Table<Option<Confirmation>>,
    /// By block id: the result hash that a confirmation states for its block or its root.
    pub confirmed_results: Table<Hash>,
    /// By block id: the lowest block whose confirmation has it as the root.
    pub finalizers: Table<(Slot, BlockId)>,
    /// By window: the lowest `high_slot` that a timeout certificate requires of a parent (A3).
    pub switch_slots: Table<Slot>,
    /// By slot and block id: the validators that signed the block.
    pub signers: Table<Vec<ValidatorId>>,
    /// By height: the selected tip and its known ancestors.
    pub chain: Table<ChainEntry>,
    /// The ids of the blocks that the current selection has passed.
    pub visited: Table<()>,
    /// The ids of blocks that do not descend from the block of `--keep-block`.
    pub abandoned: Table<()>,
    _files: (redb::Database, tempfile::TempDir),
}

impl Index {
    /// Creates an empty index in `directory`, which it deletes on drop.
    pub fn create(directory: tempfile::TempDir, chain_id: ChainId) -> Result<Self> {
        let path = directory.path().join("index");
        let database = (redb::Builder::new().set_cache_size(CACHE_BYTES).create(&path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let transaction = &Rc::new(database.begin_write()?);
        Ok(Self {
            chain_id,
            headers: Table::new(transaction, "headers"),
            results: Table::new(transaction, "results"),
            payloads: Table::new(transaction, "payloads"),
            receipts: Table::new(transaction, "receipts"),
            paths: RefCell::default(),
            certificates: Table::new(transaction, "certificates"),
            confirmed_results: Table::new(transaction, "confirmed_results"),
            finalizers: Table::new(transaction, "finalizers"),
            switch_slots: Table::new(transaction, "switch_slots"),
            signers: Table::new(transaction, "signers"),
            chain: Table::new(transaction, "chain"),
            visited: Table::new(transaction, "visited"),
            abandoned: Table::new(transaction, "abandoned"),
            _files: (database, directory),
        })
    }

    /// Forgets everything that depends on the validator sets.
    pub fn clear_statements(&self) -> Result<()> {
        self.certificates.clear()?;
        self.confirmed_results.clear()?;
        self.finalizers.clear()?;
        self.switch_slots.clear()?;
        self.signers.clear()
    }

    /// Returns a confirmation whose root is `block_id`.
    pub fn find_finality(&self, block_id: BlockId) -> Result<Option<Confirmation>> {
        Ok(self.finalizers.get(block_id)?.map_or(Ok(None), |key| self.certificates.get(key))?.flatten())
    }

    pub fn add_header(&self, header: &BlockHeader) -> Result<()> {
        self.headers.insert(header.compute_id(&self.chain_id), header)
    }

    pub fn add_result(&self, result: &BlockResult) -> Result<()> {
        self.results.insert(result.compute_hash(), result)
    }

    pub fn has_payload(&self, header: &BlockHeader) -> Result<bool> {
        Ok(!has_entries(header) || self.payloads.contains(header.payload_hash)?)
    }

    /// Keeps `content` if it is the first that has the payload hash of `header`.
    pub fn add_payload(&self, header: &BlockHeader, content: Content) -> Result<()> {
        let is_valid = |bytes: Vec<u8>| Block::new(&self.chain_id, *header, bytes.into()).is_ok();
        if !self.has_payload(header)? && content.read_bytes()?.is_some_and(is_valid) {
            self.payloads.insert(header.payload_hash, &self.encode_content(content))?;
        }
        Ok(())
    }

    pub fn has_receipts(&self, result: &BlockResult) -> Result<bool> {
        self.receipts.contains(result.receipts_hash)
    }

    /// Keeps `content` if it is the first that has the receipts hash of `result`.
    pub fn add_receipts(&self, result: &BlockResult, content: Content) -> Result<()> {
        let is_valid = |bytes| {
            ReceiptList::decode(bytes)
                .is_ok_and(|list| mesa_ledger::compute_receipts_hash(&list) == result.receipts_hash)
        };
        if !self.has_receipts(result)? && content.read_bytes()?.is_some_and(is_valid) {
            self.receipts.insert(result.receipts_hash, &self.encode_content(content))?;
        }
        Ok(())
    }

    fn encode_content(&self, content: Content) -> StoredContent {
        match content {
            Content::Inline(bytes) => StoredContent::Inline(bytes),
            Content::Extent { path, offset, length } => {
                let (paths, indexes) = &mut *self.paths.borrow_mut();
                let path_index = *indexes.entry(path).or_insert_with_key(|path| {
                    paths.push(path.clone());
                    paths.len() - 1
                });
                StoredContent::Extent { path_index, offset, length }
            }
        }
    }

    fn read_content(&self, content: StoredContent) -> Result<Vec<u8>> {
        match content {
            StoredContent::Inline(bytes) => Ok(bytes),
            StoredContent::Extent { path_index, offset, length } => {
                let path = self.paths.borrow().0[path_index].clone();
                let bytes = Content::Extent { path: path.clone(), offset, length }.read_bytes()?;
                bytes.with_context(|| format!("{} has become unreadable at offset {offset}", path.display()))
            }
        }
    }

    pub fn read_block(&self, header: &BlockHeader) -> Result<Option<Block>> {
        let payload = match self.payloads.get(header.payload_hash)? {
            Some(content) => self.read_content(content)?,
            None if self.has_payload(header)? => Vec::new(),
            None => return Ok(None),
        };
        let block = Block::new(&self.chain_id, *header, payload.into());
        block.map(Some).with_context(|| format!("cannot read block {} again", header.height))
    }

    pub fn read_receipts(&self, result: &BlockResult) -> Result<Option<ReceiptList>> {
        let Some(content) = self.receipts.get(result.receipts_hash)? else { return Ok(None) };
        Ok(Some(ReceiptList::decode(self.read_content(content)?)?))
    }

    pub fn get_result(&self, entry: &ChainEntry) -> Result<Option<BlockResult>> {
        entry.result_hash.map_or(Ok(None), |hash| self.results.get(hash))
    }

    /// Omits a confirmation of another result than the linked one, which retired keys can sign.
    pub fn get_confirmation(&self, entry: &ChainEntry) -> Result<Option<Confirmation>> {
        let confirmation = self.certificates.get((entry.header.slot, entry.block_id))?.flatten();
        Ok(confirmation.filter(|proof| Some(proof.vote.result_hash) == entry.result_hash))
    }

    /// Iterates over `block_id` and its ancestors, for as long as their headers are known.
    pub fn iter_ancestors(
        &self,
        mut block_id: BlockId,
    ) -> impl Iterator<Item = Result<(BlockId, BlockHeader)>> {
        std::iter::from_fn(move || {
            let header = self.headers.get(block_id).transpose()?;
            Some(header.map(|header| (std::mem::replace(&mut block_id, header.parent_id), header)))
        })
    }

    /// Adds `tip_id` and its ancestors to [`Self::chain`], and returns the lowest header.
    pub fn link_chain(&self, tip_id: BlockId) -> Result<Option<BlockHeader>> {
        let (mut linked_hash, mut lowest_header) = (None, None);
        for ancestor in self.iter_ancestors(tip_id) {
            let (block_id, header) = ancestor?;
            let entry = ChainEntry {
                block_id,
                header,
                result_hash: linked_hash.or(self.confirmed_results.get(block_id)?),
            };
            self.chain.insert(header.height, &entry)?;
            linked_hash = self.get_result(&entry)?.map(|result| result.parent_result_hash);
            lowest_header = Some(header);
        }
        Ok(lowest_header)
    }

    /// Continues [`Self::chain`] below the missing parent of `lowest`, with the ancestors of the blocks that were confirmed
    /// from `first_trusted_slot` on.
    pub fn link_below_gaps(&self, mut lowest: BlockHeader, first_trusted_slot: Slot) -> Result<()> {
        for entry in self.certificates.iter_blocks_from(lowest.slot) {
            let (slot, block_id, confirmation) = entry?;
            if slot < first_trusted_slot || lowest.height == 1 {
                break;
            }
            if confirmation.is_some()
                && self.headers.get(block_id)?.is_some_and(|header| header.height + 1 < lowest.height)
            {
                lowest = self.link_chain(block_id)?.unwrap_or(lowest);
            }
        }
        Ok(())
    }

    pub fn is_on_chain(&self, block_id: BlockId) -> Result<bool> {
        let Some(header) = self.headers.get(block_id)? else { return Ok(block_id.0 == self.chain_id.0) };
        Ok(self.chain.get(header.height)?.is_some_and(|entry| entry.block_id == block_id))
    }
}
