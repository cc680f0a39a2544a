//! Prints other clients' latency among 40 validators, from the start of each fault, in virtual time.
//!
//! Arguments: the seconds per run (default 60), the rules version (default: the latest), and comma-separated parts of case names.

use mesa_simulator::{BehaviorKind, Fault, Scenario, Simulation, from_millis};
use mesa_types::block::LATEST_RULES_VERSION;
use rayon::prelude::*;

/// The validators have measured their delays by then.
const FAULT_START_MS: u64 = 1_000;

fn list_cases(reference: &Scenario) -> Vec<(String, Scenario)> {
    use BehaviorKind::*;
    let start = from_millis(FAULT_START_MS);
    let with_fault = |fault| Scenario { faults: vec![(start, fault)], ..reference.clone() };
    let with_behaviors = |group: &[usize], kinds: &[BehaviorKind]| Scenario {
        byzantine: group.iter().copied().zip(kinds.iter().copied().cycle()).collect(),
        ..reference.clone()
    };
    let mut cases = vec![
        ("no fault".to_owned(), reference.clone()),
        ("three sites".to_owned(), reference.clone().with_three_sites(from_millis(20))),
    ];
    for delay_ms in [20, 30, 40, 80, 150, 500] {
        cases.push((
            format!("1 delayed by {delay_ms} ms"),
            with_fault(Fault::Delay(vec![7], from_millis(delay_ms))),
        ));
    }
    for kind in [
        SlowLeader(45),
        SlowLeader(175),
        NoProposals,
        Censoring,
        LastSlotEquivocation,
        Equivocation,
        DeepWrongVeto,
    ] {
        cases.push((format!("1 {kind:?}"), with_behaviors(&[7], &[kind])));
    }
    let mixed = [
        SlowLeader(175),
        NoProposals,
        Censoring,
        LastSlotEquivocation,
        Equivocation,
        DelayedVetoes { vetoes_all: true },
        InvalidProofs,
        WithholdingCollector,
        WrongHashes,
    ];
    let consecutive = reference.list_leaders(FAULT_START_MS / 64 + 2..).take(13).collect();
    for (name, group) in [("scattered", (0..39).step_by(3).collect::<Vec<_>>()), ("consecutive", consecutive)]
    {
        cases.extend([
            (format!("13 {name} killed"), with_fault(Fault::Silence(group.clone()))),
            (
                format!("13 {name} delayed by 150 ms"),
                with_fault(Fault::Delay(group.clone(), from_millis(150))),
            ),
            (format!("13 {name} mixed"), with_behaviors(&group, &mixed)),
            (format!("13 {name} NoProposals"), with_behaviors(&group, &[NoProposals])),
        ]);
    }
    let scattered: Vec<_> = (1..40).step_by(3).collect();
    for kind in [SlowLeader(175), WithheldBlocks, Censoring] {
        cases.push((format!("13 {kind:?}"), with_behaviors(&scattered, &[kind])));
    }
    let byzantine = scattered.into_iter().cycle().zip(BehaviorKind::ALL).collect();
    cases.push(("13 with every behavior".to_owned(), Scenario { byzantine, ..reference.clone() }));
    cases
}

fn main() -> Result<(), std::num::ParseIntError> {
    let get_argument =
        |index, default: &str| std::env::args().nth(index).unwrap_or_else(|| default.to_owned());
    let (seconds, rules_version): (u64, u8) =
        (get_argument(1, "60").parse()?, get_argument(2, &LATEST_RULES_VERSION.to_string()).parse()?);
    let mut reference = Scenario::new_reference(1, Vec::new());
    reference.rules_versions = (0..40).map(|validator| (validator, rules_version)).collect();
    let mut cases = list_cases(&reference);
    cases.retain(|(name, _)| get_argument(3, "").split(',').any(|filter| name.contains(filter)));
    let measure_case = |(name, scenario): (String, Scenario)| {
        // A Byzantine behavior is active from genesis.
        let fault_start = scenario.faults.first().map(|(time, _)| *time).unwrap_or_default();
        let mut simulation = Simulation::new(scenario);
        let latency = simulation
            .run_for(fault_start)
            .and_then(|()| simulation.measure_latency(from_millis(seconds * 1_000)));
        format!("{name}: {latency:.0?}, {} missed windows", simulation.list_missed_windows().len())
    };
    cases
        .into_par_iter()
        .with_max_len(1)
        .map(measure_case)
        .collect::<Vec<_>>()
        .iter()
        .for_each(|line| println!("{line}"));
    Ok(())
}
