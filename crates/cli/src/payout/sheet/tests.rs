//! What a payout file may state, and what stops it.

use super::*;

fn parse_text(text: &str) -> Result<Vec<(u64, u32, u64, String)>, String> {
    parse_with_asset(text, None)
}

fn parse_with_asset(text: &str, asset: Option<usize>) -> Result<Vec<(u64, u32, u64, String)>, String> {
    parse_with_ignored(text, asset, &[])
}

/// Parses `text` for wallet 1 on 2027-03-15. `ignored` names both columns and lines.
fn parse_with_ignored(
    text: &str,
    asset: Option<usize>,
    ignored: &[String],
) -> Result<Vec<(u64, u32, u64, String)>, String> {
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
        assets: (0..).zip(["USD", "EUR", "GOLD", "CAD"]).map(build_asset).collect(),
        markets: Vec::new(),
    };
    let asset = asset.map(|index| &catalog.assets[index]);
    let rows = parse_sheet(
        text,
        &SheetOptions {
            catalog: &catalog,
            asset,
            payer: WalletId(1),
            today: jiff::civil::date(2027, 3, 15),
            decimal_separator: None,
            ignored_columns: ignored,
            ignored_lines: ignored,
            may_have_comments: true,
        },
    );
    let flatten = |Row { line, payment, .. }| (line, payment.wallet.0, payment.amount, payment.reference);
    Ok(rows.map_err(|error| format!("{error:#}"))?.into_iter().map(flatten).collect())
}

#[test]
fn neutral_titles_blank_rows_and_names_are_skipped() {
    let text = "sep=;\r\nPayroll, January\r\n\r\nName;Wallet ID;AMOUNT;Currency;Ref\r\n;;;;\r\nBob; 2 ;1.234,50;usd;\"a;b\"\r\n\r\nCarol;3.0;7;USD\r\n";
    assert_eq!(parse_text(text), Ok(vec![(6, 2, 123_450, "a;b".into()), (8, 3, 700, String::new())]));
}

