// All values from the server or the user reach the page as text nodes.

const refreshIntervalMS = 1000;
const requestTimeoutMS = 5000;
const plotDurationMS = 300_000;
const rateSampleCount = 6;
// An idle cluster renews its cosignatures every second.
const maxAgeSeconds = 10;
const entryTypeNames = { 1: "signing request", 2: "key activation", 3: "genesis", 4: "proposal", 5: "approvals" };

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => value.toLocaleString("en-US");
const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
const decodeBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
const readUint64 = (bytes, offset) => new DataView(bytes.buffer).getBigUint64(offset);

// setText leaves unchanged text alone, which keeps the user's selection.
function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// fetchPath takes a relative path, so that the page also works under a proxy's prefix.
async function fetchPath(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(requestTimeoutMS) });
  if (!response.ok) {
    const isPlainText = response.headers.get("Content-Type")?.startsWith("text/plain");
    throw new Error(isPlainText ? (await response.text()).trim() : `HTTP status ${response.status}`);
  }
  return response;
}

const fetchJSON = async (path) => (await fetchPath(path)).json();

function parseCheckpoint(note) {
  const [origin, size, root, , ...signatureLines] = note.trimEnd().split("\n");
  const timestampByCosigner = new Map();
  for (const line of signatureLines) {
    const [, name, encoded] = line.split(" ");
    const payload = decodeBase64(encoded);
    // A cosignature is a key ID (4), a timestamp (8) and a signature (64).
    if (payload.length === 76) timestampByCosigner.set(name, Number(readUint64(payload, 4)));
  }
  return { origin, size: BigInt(size), root, timestampByCosigner };
}

// computeAge uses the third-newest cosignature, which two faulty clocks cannot
// move outside the range of the others.
function computeAge(checkpoint, nowMS) {
  const timestamps = [...checkpoint.timestampByCosigner.values()].sort((a, b) => b - a);
  return Math.max(0, Math.floor(nowMS / 1000) - timestamps[2]);
}

function formatAge(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

function showHealth(className, text) {
  getElement("health").className = className;
  setText("health", text);
}

function showCosigners(peers, checkpoint, nowMS) {
  const items = peers.map(({ party, connected }) => {
    const name = `party-${party}`;
    const timestamp = checkpoint?.timestampByCosigner.get(name);
    // An idle log keeps the last cosignature of a party that has stopped.
    const age = Math.floor(nowMS / 1000) - timestamp;
    let signature = createElement("small", "success", "✓ cosigned");
    if (timestamp === undefined) signature = createElement("small", "", "no cosignature");
    else if (age > maxAgeSeconds) signature = createElement("small", "warning", `✓ ${formatAge(age)} ago`);
    const link = createElement("small", connected ? "" : "error", connected ? "connected" : "disconnected");
    return createElement("li", timestamp === undefined ? "" : "cosigned", createElement("strong", "", name), signature, link);
  });
  getElement("cosigners").replaceChildren(...items);
  setText("quorum", checkpoint ? `cosigned by ${checkpoint.timestampByCosigner.size} of ${peers.length} parties; 5 are required` : "not available");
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

async function refreshStatus() {
  const [report, history, checkpoint] = await Promise.all([
    fetchJSON("status"),
    fetchJSON("history"),
    fetchPath("checkpoint").then((response) => response.text()).then(parseCheckpoint).catch(() => null),
  ]);
  setText("party", `· party-${report.party}`);
  setText("key-count", formatNumber(report.key_count));
  showCosigners(report.peers ?? [], checkpoint, history.time_ms);
  showRate(history);
  if (!checkpoint) {
    for (const id of ["size", "age", "root"]) setText(id, "–");
    showHealth("warning", "No checkpoint from this party");
    return;
  }
  // The party's clock is used, since the browser's may be wrong.
  const age = computeAge(checkpoint, history.time_ms);
  setText("origin", checkpoint.origin);
  setText("size", formatNumber(checkpoint.size));
  setText("root", checkpoint.root);
  setText("age", formatAge(age));
  if (age > maxAgeSeconds) showHealth("error", "Checkpoint is stale");
  else if (!report.ready) showHealth("warning", "Not serving requests");
  else showHealth("success", "Up to date");
}

async function pollStatus() {
  try {
    if (!document.hidden) await refreshStatus();
  } catch (error) {
    setText("age", "–");
    showHealth("error", `Party unreachable: ${error.message}`);
  }
  setTimeout(pollStatus, refreshIntervalMS);
}

function createLookupLink(kind, value) {
  const link = createElement("a", "", value);
  link.href = `#${new URLSearchParams({ [kind]: value })}`;
  return link;
}

// listEntryFields decodes an entry as docs/reference/formats.md describes it.
function listEntryFields(entry) {
  let offset = 9;
  const readBytes = (length) => entry.subarray(offset, (offset += length));
  const readID = () => new TextDecoder().decode(readBytes(readBytes(1)[0]));
  const type = entry[0];
  const fields = {
    Type: `${entryTypeNames[type] ?? (type >= 32 && type <= 63 ? "key ceremony" : "unknown")} (${type})`,
    Time: new Date(Number(readUint64(entry, 1))).toISOString(),
  };
  if (type === 1) {
    fields["Previous entry"] = createLookupLink("index", String(readUint64(readBytes(8).slice(), 0)));
    fields["Public key"] = formatHex(readBytes(32));
    fields["Commitment"] = formatHex(readBytes(32));
    fields["Key ID"] = createLookupLink("key", readID());
    fields["Request ID"] = readID();
    fields["Submitter"] = readID();
  } else if (type === 2) {
    fields["Public key"] = formatHex(readBytes(32));
    fields["Key ID"] = createLookupLink("key", readID());
  } else {
    fields["Size"] = `${formatNumber(entry.length)} bytes`;
  }
  return Object.entries(fields);
}

function renderEntry(title, entry) {
  const rows = listEntryFields(entry).flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]);
  return [createElement("h3", "", title), createElement("dl", "fields", ...rows)];
}

