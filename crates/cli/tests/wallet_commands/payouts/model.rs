//! Checks the payouts of two machines against a model, under random edits, options, kills and other payments.
//!
//! The model counts payments per invoice, and knows nothing of journals or of how references are compared.

use std::process::Stdio;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::count_journaled_batches;
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const STEP_COUNT: usize = 120;
/// Every step adds at most two.
const MAX_INVOICE_COUNT: usize = 2 * STEP_COUNT + 1;
type Counts = [usize; MAX_INVOICE_COUNT];

/// Invoice `n` has the amount `n + 1` and the reference `n`, with or without leading zeros.
#[derive(Clone, Copy)]
struct Row {
    invoice: usize,
    has_zeros: bool,
}

impl Row {
    fn format_reference(self) -> String {
        format!("{:01$}", self.invoice, if self.has_zeros { 5 } else { 1 })
    }
}

struct Payout {
    name: String,
    rows: Vec<Row>,
    /// The option `--pay-again` of the last run that passed its checks, without its name.
    last_confirmation: Option<String>,
    used_confirmations: Vec<String>,
    paid_counts: Counts,
    /// The rows that are confirmed against every payment that this payout has not made itself.
    confirmed_counts: Counts,
    /// The rows that `--skip-paid` may have counted as paid.
    skippable_counts: Counts,
}

impl Payout {
    fn new(name: String, rows: Vec<Row>) -> Self {
        let [paid_counts, confirmed_counts, skippable_counts] = [[0; MAX_INVOICE_COUNT]; 3];
        let (last_confirmation, used_confirmations) = Default::default();
        Self {
            name,
            rows,
            last_confirmation,
            used_confirmations,
            paid_counts,
            confirmed_counts,
            skippable_counts,
        }
    }

    fn count_rows(&self, invoice: usize) -> usize {
        self.rows.iter().filter(|row| row.invoice == invoice).count()
    }
}

struct Model {
    shell: Shell,
    /// Drops every submission.
    proxy: Proxy,
    rng: StdRng,
    /// One for each machine.
    payouts: [Payout; 2],
    invoice_count: usize,
    ledger_counts: Counts,
    log: String,
    /// The runs that were killed, refused and completed, and the confirmed repetitions of a payment.
    coverage: [usize; 4],
}

impl Model {
    fn select_row(&mut self) -> Row {
        let is_new = self.invoice_count == 0 || self.rng.random_bool(0.6);
        self.invoice_count += usize::from(is_new);
        let age = if is_new { 0 } else { self.rng.random_range(0..self.invoice_count.min(5)) };
        Row { invoice: self.invoice_count - 1 - age, has_zeros: self.rng.random_bool(0.8) }
    }

    fn run_command(&mut self, machine: usize, arguments: &str) -> bool {
        let arguments = format!("{arguments} --state-dir state-{machine}");
        let output = self.shell.build_command(&arguments).output().unwrap();
        self.log += &format!("$ {arguments}\n{}", String::from_utf8_lossy(&output.stderr));
        output.status.success()
    }

    /// Reads the new payments, and checks them if the payout of `machine` made them.
    fn check_new_payments(&mut self, machine: Option<usize>) {
        let (history, mut counts) =
            (self.shell.run_json("statement alice --asset EUR"), [0; MAX_INVOICE_COUNT]);
        for amount in history["rows"].as_array().unwrap().iter().filter_map(|row| row["amount"].as_str()) {
            counts[-amount.parse::<f64>().unwrap() as usize - 1] += 1;
        }
        for (invoice, old_count) in self.ledger_counts.into_iter().enumerate() {
            let new_count = counts[invoice] - old_count;
            for (index, payout) in self.payouts.iter_mut().enumerate().filter(|_| new_count > 0) {
                if Some(index) != machine {
                    payout.confirmed_counts[invoice] = 0;
                    continue;
                }
                let repeated_count = new_count - usize::from(old_count == 0);
                assert!(
                    repeated_count <= payout.confirmed_counts[invoice],
                    "invoice {invoice} is paid again without a confirmation:\n{}",
                    self.log
                );
                payout.confirmed_counts[invoice] -= repeated_count;
                payout.paid_counts[invoice] += new_count;
                self.coverage[3] += repeated_count;
            }
        }
        self.ledger_counts = counts;
    }

