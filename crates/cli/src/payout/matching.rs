//! Decides whether a row may repeat a payment, a hold or another row, by their references and payment ids.

use super::payment_ids::split_payment_id;
use super::references::PaymentIndex;
use super::sheet::Payment;

fn replace_reference(payment: &Payment, text: &str) -> Payment {
    Payment { reference: text.into(), ..*payment }
}

fn has_digit(id: &str) -> bool {
    id.contains(char::is_numeric)
}

/// Whether `word`, an id without a digit, may be what a failed lookup has left of `id`, as `NULL` is. Random ids of one
/// length lack digits by chance.
fn may_be_placeholder(word: &str, id: &str) -> bool {
    word.len() != id.len() || !id.contains(char::is_alphabetic)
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
    /// The recent payments whose id has no digit, and those whose id has one, by the rest of their references. The
    /// values are indexes of `recent_ids`.
    recent_references: [PaymentIndex; 2],
    recent_ids: Vec<(&'a str, usize)>,
}

impl<'a> MatchIndex<'a> {
    pub fn new(has_ids: bool) -> Self {
        Self { has_ids, ..Self::default() }
    }

    pub fn insert_payment(&mut self, payment: &'a Payment, is_recent: bool, index: usize) {
        let (target, texts) = match split_payment_id(&payment.reference) {
            Some((reference, id)) if self.has_ids => {
                if is_recent {
                    self.recent_references[usize::from(has_digit(id))]
                        .insert_payment(&replace_reference(payment, reference), self.recent_ids.len());
                    self.recent_ids.push((id, index));
                }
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
        let placeholder = find_text((&self.recent_references[usize::from(!has_digit(id))], reference))
            .map(|index| self.recent_ids[index])
            .filter(|(other_id, _)| match has_digit(id) {
                true => may_be_placeholder(other_id, id),
                false => may_be_placeholder(id, other_id),
            });
        lookups.filter_map(find_text).chain(placeholder.map(|(_, index)| index)).max()
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::{AssetId, WalletId};

    use super::*;

    #[test]
    fn different_ids_match_only_if_one_may_have_become_the_other() {
        for (first, second, is_recent, expected) in [
            ("id=0801", "id=801", false, true),
            ("a id==\"0071\"", "b id=0071", false, true),
            ("a id=1134567890123456789", "a id=1134567890123456800", false, true),
            ("a id=NULL", "a id=PAY-7", true, true),
            ("id=NULL", "id=1001", true, true),
            ("a id=NULL", "a id=PAY-7", false, false),
            ("a id=NULL", "b id=PAY-7", true, false),
            ("a id=PAY-7", "a id=PAY-10", true, false),
            ("a id=june-bob", "a id=august-bob", true, false),
            ("a id=xKfPqWzr", "a id=b7TmQ2aL", true, false),
        ] {
            let [first, second] = [first, second].map(|reference| Payment {
                wallet: WalletId(2),
                asset: AssetId(1),
                amount: 5,
                reference: reference.into(),
            });
            for (paid, row) in [(&first, &second), (&second, &first)] {
                let mut index = MatchIndex::new(true);
                index.insert_payment(paid, is_recent, 7);
                assert_eq!(index.find_match(row), expected.then_some(7), "{paid:?} and {row:?}");
            }
        }
    }
}
