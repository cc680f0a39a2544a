//! Decides whether a row may repeat a payment, a hold or another row, by their references and payment ids.

use super::columns::is_listed;
use super::payment_ids::split_payment_id;
use super::references::PaymentIndex;
use super::sheet::Payment;

/// What programs print for a missing value.
const NULL_MARKERS: &str = "null none nil nan undefined missing unknown n/a na";

fn replace_reference(payment: &Payment, text: &str) -> Payment {
    Payment { reference: text.into(), ..*payment }
}

/// Whether `id` has a digit, and is no number up to 0, such as the `0` or `-1` that a failed lookup returns.
fn has_serial_number(id: &str) -> bool {
    let is_zero = id.chars().all(|character| character == '0' || character.is_ascii_punctuation());
    id.contains(char::is_numeric) && !is_zero && !id.parse().is_ok_and(|number: f64| number < 0.0)
}

/// Whether `word`, an id without a serial number, may be what a failed lookup has left of `id`, as `NULL` is. Random ids of one
/// length lack digits by chance.
fn may_be_placeholder(word: &str, id: &str) -> bool {
    is_listed(NULL_MARKERS, &word.to_lowercase())
        || word.len() != id.len()
        || !word.contains(char::is_alphabetic)
        || !id.contains(char::is_alphabetic)
}

/// Maps payments to the caller's indexes.
///
/// A copy of a list may gain or lose its ids. So unless both sides have one, an id and the rest of its reference each
/// count as a reference. A spreadsheet rewrites an id as it does a reference.
#[derive(Default)]
pub struct MatchIndex<'a> {
    /// Whether the rows have payment ids.
    has_ids: bool,
    references: PaymentIndex,
    ids: PaymentIndex,
    /// The payments whose id has no serial number, and those whose id has one, by the rest of their references. The
    /// values are indexes of `paid_ids`.
    paid_references: [PaymentIndex; 2],
    paid_ids: Vec<PaidId<'a>>,
}

struct PaidId<'a> {
    id: &'a str,
    is_recent: bool,
    /// The caller's index.
    index: usize,
}

impl<'a> MatchIndex<'a> {
    pub fn new(has_ids: bool) -> Self {
        Self { has_ids, ..Self::default() }
    }

    /// Inserts a payment of the ledger. Those of one recipient must be inserted oldest first.
    pub fn insert_payment(&mut self, payment: &'a Payment, is_recent: bool, index: usize) {
        if let Some((reference, id)) = split_payment_id(&payment.reference).filter(|_| self.has_ids) {
            self.paid_references[usize::from(has_serial_number(id))]
                .insert_payment(&replace_reference(payment, reference), self.paid_ids.len());
            self.paid_ids.push(PaidId { id, is_recent, index });
        }
        self.insert_row(payment, index);
    }

    /// Inserts a row of the file. A row beside its own placeholder would need a copy of the list, whose other ids repeat.
    pub fn insert_row(&mut self, payment: &Payment, index: usize) {
        let (target, texts) = match split_payment_id(&payment.reference) {
            Some((_, id)) if self.has_ids => {
                // A file without ids may have had a reference of this form.
                (&mut self.ids, vec![id, &payment.reference])
            }
            Some((reference, id)) => (&mut self.references, vec![reference, id, &payment.reference]),
            None => (&mut self.references, vec![&*payment.reference]),
        };
        texts.into_iter().for_each(|text| target.insert_payment(&replace_reference(payment, text), index));
    }

    /// Returns the index of a payment that `row` matches: the highest, if they were inserted in ascending order.
    pub fn find_match(&self, row: &Payment) -> Option<usize> {
        let Some((reference, id)) = split_payment_id(&row.reference).filter(|_| self.has_ids) else {
            return self.references.find_match(row);
        };
        let find_text =
            |(index, text): (&PaymentIndex, &str)| index.find_match(&replace_reference(row, text));
        let lookups = [(&self.references, reference), (&self.references, id), (&self.ids, id)];
        let lookups = lookups.into_iter().chain(split_payment_id(reference).map(|_| (&self.ids, reference)));
        let has_number = has_serial_number(id);
        let [same_kind, other_kind] = [has_number, !has_number]
            .map(|kind| find_text((&self.paid_references[usize::from(kind)], reference)));
        // Once an id of the row's kind has followed, an old payment is an earlier one of a recurring series.
        let placeholder = other_kind.map(|index| &self.paid_ids[index]).filter(|paid| {
            let (word, number) = if has_number { (paid.id, id) } else { (id, paid.id) };
            (paid.is_recent || other_kind > same_kind) && may_be_placeholder(word, number)
        });
        lookups.filter_map(find_text).chain(placeholder.map(|paid| paid.index)).max()
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::{AssetId, WalletId};

    use super::*;

    fn build_payment(reference: &str) -> Payment {
        Payment { wallet: WalletId(2), asset: AssetId(1), amount: 5, reference: reference.into() }
    }

    #[test]
    fn old_placeholder_stops_a_recurring_payment_only_once() {
        let [placeholder, confirmed, next] =
            ["rent id=NULL", "rent id=PAY-7", "rent id=PAY-8"].map(build_payment);
        for (is_recent, expected) in [(false, None), (true, Some(0))] {
            let mut index = MatchIndex::new(true);
            index.insert_payment(&placeholder, is_recent, 0);
            index.insert_payment(&confirmed, is_recent, 1);
            assert_eq!(index.find_match(&next), expected);
        }
    }

    #[test]
    fn different_ids_match_only_if_one_may_have_become_the_other() {
        for (first, second, is_recent, expected) in [
            ("id=0801", "id=801", false, true),
            ("a id==\"0071\"", "b id=0071", false, true),
            ("a id=1134567890123456789", "a id=1134567890123456800", false, true),
            ("a id=NULL", "a id=PAY-7", true, true),
            ("id=NULL", "id=1001", true, true),
            ("a id=NULL", "a id=P001", true, true),
            ("a id=N/A", "a id=P01", true, true),
            ("a id=NULL", "a id=PAY-7", false, true),
            ("a id=0", "a id=PAY-2", true, true),
            ("a id=0.0", "a id=A-2", true, true),
            ("a id=-1", "a id=1002", false, true),
            ("a id=00000000-0000", "a id=5f0c19aa-77b1", true, true),
            ("a id=PAY-0", "a id=PAY-10", true, false),
            ("a id=10", "a id=11", true, false),
            ("a id=NULL", "b id=PAY-7", true, false),
            ("a id=PAY-7", "a id=PAY-10", true, false),
            ("a id=june-bob", "a id=august-bob", true, false),
            ("a id=xKfPqWzr", "a id=b7TmQ2aL", true, false),
        ] {
            let [first, second] = [first, second].map(build_payment);
            for (paid, row) in [(&first, &second), (&second, &first)] {
                let mut index = MatchIndex::new(true);
                index.insert_payment(paid, is_recent, 7);
                assert_eq!(index.find_match(row), expected.then_some(7), "{paid:?} and {row:?}");
            }
        }
    }
}
