//! Finds the header of a payout file, and the role of each column.

use anyhow::{Context, anyhow, bail, ensure};
use csv::StringRecord;

use super::dates::DateOrder;
use super::ignored::contains_text;
use super::records::iter_records;
use super::sheet::SheetOptions;

pub const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many rows. The rows above it are titles.
pub const MAX_TITLE_ROWS: usize = 50;
/// The characters that never change the meaning of a title.
const TITLE_PUNCTUATION: &str = "_:*\"()[]（）\u{feff}\u{200b}";
/// These do not either, except beside `amount`, where they may be a sign or a unit.
const WORD_SEPARATORS: [char; 5] = ['-', '.', '/', '#', '\''];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Wallet,
    Amount,
    Asset,
    Reference,
    PaymentId,
    /// A further statement of the asset.
    Currency,
    Payer,
    Direction,
    Status,
    Date,
    RowNumber,
    /// It identifies the payee or the invoice, and says nothing about the payment.
    Identifier,
    /// It describes the payment, and must state no restriction.
    Remark,
    /// It has no title, so its cells must be empty.
    Untitled,
    /// `--ignore-column` names it.
    Ignored,
    /// Its cells must be empty, because they may select the rows to pay.
    Unknown,
}

/// The titles of each role, in lowercase and without separators.
const TITLES: [(Role, &str); 11] = [
    (Role::Wallet, "wallet walletid walletaddress recipient to"),
    (Role::Asset, "asset currency currencycode ccy"),
    (Role::Reference, "reference ref memo paymentreference paymentref"),
    (Role::PaymentId, "paymentid"),
    (
        Role::Payer,
        "from fromwallet fromaddress payer payerwallet payeraddress sender senderwallet senderaddress",
    ),
    (Role::Direction, "direction debitcredit creditdebit dc cd drcr crdr"),
    (Role::Status, "status paymentstatus approval approvalstatus"),
    (Role::Date, "date executiondate paymentdate paydate valuedate duedate"),
    (Role::RowNumber, "no row line index"),
    (
        Role::Identifier,
        "name fullname firstname lastname surname payee payeename recipientname beneficiary beneficiaryname \
         employee employeename employeeid supplier suppliername vendor vendorname department address email phone \
         invoice invoiceno invoicenumber iban bic swift bank bankname account accountno accountnumber accountname \
         accountholder employeeno employeenumber staffid supplierid supplierno vendorid vendorno customer customerid \
         company contact jobtitle position team location street city postcode zip country taxid vatid costcenter \
         costcentre project glaccount invoicedate ponumber",
    ),
    (
        Role::Remark,
        "remark remarks note notes description comment comments details purpose message narrative category period \
         payperiod month bemerkung bemerkungen kommentar beschreibung commentaire observaciones",
    ),
];

/// The header, with the index of each column that a payment takes its values from.
pub struct Columns {
    pub line: u64,
    pub titles: StringRecord,
    pub roles: Vec<Role>,
    pub wallet: usize,
    pub amount: usize,
    /// The rest of the amount's title, such as `$`. It may be empty.
    pub amount_unit: String,
    pub asset: Option<usize>,
    pub reference: Option<usize>,
    pub payment_id: Option<usize>,
    pub count: usize,
    pub delimiter: u8,
    pub date_order: DateOrder,
}

/// Whether the space-separated `list` has `word`.
pub fn is_listed(list: &str, word: &str) -> bool {
    // Every word of a file gets here, and the substring search is much faster than the split.
    list.contains(word) && list.split_ascii_whitespace().any(|listed| listed == word)
}

fn normalize_title(title: &str) -> String {
    title
        .to_lowercase()
        .replace(|character: char| character.is_whitespace() || TITLE_PUNCTUATION.contains(character), "")
}

/// Returns the unit in `title` if that is `amount` with a sign, a text in brackets or nothing beside it.
fn parse_amount_title(title: &str) -> Option<String> {
    let name = normalize_title(title);
    let unit = name.strip_prefix("amount").or(name.strip_suffix("amount"))?;
    let is_bracketed =
        title.split_once(['(', '[', '（']).is_some_and(|(word, _)| normalize_title(word) == "amount");
    (is_bracketed || !unit.contains(char::is_alphanumeric)).then(|| unit.to_owned())
}

