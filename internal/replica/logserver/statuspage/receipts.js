// Verifies pasted receipts. Nothing of them reaches a request or the URL.

import { createElement, createFieldList, createVerdict, fetchText } from "./common.js";
import { QuorumError, isExpired, lacksInstruction, parsePolicy, parseStrictJSON, verifyLine } from "./verifier.js";
import { fetchVoids, renderVoid } from "./voids.js";

const maxReceiptCount = 100;

// labelByClassName has each class of a verdict, the worst first.
const labelByClassName = { error: "not valid or void", unknown: "not checked", warning: "valid with a warning", success: "valid" };

const fetchPolicy = () => fetchText("policy").catch(() => null);

// The policy is fetched with the page, and again only after the membership has changed.
let policyText = fetchPolicy();

function renderVerified({ kind, requestID, keyID, submitterID, loggedAt, index, checkpoint, payout }, voids) {
  const evidence = `It is entry ${index} of a checkpoint that ${checkpoint.cosignerCount} parties signed.`;
  let verdict = createVerdict("success", "The receipt is valid", `${evidence} The payout was logged and signed; only the bank can say whether it may be paid, or was.`);
  if (kind === "cancellation") {
    verdict = createVerdict("success", "The cancellation is valid", `${evidence} This request ID never was and never will be signed.`);
  } else if (!payout) {
    verdict = createVerdict("warning", "The receipt is valid, but it is not a payout", `${evidence} The signed message is not a payout instruction.`);
  } else if (isExpired(payout)) {
    verdict = createVerdict("warning", "The receipt is valid, but its pay-by date has passed", `${evidence} No bank may pay it any more; only the bank can say whether it was paid.`);
  } else if (lacksInstruction(payout)) {
    verdict = createVerdict("warning", "The receipt is valid, but it does not show the payee", `${evidence} It lacks the payout's instruction, so no bank pays it. The platform has the whole receipt.`);
  } else if (payout.replaces) {
    verdict = createVerdict("warning", "The receipt is valid, and replaces an earlier payout", `${evidence} The bank pays only one of them.`);
  }
  if (kind === "receipt") verdict = renderVoid(voids, { submitterID, loggedAt }) ?? verdict;
  return [verdict, createFieldList({
    Amount: payout && `${payout.currency} ${payout.amount}`, Beneficiary: payout?.beneficiary, Account: payout?.account,
    "Bank code": payout?.bank_code ?? payout?.bic, Scheme: payout?.scheme, Debtor: payout?.debtor_name, "Debtor's account": payout?.debtor_account,
    "Execution date": payout?.execution_date, "Creditor reference": payout?.creditor_reference,
    "Executing bank": payout?.executing_bank, "Pay by": payout?.pay_by, Reference: payout?.reference, Replaces: payout?.replaces,
    "Request ID": requestID, "Key ID": keyID, Submitter: submitterID, Logged: loggedAt.toISOString(),
  })];
}

const renderUnchecked = (reason) => [createVerdict("unknown", "The receipt was not checked", reason)];

function renderFailure(error) {
  if (error.name === "NotSupportedError") return renderUnchecked("This browser cannot verify Ed25519 signatures. Use a newer one.");
  if (error instanceof QuorumError) {
    return renderUnchecked("This party's trust policy does not confirm it. Either the membership has changed and the policy is out of date, or signatures are missing. " +
      "Try another party's page. Until then, neither pay nor reissue the payout.");
  }
  if (error instanceof SyntaxError) return renderUnchecked("The text is not a complete receipt, or has more than that. Copy all of it, from the first { to the last }. " +
    "Start each receipt on a new line, with nothing before or after it.");
  return [
    createVerdict("error", "The receipt is not valid", "It was altered, is incomplete or belongs to another log. Do not pay it. That says nothing about the original payout, so do not reissue it."),
    createElement("details", "", createElement("summary", "", "Technical detail"), createElement("pre", "", error.message)),
  ];
}

// renderGatewayError shows an error of the gateway, which nobody has signed.
const renderGatewayError = ({ code, detail }) => [
  createVerdict("unknown", "This is an error message, not a receipt", "It cannot be verified, and does not prove that the payout failed. Do not reissue the payout."),
  createFieldList({ Code: String(code), Detail: String(detail ?? "") }),
];

