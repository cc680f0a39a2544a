//! An object store in memory, whose requests fail as a seed selects.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Barrier};

use bytes::Bytes;
use mesa_storage::{HistoryStoreConfig, ObjectStore};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

#[derive(Debug)]
pub struct MemoryObjects(pub Mutex<ObjectState>);

#[derive(Debug)]
pub struct ObjectState {
    pub objects: BTreeMap<String, Bytes>,
    /// The probability that a request is lost, and the same that its reply is.
    pub failure_probability: f64,
    pub is_full: bool,
    pub read_count: u64,
    /// It includes the lost requests.
    pub request_count: u64,
    /// The objects whose reads fail as those of a damaged sector do.
    pub unreadable_names: BTreeSet<String>,
    /// The next read first waits for it twice.
    pub read_barrier: Option<Arc<Barrier>>,
    random: StdRng,
}

impl MemoryObjects {
    pub fn new(seed: u64) -> Arc<Self> {
        let (objects, random) = (BTreeMap::new(), StdRng::seed_from_u64(seed));
        Arc::new(Self(
            ObjectState {
                objects,
                failure_probability: 0.0,
                is_full: false,
                read_count: 0,
                request_count: 0,
                unreadable_names: BTreeSet::new(),
                read_barrier: None,
                random,
            }
            .into(),
        ))
    }

    /// Returns the settings of a writer, with pages and packs so small that every tree has several of both.
    pub fn build_config(self: &Arc<Self>, volume_blocks: u64) -> HistoryStoreConfig {
        HistoryStoreConfig {
            is_writer: true,
            limits_pruning: true,
            volume_blocks,
            volume_index_entries: 200,
            page_bytes: 1024,
            pack_bytes: 2048,
            read_thread_count: 1,
            write_thread_count: 1,
            first_nonce: self.0.lock().random.random(),
            ..HistoryStoreConfig::new(self.clone())
        }
    }

    pub fn list_objects(&self, prefix: &str) -> Vec<String> {
        self.0.lock().objects.keys().filter(|name| name.starts_with(prefix)).cloned().collect()
    }

    /// Inverts the byte at `offset` modulo the object's length.
    pub fn corrupt_object(&self, name: &str, offset: usize) {
        let objects = &mut self.0.lock().objects;
        let mut bytes = objects[name].to_vec();
        bytes[offset % objects[name].len()] ^= 0xff;
        objects.insert(name.into(), bytes.into());
    }

    fn run_request<T>(&self, run: impl FnOnce(&mut ObjectState) -> io::Result<T>) -> io::Result<T> {
        let state = &mut *self.0.lock();
        state.request_count += 1;
        let check_link = |state: &mut ObjectState| match state.random.random_bool(state.failure_probability) {
            true => Err(io::Error::from(ErrorKind::TimedOut)),
            false => Ok(()),
        };
        check_link(state)?;
        let result = run(state);
        check_link(state).and(result)
    }
}

impl ObjectStore for MemoryObjects {
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let barrier = self.0.lock().read_barrier.take();
        barrier.iter().for_each(|barrier| _ = [barrier.wait(), barrier.wait()]);
        self.run_request(|state| {
            state.read_count += 1;
            if state.unreadable_names.contains(name) {
                return Err(io::Error::other("input/output error"));
            }
            let bytes = state.objects.get(name).ok_or(ErrorKind::NotFound)?;
            let range = range.map_or(0..bytes.len(), |range| range.start as usize..range.end as usize);
            Ok(Bytes::copy_from_slice(bytes.get(range).ok_or(ErrorKind::UnexpectedEof)?))
        })
    }

    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.run_request(|state| match (state.objects.contains_key(name), state.is_full) {
            (true, _) => Err(ErrorKind::AlreadyExists.into()),
            (_, true) => Err(ErrorKind::StorageFull.into()),
            _ => {
                state.objects.insert(name.into(), bytes);
                Ok(())
            }
        })
    }

    fn list_names(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.run_request(|state| {
            let suffixes =
                state.objects.keys().filter_map(|name| name.strip_prefix(prefix)?.strip_prefix('/'));
            let names = BTreeSet::from_iter(suffixes.filter_map(|suffix| suffix.split('/').next()));
            Ok(names.into_iter().map(String::from).collect())
        })
    }

    fn remove_objects(&self, prefix: &str) -> io::Result<()> {
        self.run_request(|state| {
            state.objects.retain(|name, _| !name.starts_with(prefix));
            Ok(())
        })
    }
}
