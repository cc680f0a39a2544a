//! Adds up a statement from its text alone, as its reader would.

use anyhow::{Context, ensure};

use crate::wallet::amount::format_amount;

/// Parses the output of [`format_amount`].
fn parse_signed_amount(text: &str, decimals: u8) -> Option<i128> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    (fraction.len() == usize::from(decimals)).then(|| format!("{whole}{fraction}").parse().ok())?
}

/// The totals of the rows so far, in minor units.
#[derive(Default)]
pub struct Reconciliation {
    decimals: u8,
    opening_balance: Option<i128>,
    closing_balance: Option<i128>,
    credits: i128,
    debits: i128,
    posting_count: u64,
}

impl Reconciliation {
    pub fn new(decimals: u8) -> Self {
        Self { decimals, ..Self::default() }
    }

    /// Checks every row of a statement's CSV file.
    pub fn read_csv(
        source: impl std::io::Read,
        decimals: u8,
        has_decimal_comma: bool,
    ) -> anyhow::Result<Self> {
        #[derive(serde::Deserialize)]
        struct Row {
            #[serde(rename = "type")]
            kind: String,
            amount: String,
            balance: String,
        }
        let (delimiter, separator) = if has_decimal_comma { (b';', ',') } else { (b',', '.') };
        let mut reconciliation = Self::new(decimals);
        for row in csv::ReaderBuilder::new().delimiter(delimiter).from_reader(source).deserialize() {
            let Row { kind, amount, balance } = row?;
            reconciliation.check_row(
                &kind,
                &amount.replace(separator, "."),
                &balance.replace(separator, "."),
            )?;
        }
        Ok(reconciliation)
    }

    /// Checks that the row's balance follows from the earlier rows.
    pub fn check_row(&mut self, kind: &str, amount: &str, balance: &str) -> anyhow::Result<()> {
        let decimals = self.decimals;
        let parse = |text| {
            parse_signed_amount(text, decimals)
                .with_context(|| format!("a {kind} row has the amount {text:?}"))
        };
        ensure!(
            (kind == "opening_balance") == self.opening_balance.is_none() && self.closing_balance.is_none(),
            "a {kind} row is out of order"
        );
        match kind {
            "opening_balance" => self.opening_balance = Some(parse(balance)?),
            "closing_balance" => self.closing_balance = Some(parse(balance)?),
            _ => {
                let amount = parse(amount)?;
                *(if amount < 0 { &mut self.debits } else { &mut self.credits }) += amount.abs();
                self.posting_count += 1;
            }
        }
        let expected = self.opening_balance.unwrap_or(0) + self.credits - self.debits;
        ensure!(
            parse(balance)? == expected,
            "the balance of a {kind} row is {balance}, expected {}",
            format_amount(expected, decimals)
        );
        Ok(())
    }

    /// Checks a summary's opening balance, credits, debits and closing balance against the rows.
    pub fn check_totals(&self, amounts: [&str; 4], posting_count: u64) -> anyhow::Result<()> {
        let actual = (amounts.map(|text| parse_signed_amount(text, self.decimals)), posting_count);
        let expected = (
            [self.opening_balance, Some(self.credits), Some(self.debits), self.closing_balance],
            self.posting_count,
        );
        ensure!(
            actual == expected,
            "the summary is {actual:?} in minor units, expected {expected:?} from the rows"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_altered_statement_is_refused() {
        let text = "type,amount,balance\nopening_balance,,1.00\nfee,-0.25,0.75\ntransfer,2.00,2.75\nclosing_balance,,2.75\n";
        let check = |text: &str| {
            Reconciliation::read_csv(text.as_bytes(), 2, false)?
                .check_totals(["1.00", "2.00", "0.25", "2.75"], 2)
        };
        check(text).unwrap();
        for (old, new) in [
            ("-0.25", "0.25"),
            ("2.00", "2.0"),
            (",,1.00", ",,1.25"),
            (",,2.75", ",,1.00"),
            ("fee,-0.25,0.75\ntransfer,2.00", "transfer,1.75"),
            ("closing_balance,,2.75\n", ""),
        ] {
            assert!(check(&text.replace(old, new)).is_err(), "{old} -> {new}");
        }
    }
}
