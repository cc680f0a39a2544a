//! An immutable B+ tree of compressed pages, in which each reference has the hash of its page.
//!
//! The pages that one writer produces are concatenated into **packs**, the objects `PREFIX/NUMBER`.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::Hash;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use zstd::bulk::Compressor;

use super::catalog::format_catalog_name;
use super::concurrency::ThreadBudget;
use super::objects::HistoryStoreConfig;
use crate::error::{IoContext, Result, StorageError};
use crate::files::encode;
use crate::history::read_back::PackNumbers;

pub(super) type Key = u128;
/// The content of an inner page: each child with its lowest key, ascending. The first child also has all lower keys.
type Children = Vec<(Key, PageReference)>;
const CHILD_BYTES: usize = size_of::<(Key, PageReference)>();
/// A cursor keeps this many pages, which exceeds the depth of a tree.
const RECENT_PAGE_COUNT: usize = 32;
/// An object is damaged if this many consecutive reads fail while the store answers other requests.
const READ_ATTEMPT_COUNT: usize = 3;
/// One probe of an index requests this many of its packs.
const PROBED_PACK_COUNT: u64 = 16;
pub(super) const INDEX_PREFIX: &str = "index";

/// Names the packs of one [`TreeWriter`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PackPrefix {
    is_index: bool,
    pub first_height: u64,
    pub end_height: u64,
    /// Distinguishes the attempts of all writers.
    nonce: u64,
}

impl PackPrefix {
    /// Parses a name below [`INDEX_PREFIX`].
    pub fn parse_index_name(name: &str) -> Option<Self> {
        let numbers: Vec<u64> = name.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let [first_height, end_height, nonce] = numbers[..] else { return None };
        Some(Self { is_index: true, first_height, end_height, nonce })
    }

