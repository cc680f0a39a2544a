//! Validator sets, their changes, and the proofs that link each set to the genesis.

use std::io;
use std::num::NonZeroU16;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::append_encoded;
use crate::state::StateCommitment;
use crate::{
    BlockResult, ChainId, Confirmation, Genesis, Hash, PublicKey, ShortList, Slot, ValidatorId, ValidatorInfo,
};

/// A set starts at least this many windows after the block that schedules it. Consensus relies on it for safety.
pub const MIN_DELAY_WINDOWS: u32 = 128;
/// The highest `delay_windows` of a change.
pub const MAX_DELAY_WINDOWS: u32 = 1 << 24;
/// The first byte of an encoded [`SetProof`].
pub const SET_PROOF_VERSION: u8 = 1;

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_encoded(&mut bytes, value);
    bytes
}

/// Whether `address` has the form `host:port`. The ledger accepts any bytes as a member's address.
pub fn is_peer_address(address: &[u8]) -> bool {
    let text = String::from_utf8_lossy(address);
    address.iter().all(|byte| byte.is_ascii_graphic() && *byte != b'/')
        && text
            .rsplit_once(':')
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<NonZeroU16>().is_ok())
}

/// One row of a [`ValidatorSet`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The stake and the keys. A removed validator has stake 0.
    pub info: ValidatorInfo,
    /// The peer address as UTF-8 `host:port`. If it is empty, each validator's configuration supplies it.
    pub address: ShortList<u8, 128>,
}

/// The validators of the slots from `start_slot` to the next set's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatorSet {
    /// The number of changes since the genesis.
    pub number: u32,
    /// The first slot of an epoch.
    pub start_slot: Slot,
    /// The `min_fee` that takes effect with the set. It is 0 and unused in the genesis set.
    pub min_fee: u64,
    /// Indexed by validator id. The list never shrinks.
    pub members: Vec<Member>,
}

impl ValidatorSet {
    /// Builds set 0.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let build_member = |info| Member { info, address: ShortList::default() };
        let members = genesis.validators.iter().cloned().map(build_member).collect();
        Self { number: 0, start_slot: Slot(0), min_fee: 0, members }
    }

    /// Computes `set_hash`.
    pub fn compute_hash(&self) -> Hash {
        Hash::digest(&[b"mesa-set", &encode_value(self)])
    }

    /// Lists the stakes, indexed by validator id.
    pub fn list_stakes(&self) -> Vec<u64> {
        self.members.iter().map(|member| member.info.stake).collect()
    }

    /// Computes the lowest stake that is more than 2/3 of the total.
    pub fn compute_quorum_stake(&self) -> u64 {
        self.members.iter().map(|member| member.info.stake).sum::<u64>() * 2 / 3 + 1
    }

    /// Returns the row of `key`, whatever its stake, in linear time.
    pub fn find_validator(&self, key: &PublicKey) -> Option<ValidatorId> {
        self.members.iter().position(|member| member.info.key == *key).map(|index| ValidatorId(index as u16))
    }
}

/// The difference between two consecutive sets, which validators approve.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatorChange {
    /// The number of the resulting set.
    pub number: u32,
    /// The slot at which the change was proposed. A validator's approval supersedes those of earlier proposals.
    pub proposal_slot: Slot,
    /// The set starts with the first epoch that is at least this many windows after the last approval.
    pub delay_windows: u32,
    /// The `min_fee` from then on.
    pub min_fee: u64,
    /// The validators whose stake becomes 0.
    pub removed: ShortList<ValidatorId, 255>,
    /// The validators that join, or whose stake or address changes.
    pub members: ShortList<Member, 16>,
}

impl ValidatorChange {
    /// Computes the digest that validators sign in the change domain.
    pub fn compute_digest(&self, chain_id: &ChainId) -> [u8; 32] {
        chain_id.hash_keyed(&encode_value(self))
    }
}

/// Computes the root in `commit(assets)` of a state that has a governance record.
pub fn wrap_assets_root(assets_root: &Hash, approvals_hash: &Hash, set_hash: &Hash) -> Hash {
    Hash::digest(&[b"mesa-validators", &assets_root.0, &approvals_hash.0, &set_hash.0])
}

/// The preimage of a `state_hash`, except for the state's validator set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetOpening {
    /// The state's commitment, whose assets root is that of [`wrap_assets_root`].
    pub commitment: StateCommitment,
    /// The Merkle root of the asset table.
    pub assets_root: Hash,
    /// The hash of the approvals.
    pub approvals_hash: Hash,
}

/// A set, and the state after the block that scheduled it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScheduledSet {
    /// The set.
    pub set: ValidatorSet,
    /// The rest of the state's preimage.
    pub opening: SetOpening,
}

/// Evidence that the preceding set finalized the block that scheduled a set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetProof {
    /// The proven set.
    pub set: ValidatorSet,
    /// The rest of the state's preimage after that block.
    pub opening: SetOpening,
    /// The results of that block and of its descendants, up to the root of `confirmation`.
    pub results: Vec<BlockResult>,
    /// A confirmation by the preceding set.
    pub confirmation: Confirmation,
}

impl std::hash::Hash for SetProof {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.confirmation.hash(hasher);
    }
}

/// Why a [`SetProof`] does not prove the successor of a set.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum SetLinkError {
    #[error("the proof is of validator set {actual}, expected the successor of set {previous}")]
    Number { previous: u32, actual: u32 },
    #[error("the set proof's confirmation is at slot {slot}, expected a slot of validator set {previous}")]
    ConfirmationSlot { previous: u32, slot: Slot },
    #[error("validator set {number} does not hash to the root_result_hash of its proof's confirmation")]
    HashMismatch { number: u32 },
}

impl SetProof {
    /// Encodes the proof with its version.
    pub fn encode(&self) -> Vec<u8> {
        encode_value(&(SET_PROOF_VERSION, self))
    }

    /// Decodes the output of [`SetProof::encode`].
    pub fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        match u8::deserialize(&mut bytes)? {
            SET_PROOF_VERSION => borsh::from_slice(bytes),
            actual => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("set proof version is {actual}, expected {SET_PROOF_VERSION}"),
            )),
        }
    }

    /// Checks everything except that a quorum of `previous` signed the confirmation.
    pub fn check_link(&self, previous: &ValidatorSet) -> Result<(), SetLinkError> {
        let (number, vote) = (self.set.number, &self.confirmation.vote);
        if previous.number.checked_add(1) != Some(number) {
            return Err(SetLinkError::Number { previous: previous.number, actual: number });
        }
        if !(previous.start_slot..self.set.start_slot).contains(&vote.slot) {
            return Err(SetLinkError::ConfirmationSlot { previous: previous.number, slot: vote.slot });
        }
        let SetOpening { commitment, assets_root, approvals_hash } = &self.opening;
        let signed_hashes =
            self.results.iter().skip(1).map(|child| child.parent_result_hash).chain([vote.root_result_hash]);
        let is_linked = commitment.assets.root
            == wrap_assets_root(assets_root, approvals_hash, &self.set.compute_hash())
            && self.results.first().is_some_and(|result| result.state_hash == commitment.compute_hash())
            && self.results.iter().map(BlockResult::compute_hash).eq(signed_hashes);
        is_linked.then_some(()).ok_or(SetLinkError::HashMismatch { number })
    }
}
