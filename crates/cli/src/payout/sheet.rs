//! Reads the payments in a CSV file as spreadsheets save it.

use anyhow::{Context, bail, ensure};
use csv::StringRecord;
use mesa_api::{AddressError, AssetInfo, WalletName};
use mesa_types::{AssetId, WalletId};
use serde::{Deserialize, Serialize};

use super::cell::{DecimalSeparator, parse_cell_amount};
use super::misreads::{
    check_alignment, check_extra_cells, check_hidden_rows, check_implied_asset, find_other_currency,
    resembles_payment,
};
use super::totals::{RowShape, find_total_rows, is_total_label};
use crate::user::catalog::Catalog;
use crate::user::execution::parse_reference;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many rows. The rows above it are titles.
const MAX_TITLE_ROWS: usize = 50;
pub const MAX_REPORTED_ERRORS: usize = 20;
const WALLET_TITLES: &[&str] = &["wallet", "walletid", "walletaddress", "recipient", "to"];
const AMOUNT_TITLES: &[&str] = &["amount"];
const ASSET_TITLES: &[&str] = &["asset", "currency", "currencycode", "ccy"];
const REFERENCE_TITLES: &[&str] = &["reference", "ref", "memo"];
/// A title with one of these words marks a column whose addresses are not the payee's.
const PAYER_WORDS: &[&str] = &["from", "payer", "sender"];

/// The content of one row, which is the same however the file is saved or sorted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Payment {
    pub wallet: WalletId,
    pub asset: AssetId,
    pub amount: u64,
    pub reference: String,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Row {
    pub line: u64,
    pub payment: Payment,
    /// Whether a cell has the payee's address.
    pub has_address: bool,
}

/// What the file does not state itself.
pub struct SheetOptions<'a> {
    pub catalog: &'a Catalog,
    pub asset: Option<&'a AssetInfo>,
    pub decimal_separator: Option<DecimalSeparator>,
    /// The lines that resemble a total row, and are payments.
    pub not_total_lines: &'a [u64],
}

/// The index of each column that the header names.
pub(super) struct Columns {
    pub wallet: usize,
    pub amount: usize,
    pub asset: Option<usize>,
    pub reference: Option<usize>,
    pub count: usize,
    pub delimiter: u8,
}

/// Yields each record with the line on which it starts. `text` has `\n` line endings.
fn iter_records(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, StringRecord)> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    reader.into_records().map(|record| {
        let mut record = record.expect("a flexible reader accepts any UTF-8");
        let position = record.position().expect("a reader sets positions");
        let blank_line_count =
            text.as_bytes()[position.byte() as usize..].iter().take_while(|byte| **byte == b'\n').count();
        let line = position.line() + blank_line_count as u64;
        record.trim();
        (line, record)
    })
}

fn find_column(header: &StringRecord, titles: &[&str]) -> anyhow::Result<Option<usize>> {
    let is_match = |title: &str| {
        titles.contains(
            &title.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "").as_str(),
        )
    };
    match (0..header.len()).filter(|index| is_match(&header[*index])).collect::<Vec<_>>()[..] {
        [first, second, ..] => bail!(
            "columns {:?} and {:?} both name the {}; rename one",
            &header[first],
            &header[second],
            titles[0]
        ),
        ref indexes => Ok(indexes.first().copied()),
    }
}

/// Returns the line of the header and its columns.
fn find_header(text: &str) -> anyhow::Result<(u64, Columns)> {
    for delimiter in DELIMITERS {
        for (line, header) in iter_records(text, delimiter).take(MAX_TITLE_ROWS) {
            let find = |titles| find_column(&header, titles).with_context(|| format!("line {line}"));
            if let (Some(wallet), Some(amount)) = (find(WALLET_TITLES)?, find(AMOUNT_TITLES)?) {
                let is_result_file =
                    ["status", "transaction_id"].iter().all(|title| header.iter().any(|cell| cell == *title));
                ensure!(
                    !is_result_file,
                    "this is the result file of a payout, whose rows may be paid; run the original file again"
                );
                let (asset, reference) = (find(ASSET_TITLES)?, find(REFERENCE_TITLES)?);
                return Ok((
                    line,
                    Columns { wallet, amount, asset, reference, count: header.len(), delimiter },
                ));
            }
        }
    }
    bail!("no header row, expected the columns wallet and amount, and optionally asset and reference")
}

