//! How the rules versions differ (specification section 8). No other module compares a version number.

use crate::records::MAX_LIVE_HOLDS;

/// The highest rules version that this crate implements. It implements every one from 1.
pub const LATEST_RULES_VERSION: u8 = VERSIONS.len() as u8;

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// A transaction that exceeds one of these three, or has an instruction or option that is unknown, is malformed.
    pub max_transaction_version: u8,
    pub max_instruction_tag: u8,
    pub max_reference_bytes: usize,
    pub has_fill_or_kill: bool,

    /// Whether the entries after one with an invalid signature are rejected.
    pub ends_at_invalid_signature: bool,
    pub has_discard_cost: bool,
    /// Whether the required fee grows with a transaction's size.
    pub has_fee_units: bool,
    pub has_exits: bool,
    /// Whether a trade key and an exit pay the required fee, and not `min_fee`.
    pub has_units_in_exact_fee: bool,
    pub has_trade_nonces: bool,
    /// Whether a sender that signed with its trade key counts as a guardian that is a signer.
    pub can_trade_key_approve: bool,

    pub max_hold_slots: u64,
    pub max_live_holds: usize,
    pub has_account_hold_limit: bool,
    /// The logarithm of the wallet factor's divisor, or `None` if there is no hold fee.
    pub hold_fee_divisor_bits: Option<u32>,
    pub has_hold_table_factor: bool,
    /// Whether `not_authorized` precedes `unknown_hold`, so that only a party learns whether a hold exists.
    pub checks_hold_party_first: bool,

    /// Whether a due `cancel_at_slot` suspends its seat. Otherwise the end of the block clears it.
    pub has_suspension: bool,
    /// Whether a suspended seat's orders are stale, and so must be gone before its suspension ends.
    pub are_suspended_orders_stale: bool,
    /// Whether `post_only` and `replace_quotes` remove the stale orders that they cross.
    pub can_makers_remove_stale_orders: bool,
    pub max_post_only_steps: usize,
    pub has_eviction: bool,
    /// Whether `replace_quotes` keeps and skips single quotes. Otherwise it rests all or fails.
    pub replaces_quotes_individually: bool,

    /// Whether the limits record, or its default, applies.
    pub has_limits: bool,
    pub has_guardian_events: bool,
}

const VERSION_1: Rules = Rules {
    max_transaction_version: 1,
    max_instruction_tag: 19,
    max_reference_bytes: 35,
    has_fill_or_kill: false,
    ends_at_invalid_signature: false,
    has_discard_cost: false,
    has_fee_units: false,
    has_exits: false,
    has_units_in_exact_fee: false,
    has_trade_nonces: false,
    can_trade_key_approve: true,
    max_hold_slots: u64::MAX,
    max_live_holds: 1 << 22,
    has_account_hold_limit: false,
    hold_fee_divisor_bits: None,
    has_hold_table_factor: false,
    checks_hold_party_first: false,
    has_suspension: false,
    are_suspended_orders_stale: false,
    can_makers_remove_stale_orders: false,
    max_post_only_steps: 256,
    has_eviction: false,
    replaces_quotes_individually: false,
    has_limits: false,
    has_guardian_events: false,
};

const VERSION_2: Rules = Rules {
    ends_at_invalid_signature: true,
    has_fee_units: true,
    has_exits: true,
    max_hold_slots: 1 << 28,
    has_account_hold_limit: true,
    has_suspension: true,
    has_eviction: true,
    replaces_quotes_individually: true,
    ..VERSION_1
};

const VERSION_3: Rules = Rules {
    max_transaction_version: 2,
    max_instruction_tag: 28,
    max_reference_bytes: 64,
    has_fill_or_kill: true,
    hold_fee_divisor_bits: Some(32),
    ..VERSION_2
};

const VERSION_4: Rules = Rules {
    has_units_in_exact_fee: true,
    can_trade_key_approve: false,
    are_suspended_orders_stale: true,
    can_makers_remove_stale_orders: true,
    ..VERSION_3
};

const VERSION_5: Rules = Rules {
    max_transaction_version: 4,
    max_instruction_tag: 36,
    has_trade_nonces: true,
    max_live_holds: MAX_LIVE_HOLDS,
    has_account_hold_limit: false,
    hold_fee_divisor_bits: Some(38),
    ..VERSION_4
};

const VERSION_6: Rules = Rules {
    has_discard_cost: true,
    max_live_holds: 1 << 24,
    has_hold_table_factor: true,
    max_post_only_steps: 16,
    ..VERSION_5
};

const VERSION_7: Rules = Rules {
    max_transaction_version: 6,
    max_instruction_tag: 51,
    checks_hold_party_first: true,
    has_limits: true,
    has_guardian_events: true,
    ..VERSION_6
};

const VERSIONS: &[Rules] = &[VERSION_1, VERSION_2, VERSION_3, VERSION_4, VERSION_5, VERSION_6, VERSION_7];

/// `version` is from 1 to [`LATEST_RULES_VERSION`].
#[inline]
pub fn get_rules(version: u8) -> &'static Rules {
    &VERSIONS[usize::from(version) - 1]
}