pub fn classify_title(title: &str) -> Role {
    let name = normalize_title(title).replace(WORD_SEPARATORS, "");
    match TITLES.iter().find(|(_, titles)| is_listed(titles, &name)) {
        Some((role, _)) => *role,
        None if title.is_empty() => Role::Untitled,
        None if title == "#" => Role::RowNumber,
        None if parse_amount_title(title).is_some() => Role::Amount,
        None if name.ends_with("currency") || name.ends_with("ccy") => Role::Currency,
        None => Role::Unknown,
    }
}

/// Returns the index of the only column of `header` that has `role`.
pub fn find_column(header: &StringRecord, roles: &[Role], role: Role) -> anyhow::Result<Option<usize>> {
    match Vec::from_iter((0..roles.len()).filter(|index| roles[*index] == role))[..] {
        [first, second, ..] => {
            bail!("columns {:?} and {:?} have the same meaning; rename one", &header[first], &header[second])
        }
        ref indexes => Ok(indexes.first().copied()),
    }
}

impl Columns {
    pub fn find_header(text: &str, options: &SheetOptions<'_>) -> anyhow::Result<Self> {
        for delimiter in DELIMITERS {
            for (line, titles) in iter_records(text, delimiter).take(MAX_TITLE_ROWS) {
                let columns = Self::parse_header(line, titles, delimiter, options.ignored_columns);
                if let Some(mut columns) = columns.with_context(|| format!("line {line}"))? {
                    columns.date_order = columns.infer_date_order(text);
                    return Ok(columns);
                }
            }
        }
        bail!("no header row, expected the columns wallet and amount, and optionally asset and reference")
    }

    fn infer_date_order(&self, text: &str) -> DateOrder {
        if !self.roles.contains(&Role::Date) {
            return DateOrder::Unknown;
        }
        let list_dates = |(_, record): (u64, StringRecord)| {
            let cells = self.iter_cells(&record).filter(|(role, ..)| *role == Role::Date);
            Vec::from_iter(cells.map(|(.., cell)| cell.to_owned()))
        };
        DateOrder::infer_from_dates(iter_records(text, self.delimiter).flat_map(list_dates))
    }

    /// Returns `None` if `titles` lacks the wallet or the amount.
    fn parse_header(
        line: u64,
        titles: StringRecord,
        delimiter: u8,
        ignored_columns: &[String],
    ) -> anyhow::Result<Option<Self>> {
        let select_role = |(index, title)| match classify_title(title) {
            _ if contains_text(ignored_columns, title) => Role::Ignored,
            // Data frames write their index first.
            Role::Untitled if index == 0 => Role::RowNumber,
            role => role,
        };
        let roles = Vec::from_iter(titles.iter().enumerate().map(select_role));
        let find_role = |role| {
            find_column(&titles, &roles, role)
                .map_err(|error| anyhow!("{error}, or name it in --ignore-column"))
        };
        let (Some(wallet), Some(amount)) = (find_role(Role::Wallet)?, find_role(Role::Amount)?) else {
            return Ok(None);
        };
        ensure!(
            !["status", "transaction_id"].iter().all(|title| titles.iter().any(|cell| cell == *title)),
            "this is the result file of a payout, whose rows may be paid; run the original file again"
        );
        let (asset, reference) = (find_role(Role::Asset)?, find_role(Role::Reference)?);
        let payment_id = find_role(Role::PaymentId)?;
        let (amount_unit, count) =
            (parse_amount_title(&titles[amount]).expect("it has that role"), titles.len());
        Ok(Some(Self {
            line,
            titles,
            roles,
            wallet,
            amount,
            amount_unit,
            asset,
            reference,
            payment_id,
            count,
            delimiter,
            date_order: DateOrder::Unknown,
        }))
    }

    /// Yields the role, the title and the text of each cell of `record`. A missing cell is empty.
    pub fn iter_cells<'a>(
        &'a self,
        record: &'a StringRecord,
    ) -> impl Iterator<Item = (Role, &'a str, &'a str)> {
        (0..self.count)
            .map(|index| (self.roles[index], &self.titles[index], record.get(index).unwrap_or_default()))
    }
}
