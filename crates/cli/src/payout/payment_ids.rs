//! Derives the payment id of each row, and refuses a file in which two rows would share one.

use std::collections::HashMap;

use anyhow::ensure;
use mesa_client::{PaymentKey, hash_payment_id};
use mesa_types::PaymentId;

use super::sheet::{Payment, Row, report_line_errors};
use crate::wallet::payment_ids::parse_payment_name;

/// What a payout's ids derive from. A payout keeps its scheme, because another one would give its paid rows new ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdScheme {
    /// The payout's name, the payee's wallet and the asset.
    Payee = 1,
    /// The `payment_id` column alone.
    Column = 2,
    /// The payout's name and the whole row, by which a journal of an earlier release knew it.
    Content = 3,
}

impl Payment {
    pub fn encode(&self) -> Vec<u8> {
        let Self { wallet, asset, amount, reference } = self;
        [&wallet.0.to_le_bytes()[..], &asset.0.to_le_bytes(), &amount.to_le_bytes(), reference.as_bytes()]
            .concat()
    }

    /// Returns the id that records that some payout of an earlier release has paid an equal row.
    pub fn derive_imported_id(&self) -> PaymentId {
        hash_payment_id(&[b"mesa-payout-imported-row", &self.encode()])
    }

    /// `occurrence` is the number of equal rows before this one.
    pub fn derive_content_id(&self, name: &str, occurrence: u32) -> PaymentId {
        derive_payout_id("content", name, &[&occurrence.to_le_bytes()[..], &self.encode()].concat())
    }
}

/// Returns the id of `kind` in the payout `name`.
pub fn derive_payout_id(kind: &str, name: &str, fields: &[u8]) -> PaymentId {
    let name_length = (name.len() as u64).to_le_bytes();
    hash_payment_id(&[b"mesa-payout-", kind.as_bytes(), b":", &name_length, name.as_bytes(), fields])
}

/// Returns the key of each of `rows` in the payout `name`.
pub fn derive_row_keys(rows: &[Row], name: &str, scheme: IdScheme) -> anyhow::Result<Vec<PaymentKey>> {
    let (mut counts, mut first_lines, mut errors) = (HashMap::new(), HashMap::new(), Vec::new());
    let keys = Vec::from_iter(rows.iter().map(|Row { line, payment, payment_id, .. }| {
        let id = match (payment_id, scheme) {
            (Some(payment_id), _) => PaymentKey::from_name(payment_id).id,
            (None, IdScheme::Content) => payment
                .derive_content_id(name, *counts.entry(payment).and_modify(|count| *count += 1).or_default()),
            (None, _) => derive_payout_id(
                "row",
                name,
                [payment.wallet.0, payment.asset.0].map(u32::to_le_bytes).as_flattened(),
            ),
        };
        let first_line = *first_lines.entry(id).or_insert(*line);
        errors.extend((first_line != *line).then(|| match payment_id {
            Some(payment_id) => (*line, format!("payment_id {payment_id:?} is also on line {first_line}")),
            None => {
                let remedy = "add the two up, or give each row its own id in a payment_id column";
                (*line, format!("line {first_line} has the same wallet and asset; {remedy}"))
            }
        }));
        PaymentKey::from(id)
    }));
    report_line_errors(&errors).map(|()| keys)
}

/// Refuses the `cell` of the column `name` if a program has rounded it to scientific notation.
fn check_notation(name: &str, cell: &str) -> anyhow::Result<()> {
    // `12E3` is also a hexadecimal id.
    let has_exponent = cell.contains(['e', 'E']) && cell.trim_start_matches('+').contains(['+', '.', ',']);
    ensure!(
        !has_exponent || cell.replace(',', ".").parse::<f64>().is_err(),
        "{name} {cell:?} is in scientific notation, which has lost digits; format the cell as text"
    );
    Ok(())
}

/// Refuses a `row` whose reference or id has lost its value. It applies only to unpaid rows, because a row that an
/// earlier release has paid must remain in the file.
pub fn check_identifiers(row: &Row) -> anyhow::Result<()> {
    check_notation("reference", &row.payment.reference)?;
    let Some(id) = &row.payment_id else { return Ok(()) };
    ensure!(!id.is_empty(), "payment_id is empty, expected one in every row");
    ensure!(!id.contains(char::is_whitespace), "payment_id is {id:?}, expected no space");
    parse_payment_name(id).map_err(anyhow::Error::msg)?;
    // Such as `#REF!`, `#NAME?`, `#N/A` and `####`, but not the order number `#1001`.
    let is_error_value = id.strip_prefix('#').is_some_and(|name| {
        name.ends_with(['!', '?']) || name.contains(['/', '#']) && !name.contains(char::is_numeric)
    });
    ensure!(!is_error_value, "payment_id {id:?} is a spreadsheet's error value; fill in the row's id");
    check_notation("payment_id", id)
}

#[cfg(test)]
mod tests {
    use mesa_types::{AssetId, WalletId};

    use super::*;

    /// Another derivation would pay every row again.
    #[test]
    fn ids_never_change() {
        let payment = Payment { wallet: WalletId(2), asset: AssetId(1), amount: 5, reference: "rent".into() };
        let derive_id = |payment_id: Option<&str>, scheme| {
            let row = Row {
                line: 2,
                payment: payment.clone(),
                payment_id: payment_id.map(Into::into),
                has_address: true,
            };
            derive_row_keys(&[row], "may", scheme).unwrap()[0].id
        };
        let ids = [
            derive_id(None, IdScheme::Payee),
            derive_id(Some("INV-1001"), IdScheme::Column),
            derive_id(None, IdScheme::Content),
            payment.derive_imported_id(),
        ];
        assert_eq!(
            ids.map(|id| id.to_string()),
            [
                "9dcbc9c44675e24608380b9e23410b6c9fa26ba7",
                "e68ee9047b5c78e9fd5a1e83db8b1edb306020d4",
                "c9f3a8ead5dbba5c568bd583bb8b69beb31c9b2f",
                "c4f279592dfcfe02ae0bfa7fb38b2ac41d4a32cf"
            ]
        );
    }
}