    pub fn format_name(&self) -> String {
        let kind = if self.is_index { INDEX_PREFIX } else { "blocks" };
        format!("{kind}/{:016}-{:016}-{:020}", self.first_height, self.end_height, self.nonce)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PageReference {
    pub prefix: PackPrefix,
    pack_number: u32,
    offset: u32,
    length: u32,
    content_length: u32,
    is_leaf: bool,
    /// Covers the compressed bytes.
    pub hash: Hash,
}

fn format_pack_name(prefix: &PackPrefix, number: u32) -> String {
    format!("{}/{number:08}", prefix.format_name())
}

impl PageReference {
    /// Returns a root for `heights` whose object no writer creates.
    pub fn new_absent(is_index: bool, heights: &Range<u64>) -> Self {
        let prefix = PackPrefix { is_index, first_height: heights.start, end_height: heights.end, nonce: 0 };
        Self {
            prefix,
            pack_number: u32::MAX,
            offset: 0,
            length: 1,
            content_length: 0,
            is_leaf: true,
            hash: Hash::ZERO,
        }
    }

    fn format_name(&self) -> String {
        format_pack_name(&self.prefix, self.pack_number)
    }

    pub fn describe_damage(&self, reason: impl std::fmt::Display) -> StorageError {
        let reason = format!("the page at offset {}: {reason}", self.offset);
        StorageError::from_corruption(Path::new(&self.format_name()), reason)
    }

    fn decode_page(&self, bytes: &[u8]) -> Result<Page> {
        let actual = Hash::digest(&[bytes]);
        if actual != self.hash {
            return Err(self.describe_damage(format!("its hash is {actual}, expected {}", self.hash)));
        }
        let page = zstd::bulk::decompress(bytes, self.content_length as usize).and_then(|content| {
            Ok(match self.is_leaf {
                true => Page::Leaf(content.into()),
                false => Page::Inner(Arc::new(borsh::from_slice(&content)?)),
            })
        });
        page.map_err(|error| self.describe_damage(error))
    }
}

#[derive(Clone)]
enum Page {
    Inner(Arc<Children>),
    Leaf(Bytes),
}

/// A page's hash, and for an index the `probe_count`, so that no cached page hides damage from a writer for long.
type CacheKey = (Hash, u64);

#[derive(Clone)]
struct PageWeighter;

impl Weighter<CacheKey, Page> for PageWeighter {
    fn weight(&self, _: &CacheKey, page: &Page) -> u64 {
        let length = match page {
            Page::Inner(children) => children.capacity() * CHILD_BYTES,
            Page::Leaf(bytes) => bytes.len(),
        };
        (length + 2 * size_of::<(CacheKey, Page)>()) as u64
    }
}

/// The pages of all trees of a store.
pub(super) struct PageStore {
    pub config: HistoryStoreConfig,
    cache: Cache<CacheKey, Page, PageWeighter>,
    /// The number of calls of [`Self::probe_indexes`].
    probe_count: AtomicU64,
    next_nonce: AtomicU64,
    /// Set from a failed request until the next successful poll. Meanwhile reads fail at once, and occupy no thread.
    pub is_unreachable: AtomicBool,
    /// The roots of indexes, each with a key whose search has found damage there.
    suspect_indexes: Mutex<Vec<(PageReference, Key)>>,
}

impl PageStore {
    pub fn new(config: HistoryStoreConfig) -> Self {
        let page_count = (config.cache_bytes as usize / config.page_bytes).max(1);
        // A request reads a new page several times, so half of the cache is for pages that are not popular.
        let options = quick_cache::OptionsBuilder::new()
            .estimated_items_capacity(page_count)
            .weight_capacity(config.cache_bytes)
            .hot_allocation(0.5)
            .shards(4)
            .build()
            .expect("the options are valid");
        Self {
            cache: Cache::with_options(options, PageWeighter, Default::default(), Default::default()),
            probe_count: AtomicU64::default(),
            suspect_indexes: Mutex::default(),
            is_unreachable: AtomicBool::default(),
            next_nonce: config.first_nonce.into(),
            config,
        }
    }

    pub fn create_block_prefix(&self, heights: &Range<u64>) -> PackPrefix {
        let nonce = self.next_nonce.fetch_add(1, Ordering::Relaxed);
        PackPrefix { is_index: false, first_height: heights.start, end_height: heights.end, nonce }
    }

    pub fn create_index_prefix(&self, heights: &Range<u64>) -> PackPrefix {
        PackPrefix { is_index: true, ..self.create_block_prefix(heights) }
    }

    /// Disks and servers with checksums report damage as a read error, which only its persistence tells from an outage.
    fn read_pack(&self, reference: &PageReference, range: Option<Range<u64>>) -> Result<Bytes> {
        let name = reference.format_name();
        let (objects, path) = (&self.config.objects, Path::new(&name));
        let is_store_readable = || objects.read_object(&format_catalog_name(1), Some(0..1)).is_ok();
        let mut failure_count = 0;
        loop {
            let error = match objects.read_object(&name, range.clone()) {
                Err(error) if error.kind() == ErrorKind::Other && is_store_readable() => error,
                result => return result.add_context("read", path),
            };
            failure_count += 1;
            if failure_count == READ_ATTEMPT_COUNT {
                return Err(StorageError::from_corruption(path, error));
            }
        }
    }

    /// Marks the store as unreachable unless `error` is damage.
    pub fn note_failure(&self, error: &StorageError) {
        self.is_unreachable.fetch_or(!error.is_damage(), Ordering::Relaxed);
    }

    pub fn check_reachable(&self) -> Result<()> {
        match self.is_unreachable.load(Ordering::Relaxed) {
            true => {
                Err(ErrorKind::HostUnreachable.into()).add_context("read", Path::new("the history store"))
            }
            false => Ok(()),
        }
    }

    /// The threads that need one page take turns, so each would otherwise wait for the timeouts of those before it.
    fn read_cached_page(&self, reference: &PageReference) -> Result<Page> {
        let probe_count =
            if reference.prefix.is_index { self.probe_count.load(Ordering::Relaxed) } else { 0 };
        self.cache.get_or_insert_with(&(reference.hash, probe_count), || {
            self.check_reachable()?;
            self.read_page(reference).inspect_err(|error| self.note_failure(error))
        })
    }

    fn read_page(&self, reference: &PageReference) -> Result<Page> {
        let start = u64::from(reference.offset);
        reference.decode_page(&self.read_pack(reference, Some(start..start + u64::from(reference.length)))?)
    }

    /// Returns the roots of the indexes in which searches have found damage, unless that was temporary.
    pub fn take_damaged_indexes(&self) -> Vec<PageReference> {
        let suspects = std::mem::take(&mut *self.suspect_indexes.lock());
        let is_damaged = |&(root, key): &(PageReference, Key)| {
            TreeCursor::open_sequential(self, root).descend_to_leaf(key).is_err_and(|error| error.is_damage())
        };
        suspects.into_iter().filter(is_damaged).map(|(root, _)| root).collect()
    }

    /// Returns those of the indexes at `roots` that lack one of their next packs, and expires the cached pages of all.
    pub fn probe_indexes(&self, roots: impl Iterator<Item = PageReference>) -> Result<Vec<PageReference>> {
        let first_number = self.probe_count.fetch_add(1, Ordering::Relaxed) * PROBED_PACK_COUNT;
        let mut damaged_roots = Vec::new();
        for root in roots {
            // The last pack has the root.
            let pack_count = u64::from(root.pack_number) + 1;
            let read_first_byte = |number| {
                let pack_number = root.pack_number - (number % pack_count) as u32;
                self.read_pack(&PageReference { pack_number, ..root }, Some(0..1)).map(drop)
            };
            match (first_number..first_number + PROBED_PACK_COUNT.min(pack_count))
                .try_for_each(read_first_byte)
            {
                Err(error) if error.is_damage() => damaged_roots.push(root),
                result => result?,
            }
        }
        Ok(damaged_roots)
    }

    /// Returns the names directly below `prefix` that are numbers, ascending.
    pub fn list_numbers(&self, prefix: &str) -> Result<Vec<u64>> {
        let names = self.config.objects.list_names(prefix).add_context("list", Path::new(prefix))?;
        let mut numbers = Vec::from_iter(names.iter().filter_map(|name| name.parse().ok()));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// No catalog may refer to those packs.
    pub fn remove_packs(&self, prefix: &PackPrefix) -> Result<()> {
        let name = prefix.format_name();
        self.config.objects.remove_objects(&name).add_context("remove", Path::new(&name))
    }
}

#[derive(Clone)]
pub(super) struct Leaf {
    pub reference: PageReference,
    pub content: Bytes,
    /// The keys for which a search yields this leaf.
    pub keys: Range<Key>,
}

/// Searches one tree.
pub(super) struct TreeCursor<'a> {
    pages: &'a PageStore,
    pub root: PageReference,
    is_sequential: bool,
    /// The most recently used one is last.
    recent_pages: VecDeque<(Hash, Page)>,
    /// The name and the content of the pack of the last leaf.
    pack: (String, Bytes),
    /// The packs whose leaves a sequential cursor has read.
    pub leaf_packs: PackNumbers,
}

impl<'a> TreeCursor<'a> {
    /// Reads single pages, through the cache.
    pub fn open_cached(pages: &'a PageStore, root: PageReference) -> Self {
        let (recent_pages, pack, leaf_packs) = Default::default();
        Self { pages, root, is_sequential: false, recent_pages, pack, leaf_packs }
    }

    /// Reads whole packs and bypasses the cache, so it shows what the store has now.
    pub fn open_sequential(pages: &'a PageStore, root: PageReference) -> Self {
        Self { is_sequential: true, ..Self::open_cached(pages, root) }
    }

    fn read_page(&mut self, reference: &PageReference) -> Result<Page> {
        if !self.is_sequential {
            return self.pages.read_cached_page(reference);
        }
        let name = reference.format_name();
        if self.pack.0 != name {
            if !reference.is_leaf {
                return self.pages.read_page(reference);
            }
            self.pack = (name, self.pages.read_pack(reference, None)?);
            self.leaf_packs.entry(reference.prefix.format_name()).or_default().insert(reference.pack_number);
        }
        let start = reference.offset as usize;
        reference.decode_page(self.pack.1.get(start..start + reference.length as usize).unwrap_or_default())
    }

    fn load_page(&mut self, reference: &PageReference) -> Result<Page> {
        let index = self.recent_pages.iter().rposition(|(hash, _)| *hash == reference.hash);
        let page = match index.and_then(|index| self.recent_pages.remove(index)) {
            Some((_, page)) => page,
            None => self.read_page(reference)?,
        };
        self.recent_pages.push_back((reference.hash, page.clone()));
        self.recent_pages.drain(..self.recent_pages.len().saturating_sub(RECENT_PAGE_COUNT));
        Ok(page)
    }

    pub fn find_leaf(&mut self, key: Key) -> Result<Leaf> {
        self.descend_to_leaf(key).inspect_err(|error| {
            if error.is_damage() && self.root.prefix.is_index && self.pages.config.is_writer {
                let mut suspects = self.pages.suspect_indexes.lock();
                suspects.retain(|(root, _)| *root != self.root);
                suspects.push((self.root, key));
            }
        })
    }

    fn descend_to_leaf(&mut self, key: Key) -> Result<Leaf> {
        let (mut reference, mut keys) = (self.root, 0..Key::MAX);
        loop {
            let children = match self.load_page(&reference)? {
                Page::Leaf(content) => return Ok(Leaf { reference, content, keys }),
                Page::Inner(children) => children,
            };
            let index = children.partition_point(|child| child.0 <= key).saturating_sub(1);
            let child = children.get(index).ok_or_else(|| reference.describe_damage("it is empty"))?;
            keys.start = keys.start.max(if index == 0 { 0 } else { child.0 });
            keys.end = keys.end.min(children.get(index + 1).map_or(Key::MAX, |next| next.0));
            reference = child.1;
        }
    }
}

/// A page as a pack stores it.
pub(super) struct CompressedPage {
    bytes: Vec<u8>,
    content_length: u32,
    hash: Hash,
}

impl CompressedPage {
    pub fn new(compressor: &mut Compressor<'_>, content: &[u8]) -> Result<Self> {
        let bytes = compressor.compress(content).add_context("compress", Path::new("a page"))?;
        Ok(Self { hash: Hash::digest(&[&bytes]), content_length: content.len() as u32, bytes })
    }
}

/// Writes a tree from its leaves or subtrees, by ascending key.
pub(super) struct TreeWriter<'a> {
    pages: &'a PageStore,
    prefix: PackPrefix,
    compressor: Compressor<'static>,
    pack_number: u32,
    pack: Vec<u8>,
    /// The name and the content of each finished pack that is not written yet.
    queued_packs: Vec<(String, Bytes)>,
    /// The unfinished inner page of each level, from the lowest up.
    levels: Vec<Children>,
    is_finished: bool,
}

/// Removes the packs of an unfinished tree, because repeated attempts would fill the store.
impl Drop for TreeWriter<'_> {
    fn drop(&mut self) {
        if !self.is_finished && self.pack_number > 0 {
            let _ = self.pages.remove_packs(&self.prefix);
        }
    }
}

