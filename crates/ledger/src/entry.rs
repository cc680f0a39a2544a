//! Block entries after the checks that need no state.

use mesa_types::cost::SIGNATURE_COST;
use mesa_types::instruction::Access;
use mesa_types::temporary_sequence::{SequenceName, TemporarySequenceId};
use mesa_types::{
    Code, PublicKey, Resource, RuleSet, TermsHash, Transaction, TransactionBody, TransactionId,
};

/// A well-formed transaction whose signatures are valid for the keys beside them.
#[derive(Clone, Debug)]
pub struct VerifiedTransaction {
    /// The signed fields.
    pub body: TransactionBody,
    pub(crate) sender_key: PublicKey,
    pub(crate) cosigner_keys: Box<[PublicKey]>,
    /// Whether the body declares everything that its instruction must declare.
    pub(crate) is_declared: bool,
    /// The required fee as a multiple of `min_fee`.
    pub(crate) fee_units: u8,
    /// Stored here, it occupies padding.
    static_cost: u32,
    /// Present if the body has an extension.
    hashes: Option<Box<ExtensionHashes>>,
}

/// The hashes of a body's extension, which are computed before the block runs.
#[derive(Clone, Debug)]
struct ExtensionHashes {
    sequence: Option<(TemporarySequenceId, SequenceName)>,
    terms_hashes: Vec<TermsHash>,
}

impl ExtensionHashes {
    #[inline(never)]
    fn new(body: &TransactionBody, sender_key: &PublicKey) -> Box<Self> {
        let sequence = body.get_temporary_sequence().map(|id| (id, id.compute_name(sender_key)));
        Box::new(Self { sequence, terms_hashes: body.list_terms_hashes_with(mesa_crypto::hash_inputs) })
    }
}

impl VerifiedTransaction {
    #[inline]
    pub(crate) fn get_temporary_sequence(&self) -> Option<(TemporarySequenceId, SequenceName)> {
        self.hashes.as_ref()?.sequence
    }

    /// Returns the terms hash of each payment id.
    pub(crate) fn get_terms_hashes(&self) -> &[TermsHash] {
        self.hashes.as_ref().map_or(&[], |hashes| &hashes.terms_hashes)
    }

    /// Calls `visit` for each wallet, account, asset, market, hold table and registry that execution can
    /// access. A declared resource that the instruction does not use is left out. Resources may repeat.
    pub fn visit_accesses(&self, mut visit: impl FnMut(Resource, Access)) {
        visit(Resource::Wallet(self.body.envelope.wallet), Access::Write);
        visit(Resource::Account(self.body.envelope.fee_account), Access::Write);
        self.body.cosigners.iter().for_each(|wallet| visit(Resource::Wallet(*wallet), Access::Read));
        if self.is_declared {
            let payments = self.body.instruction.get_payments();
            payments.iter().for_each(|payment| visit(Resource::Account(payment.to), Access::Write));
            self.body.instruction.visit_required_resources(visit);
        }
    }
}

/// One entry of a block, ready to execute.
#[derive(Clone, Debug)]
pub struct Entry {
    /// The transaction id, or `ZERO` if the entry is malformed.
    pub id: TransactionId,
    /// The error is the rejection code and the static cost.
    pub(crate) transaction: Result<VerifiedTransaction, (Code, u64)>,
}

impl Entry {
    /// Builds the entry for `byte_count` malformed bytes.
    pub fn new_malformed(byte_count: usize) -> Self {
        let static_cost = byte_count as u64 + SIGNATURE_COST;
        Self { id: TransactionId::ZERO, transaction: Err((Code::Malformed, static_cost)) }
    }

    /// Builds the entry for `transaction`, which is well-formed in `rules_version`.
    /// The caller verifies its signatures, and calls
    /// [`Self::reject_signature`] if one is invalid.
    pub fn new(id: TransactionId, transaction: Transaction<'_>, rules_version: u8) -> Self {
        let discard_cost = if RuleSet::from_version(rules_version).has_discard_cost {
            transaction.body.instruction.get_discard_cost()
        } else {
            0
        };
        let static_cost = (transaction.compute_static_cost() + discard_cost) as u32;
        let Transaction { body, authorizations, .. } = transaction;
        let hashes =
            body.extension.is_some().then(|| ExtensionHashes::new(&body, &authorizations[0].public_key));
        let transaction = VerifiedTransaction {
            hashes,
            is_declared: body.declares_required_resources(),
            fee_units: body.count_fee_units(rules_version),
            static_cost,
            body,
            sender_key: authorizations[0].public_key,
            cosigner_keys: authorizations[1..].iter().map(|authorization| authorization.public_key).collect(),
        };
        Self { id, transaction: Ok(transaction) }
    }

    /// Marks the entry as having an invalid signature.
    pub fn reject_signature(&mut self) {
        self.transaction = Err((Code::InvalidSignature, self.get_static_cost()));
    }

    #[inline]
    pub(crate) fn get_static_cost(&self) -> u64 {
        self.transaction.as_ref().map_or_else(|(_, cost)| *cost, |transaction| transaction.static_cost.into())
    }

    /// Returns the transaction, unless the entry is rejected whatever the state.
    pub fn as_transaction(&self) -> Option<&VerifiedTransaction> {
        self.transaction.as_ref().ok()
    }
}

/// The wallets, accounts and assets that a block's entries can write, each sorted and without repeats. It may
/// contain further records, and indexes that do not exist.
#[derive(Clone, Debug, Default)]
pub struct WriteSet {
    /// Indexes of wallets.
    pub wallets: Vec<u32>,
    /// Indexes of accounts.
    pub accounts: Vec<u32>,
    /// Indexes of assets.
    pub assets: Vec<u32>,
}
