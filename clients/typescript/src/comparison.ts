// Compares the payout of a receipt with that of the call. test/languages checks the normalization against the gateway's.
import { getDecimals, hasValidCheckDigits, normalizeIBAN, trimLine } from "../../../examples/receipt-verifier.mjs";

type PayoutRecord = Record<string, string>;

const unchangedFields = new Set(["request_id", "key_id", "currency", "pay_by", "replaces", "type"]);
const upperCaseFields = new Set(["bic", "clearing_system", "debtor_clearing_system", "purpose", "category_purpose", "service_level", "charge_bearer", "beneficiary_country", "debtor_country"]);

function normalizeAmount(amount: string, currency: string | undefined): string {
  const [, integer, fraction = ""] = amount.match(/^(\d+)(?:\.(\d+))?$/) ?? [];
  if (integer === undefined) return amount;
  return `${integer.replace(/^0+/, "") || "0"}.${fraction.padEnd(getDecimals(currency), "0")}`.replace(/\.$/, "");
}

function normalizeField(name: string, value: string, record: PayoutRecord): string {
  if (unchangedFields.has(name)) return value;
  if (name === "amount") return normalizeAmount(value, record.currency);
  let text: string = trimLine(value).normalize("NFC");
  if (record.scheme === "sepa") text = text.replace(/[\u00a0\u2009\u202f]/g, " ").replace(/[\u2018\u2019]/g, "'").replace(/[\u2010\u2011\u2013\u2014]/g, "-");
  if (name === "scheme") return text.toLowerCase();
  if (upperCaseFields.has(name)) return text.toUpperCase();
  if (name === "account" || name === "debtor_account") {
    const iban: string | null = normalizeIBAN(text);
    return iban !== null && hasValidCheckDigits(iban) ? iban : text;
  }
  if (name === "bank_code" || name === "debtor_bank_code") return text.replace(/[ -]/g, "");
  const reference = text.replaceAll(" ", "").toUpperCase();
  return name === "creditor_reference" && /^RF\d\d[A-Z\d]{1,21}$/.test(reference) ? reference : text;
}

/**
 * Throws unless record is what the gateway builds from requested. An empty field, or null, is absent.
 * The normalization takes the currency and the scheme from record, since those two are compared as well.
 */
export function comparePayout(requested: Record<string, unknown>, record: PayoutRecord): void {
  const differentNames = Object.keys(record).filter((name) => requested[name] !== record[name]);
  for (const name in requested) {
    if (!Object.hasOwn(record, name)) differentNames.push(name);
  }
  for (const name of differentNames.sort()) {
    const value = requested[name] ?? "", signedValue = record[name] ?? "";
    if (value === signedValue || name === "accept_values" || (name === "type" && value === "")) continue;
    if (typeof value !== "string" || normalizeField(name, value, record) !== signedValue) {
      throw new Error(`the receipt is that of another payout: its ${name} differs from the call's`);
    }
  }
}
