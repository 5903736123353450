import { encodeBase64, readRecord } from "../../../examples/receipt-verifier.mjs";
import { Batcher, type BatcherOptions } from "./batcher.js";
import { comparePayout } from "./comparison.js";
import { CustodyError } from "./errors.js";
import { parseProblem, type Problem, Transport } from "./transport.js";
import type { Approval, Cancellation, CancelResult, Key, Payout, Receipt } from "./types.js";
import type { Verifier } from "./verifier.js";

export interface ClientOptions {
  /** The gateway, or several gateways of one submitter. */
  url: string | readonly string[];
  /** The content of the gateway's token file. */
  token: string;
  /** Verifies each answer. Without it, the client compares each answer with its request, but checks no signature. */
  verifier?: Verifier;
  /** The parsed contents of up to 16 approval files. Each signing call carries them all, so use one client for each approved batch. */
  approvals?: readonly Approval[];
  /** No attempt starts later than this after the call. The default is 30,000. */
  retryTimeoutMS?: number;
  /** The number of HTTP calls in progress for each method that sends batches. The default is 16. */
  maxConcurrentCalls?: number;
  /** The same for lookups and for cancellations, which take one call each. The default is 128. */
  maxConcurrentSingleCalls?: number;
  /** The number of requests in progress for each method, beyond which one gets `overloaded`. The default is 100,000. */
  maxPendingRequests?: number;
}

const maxBatchSize = 1000;

/** Throws `unavailable` if the answer is wrong, because the request may be logged all the same. */
async function checkAnswer(isOfRequest: boolean, verify: () => Promise<unknown> | undefined): Promise<void> {
  try {
    if (!isOfRequest) throw new Error("it is that of another request");
    await verify();
  } catch (cause) {
    throw new CustodyError("unavailable", `the gateway's answer is invalid: ${String(cause)}`);
  }
}

/**
 * Calls a gateway. Share one client: it merges concurrent calls into batches, and retries each with
 * the same ID. Each method rejects with a CustodyError. After `unavailable`, repeat the same call.
 */
export class CustodyClient {
  private readonly verifier?: Verifier;
  private readonly payouts: Batcher<Receipt>;
  private readonly messages: Batcher<Receipt>;
  private readonly keys: Batcher<Key>;
  private readonly lookups: Batcher<Receipt>;
  private readonly cancellations: Batcher<CancelResult>;

  constructor({
    url, token, verifier, approvals = [], retryTimeoutMS = 30_000, maxConcurrentCalls = 16, maxConcurrentSingleCalls = 128, maxPendingRequests = 100_000,
  }: ClientOptions) {
    for (const [name, value] of Object.entries({ retryTimeoutMS, maxConcurrentCalls, maxConcurrentSingleCalls, maxPendingRequests })) {
      if (!(value >= 1)) throw new RangeError(`${name} is ${value}, expected at least 1`);
    }
    const transport = new Transport(typeof url === "string" ? [url] : url, token);
    const options: BatcherOptions = { maxBatchSize, retryTimeoutMS, maxConcurrentCalls, maxPendingRequests };
    const approvalsMember = approvals.length > 0 ? `,"approvals":${JSON.stringify(approvals)}` : "";
    const createBatcher = <Result>(path: string, listName: string, resultName: string, otherMembers = "") => new Batcher<Result>(options, true, async (requests) => {
      const { results } = await transport.sendCall<{ results: ({ error?: Problem } & Record<string, Result>)[] }>(path, `{"${listName}":[${requests.join()}]${otherMembers}}`);
      if (results.length !== requests.length) throw new Error(`the response has ${results.length} results, expected ${requests.length}`);
      return results.map((result) => result[resultName] ?? parseProblem(result.error, "a result is malformed"));
    });
    this.verifier = verifier;
    this.payouts = createBatcher("/v1/payouts", "payouts", "receipt", approvalsMember);
    this.messages = createBatcher("/v1/sign-batch", "requests", "receipt", approvalsMember);
    this.keys = createBatcher("/v1/keys", "key_ids", "key");
    const single = { ...options, maxBatchSize: 1, maxConcurrentCalls: maxConcurrentSingleCalls };
    this.lookups = new Batcher(single, false, async ([path]) => [await transport.sendCall<Receipt>(`/v1/receipts/${path}`)]);
    this.cancellations = new Batcher(single, true, async ([body]) => [await transport.sendCall<CancelResult>("/v1/cancel", body)]);
  }

  /** Signs a private payout. The same fields give a receipt for the same log entry, so repeating the call pays nothing twice. */
  async signPayout(payout: Payout): Promise<Receipt> {
    const text = JSON.stringify(payout);
    const receipt = await this.payouts.submitRequest(text);
    // The caller may have changed payout meanwhile.
    const requested = JSON.parse(text) as Record<string, unknown>;
    await checkAnswer(receipt.request_id === requested.request_id && receipt.key_id === requested.key_id && receipt.instruction !== undefined, async () => {
      comparePayout(requested, (await this.verifier?.verifyReceipt(receipt))?.payout ?? await readRecord(receipt) as Record<string, string>);
    });
    return receipt;
  }

  /** Signs bytes, which every party can read. */
  async signMessage(requestID: string, keyID: string, message: Uint8Array): Promise<Receipt> {
    const encoded = encodeBase64(message);
    const receipt = await this.messages.submitRequest(JSON.stringify({ request_id: requestID, key_id: keyID, message: encoded }));
    await this.checkReceipt(receipt, requestID, receipt.key_id === keyID && receipt.message === encoded);
    return receipt;
  }

  /** Returns the receipt of a logged request, without its instruction. `not_found` does not mean that it never will be logged. */
  async getReceipt(requestID: string): Promise<Receipt> {
    const receipt = await this.lookups.submitRequest(encodeURIComponent(requestID));
    await this.checkReceipt(receipt, requestID, true);
    return receipt;
  }

  /** Makes sure that an ID is never signed, unless it is logged already. Only a cancellation permits a new ID for the same debt. */
  async cancelRequest(requestID: string, keyID: string): Promise<CancelResult> {
    const result = await this.cancellations.submitRequest(JSON.stringify({ request_id: requestID, key_id: keyID }));
    if (result.receipt) await this.checkReceipt(result.receipt, requestID, !result.cancellation);
    else await this.checkCancellation(result.cancellation, requestID);
    return result;
  }

  /** Creates a key in one of the submitter's namespaces, or returns it if it exists. */
  async createKey(keyID: string): Promise<Key> {
    const key = await this.keys.submitRequest(JSON.stringify(keyID));
    await checkAnswer(key.key_id === keyID, () => this.verifier?.verifyKey(key));
    return key;
  }

  private checkReceipt(receipt: Receipt, requestID: string, hasExpectedContent: boolean): Promise<void> {
    return checkAnswer(hasExpectedContent && receipt.request_id === requestID && receipt.signature !== undefined, () => this.verifier?.verifyReceipt(receipt));
  }

  private checkCancellation(cancellation: Cancellation | undefined, requestID: string): Promise<void> {
    return checkAnswer(cancellation?.request_id === requestID && !Object.hasOwn(cancellation, "signature"), () => cancellation && this.verifier?.verifyReceipt(cancellation));
  }
}
