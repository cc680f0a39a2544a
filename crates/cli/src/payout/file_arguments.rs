//! The options that say how to read a payout file, and what it must add up to.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use mesa_types::{AssetId, WalletId};

use super::cell::{DecimalSeparator, infer_decimal_separator, parse_cell_amount};
use super::sheet::{Row, SheetOptions, parse_sheet};
use crate::wallet::catalog::Catalog;

#[derive(clap::Args)]
pub struct FileArguments {
    /// Pay only if all rows of the file, paid or not, add up to this amount. Give one for each asset of the file.
    #[arg(long, value_name = "AMOUNT[:ASSET]")]
    expect_total: Vec<String>,
    /// Pay only if the file has this many payments, paid or not.
    #[arg(long, value_name = "COUNT")]
    expect_rows: Option<usize>,
    /// The asset of every row, if the file has no asset column.
    #[arg(long)]
    asset: Option<String>,
    /// Settles how the file's amounts such as 1,500 are read.
    #[arg(long, value_enum)]
    decimal_separator: Option<DecimalSeparator>,
    /// Do not read the column with this title. Repeat it for several.
    #[arg(long, value_name = "TITLE")]
    ignore_column: Vec<String>,
    /// Do not read the title, comment or footer with this text. Repeat it for several.
    #[arg(long, value_name = "TEXT")]
    ignore_line: Vec<String>,
    /// Confirm that the rows that begin with a character such as # are payments.
    #[arg(long)]
    no_comments: bool,
    /// Confirm that the rows on these lines are payments although they resemble a total.
    #[arg(long, value_name = "LINE", value_delimiter = ',')]
    not_total: Vec<u64>,
}

impl FileArguments {
    /// Returns the rows of `text` if `payer` may pay all of them today.
    pub fn parse_rows(&self, text: &str, catalog: &Catalog, payer: WalletId) -> anyhow::Result<Vec<Row>> {
        let options = SheetOptions {
            catalog,
            payer,
            today: jiff::Zoned::now().date(),
            asset: self.asset.as_deref().map(|name| catalog.find_asset(Some(name))).transpose()?,
            decimal_separator: self.decimal_separator,
            ignored_columns: &self.ignore_column,
            ignored_lines: &self.ignore_line,
            may_have_comments: !self.no_comments,
            not_total_lines: &self.not_total,
        };
        let rows = parse_sheet(text, &options)?;
        if let Some(expected) = self.expect_rows {
            ensure!(
                rows.len() == expected,
                "the file has {} rows, expected {expected} from --expect-rows",
                rows.len()
            );
        }
        if !self.expect_total.is_empty() {
            self.check_totals(&rows, catalog)?;
        }
        Ok(rows)
    }

    fn check_totals(&self, rows: &[Row], catalog: &Catalog) -> anyhow::Result<()> {
        let (mut actual, mut expected) = (BTreeMap::<AssetId, i128>::new(), BTreeMap::new());
        for Row { payment, .. } in rows {
            *actual.entry(payment.asset).or_default() += i128::from(payment.amount);
        }
        for text in &self.expect_total {
            let mut add_total = || {
                let (amount, asset) = match text.split_once(':') {
                    Some((amount, name)) => (amount, catalog.find_asset(Some(name))?),
                    None if actual.len() == 1 => (text.as_str(), catalog.get_asset(rows[0].payment.asset)?),
                    None => bail!("the file has {} assets; give AMOUNT:ASSET for each", actual.len()),
                };
                // A wrong --decimal-separator would misread the file and its control total alike.
                ensure!(
                    infer_decimal_separator(amount).is_ok(),
                    "amount {amount} is ambiguous; write it like 1250 or 1.2500"
                );
                let amount = parse_cell_amount(amount, asset, None)?;
                ensure!(
                    expected.insert(asset.id, i128::from(amount)).is_none(),
                    "{} has another total already",
                    asset.symbol
                );
                Ok(())
            };
            add_total().with_context(|| format!("--expect-total {text} is invalid"))?;
        }
        let [actual_text, expected_text] = [&actual, &expected].map(|totals| {
            Vec::from_iter(totals.iter().map(|(asset, total)| catalog.format_funds(*asset, *total)))
                .join(" and ")
        });
        ensure!(
            actual == expected,
            "the file's total is {actual_text}, expected {expected_text} from --expect-total"
        );
        Ok(())
    }
}
