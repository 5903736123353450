import { CustodyError } from "./errors.js";

/** The gateway answers within 10 s of the end of a body. */
const callTimeoutMS = 15_000;

/** The body of an error, of a call or of one request in a batch. */
export interface Problem {
  code?: unknown;
  detail?: unknown;
}

/** Returns `unavailable` for an answer that is not the gateway's, since a proxy may have forwarded the call. */
export function parseProblem(problem: Problem | undefined, description: string, retryAfterMS = 0): CustodyError {
  if (typeof problem?.code === "string" && typeof problem.detail === "string") return new CustodyError(problem.code, problem.detail, retryAfterMS);
  return new CustodyError("unavailable", description, retryAfterMS);
}

function parseGatewayURL(text: string): string {
  const url = new URL(text);
  const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname);
  if (url.protocol !== "https:" && !(url.protocol === "http:" && isLoopback)) {
    throw new TypeError(`url is ${JSON.stringify(text)}, expected https, or http on loopback, since the token must not travel in clear`);
  }
  return url.href.replace(/\/$/, "");
}

/** Makes single attempts, and moves on to the next gateway after one that may be repeated. */
export class Transport {
  private readonly urls: string[];
  private readonly authorization: string;
  private urlIndex = 0;

  constructor(urls: readonly string[], token: string) {
    if (urls.length === 0) throw new TypeError("url is an empty list");
    if (!/^[!-~]+$/.test(token.trim())) throw new TypeError("token is empty, or has another character than printable ASCII");
    this.urls = urls.map(parseGatewayURL);
    this.authorization = `Bearer ${token.trim()}`;
  }

  /** Sends a POST if there is a body, and otherwise a GET. It throws only a CustodyError. */
  async sendCall<Result>(path: string, body?: string): Promise<Result> {
    const urlIndex = this.urlIndex;
    try {
      return await this.fetchResult<Result>(`${this.urls[urlIndex]}${path}`, body);
    } catch (cause) {
      const reason = cause instanceof Error && cause.cause instanceof Error ? cause.cause : cause;
      const error = cause instanceof CustodyError ? cause : new CustodyError("unavailable", `${this.urls[urlIndex]}: ${String(reason)}`);
      if (error.isRetryable) this.urlIndex = (urlIndex + 1) % this.urls.length;
      throw error;
    }
  }

  private async fetchResult<Result>(url: string, body?: string): Promise<Result> {
    const response = await fetch(url, {
      method: body === undefined ? "GET" : "POST",
      headers: { Authorization: this.authorization, "Content-Type": "application/json" },
      body,
      redirect: "manual",
      signal: AbortSignal.timeout(callTimeoutMS),
    });
    if (response.status === 200) return await response.json() as Result;
    const text = await response.text();
    if (response.status === 413) throw new CustodyError("too_large", text.slice(0, 200));
    const problem = response.headers.get("Content-Type")?.startsWith("application/problem+json") ? JSON.parse(text) as Problem : undefined;
    throw parseProblem(problem, `${url} answered with the status ${response.status}`, 1000 * (Number(response.headers.get("Retry-After")) || 0));
  }
}
