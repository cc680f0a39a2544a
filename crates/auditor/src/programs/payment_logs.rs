//! `reserve_payment_log` and `release_payment_log`.

use bytemuck::Zeroable;

use super::{Interpreter, Outcome, require_condition};
use crate::receipts::{Code, EventTag};
use crate::records::{Account, PaymentLog, PaymentPage, PaymentRecord};

/// Returns the price of `added_count` pages, after which `total` of `max_count` are taken.
fn compute_price(min_fee: u64, added_count: u32, total: u64, max_count: u32) -> u128 {
    (u128::from(min_fee) * 2 * u128::from(added_count))
        << (32 * total / u64::from(max_count)).saturating_sub(16)
}

impl Interpreter<'_> {
    fn check_deposit_account(&self, sender: u32, id: u32) -> Outcome<Account> {
        let account = self.get_account(id)?;
        require_condition(account.wallet == sender, Code::NotAuthorized)?;
        require_condition(account.asset == 0, Code::AssetMismatch)?;
        Ok(account)
    }

    pub(super) fn reserve_payment_log(
        &mut self,
        sender: u32,
        account_id: u32,
        page_count: u32,
        max_step: u8,
        max_deposit: u64,
    ) -> Outcome {
        let account = self.check_deposit_account(sender, account_id)?;
        let tables = &mut self.state.extensions;
        let (existing, capacity) = (tables.find_payment_log(sender), tables.get_limits().capacity);
        require_condition(
            existing.is_some() || tables.payment_logs.len() < capacity.max_payment_logs as usize,
            Code::CapacityExhausted,
        )?;
        let mut log = existing.map_or(PaymentLog { wallet: sender, ..PaymentLog::zeroed() }, |(_, log)| log);
        let (added_count, mut price) = (page_count.saturating_sub(log.page_count).min(max_step.into()), 0);
        if added_count > 0 {
            let lookup = tables.payment_pages.get_lookup();
            let total = (lookup.used_pages.len() + lookup.spare_pages.len()) as u64 + u64::from(added_count);
            require_condition(total <= capacity.max_payment_pages.into(), Code::CapacityExhausted)?;
            let wide_price =
                compute_price(self.state.global.min_fee, added_count, total, capacity.max_payment_pages);
            price = u64::try_from(wide_price)
                .ok()
                .filter(|price| *price <= max_deposit)
                .ok_or(Code::LimitExceeded)?;
            require_condition(price <= account.get_available(), Code::InsufficientFunds)?;
        }
        for _ in 0..added_count {
            let pages = &mut tables.payment_pages;
            pages.store_record(pages.get_lookup().vacant.find_lowest(), PaymentPage::create_spare(sender));
            while tables.payment_records.len() < pages.len() * PaymentPage::LENGTH as usize {
                tables.payment_records.append_record(PaymentRecord::zeroed());
            }
        }
        (log.page_count, log.deposit) = (log.page_count + added_count, log.deposit + price);
        if price > 0 {
            self.debit_account(account_id, price);
        }
        self.store_resized_log(existing.map(|(index, _)| index), log);
        Ok(())
    }

    pub(super) fn release_payment_log(
        &mut self,
        sender: u32,
        account_id: u32,
        page_count: u32,
        max_step: u8,
    ) -> Outcome {
        self.check_deposit_account(sender, account_id)?;
        let (log_index, mut log) =
            self.state.extensions.find_payment_log(sender).ok_or(Code::NoPaymentLog)?;
        let removed_count = log.page_count.saturating_sub(page_count).min(max_step.into());
        for _ in 0..removed_count {
            let spare_page =
                self.state.extensions.payment_pages.get_lookup().iter_spare_pages(sender).next_back();
            let index = spare_page.unwrap_or_else(|| self.evict_first_page(&mut log));
            self.state.extensions.payment_pages.update_record(index, |page| *page = PaymentPage::zeroed());
        }
        let refund =
            (u128::from(log.deposit) * u128::from(removed_count) / u128::from(log.page_count.max(1))) as u64;
        (log.page_count, log.deposit) = (log.page_count - removed_count, log.deposit - refund);
        if refund > 0 {
            self.credit_account(account_id, refund);
        }
        self.store_resized_log(Some(log_index), log);
        Ok(())
    }

    fn store_resized_log(&mut self, index: Option<u32>, log: PaymentLog) {
        self.state.extensions.payment_logs.store_record(index, log);
        let (ids, values) = ([log.wallet, log.page_count], [log.first_index, log.deposit]);
        self.receipts.emit_event(EventTag::PaymentLogResized, &ids, &values);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn price_doubles_with_each_32nd_above_half_of_the_capacity() {
        for (total, factor) in [(1, 1), (1600, 1), (1699, 1), (1700, 2), (3199, 1 << 15), (3200, 1 << 16)] {
            assert_eq!(compute_price(5, 3, total, 3200), 30 * factor, "total {total}");
        }
        assert_eq!(compute_price(u64::MAX, 255, 1 << 27, 1 << 27), (u128::from(u64::MAX) * 510) << 16);
    }
}
