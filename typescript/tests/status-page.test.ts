// Compares a validator's status page, in Chromium, with the receipts and with `mesa statement`.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { SigningKey } from "mesa-client";
import { chromium } from "playwright-core";
import { encodeInteger, encodeList } from "../src/encoding.js";
import { authorizeTransaction, buildTransaction, computeId, encodeReference } from "../src/transactions.js";
import { PROGRAM, runProgram, startCluster } from "./cluster.js";

const MARKUP = '<img src=x onerror="document.title=1">';
const WALLET_NAMES = ["operator", "alice", "bob", "carol"];
const [OPERATOR, ALICE, BOB, CAROL] = [0, 1, 2, 3];
const SYMBOLS = ["USD", "EUR", "ACME"];
const [ALICE_USD, ALICE_EUR, ALICE_ACME, BOB_USD, BOB_EUR, BOB_ACME] = [3, 4, 5, 6, 7, 8];
const [CAROL_EUR, CAROL_ACME] = [10, 11];
const MARKET = "market ACME/USD";
const EXPIRY_SLOT = 100_000_000;
const EXCESSIVE_AMOUNT = 9_999_999_900;
const [BUY, SELL] = [0, 1];
const [GTC, FOK] = [0, 3];
/** The commands send an `approve_change`, because it needs a validator's signature, as `approve_capacity` does. */
const TESTED_TAGS = [...Array(52).keys()].filter((tag) => ![20, 49].includes(tag));

interface Receipt {
  id: string;
  code: string;
  events: { type: string; index?: number; code?: string; holdId?: number; termsHash?: string }[];
}

interface StatementRow {
  type: string;
  counterparty: number | null;
  reference: string;
  amount: string | null;
  transaction_id: string | null;
}

const encodeU8 = (...values: number[]) => Uint8Array.from(values);
const encodeU32 = (...values: number[]) =>
  concatBytes(...values.map((value) => encodeInteger("u32", value, 4)));
const encodeU64 = (...values: number[]) =>
  concatBytes(...values.map((value) => encodeInteger("u64", value, 8)));
const encodeInstruction = (tag: number, ...fields: Uint8Array[]) => concatBytes(encodeU8(tag), ...fields);
const encodeLeg = (from: number, to: number, amount: number) =>
  concatBytes(encodeU32(from, to), encodeU64(amount));
const encodePayment = (from: number, to: number, amount: number, reference: string) =>
  encodeInstruction(1, encodeLeg(from, to, amount), encodeReference(reference));
const encodeQuote = (id: number, side: number, price: number, quantity: number) =>
  concatBytes(encodeU64(id), encodeU8(side), encodeU64(price, quantity));
const encodeAtomicBatch = (...parts: Uint8Array[]) =>
  encodeInstruction(33, encodeList("instructions", parts));

function encodePaymentBatch(from: number, ...payments: [to: number, amount: number, reference: string][]) {
  const items = payments.map(([to, amount, reference]) =>
    concatBytes(encodeU32(to), encodeU64(amount), encodeReference(reference)),
  );
  return encodeInstruction(32, encodeU32(from), encodeList("payments", items));
}

/** Declares every wallet, account, asset and market of these tests, the holds and the registry. */
function encodeWrites(): Uint8Array {
  const encodeKind = (count: number, kind: number) =>
    Array.from({ length: count }, (_, id) => concatBytes(encodeU8(kind), encodeU32(id)));
  return encodeList("writes", [5, 14, 5, 2, 1, 1].flatMap(encodeKind));
}

/** Removes the addresses, the thousands separators and the times. */
function normalizeText(text: string): string {
  return text
    .replaceAll(/(?<=^\d+|wallet \d+) \(\S+\)/g, "")
    .replaceAll(/(?<=\d),(?=\d)/g, "")
    .replaceAll(/ \(about .*? UTC\)| at \S+ \S+ UTC/g, "")
    .replace("\u2212", "-");
}