impl<'a> TreeWriter<'a> {
    pub fn new(pages: &'a PageStore, prefix: PackPrefix) -> Self {
        let (compressor, pack, queued_packs, levels) = Default::default();
        Self { pages, prefix, compressor, pack_number: 0, pack, queued_packs, levels, is_finished: false }
    }

    pub fn get_page_bytes(&self) -> usize {
        self.pages.config.page_bytes
    }

    fn queue_pack(&mut self) {
        let name = format_pack_name(&self.prefix, self.pack_number);
        self.pack_number += 1;
        self.queued_packs.push((name, std::mem::take(&mut self.pack).into()));
    }

    /// Writes them concurrently, because one request at a time is slower than the chain.
    fn write_queued_packs(&mut self) -> Result<()> {
        let (objects, packs) = (&self.pages.config.objects, std::mem::take(&mut self.queued_packs));
        let write_pack = |(name, bytes): &(String, Bytes)| {
            objects.create_object(name, bytes.clone()).add_context("write", Path::new(name))
        };
        ThreadBudget::new(packs.len()).map_items(&packs, write_pack).into_iter().collect()
    }

    fn append_page(&mut self, page: CompressedPage, is_leaf: bool) -> Result<PageReference> {
        if self.pack.len() >= self.pages.config.pack_bytes {
            self.queue_pack();
            if self.queued_packs.len() >= self.pages.config.write_thread_count {
                self.write_queued_packs()?;
            }
        }
        let (CompressedPage { bytes, content_length, hash }, offset) = (page, self.pack.len() as u32);
        self.pack.extend_from_slice(&bytes);
        let (prefix, pack_number, length) = (self.prefix, self.pack_number, bytes.len() as u32);
        Ok(PageReference { prefix, pack_number, offset, length, content_length, is_leaf, hash })
    }