pub(super) fn parse_wallet_cell(cell: &str) -> Result<WalletName, AddressError> {
    // Data frames write an integer column with gaps as 42.0.
    cell.strip_suffix(".0").unwrap_or(cell).parse()
}

fn parse_payment(
    record: &StringRecord,
    columns: &Columns,
    options: &SheetOptions<'_>,
) -> anyhow::Result<Payment> {
    let get_cell = |index: Option<usize>| index.and_then(|index| record.get(index)).unwrap_or_default();
    let may_be_split =
        columns.delimiter == b',' && get_cell(Some(columns.amount + 1)).starts_with(char::is_numeric);
    if record.len() > columns.count
        && (may_be_split || record.iter().skip(columns.count).any(|cell| !cell.is_empty()))
    {
        let delimiter = char::from(columns.delimiter);
        bail!(
            "the row has {} cells, expected {}; quote a value that contains {delimiter:?}",
            record.len(),
            columns.count
        );
    }
    let wallet = options.catalog.resolve_wallet(parse_wallet_cell(get_cell(Some(columns.wallet)))?)?;
    let asset = match (get_cell(columns.asset), options.asset) {
        ("", Some(asset)) => check_implied_asset(record, columns, asset, options).map(|()| asset)?,
        ("", None) => bail!("asset is empty; fill it in or set --asset"),
        (name, expected) => {
            let asset = options.catalog.find_asset(Some(name))?;
            if let Some(expected) = expected {
                ensure!(
                    expected.id == asset.id,
                    "asset is {name}, expected {} from --asset",
                    expected.symbol
                );
            }
            asset
        }
    };
    let amount = parse_cell_amount(get_cell(Some(columns.amount)), asset, options.decimal_separator)?;
    check_alignment(record, columns, asset, options)?;
    check_extra_cells(record, columns, asset, options)?;
    let reference = get_cell(columns.reference);
    ensure!(
        !reference.contains("E+") || reference.replace(',', ".").parse::<f64>().is_err(),
        "reference {reference:?} is in scientific notation, which has lost digits; format the cell as text"
    );
    parse_reference(reference).map_err(anyhow::Error::msg)?;
    Ok(Payment { wallet, asset: asset.id, amount, reference: reference.to_owned() })
}

/// Refuses a row in which another column holds the address of a wallet other than `payee`. Returns whether any
/// column has that of `payee`.
fn check_other_addresses(
    record: &StringRecord,
    header: &StringRecord,
    columns: &Columns,
    payee: WalletId,
    catalog: &Catalog,
) -> anyhow::Result<bool> {
    let mut has_address = false;
    for (index, (title, cell)) in header.iter().zip(record).enumerate() {
        if cell.get(..5).is_some_and(|prefix| prefix.eq_ignore_ascii_case("mesa1"))
            && Some(index) != columns.reference
            && !PAYER_WORDS.iter().any(|word| title.to_lowercase().contains(word))
        {
            let wallet = catalog.resolve_wallet(parse_wallet_cell(cell)?)?;
            ensure!(
                wallet == payee,
                "column {title:?} names wallet {wallet}, but column {:?} names wallet {payee}",
                &header[columns.wallet]
            );
            has_address = true;
        }
    }
    Ok(has_address)
}

/// Refuses a row above the header that is a payment, or that contradicts `--asset`.
fn check_title(
    record: &StringRecord,
    columns: &Columns,
    options: &SheetOptions<'_>,
    header_line: u64,
) -> anyhow::Result<()> {
    ensure!(
        !resembles_payment(&Vec::from_iter(record), columns, options),
        "a payment is above the header on line {header_line}; move the header above every row"
    );
    if let (None, Some(asset)) = (columns.asset, options.asset)
        && let Some(currency) = record.iter().find_map(|cell| find_other_currency(cell, asset))
    {
        bail!("the title says {currency}, expected {} from --asset; add an asset column", asset.symbol);
    }
    Ok(())
}

