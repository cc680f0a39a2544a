//! The state records that one check reads.

use mesa_auditor::Event;
use mesa_auditor::Table;
use mesa_auditor::records::{Hold, Market, Seat};
use mesa_auditor::transaction::Instruction;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use crate::block::AuditedBlock;
use crate::expected::get_concerned_accounts;
use crate::feed::SampleRequest;
use crate::kinds::classify_event;
use crate::window::Window;

/// A receipt with many events contributes this many, besides its first, its last and its largest.
const RANDOM_EVENT_COUNT: usize = 2;
/// A round reads one written account and wallet of each of this many blocks, which is about all since the last round.
const WRITTEN_BLOCK_COUNT: u64 = 64;
/// About four times the distance to the finalized block.
const RECENT_BLOCK_COUNT: u64 = 128;

#[derive(Clone, Debug, Default)]
pub(crate) struct Targets {
    pub accounts: Vec<u32>,
    pub wallets: Vec<u32>,
    /// Accounts whose holds are listed.
    pub hold_accounts: Vec<u32>,
    /// Pairs of a market and a wallet. The market's book is read too.
    pub seats: Vec<(u32, u32)>,
    /// Whether the assets and the markets are listed.
    pub has_registry: bool,
}

/// Returns a few events of the receipt at `index`, in random order.
pub(crate) fn select_events(block: &AuditedBlock, index: u32) -> Vec<Event> {
    let mut events =
        Vec::from_iter(block.get_receipt(index).into_iter().flat_map(|receipt| receipt.iter_events()));
    if events.len() > RANDOM_EVENT_COUNT + 3 {
        let largest = events.iter().max_by_key(|event| classify_event(event).2);
        let random = events.choose_multiple(&mut rand::rng(), RANDOM_EVENT_COUNT);
        events =
            [events.first(), events.last(), largest].into_iter().flatten().chain(random).copied().collect();
    }
    events.shuffle(&mut rand::rng());
    events
}

fn draw_record<R: bytemuck::Pod>(bytes: &[u8]) -> Option<R> {
    bytes.chunks_exact(size_of::<R>()).choose(&mut rand::rng()).map(bytemuck::pod_read_unaligned)
}

fn remove_duplicates<T: Ord>(items: &mut Vec<T>) {
    items.sort_unstable();
    items.dedup();
}

impl Targets {
    /// Returns the records that the receipt at `index` concerns.
    pub fn from_receipt(block: &AuditedBlock, index: u32) -> Self {
        let mut targets = Self::default();
        if let Some(view) = block.get_transaction(index) {
            let sender = view.transaction.sender.wallet;
            targets.wallets.push(sender);
            for (instruction, _) in view.list_parts() {
                match instruction {
                    Instruction::Mint { .. } | Instruction::Burn { .. } => targets.has_registry = true,
                    Instruction::PlaceOrder(order) => targets.seats.push((order.market, sender)),
                    Instruction::Deposit { market, .. }
                    | Instruction::Withdraw { market, .. }
                    | Instruction::ReplaceQuotes { market, .. }
                    | Instruction::ScheduleCancel { market, .. } => targets.seats.push((market, sender)),
                    _ => {}
                }
            }
        }
        for event in select_events(block, index) {
            targets.accounts.extend(get_concerned_accounts(&event).into_iter().flatten());
            match event {
                Event::WalletOpened { wallet }
                | Event::AccountOpened { wallet, .. }
                | Event::AcceptanceSet { wallet, .. }
                | Event::GuardiansChanged { wallet, .. }
                | Event::RegistrarSet { wallet, .. }
                | Event::WalletRecovered { wallet } => targets.wallets.push(wallet),
                Event::AssetCreated { .. } | Event::MarketCreated { .. } | Event::MarketStatusSet { .. } => {
                    targets.has_registry = true
                }
                Event::OrderPlaced(order)
                | Event::OrderCancelled(order)
                | Event::OrderExpired(order)
                | Event::OrderReduced { order, .. }
                | Event::Fill { order, .. } => {
                    targets.seats.push((order.market, order.wallet));
                }
                Event::HoldPlaced(hold) | Event::HoldChanged(hold) => {
                    targets.hold_accounts.extend([hold.get_from(), hold.get_to()])
                }
                Event::HoldClosed { from, to, .. }
                | Event::AcceptanceRequested { from, to, .. }
                | Event::HoldRejected { from, to, .. } => targets.hold_accounts.extend([from, to]),
                Event::AccountFrozen { account, .. } => targets.accounts.push(account),
                Event::SeatFrozen { market, wallet, .. } => targets.seats.push((market, wallet)),
                Event::Fee(_)
                | Event::Debit(_)
                | Event::Credit(_)
                | Event::SetScheduled { .. }
                | Event::PaymentFailed { .. }
                | Event::PaymentRecorded { .. }
                | Event::PaymentRepeated { .. }
                | Event::PaymentLogResized { .. }
                | Event::CapacitySet { .. }
                | Event::OpeningRestricted { .. }
                | Event::InstructionStarted { .. } => {}
            }
        }
        [&mut targets.accounts, &mut targets.wallets, &mut targets.hold_accounts]
            .into_iter()
            .for_each(remove_duplicates);
        remove_duplicates(&mut targets.seats);
        targets
    }