#[test]
fn row_of_ditto_marks_is_refused() {
    for delimiter in [",", ";", "\t", "|"] {
        let parse_rows = |row: &str| {
            let text = format!("wallet,amount,ref\n2,110.00,\n{row}\n3,50.00,\n");
            parse_with_asset(&text.replace(',', delimiter), Some(0))
        };
        for row in [r#"",""#, r#"",","#, r#"" , ",January"#] {
            let error = parse_rows(row).unwrap_err();
            assert!(error.contains("line 3: "), "{error}");
        }
        assert_eq!(parse_rows(r#""","","""#).unwrap().len(), 2);
    }
}

#[test]
fn every_invalid_row_is_reported_by_line() {
    let error = parse_text("wallet,asset,amount,reference\n2,USD,12,50,\n\n3,USD,\"1,500\",x\nBob,USD,5,\n3,USD,1,\"x\n2,USD,1,y\n").unwrap_err();
    for expected in [
        "line 2: the row has 5 cells",
        "line 4: amount 1,500 is ambiguous",
        "line 5: wallet is \"Bob\"",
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
        ("name,wallet,amount,reference\n2,10,123", "has 3 cells, expected 4"),
        ("wallet,amount,Currency Code\n2,5,EUR", "asset is EUR, expected USD"),
        ("wallet,amount,Währung\n2,5,CHF", "the column's meaning is unknown"),
        ("wallet,amount,ref\n2,5,gold", "a cell says gold"),
        ("wallet,Amount (€)\n2,5", "the amount's column is"),
        ("Amounts in EUR\nwallet,amount\n2,5", "\"EUR\" in \"Amounts in EUR\" may restrict"),
    ] {
        let error = parse_with_asset(text, Some(0)).unwrap_err();
        assert!(error.contains(expected), "{text:?}: {error}");
    }
}

#[test]
fn numeric_references_and_notes_of_several_lines_are_accepted() {
    let text =
        "Year,2027\nname,wallet,Amount ($),ref,note\nA,2,100,1001,\"first\nsecond, third\"\nB,3,1.00,250,\n";
    assert_eq!(
        parse_with_ignored(text, Some(0), &["Note".into()]),
        Ok(vec![(3, 2, 10_000, "1001".into()), (5, 3, 100, "250".into())])
    );
}

#[test]
fn total_line_without_a_wallet_is_skipped_only_if_it_adds_up() {
    let sum_amounts = |rows: &str| {
        let rows = parse_text(&format!("name,wallet,amount,asset\n{rows}"))?;
        Ok::<u64, String>(rows.iter().map(|row| row.2 / 100).sum())
    };
    for (rows, expected) in [
        ("A,7,10,USD\nB,9,20,USD\nTotal,,30,", 30),
        ("A,7,10,USD\nB,9,20,USD\n,,30,USD", 30),
        (",Grand total:,30,\nA,7,10,USD\nB,9,20,USD", 30),
        ("A,7,10,USD\nSubtotal,,10,\nB,9,20,USD\nC,8,5,USD\nSubtotal,,25,\nTotal,,35,", 35),
        ("A,7,10,USD\nB,9,20,EUR\nTotal USD,,10,USD\nTotal EUR,,20,EUR", 30),
    ] {
        assert_eq!(sum_amounts(rows), Ok(expected), "{rows}");
    }
    for (rows, expected) in [
        (
            "A,7,10,USD\nB,9,25,USD\nTotal,,30,",
            "line 4: the line has no wallet, and its 30.00 USD is not the sum",
        ),
        ("A,7,10,USD\nB,9,20,EUR\nTotal,,30,", "line 4: the line has no wallet"),
        ("A,7,10,USD\nB,,10,USD", "line 3: wallet is \"\""),
        ("Total,,30,USD", "no rows"),
    ] {
        let error = sum_amounts(rows).expect_err(rows);
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn further_columns_are_skipped_unless_they_restrict_a_payment() {
    let parse_cell =
        |title: &str, cell: &str| parse_with_asset(&format!("wallet;amount;{title}\n2;5.00;{cell}"), Some(0));
    for title in ["Remarks", "Notes", "Description", "Comment", "Bemerkung"] {
        for cell in
            ["", "paid leave", "20301122", "DE89 3704 0044 0532 0130 00", "01/02/2019", "04/03/2027", "USD"]
        {
            assert_eq!(parse_cell(title, cell), Ok(vec![(2, 2, 500, String::new())]), "{title}, {cell}");
        }
        for cell in [
            "DO NOT PAY yet",
            "already paid",
            "wait for approval",
            "duplicate",
            "stop",
            "Cancelled",
            "CHF",
            "₦",
            "cents",
            "01.04.2027",
        ] {
            let error = parse_cell(title, cell).expect_err(cell);
            assert!(error.contains("line 2") && error.contains("--ignore-column"), "{error}");
        }
    }
    for (title, cell) in [("Cost center", "4100"), ("IBAN", "DE89370400440532013000"), ("Anything", "")] {
        assert_eq!(parse_cell(title, cell), Ok(vec![(2, 2, 500, String::new())]), "{title}");
    }
    for (title, cell) in [("Approved", "no"), ("Pay?", "N"), ("Type", "Credit note"), ("Net amount", "4.00")]
    {
        assert!(parse_cell(title, cell).expect_err(title).contains("meaning is unknown"));
    }
    assert_eq!(parse_cell("Payment Reference", "INV-1"), Ok(vec![(2, 2, 500, "INV-1".into())]));
}

#[test]
fn other_dates_of_the_file_settle_the_order_of_day_and_month() {
    let parse_dates = |dates: &str| {
        let rows: String = dates.split(' ').map(|date| format!("2,5.00,{date}\n")).collect();
        parse_with_asset(&format!("wallet,amount,date\n{rows}"), Some(0))
    };
    for dates in ["05/01/2027 28/12/2026", "12/28/2026 1/5/2027", "28-12-2026 05-01-2027", "1/5/27 12/28/26"]
    {
        assert_eq!(parse_dates(dates).map(|rows| rows.len()), Ok(2), "{dates}");
    }
    for (dates, expected) in [
        ("05/01/2027 12/28/2026", "or earlier"),
        ("05/01/2027 02/02/2027", "ambiguous"),
        ("05/01/2027 28/12/2026 12/28/2026", "ambiguous"),
        ("05/01/2027 28.12.2026 2026-12-28", "ambiguous"),
    ] {
        let error = parse_dates(dates).expect_err(dates);
        assert!(error.contains("line 2") && error.contains(expected), "{error}");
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
    let error = parse_with_asset(&format!("{mistyped},4\nwallet,amount\n{mistyped},5\n{foreign},6"), Some(0))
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
    let payer = mesa_api::WalletAddress::new(&mesa_types::ChainId::ZERO, WalletId(1));
    assert!(parse_row("Payer address", format!("3,{payer}")).is_ok());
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
fn unclear_headers_are_refused() {
    assert!(
        parse_text("wallet,amount,asset,status,transaction_id\n2,5,USD,paid,0\n")
            .unwrap_err()
            .contains("result file")
    );
    assert!(parse_text("2,5.00\n").unwrap_err().contains("no header row"));
    assert!(parse_text("wallet,amount,unit\n2,5,EUR\n").unwrap_err().contains("no asset column"));
    assert!(parse_text("wallet,to,amount,asset\n1,2,5,USD\n").unwrap_err().contains("have the same meaning"));
}

#[test]
fn only_a_known_good_value_permits_a_payment() {
    for (template, accepted, refused) in [
        ("wallet,amount,Payout Currency\n2,5,VALUE", "USD;usd;$;", "KES;EUR;₦;cents"),
        ("wallet,ccy,amount,amountCurrency\n2,USD,5,VALUE", "USD", "JPY;target"),
        (
            "wallet,VALUE\n2,5",
            "Amount ($);Amount [USD];$ Amount;Amount*",
            "Amount (₦);Amount (¢);Amount %;Amount (-);Amount (000);Amount (cents);Amount (US¢)",
        ),
        ("from,to,amount\nVALUE,2,5", "1;1.0;", "0;2;Acme"),
        ("wallet,amount,Debit/Credit\n2,5,VALUE", "C;credit;CRDT", "D;debit;-;"),
        (
            "wallet,amount,Status\n2,5,VALUE",
            "Approved;ready",
            "cancelled;paid;not approved;pending;storniert;",
        ),
        ("wallet,amount,Execution Date\n2,5,VALUE", "2027-03-15;31.01.2020", "2027-03-16;soon;"),
        ("name,wallet,amount\nVALUE,2,5", "Bob;'t Hart;3M;李;", "# Bob;//Bob;-- Bob;% Bob;#"),
        (",wallet,amount,\nVALUE,2,5,", "0;17;", "x;skip"),
        ("wallet,amount,\n2,5,VALUE", "", "cents;x"),
        ("wallet,amount,VALUE\n2,5,", "Name;E-mail;#", "in cents;Hold;¢"),
    ] {
        let parse_value = |value| parse_with_asset(&template.replace("VALUE", value), Some(0));
        for value in accepted.split(';') {
            assert_eq!(parse_value(value), Ok(vec![(2, 2, 500, String::new())]), "{template:?}, {value:?}");
        }
        for value in refused.split(';') {
            let error = parse_value(value).expect_err(value);
            assert!(error.contains(&format!("{value:?}")), "{template:?}: {error}");
        }
    }
}

#[test]
fn dollar_sign_names_only_a_dollar() {
    let is_accepted = |asset| parse_with_asset("wallet,Amount ($)\n2,5", Some(asset)).is_ok();
    assert_eq!([0, 1, 2, 3].map(is_accepted), [true, false, false, true]);
}

#[test]
fn title_comment_or_footer_is_skipped_unless_it_restricts_the_payments() {
    let accepted = "All amounts in USD;Payroll - March 2027;# Exported: 2027-03-01 09:30;Currency: $;------;\
                    Payroll 15 March 2027;Payroll December 31 2026;2026 December payroll;Bonus Q4 2026;Q1;\u{1a};\
                    Example Ltd payroll;# Source: Acme ERP;PAYROLL FOR ALL STAFF;Payroll December;Gold Street branch;\
                    Pay period 01/03/2027 - 31/03/2027";
    let refused = "All amounts in cents;Amounts in ALL;Amounts in 1000;In ¢;Beträge in Tausend;DRAFT;# do not pay;\
                   Payments for 2027-04-01;Payroll 2028;April 2027;Direct debits;\
                   Payroll for April;2027 April payroll;April of 2027;Bonus Q2 2027;Payroll 16 March 2027";
    for template in
        ["TEXT\nwallet,amount\n2,5\n3,6", "wallet,amount\n2,5\nTEXT\n3,6", "wallet,amount\n2,5\n3,6\nTEXT,"]
    {
        let count_rows = |text, ignored: &str| {
            parse_with_ignored(&template.replace("TEXT", text), Some(0), &[ignored.into()])
                .map(|rows| rows.len())
        };
        for text in accepted.split(';') {
            assert_eq!(count_rows(text, "Other"), Ok(2), "{text}");
        }
        for text in refused.split(';') {
            let error = count_rows(text, "Other").expect_err(text);
            assert!(error.ends_with(&format!(" --ignore-line='{text}'")), "{error}");
            assert_eq!(count_rows(text, text), Ok(2), "{text}");
        }
    }
    assert!(
        parse_text("Amounts in USD\nwallet,amount,asset\n2,5,USD\n3,6,EUR")
            .unwrap_err()
            .contains("\"USD\" in")
    );
}

#[test]
fn incomplete_payment_is_never_an_ignorable_line() {
    for row in ["2027,", ",2027", "Total,6"] {
        let text = format!("wallet,amount\n2,5\n{row}");
        let error = parse_with_ignored(&text, Some(0), &[row.replace(',', " ")]).expect_err(row);
        assert!(error.contains("line 3") && !error.contains("--ignore-line"), "{error}");
    }
}

#[test]
fn restricting_title_is_reported_although_no_row_is_valid() {
    let error = parse_text("Draft\nAmounts in USD\nwallet,amount,asset,status\n2,5,USD,pending").unwrap_err();
    assert!(error.ends_with("add:\n  --ignore-line='Draft'"), "{error}");
}

#[test]
fn shifted_or_joined_payment_is_never_an_ignorable_line() {
    let [payer, payee] =
        [1, 3].map(|id| mesa_api::WalletAddress::new(&mesa_types::ChainId::ZERO, WalletId(id)));
    let build_text = |line: &str| format!("name,wallet,amount,ref,email\nBob,2,5.00,,\n{line}");
    for line in [
        "\"Carol,3,25.00\"",
        "Carol;3;25.00",
        &format!("Carol {payee} 25.00"),
        &format!("Carol,,,{payee},25.00"),
        "Carol,#N/A,#N/A,,",
        "name,wallet,amount (EUR),ref,email",
    ] {
        let error = parse_with_asset(&build_text(line), Some(0)).expect_err(line);
        assert!(error.contains("line 3") && !error.contains("--ignore-line"), "{error}");
    }
    for line in ["name,wallet,amount,ref,email", "# Checked,signed,sent", &format!("Debit account {payer}")] {
        let rows = parse_with_ignored(&build_text(line), Some(0), &[line.replace(',', " ")]);
        assert_eq!(rows, Ok(vec![(2, 2, 500, String::new())]), "{line}");
    }
}

#[test]
fn stray_quotation_marks_neither_join_nor_drop_rows() {
    for delimiter in [",", ";", "\t", "|"] {
        for text in [
            "wallet;department;amount\n2;\";120.00\n3;\";9500.00",
            "wallet;department;amount\n2;\";\n3;\";9500.00",
            "wallet;department;amount\n2;\";120.00\n#N/A;\";9500.00",
            "name;wallet;amount\n\"Bob;2;USD 120\n\"Carol;3;$9500",
            "name;wallet;department;amount\n\"Lee; Ann\";2;\";120.00\nCarol;3;\";9500.00",
            "wallet;amount;reference\n2;120.00;\"\n3;950.00;\"",
            "wallet;amount\n2;\"\n3;\"",
            "amount;wallet\n\";3\n\";2",
            "wallet;amount;reference\n2;120.00;\"\n3;950.00;Bonus\n",
        ] {
            let error = parse_with_asset(&text.replace(';', delimiter), Some(0)).expect_err(text);
            assert!(error.contains("line 2: a quoted cell is not closed"), "{text:?}: {error}");
        }
    }
}

#[test]
fn postal_addresses_of_several_lines_are_accepted() {
    for text in [
        "wallet,address,amount,asset\n2,\"1 Main St, Apt 4\nParis, France\",10,USD",
        "wallet,address,amount\n2,\"Acme\n12, rue Neuve\",10.00",
        "address,wallet,amount\n\"1 Main St\nSpringfield\",2,10.00",
        "wallet,amount,address\n2,\"10.00\n\",Springfield",
        "wallet,amount,address\n2,10.00,\"Acme\nSpringfield, IL, 62701\n\"",
        "\u{feff}\n\nwallet,amount,address\n2,10.00,\"Müller\nStraße 5\"\n\n",
    ] {
        let rows = parse_with_ignored(text, Some(0), &["\u{feff}".into()]).expect(text);
        assert!(matches!(rows[..], [(_, 2, 1000, _)]), "{text:?}: {rows:?}");
    }
}
