//! Records in the payer's log which rows a payout has, so that any machine notices an edited or a renamed payout.
//!
//! Each fact is an imported payment id, whose terms hash holds its value.

use anyhow::{bail, ensure};
use mesa_api::Commitment;
use mesa_client::{PaymentKey, PaymentOutcome, Wallet, hash_payment_id};
use mesa_types::{Hash, PaymentId, TermsHash};

use super::payment_ids::{IdScheme, derive_payout_id};
use super::sheet::{MAX_REPORTED_ERRORS, Row};

/// The most transactions that record a manifest.
pub const MAX_MANIFEST_TRANSACTIONS: u64 = 2;

/// The record of a name starts with its [`IdScheme`]. With this flag a count follows, and otherwise the first rows' hash.
const IMPORTED_FLAG: u8 = 0x80;

/// The id that a migration records if it has imported any payout's row.
pub fn get_imported_rows_id() -> PaymentId {
    hash_payment_id(&[b"mesa-payout-imported-rows"])
}

/// Returns the record of a migrated payout, in which an earlier release has paid `paid_count` rows.
pub fn build_imported_payout(name: &str, scheme: IdScheme, paid_count: u64) -> (PaymentKey, TermsHash) {
    let mut terms = TermsHash::ZERO;
    terms.0[0] = scheme as u8 | IMPORTED_FLAG;
    terms.0[1..9].copy_from_slice(&paid_count.to_le_bytes());
    (derive_payout_id("name", name, &[]).into(), terms)
}

fn hash_sorted(rows: &[Row], encode_row: impl Fn(&Row) -> Hash) -> Hash {
    let mut hashes = Vec::from_iter(rows.iter().map(|row| encode_row(row).0));
    hashes.sort_unstable();
    Hash::digest(&[hashes.as_flattened()])
}

/// What the user has confirmed.
#[derive(Clone, Copy, clap::Args)]
pub struct Confirmations {
    /// Confirm that the file is a correction of the payout with this --id. Paid rows must be unchanged or absent, and any other row is paid.
    #[arg(long)]
    amend: bool,
    /// Confirm that the rows are new payments, although another payout has had equal ones.
    #[arg(long)]
    pub pay_again: bool,
}

pub struct Manifest<'a> {
    wallet: &'a Wallet,
    name: &'a str,
    confirmations: Confirmations,
    pub scheme: IdScheme,
    /// Whether the log has no record of this name.
    pub is_new: bool,
    /// The number of rows that an earlier release has paid, if it began this payout.
    pub imported_count: Option<u64>,
    /// The record that makes this payout the first with its rows, if it is still needed.
    claim: Option<(PaymentKey, TermsHash)>,
    /// The record that these rows are the payout's, if it is still needed.
    acceptance: Option<(PaymentKey, TermsHash)>,
}

