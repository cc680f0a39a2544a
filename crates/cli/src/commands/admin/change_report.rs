//! Describes validator sets and a proposed change.

use jiff::SignedDuration;
use mesa_api::encoding::Decimal;
use mesa_api::{MemberInfo, SetInfo, Validators};
use mesa_types::{Hash, Slot, ValidatorId};

use crate::wallet::format::{escape_for_terminal, format_table};

/// A valid change that is not scheduled yet.
#[derive(serde::Serialize)]
pub struct ChangeReport {
    pub digest: Hash,
    pub delay_ms: u64,
    /// The validators whose approvals are finalized.
    pub approvers: Vec<ValidatorId>,
    pub approving_stake: u64,
    pub quorum_stake: u64,
    /// The set that it changes.
    pub previous: SetInfo,
    #[serde(with = "Decimal")]
    pub min_fee: u64,
    /// The resulting validators.
    pub members: Vec<MemberInfo>,
}

fn format_duration(milliseconds: u64) -> String {
    format!("{:#}", SignedDuration::from_secs(milliseconds.div_ceil(1000) as i64))
}

fn format_members<'a>(last_header: &str, rows: impl Iterator<Item = (&'a MemberInfo, String)>) -> String {
    let rows = rows.map(|(MemberInfo { id, stake, key, address, .. }, last_cell)| {
        let address = if address.is_empty() { "(peers file)".into() } else { escape_for_terminal(address) };
        [id.to_string(), stake.to_string(), key.to_string(), address, last_cell]
    });
    format_table(["ID", "STAKE", "KEY", "ADDRESS", last_header], rows)
}

impl ChangeReport {
    pub fn format_text(&self) -> String {
        let Self { digest, previous, members, min_fee, approving_stake, quorum_stake, .. } = self;
        let removed = previous.members.iter().filter(|old| members.iter().all(|new| new.key != old.key));
        let describe_effect = |new: &MemberInfo| match previous.members.iter().find(|old| old.key == new.key)
        {
            None => "added".to_owned(),
            Some(old) => {
                let stake = (old.stake != new.stake).then(|| format!("stake was {}", old.stake));
                let address = (old.address != new.address).then(|| "new address".to_owned());
                Vec::from_iter(stake.into_iter().chain(address)).join(", ")
            }
        };
        let rows = members.iter().map(|new| (new, describe_effect(new)));
        format!(
            "Change {digest}\n\
             Validator set {} would start at least {} after the last approval, with min_fee {min_fee} (now {})\n{}\n\
             Submitted approvals hold stake {approving_stake}, of {quorum_stake} needed",
            previous.number + 1,
            format_duration(self.delay_ms),
            previous.min_fee,
            format_members("CHANGE", rows.chain(removed.map(|old| (old, "removed".to_owned())))),
        )
    }
}

/// Describes `validators`, which were read at `slot`.
pub fn format_validators(validators: &Validators, slot: Slot, slot_duration_ms: u64) -> String {
    let format_set = |SetInfo { number, hash, start_slot, min_fee, members }: &SetInfo| {
        let state = match start_slot.0.saturating_sub(slot.0) {
            0 => format!("is current since slot {start_slot}"),
            slot_count => format!(
                "starts at slot {start_slot}, in about {}",
                format_duration(slot_count.saturating_mul(slot_duration_ms))
            ),
        };
        let rows = members
            .iter()
            .map(|member| (member, member.approval.map_or(String::new(), |digest| digest.to_string())));
        format!(
            "Validator set {number} {state}, with min_fee {min_fee}\nHash {hash}\n{}",
            format_members("APPROVED CHANGE", rows)
        )
    };
    Vec::from_iter([&validators.current].into_iter().chain(&validators.next).map(format_set)).join("\n\n")
}
