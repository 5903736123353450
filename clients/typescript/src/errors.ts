/** A call has failed. docs/reference/gateway.md lists the codes. */
export class CustodyError extends Error {
  override readonly name = "CustodyError";

  /**
   * @param code is `unavailable` whenever an attempt of the call may have been logged without a receipt.
   * @param retryAfterMS is the least time before the next attempt.
   * @param loggedRequestID is the logged spelling of the ID, if that causes a `request_id_conflict`.
   * @param loggedKeyID is the logged key of a cancellation that conflicts, if the gateway names it.
   * @param loggedMessage is the logged message in that case, as base64.
   */
  constructor(
    readonly code: string, readonly detail: string, readonly retryAfterMS = 0,
    readonly loggedRequestID?: string, readonly loggedKeyID?: string, readonly loggedMessage?: string,
  ) {
    super(`${code}: ${detail}`);
  }

  /** Is true if the same call may succeed later. */
  get isRetryable(): boolean {
    return ["unavailable", "overloaded", "request_timeout"].includes(this.code);
  }
}
