import { encodeBase64, readRecord } from "../../../examples/receipt-verifier.mjs";
import { Batcher, type BatcherOptions, Gateways } from "./batcher.js";
import { comparePayout } from "./comparison.js";
import { CustodyError } from "./errors.js";
import { parseProblem, type Problem, Transport } from "./transport.js";
import type { Approval, CancelResult, Key, Payout, Receipt } from "./types.js";
import type { Verified, Verifier } from "./verifier.js";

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

function checkIsOfRequest(isOfRequest: boolean): void {
  if (!isOfRequest) throw new Error("it is that of another request");
}

/** Refuses NaN, which would become null and so an absent field, and a lone surrogate, which would make the whole body invalid. */
function encodeJSON(request: object | string): string {
  // Such a value becomes null or an escape. Only then is the replacer needed, which takes most of the time.
  const text = JSON.stringify(request);
  if (!/null|\\ud[89a-f]/.test(text)) return text;
  return JSON.stringify(request, (name, value: unknown) => {
    if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`${name} is ${value}, expected a string`);
    if (typeof value === "string" && /\p{Surrogate}/u.test(value)) throw new TypeError(`${name || "the request"} has a lone surrogate`);
    return value;
  });
}

function encodeReplacement(firstPayout: Payout, payout: Payout): string {
  if (!payout.replaces || firstPayout.request_id !== payout.replaces) {
    throw new TypeError(`the request_id of firstPayout is ${JSON.stringify(firstPayout.request_id)}, but replaces is ${JSON.stringify(payout.replaces)}`);
  }
  return `${encodeJSON(firstPayout)},${encodeJSON(payout)}`;
}

/** Returns last. A receipt that lacks replaced gets the error in first as first_payout_error, which fails its check. */
function mergeResults<Result>(first: unknown, last: Result): Result {
  if (!(first instanceof CustodyError) || last instanceof CustodyError || (last as Receipt).replaced) return last;
  return { ...last, first_payout_error: first.message };
}

/**
 * fetch removes the segments "." and ".." from a path, even if they are escaped. The gateway decodes the slash before them.
 * A proxy can turn the path of the ID a//b into that of a/b, so the query repeats an ID with a slash.
 */
function formatReceiptPath(requestID: string): string {
  const encoded = encodeURIComponent(requestID);
  return `/v1/receipts${requestID === "." || requestID === ".." ? "%2F" : "/"}${encoded}${encoded.includes("%2F") ? `?request_id=${encoded}` : ""}`;
}

/**
 * Calls a gateway. Share one client: it merges concurrent calls into batches, and retries each with
 * the same ID. Each method rejects with a CustodyError. After `unavailable`, repeat the same call.
 */
