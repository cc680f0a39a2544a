//! The files that operators exchange to change the validator set.

use std::path::Path;

use anyhow::{Context, ensure};
use encoding_rs::UTF_8;
use mesa_api::encoding::Decimal;
use mesa_types::genesis::BlsIdentity;
use mesa_types::validator_set::Member;
use mesa_types::{
    ChainId, PublicKey, ShortList, Signature, Slot, ValidatorChange, ValidatorId, ValidatorInfo,
};
use serde::{Deserialize, Serialize};

pub const FILE_VERSION: u32 = 1;

/// A validator as its operator describes it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEntry {
    pub address: String,
    pub stake: u64,
    pub key: PublicKey,
    pub bls: Option<BlsIdentity>,
}

impl MemberEntry {
    pub fn read_toml(path: &Path) -> anyhow::Result<Self> {
        let read_entry = || anyhow::Ok(toml::from_str(&UTF_8.decode(&std::fs::read(path)?).0)?);
        read_entry().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn from_member(Member { info, address }: &Member) -> Self {
        Self {
            address: String::from_utf8_lossy(address).into_owned(),
            stake: info.stake,
            key: info.key,
            bls: info.bls,
        }
    }

    fn to_member(&self) -> anyhow::Result<Member> {
        let address = ShortList::try_from_iter(self.address.bytes()).context("an address is too long")?;
        Ok(Member { info: ValidatorInfo { stake: self.stake, key: self.key, bls: self.bls }, address })
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub validator: ValidatorId,
    pub signature: Signature,
}

/// A proposed change, with at most one validator's approval.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile {
    pub version: u32,
    pub chain_id: ChainId,
    pub number: u32,
    pub proposal_slot: Slot,
    pub delay_windows: u32,
    #[serde(with = "Decimal")]
    pub min_fee: u64,
    pub removed: Vec<ValidatorId>,
    pub members: Vec<MemberEntry>,
    pub approval: Option<Approval>,
}

/// Reads a proposal whose version and chain `get_header` returns, and checks both.
pub fn read_proposal<T: serde::de::DeserializeOwned>(
    path: &Path,
    chain_id: ChainId,
    get_header: impl Fn(&T) -> (u32, ChainId),
) -> anyhow::Result<T> {
    let read_file = || {
        let file = serde_json::from_str(&UTF_8.decode(&std::fs::read(path)?).0)?;
        let (version, actual_chain_id) = get_header(&file);
        ensure!(version == FILE_VERSION, "its version is {version}, expected {FILE_VERSION}");
        ensure!(actual_chain_id == chain_id, "it is for chain {actual_chain_id}, expected {chain_id}");
        Ok(file)
    };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}

/// An existing file is never overwritten.
pub fn write_proposal(path: &Path, proposal: &impl Serialize) -> anyhow::Result<()> {
    let text = serde_json::to_string_pretty(proposal)? + "\n";
    let result = mesa_files::create_file(path, text.as_bytes(), mesa_files::DEFAULT_MODE);
    result.with_context(|| format!("cannot create {}", path.display()))?;
    eprintln!("Wrote {}", path.display());
    Ok(())
}

impl ChangeFile {
    pub fn read_json(path: &Path, chain_id: ChainId) -> anyhow::Result<Self> {
        read_proposal(path, chain_id, |file: &Self| (file.version, file.chain_id))
    }

    pub fn write_json(&self, path: &Path) -> anyhow::Result<()> {
        write_proposal(path, self)
    }

    pub fn to_change(&self) -> anyhow::Result<ValidatorChange> {
        let members = self.members.iter().map(MemberEntry::to_member).collect::<anyhow::Result<Vec<_>>>()?;
        Ok(ValidatorChange {
            number: self.number,
            proposal_slot: self.proposal_slot,
            delay_windows: self.delay_windows,
            min_fee: self.min_fee,
            removed: ShortList::try_from_iter(self.removed.clone())
                .context("too many validators are removed")?,
            members: ShortList::try_from_iter(members).context("too many validators are added or changed")?,
        })
    }
}
