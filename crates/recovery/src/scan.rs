//! Reads one source into the index. A signature is verified before its statement is added.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use mesa_consensus::window::get_last_slot;
use mesa_consensus::{
    Ack, BlockCertificate, EvidenceVerifier, HaltReason, Proofs, Proposal, SafetyState, TimeoutCertificate,
};
use mesa_storage::SnapshotHeader;
use mesa_storage::salvage::{Content, SalvagedItem, salvage_blocks, salvage_snapshots};
use mesa_types::{Block, BlockHeader, BlockId, Confirmation, PublicKey, Slot, ValidatorId};

use crate::damaged_records::{DamagedProposal, find_proposals};
use crate::evidence::{Evidence, RecentEvidence, read_evidence};
use crate::index::{Index, has_entries};

/// The files with which an archive records a conflict, and their meanings. Only earlier releases write the second.
const CONFLICT_FILES: [(&str, &str); 2] = [
    ("abandoned-chain", "a restart has abandoned its last blocks"),
    ("disputed-chain", "a restart may have abandoned its last blocks"),
];
/// Starts the halt reason with which a validator records the same.
const CONFLICT_HALT_PREFIX: &str = "a quorum confirmed";

/// A snapshot whose tables are not verified yet.
#[derive(Clone)]
pub(crate) struct SnapshotFile {
    pub path: PathBuf,
    pub header: SnapshotHeader,
}

/// What one source claims. A claim selects no block, but giving it up needs an option.
#[derive(Default)]
pub(crate) struct Source {
    pub path: PathBuf,
    pub snapshots: Vec<SnapshotFile>,
    /// Its highest confirmed block.
    pub confirmed: Option<(Slot, BlockId)>,
    /// Its highest certified block.
    pub certified: Option<(Slot, BlockId)>,
    /// Its validator's last ACK.
    pub last_ack: Option<Ack>,
    /// The slot of the highest block in a valid record of its log.
    pub last_logged_slot: Option<Slot>,
    /// The height of its highest block that is not empty.
    pub last_payload_height: Option<u64>,
    /// Why its node believed that the validators follow another chain.
    pub conflict: Option<String>,
    /// Why its log may lack the latest blocks that its node had.
    pub incompleteness: Option<String>,
    /// The height of its highest header.
    pub last_height: u64,
    /// If its log had later records than the readable ones, the most blocks that those can have held.
    pub max_lost_block_count: Option<u64>,
    /// The slot of its highest certificate that its node has verified, and that the known validator sets reject.
    pub unverified_slot: Option<Slot>,
    pub is_validator: bool,
    pub owner: Option<ValidatorId>,
    pub evidence: RecentEvidence,
}

impl Source {
    /// Returns the slot of the highest block that it holds or claims.
    pub fn get_last_slot(&self) -> Slot {
        self.last_logged_slot.max(self.certified.map(|(slot, _)| slot)).unwrap_or(Slot::GENESIS)
    }

    /// Whether its log lacks nothing that its node had, and reaches `min_slot`.
    pub fn has_complete_log(&self, min_slot: Slot) -> bool {
        self.incompleteness.is_none() && self.get_last_slot() >= min_slot
    }

    /// Returns the key of the validator that wrote its log, if that log is complete and reaches `min_slot`.
    pub fn find_complete_log_owner(&self, verifier: &EvidenceVerifier, min_slot: Slot) -> Option<PublicKey> {
        // A later set may have given the id to another key.
        let member = verifier.get_set(self.last_ack?.slot).members.get(self.owner?.to_index())?;
        self.has_complete_log(min_slot).then_some(member.info.key)
    }
}

struct Scanner<'a> {
    index: &'a Index,
    verifier: &'a EvidenceVerifier,
    source: Source,
    /// The slot of the highest block in the source's log, if that is an archive's.
    last_archived_slot: Option<Slot>,
}

