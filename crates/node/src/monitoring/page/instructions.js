// Reads what a signed transaction asked for (specification, section 3). A failed one has no events that tell.

const LATEST_VERSION = 6;
const COSIGNERS_OFFSET = 33;
const LIST_ITEM_BYTES = [4, 5, 5];
const SIDES = ["buy", "sell"];
// A transaction with one of these codes has applied, or has failed before its instruction ran.
const CODES_WITHOUT_FAILED_ITEM = ["applied", "approval_required", "invalid_fee_account", "insufficient_fee_funds", "undeclared_resource"];
// These come from the check of a payment id, which precedes the instruction.
const ID_CHECK_CODES = ["duplicate_payment", "payment_conflict", "payment_cancelled", "earlier_failure", "position_evicted", "invalid_position", "no_payment_log"];
const CAPTURE_WITHOUT_REFERENCE_TAG = 16;
const EXPIRING_ORDER_TAGS = [28, 39];
// By tag.
const KINDS = [
  "no operation",
  "payment",
  "settlement",
  "mint",
  "burn",
  "new wallet",
  "new account",
  "new asset",
  "new market",
  "market deposit",
  "market withdrawal",
  "order",
  "order cancellation",
  "quote replacement",
  "scheduled cancellation",
  "hold",
  "hold capture",
  "hold void",
  "key rotation",
  "trade key change",
  "validator change",
  "hold capture",
  "new asset",
  "account freeze or unfreeze",
  "deposit freeze or unfreeze",
  "guardian change",
  "key recovery",
  "order reduction",
  "order",
  "trade key change",
  "trade key revocation",
  "wallet freeze or unfreeze",
  "payment batch",
  "atomic batch",
  "hold extension",
  "hold capture",
  "market status change",
  "hold",
  "hold extension",
  "order",
  "scheduled cancellation",
  "acceptance request",
  "hold acceptance",
  "hold rejection",
  "acceptance policy change",
  "payment log reservation",
  "payment log release",
  "payment cancellation",
  "payment import",
  "capacity change",
  "registrar change",
  "opening restriction",
];

// Returns the index of the settlement's leg or the atomic batch's instruction that failed, or null.
export function getFailedIndex({ code, index }) {
  return [...CODES_WITHOUT_FAILED_ITEM, ...ID_CHECK_CODES].includes(code) ? null : index;
}

class ByteReader {
  offset = 0;

  constructor(base64) {
    this.bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  }

  readBytes(count) {
    return this.bytes.subarray(this.offset, (this.offset += count));
  }

  readInteger(byteCount) {
    return this.readBytes(byteCount).reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n);
  }

  readByte() {
    return Number(this.readInteger(1));
  }

  readId() {
    return Number(this.readInteger(4));
  }

  readLeg() {
    return { from: this.readId(), to: this.readId(), amount: this.readInteger(8) };
  }

  readList(readItem) {
    return Array.from({ length: this.readByte() }, (_, index) => readItem(index));
  }

  readReference() {
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(this.readBytes(this.readByte()));
  }
}

