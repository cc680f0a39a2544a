import { InputError } from "./errors.js";

const MAX_AMOUNT = 2n ** 64n - 1n;
const MAX_TEXT_LENGTH = 300;
const MAX_DECIMALS = 255;

function checkDecimals(decimals: number): void {
  if (!Number.isInteger(decimals) || decimals < 0 || decimals > MAX_DECIMALS) {
    throw new InputError(
      `decimals is ${JSON.stringify(decimals)}, expected the asset's number of decimal places, such as 2`,
    );
  }
}

function checkBigint(name: string, amount: unknown): asserts amount is bigint {
  if (typeof amount !== "bigint") {
    throw new InputError(
      `${name} has type ${typeof amount}, expected a bigint of minor units, such as 1250n`,
    );
  }
}

/** Converts a decimal text such as `12.50` to minor units. It never rounds, and refuses a text with two readings. */
export function parseAmount(text: string, decimals: number): bigint {
  checkDecimals(decimals);
  if (text.length > MAX_TEXT_LENGTH) {
    throw new InputError(`amount has ${text.length} characters, expected at most ${MAX_TEXT_LENGTH}`);
  }
  const match = /^(?=\.?\d)(\d*)(?:\.(\d*?)0*)?$/.exec(text.trim());
  if (!match) {
    throw new InputError(
      `amount is ${JSON.stringify(text)}, expected digits with an optional decimal point and no other separator, such as 1250.75`,
    );
  }
  const [number, whole = "", fraction = ""] = match;
  if (fraction.length > decimals) {
    throw new InputError(
      `amount ${text} has ${fraction.length} decimal places, expected at most ${decimals}`,
    );
  }
  if (/^[1-9]\d{0,2}\.\d{3}$/.test(number)) {
    throw new InputError(
      `amount ${number} is ambiguous: '.' may mark decimals or thousands; write ${number}0 or ${number.replace(".", "")}`,
    );
  }
  const amount = BigInt(whole + fraction.padEnd(decimals, "0"));
  if (amount > MAX_AMOUNT) {
    throw new InputError(`amount is ${text}, expected at most ${formatAmount(MAX_AMOUNT, decimals)}`);
  }
  return amount;
}

/** Converts minor units to a decimal text with `decimals` decimal places. */
export function formatAmount(amount: bigint, decimals: number): string {
  checkBigint("amount", amount);
  checkDecimals(decimals);
  if (amount < 0n) return `-${formatAmount(-amount, decimals)}`;
  const digits = amount.toString().padStart(decimals + 1, "0");
  return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
}

/** Refuses a `number`, because it may have been rounded or may be in major units. */
export function checkAmount(name: string, amount: unknown): void {
  checkBigint(name, amount);
  if (amount < 1n || amount > MAX_AMOUNT) {
    throw new InputError(`${name} is ${amount}, expected 1 to ${MAX_AMOUNT} minor units`);
  }
}
