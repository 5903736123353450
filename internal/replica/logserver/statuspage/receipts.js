// Verifies pasted receipts. Nothing of them reaches a request or the URL.

import { createElement, createFieldList, createVerdict, fetchText } from "./common.js";
import { parsePolicy, verifyLine } from "./verifier.js";

const maxReceiptCount = 100;

// The policy is fetched with the page, so that verifying needs no request.
let policyText = fetchText("policy").catch(() => null);

function renderVerified({ kind, requestID, keyID, submitterID, loggedAt, index, checkpoint, payout }) {
  const evidence = `It is entry ${index} of a checkpoint that ${checkpoint.cosignerCount} parties signed.`;
  let verdict = createVerdict("success", "The receipt is valid", `${evidence} The payout was logged and signed; only the bank can say whether it was paid.`);
  if (kind === "cancellation") {
    verdict = createVerdict("success", "The cancellation is valid", `${evidence} This request ID never was and never will be signed.`);
  } else if (!payout) {
    verdict = createVerdict("warning", "The receipt is valid, but it is not a payout", `${evidence} The signed message is not a payout instruction.`);
  }
  return [verdict, createFieldList({
    Amount: payout && `${payout.currency} ${payout.amount}`, Beneficiary: payout?.beneficiary, Account: payout?.account,
    "Executing bank": payout?.executing_bank, "Pay by": payout?.pay_by, Reference: payout?.reference,
    "Request ID": requestID, "Key ID": keyID, Submitter: submitterID, Logged: loggedAt.toISOString(),
  })];
}

const renderUnchecked = (reason) => [createVerdict("unknown", "The receipt was not checked", reason)];

function renderFailure(error) {
  if (error.name === "NotSupportedError") return renderUnchecked("This browser cannot verify Ed25519 signatures. Use a newer one.");
  if (error instanceof SyntaxError) return renderUnchecked("The text is not a complete receipt. Copy all of it, from the first { to the last }.");
  return [
    createVerdict("error", "The receipt is not valid", "It was altered, is incomplete or belongs to another log. Do not pay it. That says nothing about the original payout, so do not reissue it."),
    createElement("details", "", createElement("summary", "", "Technical detail"), createElement("pre", "", error.message)),
  ];
}

// renderReceipts takes one JSON object, or several that each start a line.
export async function renderReceipts(text) {
  if (!isSecureContext) return renderUnchecked("A browser verifies signatures only on an https page. Open this page over https.");
  if (!await policyText) policyText = fetchText("policy").catch(() => null);
  if (!await policyText) return renderUnchecked("This party did not send its trust policy. Open another party's page.");
  const receipts = text.split(/(?<=\})\s*\n(?=\{)/);
  if (receipts.length > maxReceiptCount) return renderUnchecked(`This page checks at most ${maxReceiptCount} receipts at a time.`);
  const policy = await parsePolicy(await policyText);
  const results = await Promise.all(receipts.map((receipt) => verifyLine(policy, receipt).then(renderVerified, renderFailure)));
  // Failures come first, so that valid receipts cannot push one off the screen.
  const isValid = ([verdict]) => verdict.classList.contains("success");
  return [...results.sort((a, b) => isValid(a) - isValid(b)).flat(), createElement("p", "note",
    "Checked in this browser; nothing was sent. The page and the policy come from one party, so before paying, run custody verify with your own policy.")];
}