async function openStatusPage(context: TestContext) {
  const cluster = await startCluster(context, "rpc.access=public");
  const executablePath = (await runProgram("which", ["chromium"])).stdout.trim();
  const browser = await chromium.launch({ executablePath });
  context.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(90_000);
  await page.goto(cluster.statusPageUrl);
  const result = page.locator("#lookup-result");
  const nonces = WALLET_NAMES.map(() => 0);
  const sentTags = new Set<number | undefined>();

  /**
   * Waits until the transaction is finalized on the page's validator, and requires `expectedCode`. Its payment id is
   * `idByte`, repeated.
   */
  async function sendInstruction(
    wallet: number,
    instruction: Uint8Array,
    expectedCode = "applied",
    idByte?: number,
  ) {
    const nonce = nonces[wallet] ?? 0;
    nonces[wallet] = nonce + 1;
    const envelope = [
      encodeU8(idByte === undefined ? 1 : 5),
      encodeU32(wallet),
      encodeU64(nonce, idByte === undefined ? EXPIRY_SLOT : Date.now() + 3_600_000, 100),
      encodeU32(3 * wallet),
    ];
    // The client fields, no sequence, one id at the log's start, and no attachment.
    const extension =
      idByte === undefined
        ? []
        : [
            new Uint8Array(7),
            encodeU8(1),
            new Uint8Array(28),
            encodeU8(1),
            new Uint8Array(20).fill(idByte),
            encodeU8(0),
          ];
    const body = concatBytes(
      ...envelope,
      encodeU8(0),
      encodeWrites(),
      encodeU8(0),
      instruction,
      ...extension,
    );
    const key = await cluster.readKey(WALLET_NAMES[wallet] ?? "");
    const authorization = await authorizeTransaction(key, computeId(cluster.chainId, body));
    const params = {
      transactions: [buildTransaction(cluster.chainId, body, [authorization]).encoding],
      timeoutMs: 120_000,
    };
    const request = { jsonrpc: "2.0", id: 0, method: "submitAndWait", params };
    const text = await (
      await fetch(cluster.validatorUrl, { method: "POST", body: JSON.stringify(request) })
    ).text();
    const receipt = (JSON.parse(text) as { result?: { value: { receipt?: Receipt }[] } }).result?.value[0]
      ?.receipt;
    assert.equal(receipt?.code, expectedCode, text);
    sentTags.add(instruction[0]);
    return { ...receipt, nonce };
  }

  async function runLookup(kind: string, value: string | number) {
    await page.selectOption("#lookup-kind", kind);
    await page.fill("#lookup-text", `${value}`);
    await page.press("#lookup-text", "Enter");
    // On a loaded machine the validator can be stale, and the page then repeats the lookup.
    await page
      .locator("#lookup-warning[hidden] + #lookup-result:not(:empty, :has(p.muted, p.bad))")
      .waitFor();
    while (await result.locator("button").count()) {
      await result.locator("button").first().click();
      await result.locator("button[aria-disabled]").waitFor({ state: "detached" });
    }
    assert.equal(await page.locator("img").count(), 0);
  }

  /** Returns the first line of each cell under `headings`. A cell that spans rows is repeated in each. */
  async function readRows(...headings: string[]) {
    const rows = await result
      .locator(`table:has(th:text-is("Result")) tbody tr`)
      .evaluateAll((elements) =>
        elements.map((row) =>
          Array.from(row.querySelectorAll("td"), (cell): [string, string] => [
            cell.dataset.heading ?? "",
            cell.querySelector("code")?.title ??
              (cell.querySelector(":scope > div > div") ?? cell).textContent,
          ]),
        ),
      );
    let cells: Record<string, string> = {};
    return rows.map((row) => {
      cells = { ...cells, ...Object.fromEntries(row) };
      return headings.map((heading) => normalizeText(cells[heading] ?? "missing"));
    });
  }

  /** Requires that the transaction's page has exactly the `expected` fields, besides those that every transaction has. */
  async function checkFields({ id }: Receipt, expected: string[]) {
    await runLookup("transaction", id);
    const [names, values] = [
      await result.locator("dt").allTextContents(),
      await result.locator("dd").allTextContents(),
    ];
    const fields = names.map((name, index) => `${name}: ${normalizeText(values[index] ?? "")}`);
    assert.deepEqual(
      fields.filter((field) => !/^(Transaction|Fee|Sender|Time|Finality):/.test(field)),
      expected,
    );
  }

  /** Requires that the histories of the demo wallets have exactly the fees, debits and credits of their statements. */
  async function checkStatements() {
    for (const wallet of [ALICE, BOB, CAROL]) {
      for (const [asset, symbol] of SYMBOLS.entries()) {
        const { stdout } = await cluster.runCommand(
          "statement",
          `${wallet}`,
          `--asset=${symbol}`,
          "--output=json",
        );
        const postings = (JSON.parse(stdout) as { rows: StatementRow[] }).rows.filter(
          (row) => row.transaction_id,
        );
        await runLookup("account", 3 * wallet + asset);
        const rows = await readRows("Transaction", "Counterparty", "Amount", "Reference", "Result");
        const changes = rows.filter(([, , amount]) => /^[+-]/.test(amount ?? ""));
        const listExpectedCells = ({
          transaction_id,
          type,
          counterparty,
          amount,
          reference,
        }: StatementRow) => [
          transaction_id,
          `${counterparty ?? (["mint", "burn", "reserve_payment_log", "release_payment_log"].includes(type) ? "" : MARKET)}`,
          `${amount?.replace(/^(?!-)/, "+")} ${symbol}`,
          reference,
          "applied",
        ];
        assert.deepEqual(
          changes.sort(),
          postings
            .filter(({ type }) => type !== "fee")
            .map(listExpectedCells)
            .sort(),
        );
        const fees = (await readRows("Transaction", "Fee"))
          .filter(([, fee]) => fee)
          .map((cells) => cells.join());
        const expectedFees = postings
          .filter(({ type }) => type === "fee")
          .map((row) => `${row.transaction_id},${row.amount} USD`);
        assert.deepEqual(new Set(fees), new Set(expectedFees));
      }
    }
  }

  /** Approves a change of the validator's stake at Bob's expense, and returns the receipt. */
  async function approveChange() {
    const runAdminCommand = (command: string) =>
      runProgram(PROGRAM, ["admin", ...command.split(" ")], {
        cwd: cluster.directory,
        env: { ...process.env, MESA_RPC: cluster.validatorUrl, XDG_STATE_HOME: cluster.directory },
      });
    await runAdminCommand("propose-change change.json --stake 0=1500");
    await runAdminCommand(
      "approve-change change.json approval.json --validator-key mesa-data/validator-0/key.json",
    );
    await runAdminCommand("submit-approvals approval.json --key bob");
    const params = { wallet: BOB, nonce: nonces[BOB] };
    const request = { jsonrpc: "2.0", id: 0, method: "getTransactionByNonce", params };
    const response = await fetch(cluster.validatorUrl, { method: "POST", body: JSON.stringify(request) });
    return ((await response.json()) as { result: { value: { receipt: Receipt } } }).result.value.receipt;
  }

  return {
    gatewayPageUrl: cluster.gatewayPageUrl,
    approveChange,
    page,
    result,
    sentTags,
    sendInstruction,
    runLookup,
    readRows,
    checkFields,
    checkStatements,
  };
}