    fn resolve_payout(&mut self, machine: usize) {
        let option = ["", "--cancel"].choose(&mut self.rng).unwrap();
        assert!(self.run_command(machine, &format!("resolve --key alice {option}")), "{}", self.log);
        self.check_new_payments(Some(machine));
    }

    fn pay_outside_payouts(&mut self, step: usize) {
        let row = self.select_row();
        let (amount, reference) = (row.invoice + 1, row.format_reference());
        if self.rng.random() {
            let options = format!("--amount {amount} --asset EUR --reference {reference}");
            assert!(self.run_command(2, &format!("transfer --key alice --to bob {options}")), "{}", self.log);
        } else {
            let options = format!("--leg alice,bob,{amount},EUR --sender bob --reference {reference}");
            self.shell.run_text(&format!("settle create {step}.json {options}"));
            for signer in ["alice", "bob"] {
                self.shell.run_text(&format!("settle sign {step}.json --key {signer} --yes"));
            }
            self.log += &format!("$ settle create {options}\n");
            assert!(self.run_command(2, &format!("settle submit {step}.json")), "{}", self.log);
        }
        self.check_new_payments(None);
    }

    /// Returns the value of a `--pay-again`, and the rows that it confirms, which a repetition does not.
    fn select_confirmation(&mut self, machine: usize) -> (Option<String>, Vec<Row>) {
        let payout = &self.payouts[machine];
        let (value, rows) = match self.rng.random_range(0..10) {
            0..4 => return (None, Vec::new()),
            4..6 => (String::new(), payout.rows.clone()),
            6..8 if payout.last_confirmation.is_some() => {
                return (payout.last_confirmation.clone(), Vec::new());
            }
            _ => {
                let index = self.rng.random_range(0..payout.rows.len());
                (format!("={}", index + 2), vec![payout.rows[index]])
            }
        };
        let is_repetition = payout.used_confirmations.contains(&value);
        (Some(value), if is_repetition { Vec::new() } else { rows })
    }

