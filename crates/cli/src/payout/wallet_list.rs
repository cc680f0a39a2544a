//! Reads the wallets in a payout file, or in a list without a header.

use anyhow::{Context, ensure};
use mesa_api::WalletName;
use mesa_types::WalletId;

use super::columns::{DELIMITERS, MAX_TITLE_ROWS, Role, classify_title, find_column};
use super::records::{RawRecord, iter_raw_records, iter_records};
use super::sheet::parse_wallet_cell;
use super::total_lines::is_total_label;
use crate::wallet::catalog::Catalog;

/// Whether a line inside a cell of `record`, or two of its lines, have a wallet in `column`.
fn hides_row(record: &RawRecord<'_>, delimiter: u8, column: usize) -> bool {
    let is_wallet = |cell: &str| parse_wallet_cell(cell.trim()).is_ok();
    let is_row = |cells: &Vec<String>| cells.get(column).is_some_and(|cell| is_wallet(cell));
    record
        .iter_quoted_lines()
        .any(|line| line.split(char::from(delimiter)).nth(column).is_some_and(is_wallet))
        || record.is_multiline() && record.iter_line_cells().filter(is_row).count() >= 2
}

/// Parses the wallet column of `text`. Without a header, each line is one wallet.
pub fn parse_wallet_list(text: &str, catalog: &Catalog) -> anyhow::Result<Vec<WalletId>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let mut headers = DELIMITERS.into_iter().flat_map(|delimiter| {
        iter_records(&text, delimiter).take(MAX_TITLE_ROWS).filter_map(move |(line, header)| {
            let roles = Vec::from_iter(header.iter().map(classify_title));
            let column = find_column(&header, &roles, Role::Wallet).transpose()?;
            Some(column.map(|column| (delimiter, line, column, header.len())))
        })
    });
    let (delimiter, header_line, column, column_count) =
        headers.next().transpose()?.unwrap_or((b',', 0, 0, 1));
    let (mut wallets, mut address_count) = (Vec::new(), 0);
    for record in iter_raw_records(&text, delimiter) {
        ensure!(
            !hides_row(&record, delimiter, column),
            "line {}: a quoted cell is not closed, so it would hide the following rows",
            record.line
        );
        let (line, record) = record.into_trimmed();
        if record.as_slice().is_empty() {
            continue;
        }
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
            ("department,wallet\n\",2\n\",3", "line 2: a quoted cell is not closed"),
            ("wallet,name\n2,\"\n3,\"", "line 2: a quoted cell is not closed"),
            ("\"Customers\nBob,2\"\nname,wallet\nCarol,3", "line 1: a quoted cell is not closed"),
            ("name,wallet\nBob,7\nCarol,9\nTotal,2", "line 4: the row may be a total"),
            ("wallet\n2\nTotal", "line 3: wallet is \"Total\""),
        ] {
            assert!(parse(text).unwrap_err().contains(expected), "{text}");
        }
    }
}