// Returns the fields that the page shows. It reads to the end of each instruction that an atomic batch can contain.
function readFields(reader, tag) {
  const readMarket = (skippedByteCount) => {
    const market = reader.readId();
    reader.readBytes(skippedByteCount);
    return market;
  };
  const readQuote = () => ({ id: reader.readInteger(8), side: SIDES[reader.readByte()], price: reader.readInteger(8), quantity: reader.readInteger(8) });
  const readHoldLeg = () => ({ from: reader.readId(), to: reader.readId(), holdId: reader.readInteger(8), amount: reader.readInteger(8) });
  switch (KINDS[tag]) {
    case "payment":
      return { legs: [reader.readLeg()], reference: reader.readReference() };
    case "settlement":
      return { legs: reader.readList(() => reader.readLeg()), reference: reader.readReference() };
    case "hold":
    case "acceptance request":
      return { legs: [reader.readLeg()], expiry: reader.readInteger(8), reference: reader.readReference() };
    case "hold acceptance":
      // The hold's key and its terms hash precede the reference.
      reader.readBytes(36);
      return { reference: reader.readReference() };
    case "hold capture":
      return { legs: [readHoldLeg()], reference: tag === CAPTURE_WITHOUT_REFERENCE_TAG ? "" : reader.readReference() };
    case "hold extension":
      return { legs: [readHoldLeg()] };
    case "mint":
      return { asset: reader.readId(), legs: [{ to: reader.readId(), amount: reader.readInteger(8) }] };
    case "burn":
      return { asset: reader.readId(), legs: [{ from: reader.readId(), amount: reader.readInteger(8) }] };
    case "market withdrawal":
      return { market: reader.readId(), legs: [{ to: reader.readId(), amount: reader.readInteger(8) }] };
    case "market deposit":
      return { market: reader.readId(), legs: [{ from: reader.readId(), amount: reader.readInteger(8) }] };
    case "order": {
      const [market, quotes] = [reader.readId(), [readQuote()]];
      reader.readBytes(2);
      // An expiry follows, or the funding, which has two accounts unless its tag is 0.
      if (EXPIRING_ORDER_TAGS.includes(tag) || reader.readByte()) reader.readBytes(8);
      return { market, quotes };
    }
    case "order cancellation":
    case "scheduled cancellation":
      return { market: readMarket(8) };
    case "order reduction":
      return { market: readMarket(16) };
    case "quote replacement":
      return { market: reader.readId(), quotes: reader.readList(readQuote) };
    case "market status change":
      return { market: reader.readId() };
    default:
      return {};
  }
}

function readPart(reader, tag) {
  return { kind: KINDS[tag] ?? `unknown instruction ${tag}`, legs: [], reference: "", ...readFields(reader, tag) };
}

// Returns one list for each event whose type is in `firstTypes`, with the events up to the next such one.
function splitEvents(events, firstTypes) {
  const groups = [];
  for (const event of events) {
    if (firstTypes.includes(event.type)) groups.push([]);
    groups.at(-1)?.push(event);
  }
  return groups;
}

// Returns the `kind` of the instruction and its `parts`: the payments or instructions of a batch, or else the instruction itself.
// A part has its own `kind`, `legs`, `reference`, `code` and `events`. A leg lacks `from` or `to` if that side is not an account.
export function decodeInstruction({ transaction, receipt }) {
  const { code, events } = receipt;
  const buildSingle = (part) => ({ kind: part.kind, parts: [{ legs: [], reference: "", ...part, code, events }] });
  if (!transaction) return buildSingle({ kind: "end of block" });
  const reader = new ByteReader(transaction);
  const [version] = reader.readBytes(COSIGNERS_OFFSET);
  if (version > LATEST_VERSION) return buildSingle({ kind: `unknown version ${version}` });
  LIST_ITEM_BYTES.forEach((itemBytes) => reader.readBytes(itemBytes * reader.readByte()));
  const tag = reader.readByte();
  const [kind, failedIndex] = [KINDS[tag], getFailedIndex(receipt)];
  if (kind === "payment batch") {
    const [from, groups] = [reader.readId(), splitEvents(events, ["debit", "payment_failed"])];
    const parts = reader.readList((index) => ({
      kind: "payment",
      index,
      legs: [{ from, to: reader.readId(), amount: reader.readInteger(8) }],
      reference: reader.readReference(),
      // A `debit` has no code.
      code: groups[index]?.[0].code ?? code,
      events: groups[index] ?? [],
    }));
    return { kind, isBatch: true, parts };
  }
  if (kind === "atomic batch") {
    const groups = splitEvents(events, ["instruction_started"]);
    const parts = reader.readList((index) => ({ ...readPart(reader, reader.readByte()), index, code, events: groups[index] ?? [] }));
    return { kind, isBatch: true, parts, itemName: "instruction", itemCount: parts.length };
  }
  const part = readPart(reader, tag);
  // These sign no amount, but their hold has the parties and the amount.
  if (["hold void", "hold acceptance", "hold rejection"].includes(kind)) part.legs = events.filter(({ type }) => type === "hold_closed");
  if (kind !== "settlement") return buildSingle(part);
  const legs = part.legs.map((leg, index) => ({ ...leg, hasFailed: index === failedIndex }));
  return { ...buildSingle({ ...part, legs }), itemName: "leg", itemCount: legs.length };
}
