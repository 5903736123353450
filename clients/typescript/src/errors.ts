/** A call has failed. docs/reference/gateway.md lists the codes. */
export class CustodyError extends Error {
  override readonly name = "CustodyError";

  /**
   * @param code is `unavailable` whenever an attempt of the call may have been logged without a receipt.
   * @param retryAfterMS is the least time before the next attempt.
   */
  constructor(readonly code: string, readonly detail: string, readonly retryAfterMS = 0) {
    super(`${code}: ${detail}`);
  }

  /** Is true if the same call may succeed later. */
  get isRetryable(): boolean {
    return ["unavailable", "overloaded", "request_timeout"].includes(this.code);
  }
}
