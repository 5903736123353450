// Verifies custody receipts and cancellations offline, with Node's standard library alone.
//
//   node verify-receipts.mjs [--payouts] policy.txt receipts.jsonl
//
// With --payouts, a line that is no payout is invalid, and each distinct payout is printed once.
import { createReadStream, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { parsePolicy, verifyLine } from "./receipt-verifier.mjs";

const { values: options, positionals } = parseArgs({ options: { payouts: { type: "boolean" } }, allowPositionals: true });
if (positionals.length !== 2) throw new Error("usage: node verify-receipts.mjs [--payouts] POLICY RECEIPTS");
const policy = await parsePolicy(readFileSync(positionals[0], "utf8"));
// A request ID has one entry, so the index identifies the payout.
const printedIndexes = new Set();
let lineNumber = 0, receiptCount = 0, cancellationCount = 0, invalidCount = 0;
for await (const line of createInterface({ input: createReadStream(positionals[1]), crlfDelay: Infinity })) {
  lineNumber++;
  if (line.trim() === "") continue;
  try {
    const { kind, index, payout } = await verifyLine(policy, line);
    if (options.payouts && !payout) throw new Error(`${kind} is not of a payout`);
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
process.exitCode = receiptCount + cancellationCount > 0 && invalidCount === 0 ? 0 : 1;
