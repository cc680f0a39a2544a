//! The options that say how to read a payout file, and what it must add up to.

use anyhow::ensure;
use mesa_types::WalletId;

use super::cell::DecimalSeparator;
use super::control_total::check_control_totals;
use super::sheet::{Row, SheetOptions, parse_sheet};
use crate::wallet::catalog::Catalog;

#[derive(clap::Args)]
pub struct FileArguments {
    /// What all rows, paid or not, must add up to, from your own records. Give one for each asset. Without it, a terminal asks.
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
}

impl FileArguments {
    /// Returns the rows of `text` if `payer` may pay all of them today. Only a dry run needs no control total.
    pub fn parse_rows(
        &self,
        text: &str,
        catalog: &Catalog,
        payer: WalletId,
        is_dry_run: bool,
    ) -> anyhow::Result<Vec<Row>> {
        let options = SheetOptions {
            catalog,
            payer,
            today: jiff::Zoned::now().date(),
            asset: self.asset.as_deref().map(|name| catalog.find_asset(Some(name))).transpose()?,
            decimal_separator: self.decimal_separator,
            ignored_columns: &self.ignore_column,
            ignored_lines: &self.ignore_line,
            may_have_comments: !self.no_comments,
        };
        let rows = parse_sheet(text, &options)?;
        if let Some(expected) = self.expect_rows {
            ensure!(
                rows.len() == expected,
                "the file has {} rows, expected {expected} from --expect-rows",
                rows.len()
            );
        }
        if !is_dry_run || !self.expect_total.is_empty() {
            check_control_totals(&rows, &self.expect_total, catalog)?;
        }
        Ok(rows)
    }
}
