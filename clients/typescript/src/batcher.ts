import { CustodyError } from "./errors.js";

const minBackoffMS = 1000, maxBackoffMS = 4000;
/** maxBatchLength is in characters, and far below the gateway's 64 MiB. */
const maxBatchLength = 4 << 20;
/** A larger body is halved after an unknown outcome, since a proxy's early 413 can be lost with the connection. */
const maxRepeatedLength = 512 << 10;
/** The number of answers that one worker checks at a time. Thousands would keep the event loop from reading responses. */
const maxConcurrentChecks = 16;
/** A call that fails after the promised latency marks its gateway as stalled. Only a working gateway answers `overloaded`, however late. */
const stallDurationMS = 2000;
/** For this time, a retry prefers the gateways that are not stalled. */
const maxFallbackDelayMS = 8000;

/** Is shared by the batchers of a client. */
export class Gateways {
  /** The gateway of first attempts. */
  preferredIndex = 0;
  /** The gateways whose latest call has failed after stallDurationMS or longer. */
  readonly stalledIndexes = new Set<number>();

  constructor(private readonly count: number) {}

  listIndexes(firstIndex: number): number[] {
    return Array.from({ length: this.count }, (_, offset) => (firstIndex + offset) % this.count);
  }

  /** Skips the stalled gateways. If only those remain, it advances only if failedIndex is stalled too. */
  advancePreferredIndex(failedIndex: number): void {
    if (this.preferredIndex !== failedIndex) return;
    const defaultIndex = this.stalledIndexes.has(failedIndex) ? (failedIndex + 1) % this.count : failedIndex;
    this.preferredIndex = this.listIndexes(failedIndex + 1).find((index) => !this.stalledIndexes.has(index)) ?? defaultIndex;
  }
}

export interface BatcherOptions {
  gateways: Gateways;
  maxBatchSize: number;
  maxConcurrentCalls: number;
  maxPendingRequests: number;
  retryTimeoutMS: number;
  /** A refusal with this code is retried too. */
  temporaryCode?: string;
}

/** Makes one attempt, and returns a result for each request in order. */
export type SendBatch<Result> = (gatewayIndex: number, requests: string[]) => Promise<(Result | CustodyError)[]>;

/** Rejects unless answer is valid, and is that of the request with the given text. */
type CheckAnswer<Result> = (answer: Result, text: string) => Promise<unknown>;

interface PendingRequest<Result> {
  text: string;
  /** The earliest and the latest start of the next attempt. */
  dueTime: number;
  deadline: number;
  maxBatchSize: number;
  /** The gateway of the next attempt. A first attempt has none. */
  gatewayIndex?: number;
  /** The earliest time of another attempt, at the index of each gateway that has failed this request. */
  retryTimes: number[];
  /** A gateway that is not stalled goes first if the request may try it before this time. */
  fallbackTime: number;
  backoffMS: number;
  /** Is true after an attempt whose outcome is unknown. */
  mayBeLogged: boolean;
  checkAnswer: CheckAnswer<Result>;
  resolve(result: Result): void;
  reject(error: CustodyError): void;
}

/** A gateway without a quorum can answer with status 200. So can a working one whose requests wait for an approval, so such results leave its mark as it is. */
function mayLackQuorum<Result>(results: (Result | CustodyError)[]): boolean {
  return results.every((result) => result instanceof CustodyError) && results.some(({ code }) => code === "unavailable");
}

/**
 * Merges requests into batches, and repeats each one until it has a definitive answer. No request
 * waits for others to arrive: a batch has those that were queued while all calls were in progress.
 * A retry never shares a batch with a first attempt, and retries take at most half of the calls,
 * so slow requests delay no new one.
 */
export class Batcher<Result> {
  /** Holds the requests that are due, by their gatewayIndex. */
  private readonly queues = new Map<number | undefined, PendingRequest<Result>[]>();
  private pendingCount = 0;
  private workerCount = 0;
  private retryingWorkerCount = 0;
  private isWorkerScheduled = false;

  /** @param canLog is false if the requests only read. */
  constructor(private readonly options: BatcherOptions, private readonly canLog: boolean, private readonly sendBatch: SendBatch<Result>) {}