    fn write_inner_page(&mut self, level: usize) -> Result<()> {
        let children = std::mem::take(&mut self.levels[level]);
        let page = CompressedPage::new(&mut self.compressor, &encode(&children))?;
        let reference = self.append_page(page, false)?;
        self.add_child(level + 1, (children[0].0, reference))
    }

    fn add_child(&mut self, level: usize, child: (Key, PageReference)) -> Result<()> {
        self.levels.resize(self.levels.len().max(level + 1), Vec::new());
        if self.levels[level].len() >= (self.get_page_bytes() / CHILD_BYTES).max(2) {
            self.write_inner_page(level)?;
        }
        self.levels[level].push(child);
        Ok(())
    }

    pub fn add_leaf(&mut self, first_key: Key, content: &[u8]) -> Result<()> {
        let page = CompressedPage::new(&mut self.compressor, content)?;
        self.add_compressed_leaf(first_key, page)
    }

    pub fn add_compressed_leaf(&mut self, first_key: Key, page: CompressedPage) -> Result<()> {
        let reference = self.append_page(page, true)?;
        self.add_subtree(first_key, reference)
    }

    /// Routes the keys from `first_key` up to the next call's to `root`.
    pub fn add_subtree(&mut self, first_key: Key, root: PageReference) -> Result<()> {
        self.add_child(0, (first_key, root))
    }

