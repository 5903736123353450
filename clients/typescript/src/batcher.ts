import { CustodyError } from "./errors.js";

const minBackoffMS = 1000, maxBackoffMS = 4000;
/** maxBatchLength is in characters, and far below the gateway's 64 MiB. */
const maxBatchLength = 4 << 20;

export interface BatcherOptions {
  maxBatchSize: number;
  maxConcurrentCalls: number;
  maxPendingRequests: number;
  retryTimeoutMS: number;
}

/** Makes one attempt, and returns a result for each request in order. It throws only a CustodyError. */
export type SendBatch<Result> = (requests: string[]) => Promise<(Result | CustodyError)[]>;

interface PendingRequest<Result> {
  text: string;
  deadline: number;
  backoffMS: number;
  /** Is true after an attempt whose outcome is unknown. */
  mayBeLogged: boolean;
  resolve(result: Result): void;
  reject(error: CustodyError): void;
}

/**
 * Merges requests into batches, and repeats each one until it has a definitive answer. No request
 * waits for others to arrive: a batch has those that were queued while all calls were in progress.
 */
export class Batcher<Result> {
  private readonly queue: PendingRequest<Result>[] = [];
  private pendingCount = 0;
  private workerCount = 0;
  private isWorkerScheduled = false;

  /** @param canLog is false if the requests only read. */
  constructor(private readonly options: BatcherOptions, private readonly canLog: boolean, private readonly sendBatch: SendBatch<Result>) {}

  async submitRequest(text: string): Promise<Result> {
    if (this.pendingCount >= this.options.maxPendingRequests) {
      throw new CustodyError("overloaded", `this client has ${this.pendingCount} requests in progress, so this one was not sent`);
    }
    this.pendingCount++;
    try {
      return await new Promise<Result>((resolve, reject) => {
        this.enqueueRequests([{ text, deadline: performance.now() + this.options.retryTimeoutMS, backoffMS: minBackoffMS, mayBeLogged: false, resolve, reject }]);
      });
    } finally {
      this.pendingCount--;
    }
  }

  private enqueueRequests(requests: PendingRequest<Result>[]): void {
    for (const request of requests) this.queue.push(request);
    if (this.isWorkerScheduled) return;
    this.isWorkerScheduled = true;
    // The timer lets the other calls of this turn of the event loop join the batch.
    setTimeout(() => {
      this.isWorkerScheduled = false;
      while (this.queue.length > 0 && this.workerCount < this.options.maxConcurrentCalls) void this.runWorker();
    });
  }

  private async runWorker(): Promise<void> {
    this.workerCount++;
    while (this.queue.length > 0) await this.attemptBatch(this.takeBatch());
    this.workerCount--;
  }

  private takeBatch(): PendingRequest<Result>[] {
    let size = 0, length = 0;
    for (const request of this.queue) {
      if (size === this.options.maxBatchSize || length > maxBatchLength) break;
      size++;
      length += request.text.length;
    }
    return this.queue.splice(0, size);
  }

  private async attemptBatch(batch: PendingRequest<Result>[]): Promise<void> {
    const expired = new CustodyError("overloaded", "the retry timeout ended while the request was queued in this client");
    const now = performance.now();
    for (const request of batch.filter(({ deadline }) => deadline < now)) this.rejectRequest(request, expired);
    batch = batch.filter(({ deadline }) => deadline >= now);
    if (batch.length === 0) return;
    let results: (Result | CustodyError)[];
    try {
      results = await this.sendBatch(batch.map(({ text }) => text));
    } catch (cause) {
      const error = cause instanceof CustodyError ? cause : new CustodyError("unavailable", String(cause));
      // One request may make the whole body too large or invalid, and must not fail the others.
      if (batch.length > 1 && ["too_large", "invalid_request"].includes(error.code)) {
        await this.attemptBatch(batch.slice(0, batch.length >> 1));
        return this.attemptBatch(batch.slice(batch.length >> 1));
      }
      results = batch.map(() => error);
    }
    this.settleBatch(batch, results);
  }

  private settleBatch(batch: PendingRequest<Result>[], results: (Result | CustodyError)[]): void {
    // One random factor keeps the retries of a batch together.
    const jitter = Math.random(), retriesByDelay = new Map<number, PendingRequest<Result>[]>();
    for (const [position, request] of batch.entries()) {
      const result = results[position] ?? new CustodyError("unavailable", "the response lacks the result");
      if (!(result instanceof CustodyError)) {
        request.resolve(result);
        continue;
      }
      request.mayBeLogged ||= this.canLog && result.code === "unavailable";
      const delayMS = Math.max(result.retryAfterMS, jitter * request.backoffMS);
      if (!result.isRetryable || performance.now() + delayMS > request.deadline) {
        this.rejectRequest(request, result);
        continue;
      }
      request.backoffMS = Math.min(2 * request.backoffMS, maxBackoffMS);
      const retries = retriesByDelay.get(delayMS) ?? [];
      retries.push(request);
      retriesByDelay.set(delayMS, retries);
    }
    for (const [delayMS, retries] of retriesByDelay) setTimeout(() => this.enqueueRequests(retries), delayMS);
  }

  /** An earlier attempt can still be logged after a refusal, unless that refusal proves that the ID is taken. */
  private rejectRequest(request: PendingRequest<Result>, error: CustodyError): void {
    const isUnknown = request.mayBeLogged && !["unavailable", "cancelled", "request_id_conflict", "archived"].includes(error.code);
    request.reject(isUnknown ? new CustodyError("unavailable", `an earlier attempt may be logged, and the last one got ${error.message}`) : error);
  }
}
