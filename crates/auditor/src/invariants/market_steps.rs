//! Groups by market what a block's instructions and its end did.

use super::markets::check_skip_code;
use super::{Execution, MarketExcerpt, Verdict, ensure_invariant, violate_invariant};
use crate::book_copies::BookCopy;
use crate::events::{Event, Events, OrderEvent, Receipt};
use crate::prefetch::prefetch_slice;
use crate::radix_sort::sort_by_index;
use crate::receipts::{Code, Receipts};
use crate::transaction::Instruction;

/// An instruction that addresses a market, and that applied or failed with `overflow`.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    market: u32,
    pub entry_index: u32,
    pub sender: u32,
    pub instruction: &'a Instruction,
    /// The instruction's own events if it is in an `atomic_batch`, and for a `freeze_wallet` those that follow this
    /// market's `seat_frozen`.
    pub own_events: Option<Events<'a>>,
}

impl Step<'_> {
    #[inline]
    pub fn prefetch_inputs(&self, receipts: &Receipts) {
        prefetch_slice(receipts.find_receipt(self.entry_index as usize).unwrap_or_default());
        if let Instruction::ReplaceQuotes { quotes, .. } = self.instruction {
            prefetch_slice(quotes);
        }
    }
}

pub struct MarketSteps<'a> {
    /// By market, and then in order.
    steps: Vec<Step<'a>>,
    /// The block receipt's events in the same order, each with whether it is an `order_expired`.
    removals: Vec<(OrderEvent, bool)>,
    /// For each market and then for the end, the position of its first step and of its first removal.
    offsets: Vec<[u32; 2]>,
}

impl<'a> MarketSteps<'a> {
    /// `books` know the seats that the block appended.
    pub fn from_block(execution: Execution<'a, &MarketExcerpt>, books: &[BookCopy]) -> Verdict<Self> {
        let (mut steps, mut removals) =
            (Vec::with_capacity(execution.block.non_transfer_indexes.len()), Vec::new());
        for &index in execution.block.non_transfer_indexes.iter() {
            let Some(transaction) = &execution.block.entries[index].transaction else { continue };
            let (sender, instruction) = (transaction.sender.wallet, &transaction.instruction);
            let step = Step { market: 0, entry_index: index as u32, sender, instruction, own_events: None };
            execution.check_entry(index, |receipt| match *instruction {
                _ if ![Code::Applied as u16, Code::Overflow as u16].contains(&receipt.code) => Ok(()),
                Instruction::AtomicBatch(ref instructions) => {
                    add_atomic_batch(step, instructions, receipt, &mut steps)
                }
                Instruction::FreezeWallet { asset, account, .. } if receipt.code == Code::Applied as u16 => {
                    let (wallet, start) = (execution.state.get_account(account)?.wallet, steps.len());
                    for ((market, record), book) in (0..).zip(execution.state.markets).zip(books) {
                        if [record.base_asset, record.quote_asset].contains(&asset)
                            && book.find_seat(wallet).is_some()
                        {
                            steps.push(Step { market, ..step });
                        }
                    }
                    assign_freeze_events(&mut steps[start..], receipt.iter_events())
                }
                _ => {
                    steps.extend(instruction.find_market().map(|market| Step { market, ..step }));
                    Ok(())
                }
            })?;
        }
        for event in execution.get_block_receipt()?.iter_events() {
            match event {
                Event::OrderCancelled(order) => removals.push((order, false)),
                Event::OrderExpired(order) => removals.push((order, true)),
                Event::OrderPlaced(_) | Event::Fill { .. } | Event::OrderReduced { .. } => {
                    violate_invariant!(7, "the block receipt has {event:?}")
                }
                _ => {}
            }
        }
        let mut offsets = vec![[0; 2]; books.len() + 1];
        for (column, market) in steps
            .iter()
            .map(|step| (0, step.market))
            .chain(removals.iter().map(|(order, _)| (1, order.market)))
        {
            ensure_invariant!(
                7,
                (market as usize) < books.len(),
                "an instruction or an event ran in unknown market {market}"
            );
            offsets[market as usize + 1][column] += 1;
        }
        for market in 0..books.len() {
            offsets[market + 1] = [0, 1].map(|column| offsets[market][column] + offsets[market + 1][column]);
        }
        sort_by_index(&mut steps, |step| step.market);
        sort_by_index(&mut removals, |(order, _)| order.market);
        Ok(Self { steps, removals, offsets })
    }

    /// Returns the steps and the removals of a market that exists.
    pub fn get_market(&self, market: u32) -> (&[Step<'a>], &[(OrderEvent, bool)]) {
        let [start, end] =
            [0, 1].map(|next| self.offsets[market as usize + next].map(|offset| offset as usize));
        (&self.steps[start[0]..end[0]], &self.removals[start[1]..end[1]])
    }

    pub fn count_steps(&self, market: u32) -> usize {
        let (steps, removals) = self.get_market(market);
        steps.len() + removals.len()
    }
}

/// Adds the instructions of an applied `atomic_batch`, or the one that failed with `overflow`.
fn add_atomic_batch<'a>(
    batch: Step<'a>,
    instructions: &'a [Instruction],
    receipt: Receipt<'a>,
    steps: &mut Vec<Step<'a>>,
) -> Verdict {
    let mut add_step = |instruction: &'a Instruction, events| {
        steps.extend(instruction.find_market().map(|market| Step {
            market,
            instruction,
            own_events: Some(events),
            ..batch
        }))
    };
    let mut events = receipt.iter_events();
    if receipt.code == Code::Overflow as u16 {
        let Some(instruction) =
            instructions.get(usize::from(receipt.index)).filter(|part| part.find_market().is_some())
        else {
            violate_invariant!(7, "instruction {} failed with overflow, but has no quote", receipt.index);
        };
        add_step(instruction, events);
        return Ok(());
    }
    let is_skip = |event| matches!(event, Event::OrderCancelled(OrderEvent { quantity: 0, .. }));
    check_skip_code(receipt.index, receipt.iter_events().any(is_skip))?;
    // `payments` checks the fee and each `instruction_started`.
    events.take_instruction_events();
    for instruction in instructions {
        events.next();
        add_step(instruction, events.take_instruction_events());
    }
    Ok(())
}

/// `steps` are those of one `freeze_wallet`, by ascending market.
fn assign_freeze_events<'a>(steps: &mut [Step<'a>], mut events: Events<'a>) -> Verdict {
    while let Some(event) = events.next() {
        if let Event::SeatFrozen { market, .. } = event {
            let position = steps.binary_search_by_key(&market, |step| step.market);
            let is_expected =
                position.is_ok_and(|position| steps[position].own_events.replace(events).is_none());
            ensure_invariant!(7, is_expected, "{event:?} is repeated, or names no seat with that asset");
        }
    }
    Ok(())
}
