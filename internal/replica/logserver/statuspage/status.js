import { createElement, createVerdict, fetchJSON, fetchText, formatCount, formatNumber, getElement, setText } from "./common.js";
import { showLinkedLookup } from "./lookup.js";
import { decodeBase64, readUint64 } from "./verifier.js";

const refreshIntervalMS = 1000;
const healthTimeoutMS = 1800;
const plotDurationMS = 300_000;
const rateSampleCount = 6;
const quorum = 5;

const problemLabels = {
  unreachable: "Unreachable", duplicated: "Runs twice", outdated: "Too old", recovering: "Recovering",
  no_signer: "No signer", partitioned: "Partitioned", stalled: "No new blocks", future_block: "Block time ahead",
};

// setChildren leaves unchanged content alone, which keeps the focus and avoids repeated announcements.
function setChildren(id, ...children) {
  const element = getElement(id);
  if (element.textContent !== children.map((child) => child.textContent).join("")) element.replaceChildren(...children);
}

function describeProblem({ cause, clock_offset_ms: offsetMS }) {
  if (cause !== "clock_skew") return problemLabels[cause] ?? "Not ready";
  return `Clock ${Math.round(Math.abs(offsetMS) / 1000)} s ${offsetMS > 0 ? "ahead" : "behind"}`;
}

function createPartyCard(peer, className, state, details, roles = []) {
  const link = createElement("a", "", `party-${peer.party}`);
  if (/^https?:/.test(peer.public_url)) link.href = `${peer.public_url}/`;
  return createElement("li", className, link, createElement("strong", "", state),
    createElement("span", "details", ...details.map((detail) => createElement("small", "", detail))),
    createElement("small", "roles", roles.filter(Boolean).join(" · ")));
}

const createUnknownCard = (peer) => createPartyCard(peer, "unknown", "Unknown", ["Replica unknown", "Signers unknown"]);

function showParties(report) {
  setChildren("parties", ...report.peers.map((peer) => {
    if (report.phase !== "member") return createUnknownCard(peer);
    const problem = report.problems.find(({ party }) => party === peer.party);
    if (report.cut_off && problem?.cause === "unreachable") return createPartyCard(peer, "unknown", "Not reached", ["Replica unknown", "Signers unknown"]);
    const details = problem?.cause === "unreachable" ? ["Replica silent", "Signers unknown"]
      : [peer.ready ? "Replica up" : "Replica not voting", formatCount(peer.signer_count, "signer")];
    // Without a quorum no term begins, so the last leader is only a name.
    const roles = [peer.party === report.leader && report.can_sign && problem?.cause !== "unreachable" && "Leader", peer.party === report.party && "This page"];
    return createPartyCard(peer, problem ? "error" : "success", problem ? describeProblem(problem) : "Ready", details, roles);
  }));
}

function showVersions(report) {
  setText("rules", report.phase === "member" ? `the rules of version ${report.rules_version} are active` : "");
  setChildren("versions", ...report.peers.flatMap(({ party, version, supported_rules_version: supported }) => [
    createElement("dt", "", `party-${party}`),
    createElement("dd", "", supported ? `${version ?? "An earlier release"}, knows the rules of version ${supported}` : "Unknown"),
  ]));
}

function createHeadline(report) {
  if (report.phase !== "member") return createVerdict("unknown", "This party takes no part in signing now", `${report.summary}. Open another party's page for the state of the cluster.`);
  if (report.cut_off) {
    const reachedCount = report.peers.length - 1 - report.problems.filter(({ cause }) => cause === "unreachable").length;
    return createVerdict("unknown", reachedCount === 0 ? "This party reaches no other party" : `This party reaches only ${reachedCount} of the other parties`,
      "It may be cut off from them, so it does not know whether the cluster can sign. Open another party's page, and do not reissue payouts.");
  }
  const readyCount = report.peers.length - report.problems.length;
  const explanation = `${readyCount} of ${report.peers.length} parties are ready; signing needs ${quorum}.` +
    (report.ready && !report.complete ? " This party has not rejoined, or lacks old messages, so planned work must wait." : "");
  if (!report.can_sign) return createVerdict("error", "The cluster cannot sign", `${explanation} Payouts are delayed; do not reissue them.`);
  if (readyCount === quorum) return createVerdict("warning", "The cluster can sign, but tolerates no more failures", explanation);
  return createVerdict("success", `The cluster can sign, and tolerates ${formatCount(readyCount - quorum, "more failure")}`, explanation);
}

