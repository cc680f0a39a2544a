//! The differences between the rules versions, by name (specification, section 8).

/// The rules of one version that another version does not share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleSet {
    /// The first invalid signature rejects all later entries of its block.
    pub invalid_signature_ends_block: bool,
    /// The required fee grows with the transaction. Otherwise it is `min_fee`.
    pub has_fee_units: bool,
    /// An exit runs even if its fee cannot be paid.
    pub has_exits: bool,
    /// An exit and a trade may have the required fee. Otherwise they have `min_fee`.
    pub required_fee_is_exact: bool,
    /// A transaction pays for the work on resting orders that its failure would discard.
    pub has_discard_cost: bool,
    /// Nonces from 2^52 to 2^53 - 1 belong to a trade sequence.
    pub has_trade_nonces: bool,
    /// A sender that signed with its trade key counts as a guardian that is a signer.
    pub trade_key_approves: bool,
    /// The maximum number of live holds.
    pub max_live_holds: usize,
    /// The number of holds of one source account is limited.
    pub has_account_hold_limit: bool,
    /// The distance from a block to the expiry of a hold that it places is limited.
    pub has_hold_lifetime_limit: bool,
    /// The base 2 logarithm of the divisor in the hold fee's wallet factor. `None` if there is no hold fee.
    pub hold_fee_shift: Option<u32>,
    /// The hold fee has a table factor.
    pub has_hold_table_fee: bool,
    /// A due scheduled cancel suspends its seat. Otherwise the end of the block clears it.
    pub has_suspension: bool,
    /// A suspended seat's orders are stale, and a quote that cannot take removes the stale orders that it crosses.
    pub removes_stale_orders: bool,
    /// A quote can evict an order from a full market.
    pub has_eviction: bool,
    /// `replace_quotes` keeps and skips quotes. Otherwise it rests all of them or none.
    pub skips_quotes: bool,
    /// The maximum number of stale orders that a post-only order expires.
    pub max_post_only_steps: usize,
    /// The limits record bounds the growth of the tables, and can restrict who opens records.
    pub has_capacities: bool,
    /// `set_guardians` emits `guardians_changed`.
    pub has_guardian_events: bool,
    /// An instruction on a hold checks its signers before the hold's existence.
    pub checks_hold_party_first: bool,
}

const VERSION_1: RuleSet = RuleSet {
    invalid_signature_ends_block: false,
    has_fee_units: false,
    has_exits: false,
    required_fee_is_exact: false,
    has_discard_cost: false,
    has_trade_nonces: false,
    trade_key_approves: true,
    max_live_holds: 1 << 22,
    has_account_hold_limit: false,
    has_hold_lifetime_limit: false,
    hold_fee_shift: None,
    has_hold_table_fee: false,
    has_suspension: false,
    removes_stale_orders: false,
    has_eviction: false,
    skips_quotes: false,
    max_post_only_steps: 0,
    has_capacities: false,
    has_guardian_events: false,
    checks_hold_party_first: false,
};

const VERSION_2: RuleSet = RuleSet {
    invalid_signature_ends_block: true,
    has_fee_units: true,
    has_exits: true,
    has_account_hold_limit: true,
    has_hold_lifetime_limit: true,
    has_suspension: true,
    has_eviction: true,
    skips_quotes: true,
    ..VERSION_1
};

const VERSION_3: RuleSet = RuleSet { hold_fee_shift: Some(32), ..VERSION_2 };

const VERSION_4: RuleSet = RuleSet {
    required_fee_is_exact: true,
    trade_key_approves: false,
    removes_stale_orders: true,
    max_post_only_steps: 256,
    ..VERSION_3
};

const VERSION_5: RuleSet = RuleSet {
    has_trade_nonces: true,
    max_live_holds: 1 << 28,
    has_account_hold_limit: false,
    hold_fee_shift: Some(38),
    ..VERSION_4
};

const VERSION_6: RuleSet = RuleSet {
    has_discard_cost: true,
    max_live_holds: crate::limits::MAX_LIVE_HOLDS,
    has_hold_table_fee: true,
    max_post_only_steps: 16,
    ..VERSION_5
};

const VERSION_7: RuleSet =
    RuleSet { has_capacities: true, has_guardian_events: true, checks_hold_party_first: true, ..VERSION_6 };

static RULE_SETS: [RuleSet; 7] =
    [VERSION_1, VERSION_2, VERSION_3, VERSION_4, VERSION_5, VERSION_6, VERSION_7];

impl RuleSet {
    /// The highest rules version that the primary executor implements. Nodes may support a lower one.
    pub const MAX_VERSION: u8 = RULE_SETS.len() as u8;

    /// Returns the rules of `rules_version`, or of the nearest version that this build implements.
    #[inline]
    pub fn from_version(rules_version: u8) -> &'static Self {
        &RULE_SETS[usize::from(rules_version.clamp(1, Self::MAX_VERSION)) - 1]
    }
}