function isJSON(text) {
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}

// splitLines returns the pasted values with the numbers of their first lines. Unless the text is one
// value, a line that starts an object starts a value, so a truncated value never absorbs the next one.
function splitLines(text) {
  const isOneValue = isJSON(text), values = [];
  let isClosed = true;
  for (const [index, line] of text.split("\n").entries()) {
    if (line.trim() === "") continue;
    if (isClosed || (!isOneValue && /^\{|^\s*\{"/.test(line))) values.push({ position: `line ${index + 1}`, text: "" });
    values.at(-1).text += `${line}\n`;
    isClosed = !isOneValue && /^(\S.*)?\}\s*$/.test(line);
  }
  return values;
}

// splitResults returns the elements of a batch response or of an array, and any other value as it is.
function splitResults(pasted) {
  try {
    const value = parseStrictJSON(pasted.text);
    const results = Object.keys(value).join() === "results" ? value.results : value;
    if (!Array.isArray(results) || results.length === 0) return [pasted];
    return results.map((result, index) => ({ position: `${pasted.position}, element ${index + 1}`, text: JSON.stringify(result) }));
  } catch {
    return [pasted]; // renderResult reports the cause.
  }
}

// renderPosition identifies one of several values. A value that failed has only an unverified request ID.
const renderPosition = ({ position, text }, hasFailed) => createFieldList({
  "Pasted at": position, "Request ID, not verified": hasFailed && text.match(/"request_id"\s*:\s*"((?:[^"\\]|\\.){1,256})"/)?.[1],
});

async function renderResult(policy, voids, text) {
  const value = JSON.parse(text);
  const problem = value?.error ?? value;
  if (problem?.code) return renderGatewayError(problem);
  const { entry, proof, signature, results } = value?.receipt ?? value?.cancellation ?? value ?? {};
  if ((entry ?? proof ?? signature ?? results) === undefined) {
    return [createVerdict("unknown", "This is not a receipt", "A receipt has the fields entry, proof and signature. Nothing was checked.")];
  }
  return renderVerified(await verifyLine(policy, text), voids);
}

async function checkResults(values, voids) {
  const policy = await parsePolicy(await policyText);
  return Promise.allSettled(values.map(({ text }) => renderResult(policy, voids, text)));
}

// renderReceipts takes one JSON value, or several objects that each start a line. A byte-order mark may precede each.
export async function renderReceipts(text) {
  if (!isSecureContext) return renderUnchecked("A browser verifies signatures only on an https page. Open this page over https.");
  if (!await policyText) policyText = fetchPolicy();
  if (!await policyText) return renderUnchecked("This party did not send its trust policy. Open another party's page.");
  const values = splitLines(text.replace(/^\uFEFF/gm, "")).flatMap(splitResults);
  if (values.length > maxReceiptCount) return renderUnchecked(`This page checks at most ${maxReceiptCount} receipts at a time, and the text has ${values.length}.`);
  const voids = await fetchVoids();
  let outcomes = await checkResults(values, voids);
  if (outcomes.some(({ reason }) => reason instanceof QuorumError)) {
    policyText = await fetchPolicy() ?? policyText;
    outcomes = await checkResults(values, voids);
  }
  const results = outcomes.map(({ value, reason }, index) => {
    const [verdict, ...details] = value ?? renderFailure(reason);
    return values.length > 1 ? [verdict, renderPosition(values[index], !value), ...details] : [verdict, ...details];
  });
  // The worst results come first, so that better ones cannot push one off the screen.
  const groups = Object.entries(labelByClassName).map(([className, label]) => ({ label, members: results.filter(([verdict]) => verdict.classList.contains(className)) }));
  const counts = groups.filter(({ members }) => members.length > 0).map(({ label, members }) => `${members.length} ${label}`);
  const summary = results.length > 1 ? [createElement("p", "counts", `${results.length} results: ${counts.join(", ")}`)] : [];
  return [...summary, ...groups.flatMap(({ members }) => members.flat()), createElement("p", "note",
    "Checked in this browser; nothing of it was sent. This is not sufficient for paying: the page, the policy and the voids come from one party, " +
    "and only custody bank accept checks the bank, the key and the earlier payments.")];
}