    /// Like [`Self::add_subtree`] for `keys`, but a root with few children is replaced by them, which limits the depth.
    pub fn inline_subtree(&mut self, keys: Range<Key>, root: PageReference) -> Result<()> {
        let children = match self.pages.read_page(&root) {
            Ok(Page::Inner(children)) if children.len() * CHILD_BYTES * 4 <= self.get_page_bytes() => {
                children
            }
            Err(error) if !error.is_damage() => return Err(error),
            _ => return self.add_subtree(keys.start, root),
        };
        let first_index = children.partition_point(|child| child.0 <= keys.start).saturating_sub(1);
        let mut children = children[first_index..].iter().take_while(|child| child.0 < keys.end);
        children.try_for_each(|(key, reference)| self.add_subtree(keys.start.max(*key), *reference))
    }

    /// Makes the tree, which must not be empty, durable. Returns its root.
    pub fn finish_tree(mut self) -> Result<PageReference> {
        let mut level = 0;
        while level + 1 < self.levels.len() || self.levels[level].len() > 1 {
            self.write_inner_page(level)?;
            level += 1;
        }
        if !self.pack.is_empty() {
            self.queue_pack();
        }
        self.write_queued_packs()?;
        self.is_finished = true;
        Ok(self.levels[level][0].1)
    }
}
