//! Signs whatever helps two forks reach a quorum, by running the core without its signing rules.

use mesa_consensus::SafetyRule;

pub(super) const REMOVED_RULES: [SafetyRule; 9] = [
    SafetyRule::AckSlotIncreases,
    SafetyRule::AckExtendsLastAck,
    SafetyRule::ParentIsCertified,
    SafetyRule::GapNeedsTimeoutCertificate,
    SafetyRule::ParentReachesHighSlot,
    SafetyRule::VoteNeedsCertificate,
    SafetyRule::NoVoteAfterTimeout,
    SafetyRule::TimeoutReportsCertificate,
    SafetyRule::Lockout,
];
