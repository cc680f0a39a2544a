//! Collects unverified signatures, and verifies them in one batch when they reach a quorum.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use mesa_types::{QuorumSignature, ValidatorId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::authenticator::SetAuthenticators;
use crate::budget::Work;
use crate::protocol::Protocol;
use crate::stake::{StakeTable, Tally};
use crate::statement::{PartialSignature, Signed, Statement};
use crate::sum_verifier::SumVerifier;
use crate::window::get_window;

/// A sender's oldest part is dropped beyond this count, so a flood displaces only the flooder's signatures.
const MAX_PARTS_PER_SENDER: usize = 128;
const MAX_COMPLETED_STATEMENTS: usize = 256;

/// A sender has one part for its own share and one for what it relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct PartKey {
    sender: ValidatorId,
    is_relayed: bool,
}

#[derive(Clone, Debug)]
struct Part {
    signature: PartialSignature,
    stake: u64,
    is_verified: bool,
}

#[derive(Clone, Debug)]
struct Entry {
    parts: BTreeMap<PartKey, Part>,
    /// The union of the parts' claimed signers.
    claimed: Tally,
}

/// The senders of the parts that were verified alone, and of those among them that then belonged to a quorum. A batch
/// that forms a quorum would be refunded at once, so it is not listed.
#[derive(Clone, Default)]
pub(crate) struct Settlement {
    pub charges: Vec<(ValidatorId, Work)>,
    pub refunds: Vec<(ValidatorId, Work)>,
}

fn measure_work(signature: &PartialSignature, is_valid: bool) -> Work {
    Work::default().add_verification(signature.iter_signers().count(), is_valid)
}

/// Signatures of one type of statement.
#[derive(Clone)]
pub(crate) struct SignatureAggregator<S> {
    protocol: Arc<Protocol>,
    authenticators: SetAuthenticators,
    entries: BTreeMap<u64, BTreeMap<S, Entry>>,
    completed: BTreeSet<S>,
    /// Statements at lower positions are ignored.
    floor: u64,
    arrivals: FxHashMap<ValidatorId, VecDeque<(S, PartKey)>>,
    /// Senders of an invalid part. Their parts are verified on arrival, so they invalidate no further batch.
    suspects: FxHashSet<ValidatorId>,
    invalid_count: u64,
    settlement: Settlement,
}

impl<S: Statement> SignatureAggregator<S> {
    pub fn new(protocol: Arc<Protocol>, authenticators: SetAuthenticators) -> Self {
        Self {
            protocol,
            authenticators,
            entries: BTreeMap::new(),
            completed: BTreeSet::new(),
            floor: 0,
            arrivals: FxHashMap::default(),
            suspects: FxHashSet::default(),
            invalid_count: 0,
            settlement: Settlement::default(),
        }
    }

    /// Drops the statements of the set that `protocol` has gained, which were counted under its predecessor.
    pub fn adopt_set(&mut self, protocol: &Arc<Protocol>, authenticators: &SetAuthenticators) {
        (self.protocol, self.authenticators) = (protocol.clone(), authenticators.clone());
        let start = get_window(protocol.get_latest_set().start_slot);
        self.entries.retain(|_, entries| entries.keys().all(|statement| statement.get_window() < start));
        self.suspects.clear();
    }

    fn get_stakes(&self, statement: &S) -> &StakeTable {
        self.protocol.get_stakes(statement.get_window())
    }

    /// Stores a part. Returns the stake that claims to have signed the statement, or `None` if nothing changed.
    pub fn insert(&mut self, sender: ValidatorId, signed: Signed<S>) -> Option<u64> {
        let Signed { statement, signature } = signed;
        if statement.get_position() < self.floor || self.completed.contains(&statement) {
            return None;
        }
        let key = PartKey { sender, is_relayed: !signature.is_share_of(sender) };
        let stake = self.get_stakes(&statement).sum_stake(signature.iter_signers());
        let previous_stake =
            self.get_entry(&statement).and_then(|entry| entry.parts.get(&key)).map(|part| part.stake);
        if stake <= previous_stake.unwrap_or(0) {
            return None;
        }
        let is_suspect = self.suspects.contains(&sender);
        let is_valid = self.is_well_formed(&statement, &signature)
            && (!is_suspect || self.build_verifier(&statement).verify_sum(&[&signature]).is_some());
        if is_suspect || !is_valid {
            self.record_verdict(sender, measure_work(&signature, is_valid), is_valid);
        }
        if !is_valid {
            return None;
        }
        if previous_stake.is_none() {
            self.record_arrival(statement, key);
        }
        let stakes = self.protocol.get_stakes(statement.get_window());
        let entry = self.entries.entry(statement.get_position()).or_default().entry(statement);
        let entry = entry.or_insert_with(|| Entry { parts: BTreeMap::new(), claimed: Tally::new(stakes) });
        entry.claimed.insert_all(stakes, signature.iter_signers());
        entry.parts.insert(key, Part { signature, stake, is_verified: is_suspect });
        Some(entry.claimed.get_stake())
    }

