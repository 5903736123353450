// Verifies custody receipts and cancellations offline, with Node's standard library alone.
//
//   node verify-receipts.mjs [--payouts | --bank NAME] policy.txt receipts.jsonl
//
// The options are those of `custody verify`. With --payouts, a line that is no payout or is a
// replacement is invalid, and each distinct payout is printed once. With --bank, so is a payout
// that does not name that bank or is past its pay_by date. Neither is sufficient for paying.
import { createReadStream, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { checkExecution, getPayout, parsePolicy, verifyLine } from "./receipt-verifier.mjs";

const { values: options, positionals } = parseArgs({ options: { payouts: { type: "boolean" }, bank: { type: "string" } }, allowPositionals: true });
if (positionals.length !== 2) throw new Error("usage: node verify-receipts.mjs [--payouts | --bank NAME] POLICY RECEIPTS");
if (options.bank !== undefined) options.payouts = true;
const policy = await parsePolicy(readFileSync(positionals[0], "utf8"));
// A request ID has one entry, so the index identifies the payout.
const printedIndexes = new Set();
let lineNumber = 0, receiptCount = 0, cancellationCount = 0, invalidCount = 0;
for await (const line of createInterface({ input: createReadStream(positionals[1]), crlfDelay: Infinity })) {
  lineNumber++;
  if (line.trim() === "") continue;
  try {
    const verified = await verifyLine(policy, line);
    const { kind, index, payout } = verified;
    if (options.bank !== undefined) checkExecution(verified, options.bank);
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