// knownPeers keeps the links to the other parties when this one stops answering.
let knownPeers = [];

async function refreshHealth() {
  const report = await fetchJSON("status", healthTimeoutMS).catch(() => null);
  const latency = report?.can_sign && report.latency;
  setText("latency", latency ? `${formatNumber(latency.median_ms)} ms` : "–");
  setText("latency-p99", latency ? `p99 ${formatNumber(latency.p99_ms)} ms` : "");
  if (!report) {
    setChildren("health", createVerdict("unknown", "This party does not answer", "It is unknown whether the cluster can sign. Open another party's page."));
    setChildren("parties", ...knownPeers.map(createUnknownCard));
    return;
  }
  knownPeers = report.peers;
  setText("party", `as seen by party-${report.party}`);
  setText("key-count", report.phase === "member" ? formatNumber(report.key_count) : "–");
  setChildren("health", createHeadline(report));
  showParties(report);
  showVersions(report);
}

function parseCheckpoint(note) {
  const [origin, size, root, , ...signatureLines] = note.trimEnd().split("\n");
  // A cosignature is a key ID (4), a timestamp (8) and a signature (64).
  const cosignatures = signatureLines.map((line) => decodeBase64(line.split(" ")[2])).filter((payload) => payload.length === 76);
  // A checkpoint is only as recent as its last quorum: fewer parties can keep cosigning an old tree.
  const timestamp = cosignatures.map((payload) => Number(readUint64(payload, 4))).sort((a, b) => b - a)[quorum - 1];
  return { origin, size: BigInt(size), root, timestamp };
}

function formatAge(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

const computeRate = (older, newer) => (1000 * (newer.size - older.size)) / Math.max(newer.time_ms - older.time_ms, 1);

function showRate(history) {
  const samples = history.samples.filter((sample) => history.time_ms - sample.time_ms <= plotDurationMS);
  const rates = samples.slice(1).map((sample, i) => computeRate(samples[i], sample));
  const peak = Math.max(10, ...rates);
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= peak);
  const points = rates.map((rate, i) => [1000 * (1 - (history.time_ms - samples[i + 1].time_ms) / plotDurationMS), 100 * (1 - rate / maximum)]);
  const baseline = points.length > 0 ? [[points.at(-1)[0], 100], [points[0][0], 100]] : [];
  getElement("rate-line").setAttribute("points", points.join(" "));
  getElement("rate-area").setAttribute("points", [...points, ...baseline].join(" "));
  setText("rate-maximum", formatNumber(maximum));
  setText("rate-half", formatNumber(maximum / 2));
  const recent = samples.slice(-rateSampleCount);
  setText("rate", recent.length > 1 ? formatNumber(Math.round(computeRate(recent[0], recent.at(-1)))) : "–");
}

async function refreshLog() {
  const [history, checkpoint] = await Promise.all([fetchJSON("history"), fetchText("checkpoint").then(parseCheckpoint)]).catch(() => []);
  if (!checkpoint) {
    for (const id of ["size", "age", "root", "rate"]) setText(id, "–");
    return;
  }
  showRate(history);
  setText("origin", checkpoint.origin);
  setText("size", formatNumber(checkpoint.size));
  setText("root", checkpoint.root);
  // The party's clock is used, since the browser's may be wrong.
  setText("age", formatAge(Math.max(0, Math.floor(history.time_ms / 1000) - checkpoint.timestamp)));
}

// startPolling resolves after the first refresh.
async function startPolling(refresh) {
  try {
    if (!document.hidden) await refresh();
  } finally {
    setTimeout(startPolling, refreshIntervalMS, refresh);
  }
}

// The first refreshes move the layout, so a linked lookup scrolls into view after them.
await Promise.allSettled([startPolling(refreshHealth), startPolling(refreshLog)]);
showLinkedLookup();