function renderProvenEntry(label, { entry, proof }) {
  const [, index] = proof.match(/^index (\d+)$/m);
  const details = createElement("details", "", createElement("summary", "", "Inclusion proof"), createElement("pre", "", proof));
  return [...renderEntry(`${label} ${index}`, decodeBase64(entry)), details];
}

// getLookupPath also encodes the slash before the IDs "." and "..", which a
// browser would otherwise resolve as path segments.
const getLookupPath = (kind, id) => `lookup/${kind}${/^\.\.?$/.test(id) ? "%2F" : "/"}${encodeURIComponent(id)}`;

const lookupByKind = new Map(Object.entries({
  async index(text) {
    if (!/^\d[\d,]*$/.test(text)) throw new Error(`index is "${text}", expected a decimal number`);
    const index = BigInt(text.replaceAll(",", ""));
    return renderEntry(`Entry ${index}`, new Uint8Array(await (await fetchPath(`entry/${index}`)).arrayBuffer()));
  },
  async request(id) {
    return renderProvenEntry("Entry", await fetchJSON(getLookupPath("request", id)));
  },
  async key(id) {
    const { activation, head, frozen } = await fetchJSON(getLookupPath("key", id));
    return [
      createElement("p", frozen ? "warning" : "success", `Key ${id} is ${frozen ? "frozen" : "active"}.`),
      ...(head.entry === activation.entry ? [] : renderProvenEntry("Latest request: entry", head)),
      ...renderProvenEntry("Activation: entry", activation),
    ];
  },
}));

// runLookup shows the lookup in the URL's fragment, such as #index=17.
async function runLookup() {
  const fragment = location.hash;
  const [[kind, value] = []] = new URLSearchParams(fragment.slice(1));
  const result = getElement("lookup-result");
  result.replaceChildren();
  if (!lookupByKind.has(kind)) return;
  getElement("lookup-kind").value = kind;
  getElement("lookup-value").value = value;
  const children = await lookupByKind.get(kind)(value).catch((error) => [createElement("p", "error", error.message)]);
  if (location.hash === fragment) result.replaceChildren(...children);
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const { hash } = createLookupLink(getElement("lookup-kind").value, getElement("lookup-value").value.trim());
  if (location.hash === hash) runLookup();
  else location.hash = hash;
});
addEventListener("hashchange", runLookup);
runLookup();
pollStatus();
