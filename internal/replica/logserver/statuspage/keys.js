// Describes who may use a key, and within which limits.

import { createElement, createFieldList, createVerdict, formatNumber } from "./common.js";

// summarizeAccess returns the class and the text of the verdict on a key.
function summarizeAccess({ frozen, limits, submitters }) {
  if (frozen) return ["warning", "frozen"];
  const unrevoked = submitters.filter(({ revoked }) => !revoked);
  if (unrevoked.length === 0) return ["warning", "unusable, because it is granted to no current submitter"];
  if (!unrevoked.some(({ can_pay: canPay }) => canPay)) return ["warning", "unusable, because the limits refuse every payout"];
  const isRestricted = limits.length > 0 || unrevoked.some((submitter) => submitter.limits.length > 0 || submitter.request_id_prefix);
  return isRestricted ? ["warning", "usable only within the restrictions below"] : ["success", "active"];
}

// renderAccessVerdict takes the party's report, which shows whether its answer is current.
function renderAccessVerdict(name, access, report, explanation) {
  const [className, state] = summarizeAccess(access);
  if (report.contributing && report.can_sign) return createVerdict(className, `This party reports ${name} as ${state}`, explanation);
  const hasNoQuorum = !report.can_sign && !report.cut_off && report.ready && report.phase === "member";
  return createVerdict("unknown", `This party last knew ${name} as ${state}`, hasNoQuorum
    ? "The cluster cannot sign now, so no key signs, and no party can confirm this answer."
    : "It takes no part in signing now, so its answer may be out of date. Open another party's page.");
}

export const renderKeyVerdict = (id, access, report) =>
  renderAccessVerdict(id, access, report, "This answer is not verified, and does not prove that the key has no later request.");

const describeBound = (bound) => (bound ? `at most ${bound}` : "any amount");
const describeLimit = (limit) => `${describeBound(limit.max_amount)} in one payout, ${describeBound(limit.max_daily_total)} in any 24 hours`;

const describeLimits = (limits) => limits.map((limit) => `${limit.currency}, ${describeLimit(limit)}`).join("; ");

// An owner without limits needs no approval.
function describeApprovers(limits, approvers) {
  if (!approvers || limits.length === 0) return "";
  return `With the approval of ${approvers.quorum} of its ${approvers.public_keys.length} approvers, also ${describeLimits(approvers.limits)}.`;
}

const renderExplanation = (...sentences) => createElement("p", "", sentences.filter(Boolean).join(" "));

function describeSubmitter({ revoked, request_id_prefix: prefix, limits, approvers, can_pay: canPay }) {
  if (revoked) return "Revoked; all its new requests are refused.";
  return [
    canPay ? "" : "All its new payouts with this key are refused.",
    limits.length > 0 ? `Only ${describeLimits(limits)}.` : "No limit of its own.",
    describeApprovers(limits, approvers),
    prefix ? `Only request IDs that start with "${prefix}".` : "",
  ].filter(Boolean).join(" ");
}

const renderLimits = (limits) => createFieldList(Object.fromEntries(limits.map((limit) => [limit.currency, describeLimit(limit)])));

const renderSubmitters = (submitters) => [
  createElement("h3", "", "Submitters"),
  createFieldList(Object.fromEntries(submitters.map((submitter) => [submitter.submitter_id, describeSubmitter(submitter)]))),
];

export const renderNamespace = (name, { key_count: keyCount, max_keys: maxKeys, ...access }, report) => [
  renderAccessVerdict(`the namespace ${name}`, access, report, "This answer is not verified."),
  createElement("p", "", `It has ${formatNumber(keyCount)} of at most ${formatNumber(maxKeys)} keys. A key can have its own grants, freeze and limits, so look it up too.`),
  createElement("h3", "", "Spending limits of each key"),
  renderLimits(access.limits),
  renderExplanation(access.limits.length > 0 ? "A key without its own limits signs only payouts in these currencies." : "The namespace sets no limit.",
    describeApprovers(access.limits, access.approvers)),
  ...renderSubmitters(access.submitters),
];

export const renderKeyAccess = ({ limits, approvers, submitters }) => [
  createElement("h3", "", "Spending limits"),
  renderLimits(limits),
  renderExplanation(limits.length > 0 ? "The key signs only payouts in these currencies." : "The key has no limit of its own.", describeApprovers(limits, approvers)),
  ...renderSubmitters(submitters),
  createElement("p", "", "A request needs a submitter that is granted the key, and must fit the limits of both. What remains of a daily total is not public."),
];
