import { createElement, createFieldList, createVerdict, fetchJSON, fetchPath, formatNumber, getElement } from "./common.js";
import { renderKeyAccess, renderKeyVerdict, renderNamespace } from "./keys.js";
import { renderReceipts } from "./receipts.js";
import { decodeBase64, encodeHex, readUint64 } from "./verifier.js";
import { fetchVoids, renderVoid } from "./voids.js";

const maxIDLength = 128;
const entryTypeNames = { 1: "signing request", 2: "key activation", 3: "genesis", 4: "proposal", 5: "approvals", 6: "cancellation", 7: "end of an epoch", 8: "start of an epoch", 9: "new rules", 10: "root key of a namespace" };

function createLookupLink(kind, value) {
  const link = createElement("a", "", value);
  link.href = `#${new URLSearchParams({ [kind]: value })}`;
  return link;
}

// decodeEntry decodes an entry as docs/reference/formats.md describes it.
function decodeEntry(entry) {
  let offset = 9;
  const readBytes = (length) => entry.subarray(offset, (offset += length));
  const readID = () => new TextDecoder().decode(readBytes(readBytes(1)[0]));
  const type = entry[0];
  const fields = {
    Type: `${entryTypeNames[type] ?? (type >= 32 && type <= 63 ? "key ceremony" : "unknown")} (${type})`,
    Time: new Date(Number(readUint64(entry, 1))).toISOString(),
  };
  if (type === 1) {
    fields["Previous entry"] = createLookupLink("index", String(readUint64(readBytes(8), 0)));
    fields["Public key"] = encodeHex(readBytes(32));
    fields["Commitment"] = encodeHex(readBytes(32));
  }
  if (type === 1 || type === 6) {
    fields["Key ID"] = createLookupLink("key", readID());
    fields["Request ID"] = readID();
    fields["Submitter"] = readID();
  } else if (type === 2) {
    fields["Public key"] = encodeHex(readBytes(32));
    const keyID = readID();
    fields["Key ID"] = createLookupLink("key", keyID);
    if (offset < entry.length) {
      fields["Namespace"] = createLookupLink("key", `${keyID.slice(0, readBytes(1)[0])}*`);
      fields["Created by"] = readID();
    }
  } else if (type === 10) {
    fields["Public key"] = encodeHex(readBytes(32));
    fields["Namespace"] = createLookupLink("key", `${readID()}*`);
  } else {
    fields["Size"] = `${formatNumber(entry.length)} bytes`;
  }
  return fields;
}

const renderEntry = (title, entry) => [createElement("h3", "", title), createFieldList(decodeEntry(entry))];

// renderEntryVoid returns one verdict for a request that is void or may be so, and none for any other entry.
function renderEntryVoid(voids, entry) {
  const { Submitter: submitterID, Time: time } = decodeEntry(entry);
  const verdict = entry[0] === 1 && renderVoid(voids, { submitterID, loggedAt: new Date(time) });
  return verdict ? [verdict] : [];
}

function renderProvenEntry(label, { entry, proof }) {
  const [, index] = proof.match(/^index (\d+)$/m);
  const details = createElement("details", "", createElement("summary", "", "Inclusion proof"), createElement("pre", "", proof));
  return [...renderEntry(`${label} ${index}`, decodeBase64(entry)), details];
}

// getLookupPath also encodes the slash before the IDs "." and "..", which a
// browser would otherwise resolve as path segments.
const getLookupPath = (kind, id) => `lookup/${kind}${/^\.\.?$/.test(id) ? "%2F" : "/"}${encodeURIComponent(id)}`;