fn report_ignored_columns(header: &StringRecord, columns: &Columns) {
    let used = [Some(columns.wallet), Some(columns.amount), columns.asset, columns.reference];
    let titles =
        header.iter().enumerate().filter(|(index, title)| !used.contains(&Some(*index)) && !title.is_empty());
    let titles: Vec<_> = titles.map(|(_, title)| title).collect();
    if !titles.is_empty() {
        eprintln!("Ignoring the columns {titles:?}");
    }
}

/// Fails with the first few of `errors`, each under its line, unless there is none.
pub fn report_line_errors(errors: &[(u64, String)]) -> anyhow::Result<()> {
    let lines: String = errors
        .iter()
        .take(MAX_REPORTED_ERRORS)
        .map(|(line, cause)| format!("\n  line {line}: {cause}"))
        .collect();
    ensure!(errors.is_empty(), "invalid rows ({}), so this run paid nothing:{lines}", errors.len());
    Ok(())
}

/// Parses every row of `text`, or reports the invalid ones.
pub fn parse_sheet(text: &str, options: &SheetOptions<'_>) -> anyhow::Result<Vec<Row>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let (header_line, columns) = find_header(&text)?;
    ensure!(
        columns.asset.is_some() || options.asset.is_some(),
        "the file has no asset column; add one or set --asset"
    );
    let has_unpaired_quote = text.matches('"').count() % 2 == 1;
    let (mut rows, mut errors, mut header) = (Vec::new(), Vec::new(), StringRecord::new());
    let mut shapes = Vec::new();
    for (line, record) in iter_records(&text, columns.delimiter) {
        let mut parse_record = || {
            ensure!(
                !has_unpaired_quote || record.iter().all(|cell| !cell.contains('\n')),
                "a quoted cell is not closed, so it would hide the following rows"
            );
            check_hidden_rows(&record, &columns, options)?;
            if line == header_line {
                header = record.clone();
                report_ignored_columns(&record, &columns);
            } else if line < header_line {
                check_title(&record, &columns, options, header_line)?;
            } else if record.iter().any(|cell| !cell.is_empty()) {
                let payment = parse_payment(&record, &columns, options)?;
                let has_address =
                    check_other_addresses(&record, &header, &columns, payment.wallet, options.catalog)?
                        || matches!(parse_wallet_cell(&record[columns.wallet]), Ok(WalletName::Address(_)));
                let (asset, amount_title) = (
                    options.catalog.get_asset(payment.asset)?,
                    header.get(columns.amount).unwrap_or_default(),
                );
                ensure!(
                    find_other_currency(amount_title, asset).is_none(),
                    "asset is {}, but the amount's column is {amount_title:?}",
                    asset.symbol
                );
                shapes.push(RowShape::new(line, &record, &payment, &asset.symbol, has_address));
                rows.push(Row { line, payment, has_address });
            }
            anyhow::Ok(())
        };
        errors.extend(parse_record().err().map(|error| (line, format!("{error:#}"))));
    }
    errors.extend(find_total_rows(&shapes, options.not_total_lines));
    errors.sort();
    report_line_errors(&errors)?;
    ensure!(!rows.is_empty(), "the file has no rows below its header");
    Ok(rows)
}