pub(crate) fn scan_source(
    index: &Index,
    verifier: &EvidenceVerifier,
    path: &Path,
    min_height: u64,
) -> Result<Source> {
    let incompleteness = Some("it has no log".into());
    let mut scanner = Scanner {
        index,
        verifier,
        source: Source { path: path.to_owned(), incompleteness, ..Source::default() },
        last_archived_slot: None,
    };
    scanner
        .read_directory(path, min_height)
        .with_context(|| format!("cannot read source {}", path.display()))?;
    Ok(scanner.source)
}

impl Scanner<'_> {
    fn read_directory(&mut self, path: &Path, min_height: u64) -> Result<()> {
        salvage_blocks(path, self.index.chain_id, min_height, &mut |item| self.add_item(item))?;
        salvage_snapshots(path, &mut |item| self.add_item(item))?;
        for proof in mesa_storage::read_set_proofs(path)? {
            self.add_confirmation(proof.confirmation.clone())?;
        }
        if let Some((_, reason)) = CONFLICT_FILES.iter().find(|(name, _)| path.join(name).exists()) {
            self.source.conflict = Some(reason.to_string());
        }
        // The statements come from other sources, so they are no claims of this one.
        let claims = (self.source.confirmed, self.source.certified);
        read_evidence(path).into_iter().try_for_each(|evidence| self.add_evidence(evidence))?;
        (self.source.confirmed, self.source.certified) = claims;
        Ok(())
    }

    fn add_evidence(&mut self, evidence: Evidence) -> Result<()> {
        match evidence {
            Evidence::Certificate(certificate) => self.add_certificate(&certificate, false),
            Evidence::Timeouts(proof) => self.add_timeout_certificate(&proof),
            Evidence::Signature { block_id, leader, signature } => {
                let header = self.index.headers.get(block_id)?;
                let Some(block) = header.map_or(Ok(None), |header| self.index.read_block(&header))? else {
                    return Ok(());
                };
                self.add_signature(&Proposal { block, leader, signature, proofs: Default::default() })
            }
        }
    }

    fn add_item(&mut self, item: SalvagedItem<'_>) -> Result<()> {
        let index = self.index;
        match item {
            SalvagedItem::ChainId(actual) => {
                ensure!(actual == index.chain_id, "it belongs to chain {actual}, expected {}", index.chain_id)
            }
            SalvagedItem::Proposal { bytes, end, .. } => self.add_proposal_bytes(bytes, end)?,
            SalvagedItem::Owner(validator) => self.source.owner = Some(validator),
            SalvagedItem::TruncatedLog { max_block_count } => {
                self.source.incompleteness = Some("its last synced records are unreadable".into());
                self.source.max_lost_block_count =
                    self.source.max_lost_block_count.max(Some(max_block_count));
            }
            SalvagedItem::MissingWatermark => {
                self.source.incompleteness =
                    Some("log/watermark is unreadable, so nothing shows where its log ended".into());
                self.source.max_lost_block_count = Some(u64::MAX);
            }
            SalvagedItem::IncompleteLog(reason) => self.source.incompleteness = Some(reason),
            SalvagedItem::SafetyState(bytes) => {
                self.source.incompleteness = None;
                SafetyState::decode(&bytes).map_or(Ok(()), |state| self.add_safety_state(&state))?;
                self.source.max_lost_block_count.take_if(|_| self.source.incompleteness.is_none());
            }
            SalvagedItem::Confirmation(confirmation) => self.add_confirmation(confirmation)?,
            SalvagedItem::DamagedBytes(bytes) => find_proposals(index.chain_id, bytes)
                .try_for_each(|proposal| self.add_damaged_proposal(proposal))?,
            SalvagedItem::Row(position) => {
                // A sealed archive has rows for its unconfirmed blocks too. Its log shows which ones are confirmed.
                let is_confirmed = Some(position.slot) > self.last_archived_slot;
                self.record_claim(position.slot, position.block_id, is_confirmed)
            }
            SalvagedItem::Block { header, result, payload, receipts } => {
                self.add_header(&header)?;
                payload.map_or(Ok(()), |payload| index.add_payload(&header, payload))?;
                result.map_or(Ok(()), |result| index.add_result(&result))?;
                result
                    .zip(receipts)
                    .map_or(Ok(()), |(result, receipts)| index.add_receipts(&result, receipts))?;
            }
            SalvagedItem::Snapshot { path, header } => {
                // The header has no checksum, so its slot counts only if nothing else is known of the block.
                let slot = index.headers.get(header.block_id)?.map_or(header.slot, |header| header.slot);
                self.record_claim(slot, header.block_id, false);
                self.source.snapshots.push(SnapshotFile { path, header });
            }
            SalvagedItem::Sidecar(sidecar) => {
                for ancestor in &sidecar.ancestors {
                    self.add_header(&ancestor.header)?;
                    index.add_result(&ancestor.result)?;
                }
                self.add_confirmation(sidecar.finality)?;
            }
        }
        Ok(())
    }

    fn add_header(&mut self, header: &BlockHeader) -> Result<()> {
        let height = has_entries(header).then_some(header.height);
        self.source.last_payload_height = self.source.last_payload_height.max(height);
        self.source.last_height = self.source.last_height.max(header.height);
        self.index.add_header(header)
    }

    fn record_claim(&mut self, slot: Slot, block_id: BlockId, is_confirmed: bool) {
        self.source.certified = self.source.certified.max(Some((slot, block_id)));
        self.source.confirmed = self.source.confirmed.max(is_confirmed.then_some((slot, block_id)));
    }

    fn add_proposal_bytes(&mut self, bytes: Bytes, end: Option<(&Path, u64)>) -> Result<()> {
        let chain_id = &self.index.chain_id;
        let block = if let Ok(proposal) = Proposal::decode(chain_id, bytes.clone()) {
            self.add_signature(&proposal)?;
            self.add_proofs(&proposal.proofs)?;
            proposal.block
        } else if let Ok(confirmed) = mesa_gateway::block_log::decode_block(chain_id, &bytes, None) {
            // The record of its confirmation may be damaged. A sealed archive also ends with unconfirmed blocks.
            let slot = confirmed.block.get_header().slot;
            self.record_claim(slot, confirmed.block.get_id(), false);
            self.last_archived_slot = self.last_archived_slot.max(Some(slot));
            self.index.add_result(&confirmed.result)?;
            confirmed.block
        } else {
            return Ok(());
        };
        let (payload, length) = (block.get_payload(), block.get_payload().len() as u32);
        let content = match end {
            Some((path, end)) => {
                Content::Extent { path: path.to_owned(), offset: end - u64::from(length), length }
            }
            None => Content::Inline(payload.to_vec()),
        };
        self.source.last_logged_slot = self.source.last_logged_slot.max(Some(block.get_header().slot));
        self.add_header(block.get_header())?;
        self.index.add_payload(block.get_header(), content)
    }

    fn add_damaged_proposal(&mut self, proposal: DamagedProposal<'_>) -> Result<()> {
        let DamagedProposal { header, payload, signer, proofs } = proposal;
        let payload = payload.unwrap_or_default();
        self.add_header(&header)?;
        self.index.add_payload(&header, Content::Inline(payload.to_vec()))?;
        self.add_proofs(&proofs)?;
        match (Block::new(&self.index.chain_id, header, Bytes::copy_from_slice(payload)), signer) {
            (Ok(block), Some((leader, signature))) => {
                self.add_signature(&Proposal { block, leader, signature, proofs: proofs.into() })
            }
            _ => Ok(()),
        }
    }

    fn add_signature(&mut self, proposal: &Proposal) -> Result<()> {
        let key = (proposal.block.get_header().slot, proposal.block.get_id());
        let mut signers = self.index.signers.get(key)?.unwrap_or_default();
        if !signers.contains(&proposal.leader) && self.verifier.verify_proposal(proposal) {
            signers.push(proposal.leader);
            self.index.signers.insert(key, &signers)?;
            let &Proposal { leader, signature, .. } = proposal;
            self.source
                .evidence
                .add_statement(key.0, Evidence::Signature { block_id: key.1, leader, signature });
        }
        Ok(())
    }

    /// A validator logs the proofs of a proposal unverified, so an invalid one is no claim of its own.
    fn add_proofs(&mut self, proofs: &Proofs) -> Result<()> {
        let confirmation = proofs.confirmation.clone().map(BlockCertificate::Votes);
        for certificate in confirmation.iter().chain(proofs.certificate.as_deref()) {
            self.add_certificate(certificate, false)?;
        }
        proofs.timeout_certificate.as_deref().map_or(Ok(()), |proof| self.add_timeout_certificate(proof))
    }

    fn add_safety_state(&mut self, state: &SafetyState) -> Result<()> {
        let is_conflict = |halt: &&HaltReason| match halt {
            HaltReason::AbandonedCertificate { .. } | HaltReason::ConflictingCertificate { .. } => true,
            HaltReason::Local { description } => description.starts_with(CONFLICT_HALT_PREFIX),
            _ => false,
        };
        self.source.conflict = state.get_halt().filter(is_conflict).map(HaltReason::to_string);
        self.source.incompleteness = state.is_recovering().then(|| "its validator was recovering".into());
        self.source.is_validator = true;
        self.source.last_ack = state.get_last_ack();
        let (certificate, timeout_certificate) = state.get_certificates();
        self.add_certificate(certificate, true)?;
        timeout_certificate.map_or(Ok(()), |proof| self.add_timeout_certificate(proof))
    }

    fn add_timeout_certificate(&mut self, proof: &TimeoutCertificate) -> Result<()> {
        let (high_slot, known_slot) = (proof.get_high_slot(), self.index.switch_slots.get(proof.window)?);
        if known_slot.is_none_or(|known_slot| high_slot < known_slot) && self.verifier.verify_timeouts(proof)
        {
            self.index.switch_slots.insert(proof.window, &high_slot)?;
            self.source
                .evidence
                .add_statement(get_last_slot(proof.window), Evidence::Timeouts(proof.clone()));
        }
        self.add_certificate(&proof.certificate, false)
    }

    fn add_confirmation(&mut self, confirmation: Confirmation) -> Result<()> {
        self.add_certificate(&BlockCertificate::Votes(confirmation), true)
    }

    /// If the source's node `has_verified` the certificate, it is a claim even under an unknown validator set.
    fn add_certificate(&mut self, certificate: &BlockCertificate, has_verified: bool) -> Result<()> {
        let (index, key @ (slot, block_id)) =
            (self.index, (certificate.get_slot(), certificate.get_block_id()));
        let confirmation = match certificate {
            BlockCertificate::Votes(confirmation) => Some(confirmation),
            _ => None,
        };
        let mut is_valid =
            index.certificates.get(key)?.is_some_and(|known| known.is_some() || confirmation.is_none());
        if !is_valid && self.verifier.verify_certificate(certificate) {
            is_valid = true;
            index.certificates.insert(key, &confirmation.cloned())?;
            if let Some(Confirmation { vote, .. }) = confirmation {
                index.confirmed_results.insert(vote.block_id, &vote.result_hash)?;
                index.confirmed_results.insert(vote.root_id, &vote.root_result_hash)?;
                index.finalizers.insert(
                    vote.root_id,
                    &index.finalizers.get(vote.root_id)?.map_or(key, |known| known.min(key)),
                )?;
            } else {
                self.source.evidence.add_statement(slot, Evidence::Certificate(certificate.clone()));
            }
        }
        self.source.unverified_slot =
            self.source.unverified_slot.max((has_verified && !is_valid).then_some(slot));
        if is_valid || has_verified {
            self.record_claim(slot, block_id, confirmation.is_some());
        }
        Ok(())
    }
}