  async submitRequest(encodeRequest: () => string, checkAnswer: CheckAnswer<Result>): Promise<Result> {
    let text: string;
    try {
      text = encodeRequest();
    } catch (cause) {
      throw new CustodyError("invalid_request", `the request cannot be encoded, so it was not sent: ${String(cause)}`);
    }
    if (this.pendingCount >= this.options.maxPendingRequests) {
      throw new CustodyError("overloaded", `this client has ${this.pendingCount} requests in progress, so this one was not sent`);
    }
    const dueTime = performance.now(), { retryTimeoutMS, maxBatchSize } = this.options;
    this.pendingCount++;
    try {
      return await new Promise<Result>((resolve, reject) => {
        this.enqueueRequest({ text, dueTime, deadline: dueTime + retryTimeoutMS, maxBatchSize, retryTimes: [], fallbackTime: 0, backoffMS: minBackoffMS, mayBeLogged: false, checkAnswer, resolve, reject });
      });
    } finally {
      this.pendingCount--;
    }
  }

  private getQueue(gatewayIndex: number | undefined): PendingRequest<Result>[] {
    const queue = this.queues.get(gatewayIndex) ?? [];
    this.queues.set(gatewayIndex, queue);
    return queue;
  }

  private enqueueRequest(request: PendingRequest<Result>): void {
    this.getQueue(request.gatewayIndex).push(request);
    this.scheduleWorkers();
  }

  private scheduleWorkers(): void {
    if (this.isWorkerScheduled) return;
    this.isWorkerScheduled = true;
    // The timer lets the other calls of this turn of the event loop join the batch.
    setTimeout(() => {
      this.isWorkerScheduled = false;
      while (this.selectQueue() && this.workerCount < this.options.maxConcurrentCalls) void this.runWorker();
    });
  }

  /** Returns the queue whose request was due first, among those that may use another call. */
  private selectQueue(): PendingRequest<Result>[] | undefined {
    const canRetry = 2 * this.retryingWorkerCount < this.options.maxConcurrentCalls;
    let selected: PendingRequest<Result>[] | undefined;
    for (const [gatewayIndex, queue] of this.queues) {
      if ((gatewayIndex === undefined || canRetry) && queue[0] && queue[0].dueTime < (selected?.[0]?.dueTime ?? Infinity)) selected = queue;
    }
    return selected;
  }

  private async runWorker(): Promise<void> {
    this.workerCount++;
    for (let queue = this.selectQueue(); queue; queue = this.selectQueue()) {
      const retryIndex = queue[0]?.gatewayIndex, isRetry = retryIndex !== undefined;
      this.retryingWorkerCount += Number(isRetry);
      await this.attemptBatch(this.takeBatch(queue), retryIndex ?? this.options.gateways.preferredIndex);
      this.retryingWorkerCount -= Number(isRetry);
    }
    this.workerCount--;
  }

  private takeBatch(queue: PendingRequest<Result>[]): PendingRequest<Result>[] {
    let size = 0, length = 0, maxSize = Infinity;
    for (const request of queue) {
      maxSize = Math.min(maxSize, request.maxBatchSize);
      if (size >= maxSize || length > maxBatchLength) break;
      size++;
      length += request.text.length;
    }
    return queue.splice(0, size);
  }

  private async attemptBatch(batch: PendingRequest<Result>[], gatewayIndex: number): Promise<void> {
    const expired = new CustodyError("overloaded", "the retry timeout ended while the request was queued in this client");
    const now = performance.now(), { gateways } = this.options;
    for (const request of batch.filter(({ deadline }) => deadline < now)) this.rejectRequest(request, expired);
    batch = batch.filter(({ deadline }) => deadline >= now);
    if (batch.length === 0) return;
    let results: (Result | CustodyError)[];
    try {
      results = await this.sendBatch(gatewayIndex, batch.map(({ text }) => text));
      if (!mayLackQuorum(results)) gateways.stalledIndexes.delete(gatewayIndex);
    } catch (cause) {
      const error = cause instanceof CustodyError ? cause : new CustodyError("unavailable", String(cause));
      const isStalled = error.isRetryable && error.code !== "overloaded" && performance.now() - now >= stallDurationMS;
      if (isStalled) gateways.stalledIndexes.add(gatewayIndex);
      else gateways.stalledIndexes.delete(gatewayIndex);
      // One request may make the whole body too large or invalid, and must not fail the others.
      const isBodyRefused = batch.length > 1 && ["too_large", "invalid_request"].includes(error.code);
      if (isBodyRefused || (error.code === "unavailable" && batch.reduce((length, { text }) => length + text.length, 0) > maxRepeatedLength)) {
        for (const request of batch) request.maxBatchSize = Math.ceil(batch.length / 2);
      }
      if (isBodyRefused) {
        this.getQueue(batch[0]?.gatewayIndex).unshift(...batch);
        return this.scheduleWorkers();
      }
      // The ID of a lookup may be the cause of its failure.
      if (isStalled || (error.isRetryable && this.canLog)) gateways.advancePreferredIndex(gatewayIndex);
      results = batch.map(() => error);
    }
    await this.settleBatch(batch, gatewayIndex, results);
  }