test("the status page shows each instruction as its receipt and the statements do", async (context) => {
  const {
    gatewayPageUrl,
    approveChange,
    page,
    result,
    sentTags,
    sendInstruction,
    runLookup,
    readRows,
    checkFields,
    checkStatements,
  } = await openStatusPage(context);
  const readLines = () => readRows("Payer", "Payee", "Amount", "Result", "Reference");
  const listPartyFields = (from: number, to: number, amount: string) => [
    `Payer: wallet ${Math.floor(from / 3)}, account ${from}: ${amount}`,
    `Payee: wallet ${Math.floor(to / 3)}, account ${to}: ${amount}`,
  ];
  async function checkApplied(wallet: number, instruction: Uint8Array, type: string, ...fields: string[]) {
    const receipt = await sendInstruction(wallet, instruction);
    await checkFields(receipt, [`Type: ${type}`, "Result: applied", ...fields]);
    return receipt;
  }

  await context.test("a payment batch", async () => {
    const batch = encodePaymentBatch(
      ALICE_EUR,
      [BOB_EUR, 1250, MARKUP],
      [CAROL_EUR, EXCESSIVE_AMOUNT, "INV-2"],
      [CAROL_EUR, 700, "Café 3"],
      [999, 1, ""],
    );
    const receipt = await sendInstruction(ALICE, batch);
    const failures = receipt.events
      .filter(({ type }) => type === "payment_failed")
      .map(({ index, code }) => [index, code]);
    assert.deepEqual(failures, [
      [1, "insufficient_funds"],
      [3, "unknown_account"],
    ]);
    const lines = [
      ["1", "2", "12.50 EUR", "applied", MARKUP],
      ["1", "3", "99999999.00 EUR (not moved)", "failed: insufficient_funds", "INV-2"],
      ["1", "3", "7.00 EUR", "applied", "Café 3"],
      ["1", "no wallet", "0.01 EUR (not moved)", "failed: unknown_account", ""],
    ];
    await runLookup("reference", "Café 3");
    assert.deepEqual(await readLines(), [lines[2]]);
    await runLookup("reference", MARKUP);
    assert.deepEqual(await readLines(), [lines[0]]);
    await checkFields(receipt, ["Type: payment batch", "Result: 2 of 4 payments failed"]);
    assert.deepEqual(await readLines(), lines);
    await runLookup("reference", "INV-2");
    assert.deepEqual(await readLines(), [lines[1]]);
    await runLookup("reference", "INV-4");
    assert.match(await result.innerText(), /^No payment with this reference has applied /);
    await runLookup("account", ALICE_EUR);
    assert.deepEqual(
      await readRows("Counterparty", "Result", "Reference"),
      lines.map(([, payee, , code, reference]) => [payee, code, reference]),
    );

    const foreignBatch = await sendInstruction(
      BOB,
      encodePaymentBatch(ALICE_EUR, [BOB_EUR, 5, "FOREIGN"]),
      "not_authorized",
    );
    await checkFields(foreignBatch, ["Type: payment batch", "Result: failed: not_authorized"]);
    assert.deepEqual(await readLines(), [
      ["1", "2", "0.05 EUR (not moved)", "failed: not_authorized", "FOREIGN"],
    ]);

    const payments = Array.from({ length: 255 }, (_, index): [number, number, string] => [
      index % 2 ? BOB_EUR : CAROL_EUR,
      100 * (index + 1),
      `ROW-${index}`,
    ]);
    await sendInstruction(ALICE, encodePaymentBatch(ALICE_EUR, ...payments));
    await runLookup("reference", "ROW-201");
    assert.deepEqual(await readLines(), [["1", "2", "202.00 EUR", "applied", "ROW-201"]]);
  });

  await context.test("holds", async () => {
    const listHoldParties = (amount: string) => listPartyFields(CAROL_EUR, BOB_EUR, amount);
    const placeHold = (amount: number) =>
      sendInstruction(
        CAROL,
        encodeInstruction(
          15,
          encodeLeg(CAROL_EUR, BOB_EUR, amount),
          encodeU64(EXPIRY_SLOT),
          encodeReference("HOTEL-7"),
        ),
      );
    const encodeChange = (tag: number, { nonce }: { nonce: number }, ...fields: Uint8Array[]) =>
      encodeInstruction(tag, encodeU32(CAROL_EUR, BOB_EUR), encodeU64(nonce), ...fields);
    const checkHold = (hold: Receipt, state: string, amount: string) =>
      checkFields(hold, [
        "Type: hold",
        "Result: applied",
        `Hold: ${state}`,
        ...listHoldParties(amount),
        "Reference: HOTEL-7",
      ]);
    const [hold, voidedHold, plainHold] = [
      await placeHold(10_000),
      await placeHold(6000),
      await placeHold(3000),
    ];
    await checkHold(hold, `open until slot ${EXPIRY_SLOT}, 100.00 EUR held`, "100.00 EUR (held)");

    const expiry = `until slot ${EXPIRY_SLOT + 1}`;
    const extension = encodeChange(34, hold, encodeU64(1500, EXPIRY_SLOT + 1));
    await checkApplied(
      CAROL,
      extension,
      "hold extension",
      `Hold: ${hold.nonce}, placed`,
      ...listHoldParties("15.00 EUR (added to the hold)"),
      `Hold afterwards: 115.00 EUR held ${expiry}`,
    );
    const partialCapture = encodeChange(35, hold, encodeU64(4000), encodeReference("NIGHT-1"));
    await checkApplied(
      BOB,
      partialCapture,
      "hold capture",
      `Hold: ${hold.nonce}, placed`,
      ...listHoldParties("40.00 EUR"),
      `Hold afterwards: 75.00 EUR held ${expiry}`,
      "Reference: NIGHT-1",
    );
    await sendInstruction(BOB, encodeChange(35, voidedHold, encodeU64(100), encodeReference("")));
    await checkHold(
      hold,
      `open ${expiry}, 75.00 EUR held, 40.00 EUR captured, 15.00 EUR added`,
      "100.00 EUR (placed, 75.00 EUR held now)",
    );
    const lastCapture = encodeChange(21, hold, encodeU64(7000), encodeReference("NIGHT-2"));
    await checkApplied(
      BOB,
      lastCapture,
      "hold capture",
      `Hold: ${hold.nonce}, placed`,
      ...listHoldParties("70.00 EUR"),
      "Reference: NIGHT-2",
    );
    await checkHold(
      hold,
      "captured 110.00 EUR, 15.00 EUR added, 5.00 EUR released",
      "100.00 EUR (hold ended)",
    );

    await checkApplied(
      BOB,
      encodeChange(17, voidedHold),
      "hold void",
      `Hold: ${voidedHold.nonce}, placed`,
      ...listHoldParties("59.00 EUR (released)"),
    );
    await checkHold(voidedHold, "voided, 1.00 EUR captured, 59.00 EUR released", "60.00 EUR (hold ended)");
    await checkApplied(
      BOB,
      encodeChange(16, plainHold, encodeU64(2500)),
      "hold capture",
      `Hold: ${plainHold.nonce}, placed`,
      ...listHoldParties("25.00 EUR"),
    );

    await sendInstruction(
      CAROL,
      encodePayment(CAROL_EUR, BOB_EUR, EXCESSIVE_AMOUNT, "LARGE"),
      "insufficient_funds",
    );
    await runLookup("account", CAROL_EUR);
    const otherList = result.locator('div:has(> h3:has-text("Holds and failed payments"))');
    assert.match(await otherList.innerText(), /LARGE[^]*hold extension[^]*HOTEL-7/);

    const error = { message: "the block is pruned", data: { name: "history_unavailable" } };
    await page.route("**/lookup/getHistory*", (route) => route.fulfill({ json: { error } }));
    await checkHold(
      hold,
      "captured, total of captures unavailable, 5.00 EUR released",
      "100.00 EUR (hold ended)",
    );
    await page.unroute("**/lookup/getHistory*");
  });

  await context.test("deadlines, payment ids and acceptance", async () => {
    const deadline = Date.now() + 3_600_000;
    const formatTime = (time: number) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
    const listParties = (amount: string) => listPartyFields(CAROL_EUR, BOB_EUR, amount);
    const encodeHold = (tag: number) =>
      encodeInstruction(
        tag,
        encodeLeg(CAROL_EUR, BOB_EUR, 500),
        encodeU64(deadline),
        encodeReference("TIMED"),
      );
    const encodeKey = (holdId: number) => concatBytes(encodeU32(CAROL_EUR, BOB_EUR), encodeU64(holdId));
    const formatId = (idByte: number) => `Payment id: ${`0${idByte}`.repeat(20)}`;
    const openState = `Hold: open until ${formatTime(deadline)}, 5.00 EUR held`;
    const hold = await checkApplied(
      CAROL,
      encodeHold(37),
      "hold",
      openState,
      ...listParties("5.00 EUR (held)"),
      "Reference: TIMED",
    );
    await checkApplied(
      CAROL,
      encodeInstruction(38, encodeKey(hold.nonce), encodeU64(100, deadline + 1000)),
      "hold extension",
      `Hold: ${hold.nonce}, placed`,
      ...listParties("1.00 EUR (added to the hold)"),
      `Hold afterwards: 6.00 EUR held until ${formatTime(deadline + 1000)}`,
    );

    const reservation = encodeInstruction(45, encodeU32(3 * CAROL, 2), encodeU8(2), encodeU64(1000));
    await checkApplied(CAROL, reservation, "payment log reservation");
    const endings = [
      [42, encodeReference("TIMED"), "hold acceptance", "5.00 EUR", "Reference: TIMED"],
      [43, new TextEncoder().encode("AC04"), "hold rejection", "5.00 EUR (released)", "Reason: AC04"],
    ] as const;
    for (const [idByte, [tag, suffix, type, amount, lastField]] of endings.entries()) {
      const request = await sendInstruction(CAROL, encodeHold(41), "applied", idByte);
      const fields = [openState, ...listParties("5.00 EUR (held)"), formatId(idByte), "Reference: TIMED"];
      await checkFields(request, ["Type: acceptance request", "Result: applied", ...fields]);
      const { holdId = 0, termsHash = "" } =
        request.events.find(({ type }) => type === "acceptance_requested") ?? {};
      const ending = encodeInstruction(tag, encodeKey(holdId), hexToBytes(termsHash), suffix);
      await checkApplied(BOB, ending, type, `Hold: ${holdId}, placed`, ...listParties(amount), lastField);
    }
    for (const [idByte, instruction, type] of [
      [2, encodeInstruction(47), "payment cancellation"],
      [3, encodeInstruction(48, encodeU8(1), new Uint8Array(20)), "payment import"],
    ] as const) {
      const receipt = await sendInstruction(CAROL, instruction, "applied", idByte);
      await checkFields(receipt, [`Type: ${type}`, "Result: applied", formatId(idByte)]);
    }
    await checkApplied(
      CAROL,
      encodeInstruction(46, encodeU32(3 * CAROL, 0), encodeU8(2)),
      "payment log release",
    );
    await checkApplied(BOB, encodeInstruction(44, encodeU8(0)), "acceptance policy change");
    await checkApplied(OPERATOR, encodeInstruction(50, encodeU32(BOB), encodeU8(0)), "registrar change");
    await checkApplied(OPERATOR, encodeInstruction(51, encodeU8(0)), "opening restriction");
    // The second instruction is decoded only if the first one's length is right. The operator has no deposit.
    const order = encodeInstruction(
      39,
      encodeU32(0),
      encodeQuote(1, BUY, 100, 1),
      encodeU8(GTC, 0),
      encodeU64(deadline),
    );
    const cancel = encodeInstruction(40, encodeU32(0), encodeU64(deadline));
    for (const instruction of [order, cancel]) await sendInstruction(OPERATOR, instruction, "no_seat");
    await runLookup(
      "transaction",
      (await sendInstruction(OPERATOR, encodeAtomicBatch(order, cancel), "no_seat")).id,
    );
    assert.deepEqual(await readRows("Type"), [["order"], ["scheduled cancellation"]]);
  });

  await context.test("markets and atomic batches", async () => {
    const [market, marketField] = [encodeU32(0), "Market: ACME/USD"];
    const deposit = encodeInstruction(9, encodeLeg(0, BOB_ACME, 20));
    const withdrawal = encodeInstruction(10, encodeLeg(0, BOB_ACME, 1));
    const quotes = encodeInstruction(13, market, encodeList("quotes", [encodeQuote(1, SELL, 2000, 10)]));
    const seatSteps: [Uint8Array, string][] = [
      [quotes, "quote replacement"],
      [encodeInstruction(11, market, encodeQuote(2, SELL, 3000, 2), encodeU8(GTC, 0, 0)), "order"],
      [
        encodeInstruction(
          28,
          market,
          encodeQuote(3, SELL, 4000, 2),
          encodeU8(GTC, 0),
          encodeU64(EXPIRY_SLOT),
        ),
        "order",
      ],
      [encodeInstruction(27, market, encodeU64(2, 1)), "order reduction"],
      [encodeInstruction(12, market, encodeU64(3)), "order cancellation"],
      [encodeInstruction(14, market, encodeU64(EXPIRY_SLOT)), "scheduled cancellation"],
    ];
    await checkApplied(
      BOB,
      deposit,
      "market deposit",
      `Payer: wallet 2, account ${BOB_ACME}: 20 ACME`,
      marketField,
    );
    await checkApplied(
      BOB,
      withdrawal,
      "market withdrawal",
      `Payee: wallet 2, account ${BOB_ACME}: 1 ACME`,
      marketField,
    );
    const orders = [
      "sell 10 ACME for 200.00 USD (20.00 USD per lot)",
      "sell 2 ACME for 60.00 USD (30.00 USD per lot)",
      "sell 2 ACME for 80.00 USD (40.00 USD per lot)",
    ].map((text) => `Order: ${text}`);
    for (const [index, [instruction, type]] of seatSteps.entries())
      await checkApplied(BOB, instruction, type, marketField, ...orders.slice(index, index + 1));

    // The last payment is right only if the page knows the length of each instruction before it.
    const parts = [
      deposit,
      withdrawal,
      ...seatSteps.map(([instruction]) => instruction),
      encodePayment(BOB_EUR, CAROL_EUR, 5, MARKUP),
    ];
    await checkApplied(BOB, encodeAtomicBatch(...parts), "atomic batch");
    assert.deepEqual(await readLines(), [
      ["2", MARKET, "20 ACME", "applied", ""],
      [MARKET, "2", "1 ACME", "applied", ""],
      ...seatSteps.map(([, type]) => ["2", MARKET, type, "applied", ""]),
      ["2", "3", "0.05 EUR", "applied", MARKUP],
    ]);

    const purchase = encodeInstruction(
      11,
      market,
      encodeQuote(0, BUY, 2000, 3),
      encodeU8(FOK, 0, 1),
      encodeU32(ALICE_ACME, ALICE_USD),
    );
    const fill = "bought 3 ACME for 60.00 USD (20.00 USD per lot)";
    await checkApplied(
      ALICE,
      purchase,
      "trade",
      marketField,
      "Order: buy 3 ACME for 60.00 USD (20.00 USD per lot)",
      `Fill: wallet 1 ${fill}`,
    );
    await checkApplied(
      ALICE,
      encodeAtomicBatch(purchase, encodePayment(ALICE_ACME, CAROL_ACME, 3, "FX-1")),
      "atomic batch",
    );
    const lines = [
      ["1", MARKET, fill, "applied", ""],
      ["1", "3", "3 ACME", "applied", "FX-1"],
    ];
    assert.deepEqual(await readLines(), lines);
    await runLookup("reference", "FX-1");
    assert.deepEqual(await readLines(), lines);

    const failedBatch = encodeAtomicBatch(
      purchase,
      encodePayment(ALICE_ACME, CAROL_ACME, EXCESSIVE_AMOUNT, "FX-2"),
    );
    const failure = await sendInstruction(ALICE, failedBatch, "insufficient_funds");
    await checkFields(failure, [
      "Type: atomic batch",
      "Result: failed: insufficient_funds at index 1 (instructions 0 to 1)",
    ]);
    assert.deepEqual(await readLines(), [
      ["1", MARKET, "order", "not applied", ""],
      ["1", "3", `${EXCESSIVE_AMOUNT} ACME (not moved)`, "failed: insufficient_funds", "FX-2"],
    ]);

    await checkApplied(
      OPERATOR,
      encodeInstruction(36, market, encodeU8(1)),
      "market status change",
      marketField,
    );
    await checkFields(await sendInstruction(BOB, quotes), [
      "Type: quote replacement",
      "Result: applied, skipped quotes: 1",
      marketField,
      ...orders.slice(0, 1),
    ]);
  });

  await context.test("payments, assets and keys", async () => {
    await checkApplied(
      ALICE,
      encodePayment(ALICE_USD, BOB_USD, 1234, MARKUP),
      "payment",
      ...listPartyFields(ALICE_USD, BOB_USD, "12.34 USD"),
      `Reference: ${MARKUP}`,
    );
    const legs = encodeList("legs", [
      encodeLeg(ALICE_USD, BOB_USD, 100),
      encodeLeg(ALICE_EUR, CAROL_EUR, 200),
    ]);
    const legFields = [
      ...listPartyFields(ALICE_USD, BOB_USD, "1.00 USD"),
      ...listPartyFields(ALICE_EUR, CAROL_EUR, "2.00 EUR"),
    ];
    await checkApplied(
      ALICE,
      encodeInstruction(2, legs, encodeReference("NET")),
      "settlement",
      ...legFields,
      "Reference: NET",
    );

    const [asset, account, key] = [4, 13, hexToBytes(SigningKey.generate().publicKey)];
    const encodeAsset = (tag: number, symbol: string) =>
      encodeInstruction(tag, encodeU32(BOB), encodeU8(2), Buffer.from(symbol.padEnd(16, "\0")));
    const accountField = `Account: account ${account} of wallet 2`;
    const steps: Parameters<typeof checkApplied>[] = [
      [ALICE, encodeInstruction(0), "no operation"],
      [OPERATOR, encodeAsset(7, "GBP"), "new asset"],
      [OPERATOR, encodeAsset(22, "CHF"), "new asset"],
      [OPERATOR, encodeInstruction(8, encodeU32(asset, 0), encodeU64(1, 1)), "new market"],
      [ALICE, encodeInstruction(5, key), "new wallet"],
      [BOB, encodeInstruction(6, encodeU32(BOB, asset)), "new account"],
      [
        BOB,
        encodeInstruction(3, encodeLeg(asset, account, 900)),
        "mint",
        `Payee: wallet 2, account ${account}: 9.00 CHF`,
      ],
      [
        BOB,
        encodeInstruction(4, encodeLeg(asset, account, 100)),
        "burn",
        `Payer: wallet 2, account ${account}: 1.00 CHF`,
      ],
      [
        BOB,
        encodeInstruction(9, encodeLeg(1, account, 1)),
        "market deposit",
        `Payer: wallet 2, account ${account}: 0.01 CHF`,
        "Market: CHF/USD",
      ],
      [BOB, encodeInstruction(23, encodeU32(asset, account), encodeU8(1)), "account freeze", accountField],
      [BOB, encodeInstruction(24, encodeU32(asset, 1, BOB), encodeU8(1)), "deposit freeze"],
      [BOB, encodeInstruction(31, encodeU32(asset, account), encodeU8(0)), "wallet unfreeze", accountField],
      [ALICE, encodeInstruction(19, key), "trade key change"],
      [ALICE, encodeInstruction(29, key), "trade key change"],
      [ALICE, encodeInstruction(30, key), "trade key revocation"],
      [
        CAROL,
        encodeInstruction(25, encodeList("guardians", [encodeU32(BOB)]), encodeU8(1, 0)),
        "guardian change",
      ],
      [BOB, encodeInstruction(26, encodeU32(CAROL), key), "key recovery"],
      [OPERATOR, encodeInstruction(18, key), "key rotation"],
    ];
    for (const step of steps) await checkApplied(...step);
  });

  await context.test("a validator change", async () => {
    const receipt = await approveChange();
    assert.equal(receipt.code, "applied");
    await checkFields(receipt, ["Type: validator change", "Result: applied"]);
  });

  await context.test("the current slot's leader, and a lost connection", async () => {
    const leaders = [
      [10, 7],
      [11, 8],
    ];
    await page.route("**/status.json", async (route) => {
      const status = (await (await route.fetch()).json()) as { node: object };
      await route.fulfill({
        json: { ...status, leaders, confirmedSlot: 44, node: { ...status.node, currentSlot: 43, leader: 7 } },
      });
    });
    await page
      .locator("#current-slot:text-is('44') + #current-detail:text-is('led by validator 8')")
      .waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.route("**/status.json", (route) => route.abort());
    await page.locator("#notice:has-text('the connection failed')").waitFor();
    await page.unrouteAll();
  });

  assert.deepEqual(sentTags, new Set(TESTED_TAGS));
  await context.test("histories", checkStatements);
  await context.test("a gateway's page", async () => {
    await page.goto(gatewayPageUrl);
    await page.locator("h1:has-text('gateway') + #state:text-is('ready')").waitFor();
    assert.deepEqual(await page.locator("h2").allTextContents(), ["Lookup"]);
    await runLookup("reference", "ROW-201");
    assert.deepEqual(await readLines(), [["1", "2", "202.00 EUR", "applied", "ROW-201"]]);
  });
});
