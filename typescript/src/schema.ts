// Generated from `docs/openrpc.json` by `python/generate_models.py`. Do not edit.
export type Commitment = "confirmed" | "finalized";
export type PostingKind = "fee" | "debit" | "credit";
export type Side = "buy" | "sell";
export type SignatureScheme = "ed25519" | "bls";
export const RECEIPT_CODES: Partial<Record<number, string>> = {"0": "applied", "100": "invalid_fee_account", "101": "insufficient_fee_funds", "102": "undeclared_resource", "103": "invalid_amount", "104": "unknown_wallet", "105": "unknown_account", "106": "unknown_asset", "107": "unknown_market", "108": "asset_mismatch", "109": "not_authorized", "110": "insufficient_funds", "111": "overflow", "112": "limit_exceeded", "113": "invalid_key", "114": "invalid_parameter", "115": "invalid_price", "116": "no_seat", "117": "duplicate_order_id", "118": "would_cross", "119": "unknown_order", "120": "account_exists", "121": "unknown_hold", "122": "hold_expired", "123": "seat_suspended", "124": "frozen", "125": "approval_required", "126": "not_filled", "127": "order_expired", "128": "change_pending", "129": "cancel_only", "130": "duplicate_payment", "131": "payment_conflict", "132": "payment_cancelled", "133": "position_evicted", "134": "invalid_position", "135": "no_payment_log", "136": "acceptance_required", "137": "wrong_hold_kind", "138": "capacity_exhausted", "139": "earlier_failure"};
export interface AccountBalance { id: number; wallet: number; asset: number; balance: string }
export interface AccountInfo { id: number; wallet: number; asset: number; balance: string; held: string; isFrozen?: boolean; isHidden?: boolean }
export interface AccountListProofInfo { list: string; state: string; block: ResultProof }
export interface AccountProofInfo { account: number; record: string; path: string; state: string; block: ResultProof; catalog?: string | null; owner?: OwnerProofInfo | null; policy?: PolicyProofInfo | null; tradeSequence?: string | null }
export interface AssetInfo { id: number; symbol: string; decimals: number; issuer: number; supply: string; isFreezable?: boolean }
export interface BalanceEvent { account: number; amount: string; balance: string; isHidden?: boolean }
export interface BlockOutcomes { slot: number; height: number; sequences: number[]; codes: number[]; entryIndexes: number[]; expired?: number[]; expiredIds?: string[]; ids?: string[]; partial?: number[]; superseded?: number[]; supersededIds?: string[] }
export interface BlockSummary { id: string; slot: number; height: number; parentId: string; timestampMs: number; stateHash: string; receiptsHash: string; resultHash: string }
export interface BlsIdentity { key: string; proof_of_possession: string }
export interface Book { bids: PriceLevel[]; asks: PriceLevel[] }
export interface ChainEnd { successorChainId: string; successor: Genesis; lastConfirmed?: ResultProof | null }
export interface Challenge { aud: string; exp: number }
export interface Condition { state: string; reason: string }
export interface Context { slot: number; height: number; commitment: Commitment }
export interface DiskStatus { sizeBytes: number; availableBytes: number; growthBytesPerSecond?: number | null }
export interface ErrorData { name: string; actual?: string | null; expected?: string | null; isPermanent?: boolean | null; isRestricted?: boolean | null; prunedTimestampMs?: number | null; retryAfterMs?: number | null }
export interface Genesis { version: number; name: string; state_hash: string; scheme: SignatureScheme; slot_duration_ms: number; window_timeout_ms: number; epoch_length_windows: number; max_block_bytes: number; validators: ValidatorInfo[]; predecessor?: Predecessor | null; rules_version?: number | null }
export interface GenesisInfo { chainId: string; genesis: Genesis; operator: number; treasury: number; minFee: string; end?: ChainEnd | null }
export interface HoldInfo { from: number; to: number; holdId: number; amount: string; expirySlot: number; deadlineMs?: number | null; termsHash?: string | null }
export interface HoldState { hold?: HoldInfo | null; ending?: TransactionRecord | null; placement?: TransactionRecord | null }
export interface InheritedWallets { chain_prefix: string; wallet_count: number }
export interface LevelChange { side: Side; price: string; added: string; removed: string }
export interface LimitsInfo { number: number; maxWallets: number; maxAccounts: number; maxPolicies: number; maxPaymentLogs: number; maxPaymentPages: number; maxSeats: number; isOpeningRestricted: boolean; paymentPageCount: number; pagePrice?: string | null }
export interface Lockout { slot: number; confirmationCount: number }
export interface MarketInfo { id: number; baseAsset: number; quoteAsset: number; tickSize: string; lotSize: string; isCancelOnly?: boolean }
export interface MarketSeat { market: number; baseFree: string; baseLocked: string; quoteFree: string; quoteLocked: string; orders: OrderInfo[]; cancelAtMs?: number | null; cancelAtSlot?: number | null; isBaseFrozen?: boolean; isQuoteFrozen?: boolean }
export interface MemberInfo { id: number; stake: string; key: string; address: string; approval?: string | null; bls?: BlsIdentity | null }
export interface NetworkCounters { connectedPeerCount: number; sentMessages: number; sentBytes: number; receivedMessages: number; receivedBytes: number }
export interface NodeStatus { validator: number; version: string; readiness: string; currentSlot: number; leader: number; executedSlot: number; tower: Lockout[]; auditor: string; vetoes: VetoInfo[]; pendingTransactionCount: number; executedTransactionCount: number; cpuTimeUs: number; residentMemoryBytes: number; network: NetworkCounters; condition?: Condition | null; disk?: DiskStatus | null; findings?: ValidatorFinding[]; haltReason?: string | null; isArchive?: boolean; isGateway?: boolean; rulesUpgrade?: RulesUpgrade | null; successorChainId?: string | null }
export interface Notification { subscription: number; context: Context; previousHeight: number; update: Update; blockId?: string | null; completeAfterHeight?: number | null; timestampMs?: number | null }
export interface OrderEvent { market: number; wallet: number; clientOrderId: string; side: Side; price: string; quantity: string }
export interface OrderInfo { clientOrderId: string; side: Side; price: string; quantity: string; sequence: number; deadlineMs?: number | null; expirySlot?: number | null }
export interface OrderUpdate { kind: string; market: number; clientOrderId: string; side: Side; price: string; quantity: string; remaining: string; transactionId: string; cause?: string | null }
export interface OwnerProofInfo { record: string; path: string }
export interface PaymentInfo { status: string; holdId?: number | null; position?: PositionInfo | null; reason?: string | null; record?: PaymentRecordInfo | null; retryPosition?: PositionInfo | null; terms?: PaymentTerms | null; transactionId?: string | null }
export interface PaymentLogInfo { pageCount: number; deposit: string; first: PositionInfo; end: PositionInfo }
export interface PaymentRecordInfo { index: number; code: string; termsHash: string; height: number; timestampMs: number }
export interface PaymentRecords { records: string; log: PaymentLogInfo; chainValue?: string | null }
export interface PaymentTerms { from: number; to: number; amount: string; reference: string }
export interface PolicyInfo { guardians: number[]; threshold: number; requiresApproval: boolean }
export interface PolicyProofInfo { record: string; path: string; policyCount: number; marketsRoot: string }
export interface PositionInfo { index: number; chainValue: string }
export interface Posting { height: number; entryIndex: number; eventIndex: number; timestampMs: number; transactionId: string; type: PostingKind; wallet: number; account: number; asset: number; amount: string; balance: string; reference: string; counterparty?: number | null; paymentId?: string | null }
export interface Predecessor { chain_id: string; height: number; slot: number; block_id: string; result_hash: string; block_time_ms: number; inherited_wallets: InheritedWallets[]; retirement_quorums: RetirementQuorum[]; destroyed_keys: string[] }
export interface PriceLevel { price: string; quantity: string }
export interface RawBlock { header: string; payload: string; receipts: string; result: string; confirmation?: string | null }
export interface Receipt { id: string; code: string; index: number; events: EventInfo[] }
export interface ReceiptProofInfo { entryIndex: number; receipt: string; path: string; block: ResultProof }
export interface Refusals { sequences: number[]; error: RpcError }
export interface ResultProof { header: string; results: string; confirmation?: string | null }
export interface RetirementQuorum { chain_id: string; required_stake: number; members: StakedKey[] }
export interface RpcError { code: number; message: string; data: ErrorData }
export interface RulesUpgrade { approvedBy: number[]; approvedStakePercent: number; outdated: number[] }
export interface SeatInfo { baseFree: string; baseLocked: string; quoteFree: string; quoteLocked: string; orders: OrderInfo[]; cancelAtMs?: number | null; cancelAtSlot?: number | null; isBaseFrozen?: boolean; isQuoteFrozen?: boolean }
export interface SetInfo { number: number; hash: string; startSlot: number; minFee: string; members: MemberInfo[] }
export interface SignedHeight { blockId: string; signature: string }
export interface StakedKey { stake: number; key: string }
export interface Staleness { cause: string; ageMs: number }
export interface StateProofInfo { state: string; catalog?: string | null; owner?: OwnerProofInfo | null; policy?: PolicyProofInfo | null; tradeSequence?: string | null }
export interface Status { chainId: string; confirmedSlot: number; confirmedHeight: number; finalizedSlot: number; finalizedHeight: number; node: NodeStatus; isRepairing?: boolean; maxRulesVersion?: number; rulesVersion?: number }
export interface Termination { error: RpcError; subscription?: number | null }
export interface Trade { market: number; transactionId: string; price: string; quantity: string; makerSide: Side; makerWallet: number; makerOrderId: string; makerRemaining: string; takerWallet: number; takerOrderId: string }
export interface TransactionKey { id: string; wallet: number; nonce: number; deadlineMs?: number | null; expirySlot?: number | null; sequence?: string | null }
export interface TransactionRecord { slot: number; height: number; timestampMs: number; entryIndex: number; commitment: Commitment; reference: string; transaction: string; receipt: Receipt; creditPaymentIds?: string[]; creditReferences?: string[]; isLogHidden?: boolean; nonce?: number | null; sequence?: string | null; sponsor?: number | null; wallet?: number | null }
export interface ValidatorFinding { validator: number; condition: string }
export interface ValidatorInfo { stake: number; key: string; bls?: BlsIdentity | null }
export interface Validators { current: SetInfo; next?: SetInfo | null }
export interface VetoInfo { validator: number; slot: number }
export interface WalletInfo { id: number; key: string; nonce: number; accounts: AccountInfo[]; isHidden?: boolean; isRegistrar?: boolean; isTradeKeyGranted?: boolean; policy?: PolicyInfo | null; requiresAcceptance?: boolean; tradeKey?: string | null; tradeNonce?: number }
export interface Watermark { slot: number; height: number }
export interface Page<T> { items: T[]; nextCursor?: string | null; completeAfterHeight?: number | null; isRestricted?: boolean | null; previousChainId?: string | null }
export type EventInfo =
  | ({ type: "fee" } & BalanceEvent)
  | ({ type: "debit" } & BalanceEvent)
  | ({ type: "credit" } & BalanceEvent)
  | ({ type: "wallet_opened"; wallet: number })
  | ({ type: "account_opened"; account: number; wallet: number; asset: number })
  | ({ type: "asset_created"; asset: number })
  | ({ type: "market_created"; market: number })
  | ({ type: "order_placed" } & OrderEvent)
  | ({ type: "order_cancelled" } & OrderEvent)
  | ({ type: "fill"; maker: OrderEvent; remaining: string })
  | ({ type: "hold_placed"; from: number; to: number; holdId: number; amount: string; expirySlot: number })
  | ({ type: "hold_closed"; from: number; to: number; holdId: number; amount: string; reason: string })
  | ({ type: "set_scheduled"; number: number; startSlot: number })
  | ({ type: "account_frozen"; account: number; isFrozen: boolean })
  | ({ type: "seat_frozen"; market: number; wallet: number; asset: number; isFrozen: boolean })
  | ({ type: "wallet_recovered"; wallet: number })
  | ({ type: "order_reduced"; order: OrderEvent; remaining: string })
  | ({ type: "order_expired" } & OrderEvent)
  | ({ type: "payment_failed"; index: number; code: string })
  | ({ type: "instruction_started"; index: number })
  | ({ type: "hold_changed"; from: number; to: number; holdId: number; amount: string; expirySlot: number })
  | ({ type: "market_status_set"; market: number; isCancelOnly: boolean })
  | ({ type: "timed_hold_placed"; from: number; to: number; holdId: number; amount: string; deadlineMs: number })
  | ({ type: "timed_hold_changed"; from: number; to: number; holdId: number; amount: string; deadlineMs: number })
  | ({ type: "acceptance_requested"; from: number; to: number; holdId: number; termsHash: string })
  | ({ type: "hold_rejected"; from: number; to: number; holdId: number; reason: string })
  | ({ type: "acceptance_set"; wallet: number; requiresAcceptance: boolean })
  | ({ type: "guardians_changed"; wallet: number; guardian: number; isAdded: boolean })
  | ({ type: "payment_recorded"; wallet: number; index: number; paymentId: string; termsHash: string; code: string })
  | ({ type: "payment_repeated"; wallet: number; index: number; height: number; code: string })
  | ({ type: "payment_log_resized"; wallet: number; pageCount: number; firstIndex: number; deposit: string })
  | ({ type: "capacity_set"; number: number })
  | ({ type: "registrar_set"; wallet: number; isRegistrar: boolean })
  | ({ type: "opening_restricted"; isOpeningRestricted: boolean })
export type Topic =
  | ({ type: "slots" })
  | ({ type: "blocks" })
  | ({ type: "accounts"; accounts: number[] })
  | ({ type: "book"; market: number })
  | ({ type: "trades"; market: number })
  | ({ type: "fills"; wallet: number })
  | ({ type: "orders"; wallet: number })
  | ({ type: "postings"; guardian?: number | null; asset?: number | null })
export type TransactionStatus =
  | ({ status: "pending"; missingNonce?: number | null })
  | ({ status: "executed" } & TransactionRecord)
  | ({ status: "superseded" })
  | ({ status: "expired" })
  | ({ status: "unknown" })
  | ({ status: "refused"; error: RpcError })
export type Update =
  | ({ type: "slot" })
  | ({ type: "block" } & BlockSummary)
  | ({ type: "transactions"; transactions: TransactionRecord[] })
  | ({ type: "book_snapshot" } & Book)
  | ({ type: "book_delta"; changes: LevelChange[] })
  | ({ type: "trades"; trades: Trade[] })
  | ({ type: "orders_snapshot"; seats: MarketSeat[] })
  | ({ type: "orders"; events: OrderUpdate[] })
  | ({ type: "postings"; postings: Posting[] })