  private async settleBatch(batch: PendingRequest<Result>[], gatewayIndex: number, results: (Result | CustodyError)[]): Promise<void> {
    // One random factor keeps the retries of a batch together.
    const now = performance.now(), jitter = Math.random();
    const answers: [PendingRequest<Result>, Result][] = [];
    const retries: PendingRequest<Result>[] = [];
    for (const [position, request] of batch.entries()) {
      const result = results[position] ?? new CustodyError("unavailable", "the response lacks the result");
      if (!(result instanceof CustodyError)) answers.push([request, result]);
      else if (this.planRetry(request, result, gatewayIndex, now + Math.max(result.retryAfterMS, jitter * request.backoffMS))) retries.push(request);
    }
    this.scheduleRetries(retries);
    const remainingAnswers = answers.values(), invalidRequests: PendingRequest<Result>[] = [];
    await Promise.all(answers.slice(0, maxConcurrentChecks).map(async () => {
      for (const [request, answer] of remainingAnswers) {
        try {
          await request.checkAnswer(answer, request.text);
        } catch (cause) {
          const error = new CustodyError("unavailable", `the gateway's answer is invalid: ${String(cause)}`);
          if (this.planRetry(request, error, gatewayIndex, Infinity)) invalidRequests.push(request);
          continue;
        }
        // One failed result does not move the first attempts, since the request may be the cause. Its success elsewhere does.
        if (request.gatewayIndex !== undefined) this.options.gateways.preferredIndex = gatewayIndex;
        request.resolve(answer);
      }
    }));
    this.scheduleRetries(invalidRequests);
  }

  /** Selects the gateway that request may try first, or rejects it and returns false. retryTime binds only the gateway that has failed. */
  private planRetry(request: PendingRequest<Result>, error: CustodyError, failedIndex: number, retryTime: number): boolean {
    request.mayBeLogged ||= this.canLog && error.code === "unavailable";
    const now = performance.now(), { gateways } = this.options;
    if (request.retryTimes.length === 0 || gateways.stalledIndexes.has(failedIndex)) {
      request.fallbackTime = now + Math.min(maxFallbackDelayMS, (request.deadline - now) / 2);
    }
    request.retryTimes[failedIndex] = retryTime;
    const getRetryTime = (index: number) => request.retryTimes[index] ?? -Infinity;
    const getRank = (index: number) => Math.max(getRetryTime(index), gateways.stalledIndexes.has(index) ? request.fallbackTime : -Infinity);
    request.gatewayIndex = gateways.listIndexes(failedIndex).reduce((best, index) => {
      const isEarlier = getRank(index) === getRank(best) ? getRetryTime(index) < getRetryTime(best) : getRank(index) < getRank(best);
      return isEarlier ? index : best;
    });
    request.dueTime = Math.max(now, getRetryTime(request.gatewayIndex));
    request.backoffMS = Math.min(2 * request.backoffMS, maxBackoffMS);
    const canRetry = (error.isRetryable || error.code === this.options.temporaryCode) && request.dueTime < request.deadline;
    if (!canRetry) this.rejectRequest(request, error);
    return canRetry;
  }

  private scheduleRetries(requests: PendingRequest<Result>[]): void {
    const now = performance.now(), requestsByDelay = new Map<number, PendingRequest<Result>[]>();
    for (const request of requests) {
      const delayMS = Math.max(0, request.dueTime - now), group = requestsByDelay.get(delayMS) ?? [];
      group.push(request);
      requestsByDelay.set(delayMS, group);
    }
    for (const [delayMS, group] of requestsByDelay) setTimeout(() => group.forEach((request) => this.enqueueRequest(request)), delayMS);
  }

  /** An earlier attempt can still be logged after a refusal, unless that refusal proves that the ID is taken. */
  private rejectRequest(request: PendingRequest<Result>, error: CustodyError): void {
    const isUnknown = request.mayBeLogged && !["unavailable", "cancelled", "request_id_conflict", "archived"].includes(error.code);
    request.reject(isUnknown ? new CustodyError("unavailable", `an earlier attempt may be logged, and the last one got ${error.message}`) : error);
  }
}