/// Parses the wallet column of `text`. Without a header, each line is one wallet.
pub fn parse_wallet_list(text: &str, catalog: &Catalog) -> anyhow::Result<Vec<WalletId>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let mut headers = DELIMITERS.into_iter().flat_map(|delimiter| {
        iter_records(&text, delimiter).take(MAX_TITLE_ROWS).filter_map(move |(line, header)| {
            let column = find_column(&header, WALLET_TITLES).transpose()?;
            Some(column.map(|column| (delimiter, line, column, header.len())))
        })
    });
    let (delimiter, header_line, column, column_count) =
        headers.next().transpose()?.unwrap_or((b',', 0, 0, 1));
    let (mut wallets, mut address_count) = (Vec::new(), 0);
    for (line, record) in iter_records(&text, delimiter).filter(|(_, record)| !record.as_slice().is_empty()) {
        let wallet = parse_wallet_cell(record.get(column).unwrap_or_default());
        if line <= header_line {
            ensure!(wallet.is_err(), "line {line}: a wallet is above the header on line {header_line}");
            continue;
        }
        ensure!(
            record.iter().skip(column_count).all(str::is_empty),
            "line {line}: the row has {} cells, expected {column_count}; name each column, and one of them wallet",
            record.len()
        );
        let is_row = |text: &str| {
            text.split(char::from(delimiter)).nth(column).is_some_and(|cell| parse_wallet_cell(cell).is_ok())
        };
        ensure!(
            !record.iter().flat_map(|cell| cell.lines().skip(1)).any(is_row),
            "line {line}: a quoted cell is not closed, so it would hide the following rows"
        );
        if let Ok(WalletName::Id(WalletId(id))) = wallet {
            let (number, row_count) = (id as usize, wallets.len());
            ensure!(
                !(number <= row_count && record.iter().any(is_total_label)
                    || row_count >= 2 && [number, address_count] == [row_count; 2]),
                "line {line}: the row may be a total, with a count in its wallet column; remove it, or write an address"
            );
        } else {
            address_count += 1;
        }
        wallets.push(
            wallet.and_then(|name| catalog.resolve_wallet(name)).with_context(|| format!("line {line}"))?,
        );
    }
    ensure!(!wallets.is_empty(), "the file lists no wallet");
    Ok(wallets)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<Vec<(u64, u32, u64, String)>, String> {
        parse_with_asset(text, None)
    }

    fn parse_with_asset(text: &str, asset: Option<usize>) -> Result<Vec<(u64, u32, u64, String)>, String> {
        let build_asset = |(id, symbol): (u32, &str)| AssetInfo {
            id: AssetId(id),
            symbol: symbol.into(),
            decimals: 2,
            issuer: WalletId(0),
            supply: 0,
            is_freezable: false,
        };
        let catalog = Catalog {
            chain_id: mesa_types::ChainId::ZERO,
            inherited_addresses: Default::default(),
            assets: (0..).zip(["USD", "EUR", "GOLD"]).map(build_asset).collect(),
            markets: Vec::new(),
        };
        let asset = asset.map(|index| &catalog.assets[index]);
        let rows = parse_sheet(
            text,
            &SheetOptions { catalog: &catalog, asset, decimal_separator: None, not_total_lines: &[] },
        );
        let flatten = |Row { line, payment, .. }| (line, payment.wallet.0, payment.amount, payment.reference);
        Ok(rows.map_err(|error| format!("{error:#}"))?.into_iter().map(flatten).collect())
    }

    #[test]
    fn titles_blank_rows_and_other_columns_are_skipped() {
        let text = "sep=;\r\nPayroll, January\r\n\r\nName;Wallet ID;AMOUNT;Currency;Ref\r\n;;;;\r\nBob; 2 ;1.234,50;usd;\"a;b\"\r\n\r\nCarol;3.0;7;USD\r\n";
        assert_eq!(parse_text(text), Ok(vec![(6, 2, 123_450, "a;b".into()), (8, 3, 700, String::new())]));
    }

    #[test]
    fn every_invalid_row_is_reported_by_line() {
        let error = parse_text("wallet,asset,amount,reference\n2,USD,12,50,\n\n3,USD,\"1,500\",x\nTotal,USD,5,\n3,USD,1,\"x\n2,USD,1,y\n").unwrap_err();
        for expected in [
            "line 2: the row has 5 cells",
            "line 4: amount 1,500 is ambiguous",
            "line 5: wallet is \"Total\"",
            "line 6: a quoted cell",
        ] {
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn rows_that_would_be_dropped_merged_shifted_or_redenominated_are_refused() {
        for (text, expected) in [
            ("Bob,2,10.00\nname,wallet,amount\nCarol,3,5", "line 1: a payment is above the header"),
            ("bob,10,USD\nwallet,amount,asset\n3,5,USD", "line 1: a payment is above the header"),
            ("wallet,amount,note\n2,5,\"a\n3,6,b\"\n2,7,c", "line 2: a quoted cell is not closed"),
            ("wallet,amount,\"note\n2,5,a\"\n3,6,b", "line 1: a quoted cell is not closed"),
            ("wallet,amount,reference,note\n2,1,250.50,January", "cells 1,250.50 may be one amount"),
            ("wallet,amount,reference\n2,12,50", "cells 12,50 may be one amount"),
            ("wallet,amount,asset,reference\n2,12,0,USD", "cells 12,0 may be one amount"),
            ("wallet,amount,reference\n2,5.00,1.23457E+15", "scientific notation"),
            ("name,wallet,amount,reference\n2,10,123", "has 3 cells, expected 4"),
            ("wallet,amount,Currency Code\n2,5,EUR", "asset is EUR, expected USD"),
            ("wallet,amount,Währung\n2,5,CHF", "a cell says CHF"),
            ("wallet,amount,unit\n2,5,gold", "a cell says gold"),
            ("wallet,Amount (€)\n2,5", "the amount's column is"),
            ("Amounts in EUR\nwallet,amount\n2,5", "the title says EUR"),
        ] {
            let error = parse_with_asset(text, Some(0)).unwrap_err();
            assert!(error.contains(expected), "{text:?}: {error}");
        }
    }

    #[test]
    fn numeric_references_and_notes_of_several_lines_are_accepted() {
        let text = "Year,2027\nname,wallet,Amount ($),ref,note\nA,2,100,1001,\"first\nsecond, third\"\nB,3,1.00,250,\n";
        assert_eq!(
            parse_with_asset(text, Some(0)),
            Ok(vec![(3, 2, 10_000, "1001".into()), (5, 3, 100, "250".into())])
        );
    }

    #[test]
    fn total_rows_are_refused_and_similar_payments_are_not() {
        let address = mesa_api::WalletAddress::new(&mesa_types::ChainId::ZERO, WalletId(2)).to_string();
        for (rows, total_line) in [
            ("A,7,10\nB,9,20\nTotal,2,30", Some(4)),
            ("A,2,10\nB,9,20\nGrand total:,2,30", Some(4)),
            ("A,2,10\nB,9,20\n,2,30", Some(4)),
            ("A,7,10\nB,9,20\nRazem,2,30", Some(4)),
            ("A,7,10\nB,9,20\nRazem,16,30", Some(4)),
            ("A,ADDRESS,10\nB,ADDRESS,20\nRazem,5,30", Some(4)),
            ("A,7,10\nB,9,20\nTotal,ADDRESS,30", Some(4)),
            ("A,7,10\nTotal,1,10", Some(3)),
            ("Total,2,30\nA,7,10\nB,9,20", Some(2)),
            ("A,7,1\nB,8,10\nC,9,20\nSubtotal,2,30\nD,6,5", Some(5)),
            ("A,7,10\nB,9,20\nC,8,30", None),
            ("A,2,10\nA,2,20\nA,2,30", None),
            ("A,7,10\nB,9,10", None),
            ("A,7,10\nB,9,20\nC,ADDRESS,30", None),
            ("A,7,10\nTotal SA,9,20", None),
            ("Invoice total,7,10\nInvoice total,1,10", None),
        ] {
            let result = parse_with_asset(
                &format!("name,wallet,amount\n{}", rows.replace("ADDRESS", &address)),
                Some(0),
            );
            match total_line {
                Some(line) => {
                    assert!(result.expect_err(rows).contains(&format!("line {line}: the row may be a total")))
                }
                None => assert_eq!(result.err(), None, "{rows}"),
            }
        }
    }

    #[test]
    fn shifted_row_is_refused_with_every_delimiter() {
        for delimiter in [",", ";", "\t", "|"] {
            let parse = |text: &str| parse_with_asset(&text.replace(';', delimiter), Some(0));
            for text in [
                "center;wallet;amount;reference\n4100;3;2;980.00;",
                "center;wallet;amount;reference;note\n4100;3;4;2;980.00;;",
                "wallet;center;amount;reference\n2;4100;3;980.00;",
                "amount;center;wallet;reference\n5.00;4100;3;2;",
            ] {
                assert!(parse(text).expect_err(text).contains("line 2: the row has"), "{text}");
            }
            assert!(parse("name;wallet;amount;reference\nBob;2;980.00;INV-1;").is_ok());
        }
        assert!(parse_with_asset("name;wallet;amount;reference\nBob;2;980.00;1001;", Some(0)).is_ok());
    }

    #[test]
    fn addresses_are_checked_by_line() {
        let [own, foreign] = [0, 1].map(|byte| {
            mesa_api::WalletAddress::new(&mesa_types::ChainId([byte; 32]), WalletId(203)).to_string()
        });
        let text = format!("Wallet address,amount\n{},5\n7,6", own.to_uppercase());
        assert_eq!(
            parse_with_asset(&text, Some(0)),
            Ok(vec![(2, 203, 500, String::new()), (3, 7, 600, String::new())])
        );
        let mistyped = own.replacen('q', "p", 1);
        let error =
            parse_with_asset(&format!("{mistyped},4\nwallet,amount\n{mistyped},5\n{foreign},6"), Some(0))
                .unwrap_err();
        for expected in [
            "line 1: a payment is above the header".to_owned(),
            format!("line 3: address {mistyped:?} is mistyped"),
            format!("line 4: address {foreign} belongs to another chain"),
        ] {
            assert!(error.contains(&expected), "{error}");
        }
    }

    #[test]
    fn two_identifiers_of_a_payee_must_agree() {
        let [own, foreign] =
            [0, 1].map(|byte| mesa_api::WalletAddress::new(&mesa_types::ChainId([byte; 32]), WalletId(2)));
        let parse_row = |title, row| parse_with_asset(&format!("wallet,{title},amount\n{row},5"), Some(0));
        assert!(parse_row("address", format!("2,{own}")).is_ok());
        assert!(parse_row("address", "3,1 Mesa Street".into()).is_ok());
        assert!(parse_row("Payer address", format!("3,{own}")).is_ok());
        for (title, row, expected) in [
            ("address", format!("3,{own}"), "line 2: column \"address\" names wallet 2"),
            ("IBAN", format!("3,{own}").to_uppercase(), "column \"wallet\" names wallet 3"),
            ("address", format!("2,{foreign}"), "belongs to another chain"),
        ] {
            let error = parse_row(title, row).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn wallet_lists_are_read_whole_or_refused() {
        use mesa_api::{InheritedAddresses, WalletAddress};

        let [chain_id, previous_chain_id] = [0, 1].map(|byte| mesa_types::ChainId([byte; 32]));
        let inherited_addresses = InheritedAddresses::default().with_chain(previous_chain_id, 10);
        let catalog = Catalog { chain_id, inherited_addresses, assets: Vec::new(), markets: Vec::new() };
        let parse = |text: &str| parse_wallet_list(text, &catalog).map_err(|error| format!("{error:#}"));
        assert_eq!(
            parse(&WalletAddress::new(&previous_chain_id, WalletId(2)).to_string()),
            Ok(vec![WalletId(2)])
        );
        for text in ["2\r\n\r\n3.0\r\n", "Customers\nName;Wallet ID\n;\nBob; 2\n\"C;\nD\";3"] {
            assert_eq!(parse(text), Ok(vec![WalletId(2), WalletId(3)]));
        }
        for (text, expected) in [
            ("wallet\n1,250", "line 2: the row has 2 cells"),
            ("2\nwallet\n3", "above the header"),
            ("wallet,name\n2,\"Bob\n3,Carol", "not closed"),
            ("name,wallet\nBob,7\nCarol,9\nTotal,2", "line 4: the row may be a total"),
            ("wallet\n2\nTotal", "line 3: wallet is \"Total\""),
        ] {
            assert!(parse(text).unwrap_err().contains(expected), "{text}");
        }
    }

    #[test]
    fn unclear_headers_are_refused() {
        assert!(
            parse_text("wallet,amount,asset,status,transaction_id\n2,5,USD,paid,0\n")
                .unwrap_err()
                .contains("result file")
        );
        assert!(parse_text("2,5.00\n").unwrap_err().contains("no header row"));
        assert!(parse_text("wallet,amount,unit\n2,5,EUR\n").unwrap_err().contains("no asset column"));
        assert!(
            parse_text("wallet,to,amount,asset\n1,2,5,USD\n").unwrap_err().contains("both name the wallet")
        );
    }
}
