//! Validator sets, their changes and the governance record (specification, "Validator changes").
#![allow(missing_docs, reason = "the specification describes each member")]

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use serde::Deserialize;

use crate::cursor::Cursor;
use crate::records::Capacity;
use crate::{Hash, hash_parts};

#[derive(Clone, Debug, Deserialize, PartialEq, Eq)]
pub struct BlsIdentity {
    #[serde(with = "hex")]
    pub key: [u8; 96],
    #[serde(with = "hex")]
    pub proof_of_possession: [u8; 48],
}

/// A genesis validator is a member with an empty `address`.
#[derive(Clone, Debug, Deserialize, PartialEq, Eq)]
pub struct Member {
    pub stake: u64,
    #[serde(with = "hex")]
    pub key: [u8; 32],
    pub bls: Option<BlsIdentity>,
    #[serde(skip)]
    pub address: Vec<u8>,
}

impl Member {
    /// Returns the specification's `validator`, which omits the address.
    pub(crate) fn encode_validator(&self) -> Vec<u8> {
        let mut bytes = [&self.stake.to_le_bytes()[..], &self.key, &[self.bls.is_some().into()]].concat();
        bytes.extend(self.bls.iter().flat_map(|bls| bls.key.iter().chain(&bls.proof_of_possession)));
        bytes
    }
}

fn read_member(cursor: &mut Cursor) -> Option<Member> {
    Some(Member {
        stake: cursor.read_u64()?,
        key: cursor.read_array()?,
        bls: match cursor.read_bool()? {
            false => None,
            true => {
                Some(BlsIdentity { key: cursor.read_array()?, proof_of_possession: cursor.read_array()? })
            }
        },
        address: cursor.read_list(128, Cursor::read_u8)?,
    })
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet {
    pub number: u32,
    pub start_slot: u64,
    pub min_fee: u64,
    /// Indexed by validator id.
    pub members: Vec<Member>,
}

impl ValidatorSet {
    /// Returns `None` unless `bytes` are exactly one set.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let cursor = &mut Cursor(bytes);
        read_set(cursor).filter(|_| cursor.0.is_empty())
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.number.to_le_bytes().to_vec();
        bytes.extend(self.start_slot.to_le_bytes());
        bytes.extend(self.min_fee.to_le_bytes());
        bytes.extend((self.members.len() as u32).to_le_bytes());
        for member in &self.members {
            bytes.extend(member.encode_validator());
            bytes.push(member.address.len() as u8);
            bytes.extend(&member.address);
        }
        bytes
    }

    pub fn compute_hash(&self) -> Hash {
        hash_parts(&[b"mesa-set", &self.encode()])
    }

    pub(crate) fn compute_total_stake(&self) -> u128 {
        self.members.iter().map(|member| u128::from(member.stake)).sum()
    }
}

fn read_set(cursor: &mut Cursor) -> Option<ValidatorSet> {
    Some(ValidatorSet {
        number: cursor.read_u32()?,
        start_slot: cursor.read_u64()?,
        min_fee: cursor.read_u64()?,
        members: (0..cursor.read_u32()?).map(|_| read_member(cursor)).collect::<Option<_>>()?,
    })
}

/// The change that a member last approved, or zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Approval {
    pub digest: Hash,
    pub proposal_slot: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Governance {
    /// The last scheduled set, which may not have started.
    pub set: Arc<ValidatorSet>,
    /// One per member.
    pub approvals: Vec<Approval>,
}

impl Governance {
    pub(crate) fn from_set(set: ValidatorSet) -> Self {
        Self { approvals: vec![Approval::zeroed(); set.members.len()], set: Arc::new(set) }
    }

    /// Returns `None` unless `bytes` are exactly one record.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let cursor = &mut Cursor(bytes);
        let set = Arc::new(read_set(cursor)?);
        let count = cursor.read_u32()? as usize;
        let is_exact = count == set.members.len() && cursor.0.len() == count * size_of::<Approval>();
        let approvals = cursor.0.chunks_exact(size_of::<Approval>()).map(bytemuck::pod_read_unaligned);
        is_exact.then(|| Self { set, approvals: approvals.collect() })
    }

    pub fn encode(&self) -> Vec<u8> {
        let count = (self.approvals.len() as u32).to_le_bytes();
        [&self.set.encode(), &count[..], bytemuck::cast_slice(&self.approvals)].concat()
    }

    /// Returns the hashes of the approvals and of the set.
    pub(crate) fn compute_hashes(&self) -> [Hash; 2] {
        [hash_parts(&[bytemuck::cast_slice(&self.approvals)]), self.set.compute_hash()]
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorChange {
    pub number: u32,
    pub proposal_slot: u64,
    pub delay_windows: u32,
    pub min_fee: u64,
    pub removed: Vec<u16>,
    pub members: Vec<Member>,
}

/// The fields of `approve_change`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeApproval {
    pub change: ValidatorChange,
    /// The bytes whose keyed hash the validator signs.
    pub change_bytes: Vec<u8>,
    pub validator: u16,
    pub signature: [u8; 64],
}

#[cold]
pub(crate) fn read_approval(cursor: &mut Cursor) -> Option<Box<ChangeApproval>> {
    let bytes = cursor.0;
    Some(Box::new(ChangeApproval {
        change: ValidatorChange {
            number: cursor.read_u32()?,
            proposal_slot: cursor.read_u64()?,
            delay_windows: cursor.read_u32()?,
            min_fee: cursor.read_u64()?,
            removed: cursor.read_list(255, Cursor::read_u16)?,
            members: cursor.read_list(16, read_member)?,
        },
        change_bytes: bytes[..bytes.len() - cursor.0.len()].to_vec(),
        validator: cursor.read_u16()?,
        signature: cursor.read_array()?,
    }))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CapacityChange {
    pub set_number: u32,
    pub number: u32,
    pub proposal_slot: u64,
    pub capacity: Capacity,
}

impl CapacityChange {
    /// Returns the digest that a validator signs.
    pub fn compute_digest(&self, chain_id: &Hash) -> Hash {
        let (numbers, slot) = ([self.set_number, self.number], self.proposal_slot.to_le_bytes());
        hash_parts(&[
            b"mesa-capacity",
            chain_id,
            bytemuck::bytes_of(&numbers),
            &slot,
            bytemuck::bytes_of(&self.capacity),
        ])
    }
}

/// The fields of `approve_capacity`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CapacityApproval {
    pub change: CapacityChange,
    pub validator: u16,
    pub signature: [u8; 64],
}

#[cold]
pub(crate) fn read_capacity_approval(cursor: &mut Cursor) -> Option<Box<CapacityApproval>> {
    Some(Box::new(CapacityApproval {
        change: CapacityChange {
            set_number: cursor.read_u32()?,
            number: cursor.read_u32()?,
            proposal_slot: cursor.read_u64()?,
            capacity: bytemuck::cast(cursor.read_array::<24>()?),
        },
        validator: cursor.read_u16()?,
        signature: cursor.read_array()?,
    }))
}