    /// Kills the command once it has journaled rows. Returns `None` then, and otherwise whether it succeeded.
    fn interrupt_command(&mut self, machine: usize, arguments: &str) -> Option<bool> {
        let state = format!("state-{machine}");
        let arguments = format!("{arguments} --state-dir {state} --rpc {}", self.proxy.address);
        self.log += &format!("$ {arguments} # to be killed\n");
        let batch_count = count_journaled_batches(&self.shell, &state);
        let mut command = self.shell.build_command(&arguments);
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        while count_journaled_batches(&self.shell, &state) == batch_count {
            if let Some(status) = child.try_wait().unwrap() {
                self.log += &std::io::read_to_string(child.stderr.take().unwrap()).unwrap();
                return Some(status.success());
            }
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
        child.kill().unwrap();
        child.wait().unwrap().success().then_some(true)
    }

    fn run_payout(&mut self, machine: usize) {
        let (is_killed, skips_paid) = (self.rng.random_bool(0.4), self.rng.random_bool(0.3));
        if is_killed {
            // Otherwise the command would wait for its earlier transactions, and never get to the new rows.
            self.resolve_payout(machine);
        }
        let (confirmation, confirmed_rows) = self.select_confirmation(machine);
        let payout = &self.payouts[machine];
        let lines =
            payout.rows.iter().map(|row| format!("2,{},EUR,{}\n", row.invoice + 1, row.format_reference()));
        let text = format!("wallet,amount,asset,reference\n{}", String::from_iter(lines));
        self.shell.write_file(&payout.name, &text);
        self.log += &text;
        let mut arguments = format!("payout {} --key alice", payout.name);
        arguments.extend(confirmation.iter().map(|value| format!(" --pay-again{value}")));
        arguments.extend(skips_paid.then_some(" --skip-paid"));
        let is_payable =
            |&Row { invoice, .. }: &Row| match (payout.count_rows(invoice), payout.paid_counts[invoice]) {
                (1, 0) => self.ledger_counts[invoice] == 0 || payout.confirmed_counts[invoice] > 0,
                (row_count, paid_count) => row_count == paid_count,
            };
        let must_succeed = confirmed_rows.is_empty() && payout.rows.iter().all(is_payable);
        let result = match is_killed {
            true => self.interrupt_command(machine, &arguments),
            false => Some(self.run_command(machine, &arguments)),
        };
        assert!(!must_succeed || result != Some(false), "a valid run is refused:\n{}", self.log);
        self.coverage[result.map_or(0, |is_success| 1 + usize::from(is_success))] += 1;
        let payout = &mut self.payouts[machine];
        if result != Some(false) {
            confirmed_rows.iter().for_each(|row| payout.confirmed_counts[row.invoice] += 1);
            payout.used_confirmations.extend(confirmation.clone());
            payout.last_confirmation = confirmation;
            for invoice in (0..self.invoice_count).filter(|_| skips_paid) {
                let other_count = self.ledger_counts[invoice] - payout.paid_counts[invoice];
                payout.skippable_counts[invoice] = other_count.min(payout.count_rows(invoice));
            }
        }
        self.check_new_payments(Some(machine));
        if result == Some(true) {
            let payout = &mut self.payouts[machine];
            for invoice in 0..self.invoice_count {
                let paid_count = payout.paid_counts[invoice];
                let expected = paid_count..=paid_count + payout.skippable_counts[invoice];
                assert!(
                    expected.contains(&payout.count_rows(invoice)),
                    "invoice {invoice} is unpaid:\n{}",
                    self.log
                );
            }
            (payout.last_confirmation, payout.used_confirmations) = Default::default();
            payout.confirmed_counts.fill(0);
        }
    }

    fn run_step(&mut self, step: usize) {
        let machine = self.rng.random_range(0..2);
        match self.rng.random_range(0..20) {
            0..3 => {
                let row = self.select_row();
                self.payouts[machine].rows.push(row)
            }
            3 => self.payouts[machine].rows.shuffle(&mut self.rng),
            4..7 => self.pay_outside_payouts(step),
            7..11 => {
                self.resolve_payout(machine);
                let mut rows = self.payouts[self.rng.random_range(0..2)].rows.clone();
                if self.rng.random_bool(0.7) || rows.len() > 4 {
                    rows = vec![self.select_row(), self.select_row()];
                }
                self.payouts[machine] = Payout::new(format!("{step}.csv"), rows);
                self.run_payout(machine)
            }
            _ => self.run_payout(machine),
        }
    }
}

fn run_model(seed: u64) -> [usize; 4] {
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    proxy.set_faults(Faults { dropped_method: Some("submitAndWait"), ..Faults::default() });
    let mut model = Model {
        shell,
        proxy,
        rng: StdRng::seed_from_u64(seed),
        payouts: ["a.csv", "b.csv"]
            .map(|name| Payout::new(name.into(), vec![Row { invoice: 0, has_zeros: true }])),
        invoice_count: 1,
        ledger_counts: [0; MAX_INVOICE_COUNT],
        log: format!("seed {seed}\n"),
        coverage: [0; 4],
    };
    (0..STEP_COUNT).for_each(|step| model.run_step(step));
    model.coverage
}

#[test]
fn random_payouts_repeat_only_confirmed_payments_and_omit_no_row() {
    let threads = [1, 2, 3, 4].map(|seed| std::thread::spawn(move || run_model(seed)));
    for coverage in threads.map(|thread| thread.join().unwrap()) {
        assert!(coverage.iter().all(|count| *count > 0), "the coverage is {coverage:?}");
    }
}