// Each lookup has a pattern of valid values, the rule in words, and a verdict for status 404.
const lookupByKind = new Map(Object.entries({
  index: {
    pattern: /^(\d,?){1,19}$/,
    rule: "An entry number is a whole number, such as 17.",
    notFound: ["This party has no such entry", "Its log is not that long yet."],
    async renderResult(text) {
      const index = BigInt(text.replaceAll(",", ""));
      const [response, voids] = await Promise.all([fetchPath(`entry/${index}`), fetchVoids()]);
      const entry = new Uint8Array(await response.arrayBuffer());
      return [...renderEntryVoid(voids, entry), ...renderEntry(`Entry ${index}`, entry), createElement("p", "note", "This is one party's unverified answer. An entry does not show that anything was paid.")];
    },
  },
  request: {
    pattern: /^[ -~]{1,128}$/,
    rule: "A request ID has only unaccented letters, digits, spaces and plain punctuation. Look for accents, curly quotes or long dashes.",
    notFound: ["This party has no entry for this request ID",
      "That does not prove that the payout failed: it may still be logged and signed. Do not reissue it. Ask the payment backend to retry the same ID or to cancel it."],
    async renderResult(id) {
      const [proven, voids] = await Promise.all([fetchJSON(getLookupPath("request", id)), fetchVoids()]);
      const entry = decodeBase64(proven.entry), loggedID = decodeEntry(entry)["Request ID"], voidVerdicts = renderEntryVoid(voids, entry);
      if (loggedID !== id) {
        return [...voidVerdicts, createVerdict("warning", "This party reports another spelling of this request ID",
          `The log has this UUID as ${loggedID}. Do not reissue the payout. Ask the payment backend to retry or to cancel it in that spelling.`),
        ...renderProvenEntry("Entry", proven)];
      }
      const verdict = entry[0] === 6
        ? createVerdict("warning", "This party reports the request ID as cancelled", "This answer is not verified. The proof is the cancellation that the payment backend holds.")
        : voidVerdicts[0] ?? createVerdict("success", "This party reports the request as logged",
          "It may be signed already or later, so do not reissue it. The entry does not show the amount or the beneficiary, or that it was signed or paid.");
      return [verdict, ...renderProvenEntry("Entry", proven)];
    },
  },
  key: {
    pattern: /^([\w.-]{1,64}|[\w.-]{1,63}\*)$/,
    rule: "A key ID has at most 64 unaccented letters, digits, dots, hyphens and underscores, such as key-7. A namespace ends with a star, as merchant-* does.",
    notFound: ["This party knows no such key", "Check the spelling and the letter case. A new key appears only after it has been generated."],
    async renderResult(id) {
      if (id.endsWith("*")) {
        const [{ root, ...namespace }, report] = await Promise.all([fetchJSON(getLookupPath("namespace", id.slice(0, -1))), fetchJSON("status")]);
        return [...renderNamespace(id, namespace, report), ...renderProvenEntry("Root key: entry", root)];
      }
      const [{ activation, head, ...access }, report] = await Promise.all([fetchJSON(getLookupPath("key", id)), fetchJSON("status")]);
      return [
        renderKeyVerdict(id, access, report),
        ...renderKeyAccess(access),
        ...(head.entry === activation.entry ? [] : renderProvenEntry("Latest request: entry", head)),
        ...renderProvenEntry("Activation: entry", activation),
      ];
    },
  },
}));

async function renderLookup({ pattern, rule, notFound, renderResult }, value) {
  if (!pattern.test(value)) return [createVerdict("unknown", "Nothing was looked up", rule)];
  return renderResult(value).catch(({ status }) => [status === 404 ? createVerdict("unknown", ...notFound)
    : createVerdict("unknown", "This party cannot answer now", "A payout may still be logged and signed, so do not reissue it. Try again later, or on another party's page.")]);
}

let latestResult;

// showResult ignores a result that a later lookup has superseded.
async function showResult(result) {
  latestResult = result;
  getElement("lookup-result").replaceChildren();
  const children = await result;
  if (latestResult !== result) return;
  getElement("lookup-result").replaceChildren(...children);
  const section = getElement("lookup").parentElement;
  section.scrollIntoView({ block: section.offsetHeight < innerHeight ? "nearest" : "start" });
}

// showLinkedLookup shows the lookup in the URL's fragment, such as #index=17.
export function showLinkedLookup() {
  const [[kind, value] = []] = new URLSearchParams(location.hash.slice(1));
  if (!lookupByKind.has(kind)) return;
  getElement("lookup-kind").value = kind;
  getElement("lookup-value").value = value;
  showResult(renderLookup(lookupByKind.get(kind), value.trim()));
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const [kind, value] = [getElement("lookup-kind").value, getElement("lookup-value").value.trim()];
  // A receipt is private, so it must stay here even if another kind is selected.
  if (kind === "receipt" || value.length > maxIDLength || /"(request_id|message|salt)"\s*:/.test(value)) {
    history.replaceState(null, "", location.pathname);
    showResult(renderReceipts(getElement("lookup-value").value));
    return;
  }
  const { hash } = createLookupLink(kind, value);
  if (location.hash === hash) showLinkedLookup();
  else location.hash = hash;
});
// A verdict is about the text that was submitted.
getElement("lookup").addEventListener("input", () => {
  latestResult = null;
  getElement("lookup-result").replaceChildren();
});
getElement("lookup-value").addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey) return;
  event.preventDefault();
  getElement("lookup").requestSubmit();
});
addEventListener("hashchange", showLinkedLookup);