    /// Stores a part, and returns a verified quorum the first time that one exists.
    pub fn collect_quorum(&mut self, sender: ValidatorId, signed: Signed<S>) -> Option<QuorumSignature> {
        let statement = signed.statement;
        let claimed_stake = self.insert(sender, signed)?;
        if !self.get_stakes(&statement).is_quorum(claimed_stake) {
            return None;
        }
        let protocol = self.protocol.clone();
        let stakes = protocol.get_stakes(statement.get_window());
        let quorum = self.aggregate_parts(&statement, |stake| stakes.is_quorum(stake))?;
        self.complete_statement(statement);
        Some(quorum)
    }

    /// Returns a verified aggregate whose stake satisfies `is_enough`, and drops the invalid parts that it finds.
    pub fn aggregate_parts(
        &mut self,
        statement: &S,
        is_enough: impl Fn(u64) -> bool,
    ) -> Option<QuorumSignature> {
        loop {
            let entry = self.get_entry(statement)?;
            let (keys, stake) = Self::select_disjoint_parts(self.get_stakes(statement), entry);
            let parts: Vec<_> = keys.iter().map(|key| &entry.parts[key]).collect();
            let is_verified = parts.iter().all(|part| part.is_verified);
            if is_enough(stake) && is_verified {
                let signatures: Vec<_> = parts.iter().map(|part| &part.signature).collect();
                return self.authenticators.get(statement.get_window()).combine_parts(&signatures);
            }
            if !is_enough(entry.claimed.get_stake()) || is_verified {
                return None;
            }
            let invalid_count = self.invalid_count;
            if !is_enough(stake) {
                // Parts overlap, and a forged one may displace valid ones. A valid batch is charged to nobody, and
                // this one would form no quorum, so each part is verified alone.
                self.list_verified_signers(statement);
            } else if let Some(aggregate) = self.verify_parts(statement, &keys) {
                return Some(aggregate);
            }
            // Each further pass needs a dropped part, so the loop ends whatever the authenticator answers.
            if self.invalid_count == invalid_count {
                return None;
            }
        }
    }

    /// Adds to `signers` the validators that really signed a selected statement at `position`. A statement that claims
    /// no further signer is not verified.
    pub fn extend_verified_signers(
        &mut self,
        position: u64,
        is_selected: impl Fn(&S) -> bool,
        signers: &mut BTreeSet<ValidatorId>,
    ) {
        let statements: Vec<S> =
            self.iter_claims(position).map(|(statement, _)| *statement).filter(is_selected).collect();
        for statement in statements {
            let entry = self.get_entry(&statement);
            if entry.is_some_and(|entry| entry.claimed.iter().any(|signer| !signers.contains(&signer))) {
                signers.extend(self.list_verified_signers(&statement));
            }
        }
    }

    /// Verifies every part of `statement`, and returns the validators that really signed it.
    pub fn list_verified_signers(&mut self, statement: &S) -> Vec<ValidatorId> {
        let parts = self.get_entry(statement).into_iter().flat_map(|entry| &entry.parts);
        let unverified: Vec<_> = parts.filter(|(_, part)| !part.is_verified).map(|(key, _)| *key).collect();
        for key in unverified {
            self.verify_parts(statement, &[key]);
        }
        self.rebuild_claims(statement);
        self.get_entry(statement).map_or(Vec::new(), |entry| entry.claimed.iter().collect())
    }

    /// Iterates over the open statements at `position`, with their claimed signers.
    pub fn iter_claims(&self, position: u64) -> impl Iterator<Item = (&S, &Tally)> {
        self.entries
            .get(&position)
            .into_iter()
            .flatten()
            .map(|(statement, entry)| (statement, &entry.claimed))
    }

    /// Stops collecting `statement`, whose quorum is known.
    pub fn complete_statement(&mut self, statement: S) {
        let parts = self.get_entry(&statement).into_iter().flat_map(|entry| &entry.parts);
        let verified = parts.filter(|(_, part)| part.is_verified);
        let refunds: Vec<_> =
            verified.map(|(key, part)| (key.sender, measure_work(&part.signature, true))).collect();
        self.settlement.refunds.extend(refunds);
        self.remove_entry(&statement);
        self.completed.insert(statement);
        if self.completed.len() > MAX_COMPLETED_STATEMENTS {
            self.completed.pop_first();
        }
    }

    /// Drops and ignores all statements below `floor`.
    pub fn raise_floor(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        while self.entries.first_key_value().is_some_and(|(position, _)| *position < floor) {
            self.entries.pop_first();
        }
        while self.completed.first().is_some_and(|statement| statement.get_position() < floor) {
            self.completed.pop_first();
        }
    }

    pub fn count_statements(&self) -> usize {
        self.entries.values().map(BTreeMap::len).sum()
    }