    /// Returns random records of every table, the last ones, and absent ones.
    pub fn draw_random(window: &Window) -> Option<Self> {
        let (height, random) = (window.get_tip_height(), &mut rand::rng());
        let state = window.get_state(height)?;
        let mut draw_ids = |count: u32, random_count| {
            let mut ids = Vec::from_iter((0..random_count).map(|_| random.random_range(0..=count)));
            ids.push(count.saturating_sub(random.random_range(0..2)));
            ids
        };
        let (accounts, wallets) = (draw_ids(state.account_count, 30), draw_ids(state.wallet_count, 1));
        let market_count = window.read_table::<Market>(Table::Markets, height)?.len() as u32;
        let market = random.random_range(0..=market_count);
        let seats = window.read_table::<Seat>(Table::Seats(market), height)?;
        let seated_wallets = seats.choose(random).map(|seat| seat.wallet).into_iter().chain([wallets[0]]);
        let hold = window.iter_live_holds(height)?.choose(random);
        Some(Self {
            hold_accounts: hold
                .into_iter()
                .flat_map(|hold| [hold.get_from(), hold.get_to()])
                .chain([accounts[0]])
                .collect(),
            seats: seated_wallets.map(|wallet| (market, wallet)).collect(),
            accounts,
            wallets,
            has_registry: true,
        })
    }

    /// Returns a seat and a hold that recent blocks wrote, which may since have reached the store's base state or
    /// ended, and a live hold.
    pub fn draw_seats_and_holds(window: &Window) -> Self {
        let (height, random) = (window.get_tip_height(), &mut rand::rng());
        let states = (0..RECENT_BLOCK_COUNT).map_while(|age| window.get_state(height.checked_sub(age)?));
        let (mut seat_changes, mut hold_changes) = (Vec::new(), Vec::new());
        for changes in states.flat_map(|state| state.result.iter_changes()) {
            match changes.table {
                Table::Seats(market) => seat_changes.push((market, changes.after)),
                Table::Holds => hold_changes.extend([changes.before, changes.after]),
                _ => {}
            }
        }
        let mut targets = Self::default();
        if let Some(&(market, bytes)) = seat_changes.choose(random) {
            targets.seats.extend(draw_record::<Seat>(bytes).map(|seat| (market, seat.wallet)));
        }
        let written = hold_changes.choose(random).and_then(|bytes| draw_record::<Hold>(bytes));
        let live = window.iter_live_holds(height).and_then(|holds| holds.choose(random));
        for hold in written.into_iter().filter(|hold| hold.amount > 0).chain(live) {
            targets.hold_accounts.push(if random.random() { hold.get_from() } else { hold.get_to() });
        }
        targets
    }

    /// Returns accounts and wallets that the blocks up to `height` wrote. Their values need no sample.
    pub fn draw_written(window: &Window, height: u64) -> Self {
        let draw_ids = |table| {
            let states =
                (0..WRITTEN_BLOCK_COUNT).filter_map(|age| window.get_state(height.checked_sub(age)?));
            let changes = states
                .flat_map(|state| state.result.iter_changes().take(2))
                .filter(|changes| changes.table == table);
            changes.filter_map(|changes| changes.indexes.choose(&mut rand::rng()).copied()).collect()
        };
        Self { accounts: draw_ids(Table::Accounts), wallets: draw_ids(Table::Wallets), ..Self::default() }
    }

    pub fn iter_sample_requests(&self) -> impl Iterator<Item = SampleRequest> {
        let wallets = self.wallets.iter().copied().map(SampleRequest::Wallet);
        wallets.chain(self.accounts.iter().copied().map(SampleRequest::Account))
    }
}