impl<'a> Manifest<'a> {
    /// Fails unless the payout `name` may have `rows`. It sends nothing.
    pub async fn read(
        wallet: &'a Wallet,
        name: &'a str,
        rows: &[Row],
        confirmations: Confirmations,
    ) -> anyhow::Result<Self> {
        let content_hash = hash_sorted(rows, |row| Hash::digest(&[&row.payment.encode()]));
        let has_ids = rows[0].payment_id.is_some();
        let rows_hash = match has_ids {
            true => hash_sorted(rows, |row| {
                let id = PaymentKey::from_name(row.payment_id.as_deref().unwrap_or_default()).id;
                Hash::digest(&[&id.0, &row.payment.encode()])
            }),
            false => content_hash,
        };
        let keys @ [name_key, amendment_key, claim_key, continuation_key, _] = [
            derive_payout_id("name", name, &[]),
            derive_payout_id("amended-rows", name, &rows_hash.0),
            hash_payment_id(&[b"mesa-payout-claim", &content_hash.0]),
            derive_payout_id("continued-rows", name, &[]),
            get_imported_rows_id(),
        ]
        .map(PaymentKey::from);
        let statuses = wallet.get_payment_statuses(&keys, Commitment::Confirmed).await?;
        let [named, amendment, claim, continuation, imported_rows] =
            std::array::from_fn(|index| statuses[index].as_ref().and_then(|status| status.terms_hash));
        let stored_scheme = named.map(|terms| terms.0[0] & !IMPORTED_FLAG);
        let imported = named.filter(|terms| terms.0[0] & IMPORTED_FLAG != 0);
        let (first_key, first) =
            if imported.is_some() { (continuation_key, continuation) } else { (name_key, named) };
        let scheme = match has_ids {
            true => IdScheme::Column,
            false if stored_scheme == Some(IdScheme::Content as u8) => IdScheme::Content,
            false => IdScheme::Payee,
        };
        ensure!(
            stored_scheme.is_none_or(|stored| stored == scheme as u8),
            "payout {name} began {} a payment_id column, so this file would pay its rows again; undo that change",
            if has_ids { "without" } else { "with" }
        );
        let mut rows_terms = TermsHash::from(rows_hash);
        rows_terms.0[0] = scheme as u8;
        let name_terms = TermsHash(name_key.id.0);
        let acceptance = match first {
            None => Some((first_key, rows_terms)),
            Some(terms) if terms == rows_terms || amendment.is_some() => None,
            Some(_) if scheme == IdScheme::Content => bail!(
                "payout {name} has other rows, and cannot be amended because an earlier release began it; undo the \
                 edit, and pay the changed rows under a new --id"
            ),
            Some(_) if confirmations.amend => Some((amendment_key, rows_terms)),
            Some(_) => bail!(describe_changed_rows(name)),
        };
        let is_new = stored_scheme.is_none();
        if is_new && !confirmations.pay_again {
            ensure!(claim.is_none_or(|terms| terms == name_terms), EQUAL_ROWS_MESSAGE);
            if imported_rows.is_some() {
                check_imported_rows(wallet, rows).await?;
            }
        }
        let read_count =
            |terms: TermsHash| u64::from_le_bytes(*terms.0[1..].first_chunk().expect("it has 19 bytes"));
        Ok(Self {
            wallet,
            name,
            confirmations,
            scheme,
            is_new,
            imported_count: imported.map(read_count),
            claim: (acceptance.is_some() && claim.is_none()).then_some((claim_key, name_terms)),
            acceptance,
        })
    }

    /// Records the rows. The ledger repeats the checks of [`Self::read`], which a concurrent run or a lying node defeats.
    pub async fn record_rows(&self) -> anyhow::Result<()> {
        let import_record = async |record: Option<_>| {
            let outcomes = self.wallet.import_payments(Vec::from_iter(record), Commitment::Confirmed).await?;
            anyhow::Ok(outcomes.iter().all(PaymentOutcome::is_applied))
        };
        // A rerun that finds the acceptance does not compare the claim, so the claim is first.
        let is_first = import_record(self.claim).await?;
        ensure!(is_first || !self.is_new || self.confirmations.pay_again, EQUAL_ROWS_MESSAGE);
        ensure!(import_record(self.acceptance).await?, describe_changed_rows(self.name));
        Ok(())
    }
}

const EQUAL_ROWS_MESSAGE: &str = "a payout with another --id has had exactly these rows, so this run paid nothing; \
                                  use that --id to continue it, or pass --pay-again to pay them once more";

fn describe_changed_rows(name: &str) -> String {
    format!(
        "payout {name} has had other rows, so this run paid nothing; give a new payout a new --id, or pass --amend if \
         the file corrects that one"
    )
}

/// Refuses `rows` if a payout of an earlier release has paid an equal one. That knew a payout by its file's path.
async fn check_imported_rows(wallet: &Wallet, rows: &[Row]) -> anyhow::Result<()> {
    let keys = Vec::from_iter(rows.iter().map(|row| PaymentKey::from(row.payment.derive_imported_id())));
    let statuses = wallet.get_payment_statuses(&keys, Commitment::Confirmed).await?;
    let matched = rows.iter().zip(statuses).filter(|(_, status)| status.is_some());
    let lines = Vec::from_iter(matched.map(|(row, _)| row.line.to_string()));
    ensure!(
        lines.is_empty(),
        "a payout of an earlier release has paid {} equal rows (lines {}), so this run paid nothing; continue it with \
         the --id that `mesa migrate` prints, or pass --pay-again to pay them once more",
        lines.len(),
        lines[..lines.len().min(MAX_REPORTED_ERRORS)].join(", ")
    );
    Ok(())
}
