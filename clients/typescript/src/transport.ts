import { CustodyError } from "./errors.js";

/** The gateway answers within 10 s of the end of a body. The timeout restarts after every progressSize bytes of the response. */
const progressTimeoutMS = 15_000, progressSize = 64 << 10;
/** fetch does not report the progress of an upload, which gets a second for every progressSize characters, up to this limit. */
const maxUploadMS = 10_000;
/** No batch of this client has a larger response. */
const maxResponseSize = 64 << 20;

/** The errors with which the gateway states that it has refused a call. Any other status or code leaves the outcome unknown. */
const refusalsByStatus: Record<number, string[]> = {
  400: ["invalid_request"],
  401: ["unauthenticated"],
  403: ["forbidden", "limit_exceeded", "approval_required"],
  404: ["unknown_key", "not_found", "unknown_route"],
  405: ["method_not_allowed"],
  408: ["request_timeout"],
  409: ["request_id_conflict", "archived"],
  410: ["cancelled"],
  429: ["overloaded"],
};

/** The body of an error, of a call or of one request in a batch. */
export type Problem = Partial<Record<"code" | "detail" | "logged_request_id" | "logged_key_id" | "logged_message", unknown>>;

const readString = (value: unknown) => (typeof value === "string" ? value : undefined);

/** Returns `unavailable` with description if problem is malformed. */
export function parseProblem(problem: Problem | undefined, description: string, retryAfterMS = 0): CustodyError {
  if (typeof problem?.code !== "string" || typeof problem.detail !== "string") return new CustodyError("unavailable", description, retryAfterMS);
  return new CustodyError(problem.code, problem.detail, retryAfterMS, readString(problem.logged_request_id), readString(problem.logged_key_id), readString(problem.logged_message));
}

function parseGatewayURL(text: string): string {
  const url = new URL(text);
  const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname);
  if (url.protocol !== "https:" && !(url.protocol === "http:" && isLoopback)) {
    throw new TypeError(`url is ${JSON.stringify(text)}, expected https, or http on loopback, since the token must not travel in clear`);
  }
  return url.href.replace(/\/$/, "");
}

/** The part of node:buffer that this module uses. A Node without ICU has no transcode. */
interface BufferModule {
  isUtf8(bytes: Uint8Array): boolean;
  transcode?(bytes: Uint8Array, from: "utf8", to: "utf16le"): { toString(encoding: "utf16le"): string };
}

const bufferModule = (globalThis as { process?: { getBuiltinModule?(name: "node:buffer"): BufferModule } }).process?.getBuiltinModule?.("node:buffer");

/** Is TextDecoder.decode, which takes several times as long for text that is not ASCII. Each receipt's checkpoint has such a character. */
function decodeBody(body: Uint8Array): string {
  if (!bufferModule?.transcode || !bufferModule.isUtf8(body)) return new TextDecoder().decode(body);
  const text = bufferModule.transcode(body, "utf8", "utf16le").toString("utf16le");
  return text.startsWith("\ufeff") ? text.slice(1) : text;
}

/** Calls restartTimeout after every progressSize bytes. */
async function readBody(response: Response, restartTimeout: () => void): Promise<string> {
  const reader = response.body?.getReader(), chunks: Uint8Array[] = [];
  let size = 0, restartSize = progressSize;
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    size += chunk.value.length;
    if (size > maxResponseSize) {
      await reader?.cancel();
      throw new Error(`the response exceeds ${maxResponseSize} bytes`);
    }
    if (size >= restartSize) {
      restartSize = size + progressSize;
      restartTimeout();
    }
    chunks.push(chunk.value);
  }
  // Decoding a stream is slower, and its pieces must be copied again.
  const body = new Uint8Array(size);
  chunks.reduce((offset, chunk) => (body.set(chunk, offset), offset + chunk.length), 0);
  return decodeBody(body);
}

function parseFailure(response: Response, text: string): CustodyError {
  if (response.status === 413) return new CustodyError("too_large", text.slice(0, 200));
  const problem = response.headers.get("Content-Type")?.startsWith("application/problem+json") ? JSON.parse(text) as Problem : undefined;
  const retryAfter = response.headers.get("Retry-After") ?? "", description = `${response.url} answered with the status ${response.status}`;
  const error = parseProblem(problem, description, /^\d{1,6}$/.test(retryAfter) ? 1000 * Number(retryAfter) : 0);
  if (error.code === "unavailable" || refusalsByStatus[response.status]?.includes(error.code)) return error;
  // A proxy may have forwarded the call before it gave its own error.
  return new CustodyError("unavailable", `${description} and ${error.message}`, error.retryAfterMS);
}

/** Makes single attempts. */
export class Transport {
  private readonly urls: string[];
  private readonly authorization: string;

  constructor(urls: readonly string[], token: string) {
    if (urls.length === 0) throw new TypeError("url is an empty list");
    if (!/^[!-~]+$/.test(token.trim())) throw new TypeError("token is empty, or has another character than printable ASCII");
    this.urls = urls.map(parseGatewayURL);
    this.authorization = `Bearer ${token.trim()}`;
  }

  /** Sends a POST if there is a body, and otherwise a GET. It throws only a CustodyError. */
  async sendCall<Result>(gatewayIndex: number, path: string, body?: string): Promise<Result> {
    try {
      return await this.fetchResult<Result>(`${this.urls[gatewayIndex]}${path}`, body);
    } catch (cause) {
      const reason = cause instanceof Error && cause.cause instanceof Error ? cause.cause : cause;
      throw cause instanceof CustodyError ? cause : new CustodyError("unavailable", `${this.urls[gatewayIndex]}: ${String(reason)}`);
    }
  }

  private async fetchResult<Result>(url: string, body?: string): Promise<Result> {
    const controller = new AbortController();
    const abortCall = () => controller.abort(new Error(`the call has transferred less than ${progressSize} bytes in ${progressTimeoutMS / 1000} s`));
    let timer = setTimeout(abortCall, progressTimeoutMS + Math.min(maxUploadMS, 1000 * (body?.length ?? 0) / progressSize));
    try {
      const response = await fetch(url, {
        method: body === undefined ? "GET" : "POST",
        headers: { Authorization: this.authorization, "Content-Type": "application/json" },
        body,
        redirect: "manual",
        signal: controller.signal,
      });
      const text = await readBody(response, () => {
        clearTimeout(timer);
        timer = setTimeout(abortCall, progressTimeoutMS);
      });
      if (response.status !== 200) throw parseFailure(response, text);
      return JSON.parse(text) as Result;
    } finally {
      clearTimeout(timer);
    }
  }
}