    pub fn get_invalid_count(&self) -> u64 {
        self.invalid_count
    }

    /// Returns the charges and refunds since the last call.
    pub fn take_settlement(&mut self) -> Settlement {
        std::mem::take(&mut self.settlement)
    }

    fn record_verdict(&mut self, sender: ValidatorId, work: Work, is_valid: bool) {
        self.settlement.charges.push((sender, work));
        if !is_valid {
            self.invalid_count += 1;
            self.suspects.insert(sender);
        }
    }

    fn get_entry(&self, statement: &S) -> Option<&Entry> {
        self.entries.get(&statement.get_position())?.get(statement)
    }

    fn get_entry_mut(&mut self, statement: &S) -> Option<&mut Entry> {
        self.entries.get_mut(&statement.get_position())?.get_mut(statement)
    }

    fn remove_entry(&mut self, statement: &S) {
        if let Some(entries) = self.entries.get_mut(&statement.get_position()) {
            entries.remove(statement);
            if entries.is_empty() {
                self.entries.remove(&statement.get_position());
            }
        }
    }

    /// Rejects parts whose size a sender could inflate.
    fn is_well_formed(&self, statement: &S, signature: &PartialSignature) -> bool {
        let PartialSignature::Aggregate(aggregate) = signature else { return true };
        let has_surplus = matches!(&aggregate.data, mesa_types::confirmation::SignatureData::Ed25519(signatures)
            if signatures.len() > aggregate.signers.iter().count());
        aggregate.signers.is_well_formed(self.get_stakes(statement).get_validator_count()) && !has_surplus
    }

    fn record_arrival(&mut self, statement: S, key: PartKey) {
        let arrivals = self.arrivals.entry(key.sender).or_default();
        while arrivals.front().is_some_and(|(oldest, _)| oldest.get_position() < self.floor) {
            arrivals.pop_front();
        }
        arrivals.push_back((statement, key));
        if arrivals.len() > MAX_PARTS_PER_SENDER
            && let Some((oldest, oldest_key)) = arrivals.pop_front()
        {
            self.remove_part(&oldest, oldest_key);
        }
    }

    fn remove_part(&mut self, statement: &S, key: PartKey) {
        if self.get_entry_mut(statement).is_some_and(|entry| entry.parts.remove(&key).is_some()) {
            self.rebuild_claims(statement);
        }
    }

    fn rebuild_claims(&mut self, statement: &S) {
        let Some(entry) = self.get_entry(statement) else { return };
        let stakes = self.get_stakes(statement);
        let mut claimed = Tally::new(stakes);
        claimed.insert_all(stakes, entry.parts.values().flat_map(|part| part.signature.iter_signers()));
        match self.get_entry_mut(statement) {
            Some(entry) if !entry.parts.is_empty() => entry.claimed = claimed,
            _ => self.remove_entry(statement),
        }
    }

    /// Chooses parts with disjoint signers, largest first.
    fn select_disjoint_parts(stakes: &StakeTable, entry: &Entry) -> (Vec<PartKey>, u64) {
        let mut parts: Vec<_> = entry.parts.iter().collect();
        parts.sort_by_key(|(key, part)| (Reverse(part.stake), key.is_relayed));
        let mut signers = Tally::new(stakes);
        let mut keys = Vec::new();
        for (key, part) in parts {
            if !part.signature.iter_signers().any(|signer| signers.contains(signer)) {
                signers.insert_all(stakes, part.signature.iter_signers());
                keys.push(*key);
            }
        }
        (keys, signers.get_stake())
    }

    fn build_verifier(&self, statement: &S) -> SumVerifier<'_> {
        let digest = statement.compute_digest(&self.protocol.chain_id);
        SumVerifier {
            authenticator: self.authenticators.get(statement.get_window()),
            domain: S::DOMAIN,
            digest,
        }
    }

    /// Returns the aggregate of the disjoint parts `keys` if it is valid. Otherwise it finds the invalid parts by
    /// bisection and drops them.
    fn verify_parts(&mut self, statement: &S, keys: &[PartKey]) -> Option<QuorumSignature> {
        let entry = self.get_entry(statement)?;
        let parts: Vec<_> = keys.iter().map(|key| (*key, &entry.parts[key].signature)).collect();
        let mut verdicts = Vec::new();
        let aggregate = self.build_verifier(statement).verify_or_bisect(&parts, &mut verdicts);
        for (key, is_valid) in verdicts {
            let part = self.get_entry_mut(statement)?.parts.get_mut(&key)?;
            // A bisection may reach a part again, for which its sender is not responsible.
            if !std::mem::replace(&mut part.is_verified, is_valid) {
                let work = measure_work(&part.signature, is_valid);
                self.record_verdict(key.sender, work, is_valid);
            }
            if !is_valid {
                self.remove_part(statement, key);
            }
        }
        aggregate
    }
}
