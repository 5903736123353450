export { CustodyClient, type ClientOptions } from "./client.js";
export { CustodyError } from "./errors.js";
export type { Approval, Cancellation, CancelResult, Key, Payout, Receipt } from "./types.js";
export { Verifier, type Verified } from "./verifier.js";
