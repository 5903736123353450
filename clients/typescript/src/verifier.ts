import { checkExecution, parsePolicy, verifyKey, verifyLine } from "../../../examples/receipt-verifier.mjs";
import type { Cancellation, Key, Receipt } from "./types.js";

/** What an authentic receipt or cancellation proves. */
export interface Verified {
  kind: "receipt" | "cancellation";
  requestID: string;
  keyID: string;
  submitterID: string;
  loggedAt: Date;
  /** The position of the entry in the log. */
  index: bigint;
  /** The payout's fields, or null for a cancellation or a message that is no payout. */
  payout: Record<string, string> | null;
}

/**
 * Verifies offline, with the trust policy alone. Each method rejects with an Error that names the cause.
 * That is not sufficient for paying: only `custody bank accept` knows the voids and the earlier payments.
 */
export class Verifier {
  private constructor(private readonly policy: object) {}

  /** Takes the text of policy.txt. */
  static async parsePolicy(text: string): Promise<Verifier> {
    return new Verifier(await parsePolicy(text));
  }

  /** Pass JSON from elsewhere as a string, so that a repeated name is detected. */
  async verifyReceipt(receipt: Receipt | Cancellation | string): Promise<Verified> {
    return await verifyLine(this.policy, typeof receipt === "string" ? receipt : JSON.stringify(receipt)) as Verified;
  }

  /** Also requires a whole payout that names bank, replaces nothing and is not past its pay_by date. */
  async verifyPayout(receipt: Receipt | string, bank: string): Promise<Record<string, string>> {
    return checkExecution(await this.verifyReceipt(receipt), bank) as Record<string, string>;
  }

  async verifyKey(key: Key): Promise<void> {
    await verifyKey(this.policy, key);
  }
}