export class CustodyClient {
  private readonly verifier?: Verifier;
  private readonly payouts: Batcher<Receipt>;
  private readonly replacements: Batcher<Receipt>;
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
    const urls = typeof url === "string" ? [url] : url, transport = new Transport(urls, token);
    const options: BatcherOptions = { gateways: new Gateways(urls.length), maxBatchSize, retryTimeoutMS, maxConcurrentCalls, maxPendingRequests };
    const approvalsMember = approvals.length > 0 ? `,"approvals":${JSON.stringify(approvals)}` : "";
    // Each request has elementCount elements of the list: one, or a first payout and its replacement.
    const createBatcher = <Result>(path: string, listName: string, resultName: string, otherMembers = "", temporaryCode?: string, elementCount = 1) => new Batcher<Result>({
      ...options, maxBatchSize: maxBatchSize / elementCount, temporaryCode,
    }, true, async (gatewayIndex, requests) => {
      const { results } = await transport.sendCall<{ results: ({ error?: Problem } & Record<string, Result>)[] }>(gatewayIndex, path, `{"${listName}":[${requests.join()}]${otherMembers}}`);
      if (results.length !== elementCount * requests.length) throw new Error(`the response has ${results.length} results, expected ${elementCount * requests.length}`);
      const parsed = results.map((result) => result[resultName] ?? parseProblem(result.error, "a result is malformed"));
      return elementCount === 1 ? parsed : parsed.filter((_, position) => position % 2 === 1).map((last, index) => mergeResults(parsed[2 * index], last));
    });
    this.verifier = verifier;
    this.payouts = createBatcher("/v1/payouts", "payouts", "receipt", approvalsMember);
    this.replacements = createBatcher("/v1/payouts", "payouts", "receipt", approvalsMember, undefined, 2);
    this.messages = createBatcher("/v1/sign-batch", "requests", "receipt", approvalsMember);
    // A creation gets unknown_key only while the root key of its namespace is being generated.
    this.keys = createBatcher("/v1/keys", "key_ids", "key", "", "unknown_key");
    const single = { ...options, maxBatchSize: 1, maxConcurrentCalls: maxConcurrentSingleCalls };
    this.lookups = new Batcher(single, false, async (gatewayIndex, [path = ""]) => [await transport.sendCall<Receipt>(gatewayIndex, path)]);
    this.cancellations = new Batcher(single, true, async (gatewayIndex, [body]) => [await transport.sendCall<CancelResult>(gatewayIndex, "/v1/cancel", body)]);
  }

  /**
   * Signs a private payout. The same fields give a receipt for the same log entry, so repeating the call pays nothing twice.
   * firstPayout is the signed payout that payout replaces. Each attempt sends it again, so that the gateway has it even if it is archived.
   */
  signPayout(payout: Payout, firstPayout?: Payout): Promise<Receipt> {
    // Array.prototype.map passes an index as the second argument.
    const hasFirst = typeof firstPayout === "object" && firstPayout !== null;
    return (hasFirst ? this.replacements : this.payouts).submitRequest(() => (hasFirst ? encodeReplacement(firstPayout, payout) : encodeJSON(payout)), async (receipt, text) => {
      // The replacement is logged, so the code must be `unavailable` and not that of the first payout.
      if ("first_payout_error" in receipt) throw new Error(`the receipt lacks replaced, because the first payout got ${String(receipt.first_payout_error)}`);
      // The caller may have changed payout meanwhile.
      const requested = (hasFirst ? (JSON.parse(`[${text}]`) as unknown[])[1] : JSON.parse(text)) as Record<string, unknown>;
      const verified = await this.checkReceipt(receipt, requested.request_id, receipt.key_id === requested.key_id && receipt.instruction !== undefined);
      comparePayout(requested, verified?.payout ?? await readRecord(receipt) as Record<string, string>);
    });
  }

  /** Signs bytes, which every party can read. acceptValues lists a payout's ID that is correct although it looks like a missing value. */
  async signMessage(requestID: string, keyID: string, message: Uint8Array, acceptValues?: readonly string[]): Promise<Receipt> {
    const encoded = encodeBase64(message);
    return this.messages.submitRequest(() => encodeJSON({ request_id: requestID, key_id: keyID, message: encoded, accept_values: acceptValues }),
      (receipt) => this.checkReceipt(receipt, requestID, receipt.key_id === keyID && receipt.message === encoded));
  }

  /** Returns the receipt of a logged request, without its instruction. `not_found` does not mean that it never will be logged. */
  getReceipt(requestID: string): Promise<Receipt> {
    return this.lookups.submitRequest(() => formatReceiptPath(requestID), (receipt) => this.checkReceipt(receipt, requestID, true));
  }

  /** Makes sure that an ID is never signed, unless it is logged already. Only a cancellation permits a new ID for the same debt. */
  cancelRequest(requestID: string, keyID: string): Promise<CancelResult> {
    return this.cancellations.submitRequest(() => encodeJSON({ request_id: requestID, key_id: keyID }), async ({ receipt, cancellation }) => {
      if (receipt) return this.checkReceipt(receipt, requestID, !cancellation);
      checkIsOfRequest(cancellation?.request_id === requestID && !Object.hasOwn(cancellation, "signature"));
      return this.verifier?.verifyReceipt(cancellation);
    });
  }

  /** Creates a key in one of the submitter's namespaces, or returns it if it exists. */
  createKey(keyID: string): Promise<Key> {
    return this.keys.submitRequest(() => encodeJSON(keyID), async (key) => {
      checkIsOfRequest(key.key_id === keyID);
      await this.verifier?.verifyKey(key);
    });
  }

  private async checkReceipt(receipt: Receipt, requestID: unknown, hasExpectedContent: boolean): Promise<Verified | undefined> {
    checkIsOfRequest(hasExpectedContent && receipt.request_id === requestID && receipt.signature !== undefined);
    return this.verifier?.verifyReceipt(receipt);
  }
}
