// Verifies custody receipts and cancellations offline, with Node's standard library alone.
//
//   node verify-receipts.mjs [--payouts | --bank NAME] policy.txt receipts.jsonl
//
// The options are those of `custody verify`. With --payouts, a line that is no payout or is a
// replacement is invalid, and each distinct payout is printed once. With --bank, so is a payout
// that does not name that bank or is past its pay_by date. Neither is sufficient for paying.
import { createReadStream, readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { checkExecution, getPayout, parsePolicy, trimLine, verifyLine } from "./receipt-verifier.mjs";

const maxLineSize = 1 << 20;
const utf16Encodings = { "\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be" };

// Yields the bytes of the file as Latin-1 strings. A file with a UTF-16 byte-order mark is converted to UTF-8.
async function* readChunks(path) {
  let decoder = null, isFirst = true;
  for await (const chunk of createReadStream(path)) {
    const encoding = isFirst && utf16Encodings[chunk.toString("latin1", 0, 2)];
    if (encoding) decoder = new TextDecoder(encoding, { ignoreBOM: true });
    isFirst = false;
    yield (decoder ? Buffer.from(decoder.decode(chunk, { stream: true })) : chunk).toString("latin1");
  }
  if (decoder) yield Buffer.from(decoder.decode()).toString("latin1");
}

// Yields the bytes of each line. Only a line feed ends one.
async function* readLines(path) {
  let rest = "";
  for await (const chunk of readChunks(path)) {
    const lines = (rest + chunk).split("\n");
    if (lines.some((line) => line.length >= maxLineSize)) throw new Error(`a line exceeds the limit of ${maxLineSize} bytes`);
    rest = lines.pop();
    yield* lines.map((line) => Buffer.from(line, "latin1"));
  }
  yield Buffer.from(rest, "latin1");
}

const { values: options, positionals } = parseArgs({ options: { payouts: { type: "boolean" }, bank: { type: "string", multiple: true } }, allowPositionals: true });
if (positionals.length !== 2) throw new Error("usage: node verify-receipts.mjs [--payouts | --bank NAME] POLICY RECEIPTS");
if (options.bank?.length > 1) throw new Error("--bank is repeated, expected one value");
if (options.bank !== undefined) options.payouts = true;
const policy = await parsePolicy(readFileSync(positionals[0], "utf8"));
// A request ID has one entry, so the index identifies the payout.
const printedIndexes = new Set();
let lineNumber = 0, receiptCount = 0, cancellationCount = 0, invalidCount = 0;
for await (const bytes of readLines(positionals[1])) {
  lineNumber++;
  try {
    const line = new TextDecoder("utf-8", { fatal: true, ignoreBOM: lineNumber > 1 }).decode(bytes);
    if (trimLine(line) === "") continue;
    const verified = await verifyLine(policy, line);
    const { kind, index, payout } = verified;
    if (options.bank !== undefined) checkExecution(verified, options.bank[0]);
    else if (options.payouts) getPayout(verified);
    if (options.payouts && !printedIndexes.has(index)) {
      printedIndexes.add(index);
      console.log(JSON.stringify(payout));
    }
    if (kind === "receipt") receiptCount++;
    else cancellationCount++;
  } catch (error) {
    console.error(`line ${lineNumber}: ${error.message}`);
    invalidCount++;
  }
}
const printReport = options.payouts ? console.error : console.log;
if (cancellationCount > 0) printReport(`${cancellationCount} cancellations are valid; a cancellation authorizes no payment`);
printReport(`${receiptCount} of ${receiptCount + invalidCount} receipts are valid`);
if (options.payouts) printReport("This is not sufficient for paying: `custody bank accept` also checks the key, the voids and the earlier payments.");
process.exitCode = receiptCount + cancellationCount > 0 && invalidCount === 0 ? 0 : 1;
