// Verifies custody receipts and cancellations offline. It needs only WebCrypto with
// Ed25519, so it runs in Node 20 and in a browser's secure context.
//
// It supports the policy that a cluster generates: one log and one group.
// docs/reference/formats.md describes each step.

function check(condition, message) {
  if (!condition) throw new Error(message);
}

// QuorumError means that a checkpoint has the log key's signature, but too few cosigners that the policy knows.
export class QuorumError extends Error {}

const encodeText = (text) => new TextEncoder().encode(text);
const decodeLatin1 = (bytes) => bytes.reduce((text, byte) => text + String.fromCharCode(byte), "");
export const encodeHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
const areEqual = (left, right) => left.length === right.length && left.every((byte, i) => byte === right[i]);
export const readUint64 = (bytes, offset) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length).getBigUint64(offset);

export const encodeBase64 = (bytes) => btoa(decodeLatin1(bytes));

// Node's own base64 and SHA-256 cost a fraction of the portable ones. Each call of WebCrypto goes through a thread pool.
const nodeBuffer = globalThis.process?.getBuiltinModule?.("node:buffer").Buffer, nodeCrypto = globalThis.process?.getBuiltinModule?.("node:crypto");

export function decodeBase64(text) {
  if (nodeBuffer) {
    const decoded = nodeBuffer.from(text, "base64");
    check(decoded.toString("base64") === text, "base64 is not canonical");
    return decoded;
  }
  const binary = atob(text);
  check(btoa(binary) === text, "base64 is not canonical");
  const bytes = new Uint8Array(binary.length);
  for (let i = 0; i < bytes.length; i++) bytes[i] = binary.charCodeAt(i);
  return bytes;
}

async function computeHash(...parts) {
  if (nodeCrypto) return nodeCrypto.hash("sha256", nodeBuffer.concat(parts), "buffer");
  const input = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  parts.reduce((offset, part) => (input.set(part, offset), offset + part.length), 0);
  return new Uint8Array(await crypto.subtle.digest("SHA-256", input));
}

// Returns compute with a cache of its last results, by the text of its argument. Each call of
// WebCrypto is slow, and the receipts of one batch share their checkpoint, their key and most of their path.
function cacheResults(maxCount, compute) {
  const results = new Map();
  return (text) => {
    if (results.has(text)) return results.get(text);
    if (results.size >= maxCount) results.clear();
    return results.set(text, compute(text)).get(text);
  };
}

const importKey = cacheResults(4096, (text) => crypto.subtle.importKey("raw", decodeBase64(text), "Ed25519", false, ["verify"]));

async function verifySignature(publicKey, message, signature) {
  return crypto.subtle.verify("Ed25519", await importKey(encodeBase64(publicKey)), signature, message);
}

async function parseKey(text, expectedType) {
  const [, name, id, encoded] = text.match(/^([^+]+)\+([0-9a-f]{8})\+(.+)$/) ?? [];
  const material = decodeBase64(encoded ?? "");
  check(material.length === 33 && material[0] === expectedType, `key ${text} is not of type ${expectedType}`);
  check(encodeHex(await computeHash(encodeText(`${name}\n`), material)).startsWith(id), `key ${name} has a wrong ID`);
  return { name, id, publicKey: material.subarray(1) };
}

// Parses the text of policy.txt.
export async function parsePolicy(text) {
  const lines = text.split("\n").map((line) => line.trim().split(/[ \t]+/));
  const findLines = (keyword) => lines.filter((fields) => fields[0] === keyword);
  const [logs, groups, quorums] = ["log", "group", "quorum"].map(findLines);
  check(logs.length === 1 && groups.length === 1 && quorums.length === 1 && quorums[0][1] === groups[0][1],
    "expected one log and one group, which is the quorum");
  const [, , threshold, ...members] = groups[0];
  check(/^[1-9]\d*$/.test(threshold), "expected a numeric threshold");
  // A witness is a list of keys, oldest first. A retired key counts for tree sizes up to its lastSize.
  const parseWitness = ([, name, key]) => Promise.all([...findLines("#custody-retired").filter((fields) => fields[1] === name), [null, name, key, 2n ** 64n]]
    .map(async ([, , text, lastSize]) => ({ ...await parseKey(text, 4), lastSize: BigInt(lastSize) })));
  const witnesses = await Promise.all(findLines("witness").filter(([, name]) => members.includes(name)).map(parseWitness));
  check(new Set(members).size === members.length, "the group repeats a member");
  check(new Set(witnesses.flat().map((key) => encodeHex(key.publicKey))).size === witnesses.flat().length, "the policy repeats a key");
  const policy = { log: await parseKey(logs[0][1], 1), witnesses, threshold: Number(threshold) };
  return { ...policy, verifyNote: cacheResults(maxVerifiedNotes, (note) => verifyNote(policy, note)) };
}

const maxVerifiedNotes = 256, maxNoteSize = 128 << 10, maxNoteSignatures = 64;

// Returns {size, root, cosignerCount} if the signed note satisfies the policy.
export const verifyCheckpoint = (policy, note) => policy.verifyNote(note);

async function verifyNote(policy, note) {
  check(encodeText(note).length <= maxNoteSize, `checkpoint exceeds ${maxNoteSize} bytes`);
  const match = note.match(/^(([^\n]+)\n(0|[1-9]\d*)\n(\S{44})\n)\n((?:— [^\p{White_Space}+]+ \S+\n)+)$/u);
  check(match && !/[\0-\x09\x0b-\x1f]/.test(note), "checkpoint is malformed");
  const [, body, origin, size, root, signatureBlock] = match;
  const signatureLines = signatureBlock.toWellFormed().split("\n").slice(0, -1).map((line) => line.split(" "));
  check(signatureLines.length <= maxNoteSignatures, `checkpoint has more than ${maxNoteSignatures} signatures`);
  check(BigInt(size) < 2n ** 63n, "checkpoint has a size of 2^63 or more");
  check(origin === policy.log.name, "checkpoint has another origin");
  let hasLogSignature = false;
  const cosigners = new Set(), keyReferences = new Set();
  const witnessKeys = policy.witnesses.flatMap((keys) => keys.find((key) => BigInt(size) <= key.lastSize) ?? []);
  for (const [, name, encoded] of signatureLines) {
    const payload = decodeBase64(encoded);
    check(payload.length > 4, `signature line of ${name} has no signature`);
    const id = encodeHex(payload.subarray(0, 4));
    check(!keyReferences.has(`${name} ${id}`), `checkpoint repeats a signature line of ${name}`);
    keyReferences.add(`${name} ${id}`);
    const key = [policy.log, ...witnessKeys].find((key) => key.name === name && key.id === id);
    if (key === policy.log) {
      check(await verifySignature(key.publicKey, encodeText(body), payload.subarray(4)), "signature of the log key is invalid");
      hasLogSignature = true;
    } else if (key) {
      const timestamp = readUint64(payload, 4);
      const message = encodeText(`cosignature/v1\ntime ${timestamp}\n${body}`);
      check(timestamp < 2n ** 63n && await verifySignature(key.publicKey, message, payload.subarray(12)), `cosignature of ${name} is invalid`);
      cosigners.add(encodeHex(key.publicKey));
    }
  }
  check(hasLogSignature, "checkpoint has no signature of the log key");
  if (cosigners.size < policy.threshold) {
    throw new QuorumError(`checkpoint has ${cosigners.size} cosigners, expected ${policy.threshold}; ` +
      "the policy may be out of date after a change of membership: run `custody setup update --policy FILE`");
  }
  return { size: BigInt(size), root: decodeBase64(root), cosignerCount: cosigners.size };
}

// Takes two hashes in base64, separated by a space.
const hashChildren = cacheResults(16384, async (text) => {
  const children = text.split(" ").map(decodeBase64);
  check(children.every((child) => child.length === 32), "inclusion proof has a hash of a wrong size");
  return encodeBase64(await computeHash(Uint8Array.of(1), ...children));
});

// The hashes of path are in base64.
async function verifyInclusion(entry, index, path, { size, root }) {
  check(index < size, "index is outside the tree");
  let node = encodeBase64(await computeHash(Uint8Array.of(0), entry));
  for (let lastIndex = size - 1n; lastIndex > 0n; index >>= 1n, lastIndex >>= 1n) {
    // The last node of a level has no sibling if its index is even.
    if (index % 2n === 0n && index === lastIndex) continue;
    check(path.length > 0, "inclusion proof is too short");
    node = await hashChildren(index % 2n === 1n ? `${path.shift()} ${node}` : `${node} ${path.shift()}`);
  }
  check(path.length === 0 && node === encodeBase64(root), "inclusion proof does not match the checkpoint");
}

async function verifyProof(policy, entry, proof) {
  const match = proof.match(/^c2sp\.org\/tlog-proof@v1\n(?:extra (\S*)\n)?index (0|[1-9]\d*)\n((?:\S{43}=\n)*)\n(.*)$/s);
  check(match, "proof is malformed");
  const [, extra = "", index, hashLines, note] = match;
  decodeBase64(extra);
  const checkpoint = await verifyCheckpoint(policy, note);
  await verifyInclusion(entry, BigInt(index), hashLines.split("\n").slice(0, -1), checkpoint);
  return { index: BigInt(index), checkpoint };
}

// Reads the fields that request and cancellation entries share. The IDs start at offset.
function parseEntry(entry, expectedType, offset) {
  check(entry[0] === expectedType, `entry has type ${entry[0]}, expected ${expectedType}`);
  const readID = () => decodeLatin1(entry.subarray(offset + 1, (offset += 1 + entry[offset])));
  const [keyID, requestID, submitterID] = [readID(), readID(), readID()];
  check(offset === entry.length, "entry has a wrong length");
  return { loggedAt: new Date(Number(readUint64(entry, 1))), keyID, requestID, submitterID };
}

// Matches text in either letter case, with any character escaped.
const buildLenientPattern = (text) => Array.from(text, (character) => {
  const codes = [character, character.toUpperCase()].map((variant) => variant.charCodeAt(0).toString(16));
  return String.raw`(?:${character === "u" ? "" : "\\\\?"}${character}|\\(?:u00|x)(?:${codes.join("|")}))`;
}).join("");

const typePrefixSyntax = new RegExp(buildLenientPattern("custody/payout/"), "i");
const quotedTypeSyntax = new RegExp(`${buildLenientPattern("type")}[:=>]*["']["':=>]*${typePrefixSyntax.source}`, "i");
// A comment or an escape follows the name, so the value may be anywhere after it.
const interruptedTypeSyntax = new RegExp(String.raw`${buildLenientPattern("type")}["':=>]*(?=[/#]|\\[^"])`, "i");

// Is true if a JSON parser, however lenient, could find a payout's type in the visible ASCII of a message. It takes linear time.
function hasPayoutType(message) {
  const text = message.replace(/[^!-~]/g, "");
  if (quotedTypeSyntax.test(text)) return true;
  const name = interruptedTypeSyntax.exec(text);
  return name !== null && typePrefixSyntax.test(text.slice(name.index + name[0].length));
}

const optionalMembers = ["account", "executing_bank", "pay_by", "replaces"];
const payoutMembers = ["amount", "beneficiary", "currency", "key_id", "reference", "request_id", "type"];
const privateMembers = ["amount", "blinding_id", "currency", "executing_bank", "instruction_hash", "key_id", "request_id", "type"];
const instructionMembers = ["account", "beneficiary", "debtor_account", "debtor_name", "reference", "scheme"];
const addressParts = ["address_line_1", "address_line_2", "building_number", "country", "postal_code", "region", "street", "town"];
const optionalInstructionMembers = ["bank_code", "bic", "category_purpose", "charge_bearer", "clearing_system", "creditor_reference", "creditor_reference_type",
  "end_to_end_id", "execution_date", "local_instrument", "purpose", "service_level", "beneficiary_ultimate_name", "debtor_ultimate_name",
  "debtor_bank_code", "debtor_clearing_system",
  ...addressParts.flatMap((part) => [`beneficiary_${part}`, `debtor_${part}`])];

// The table is part of the message format, and does not follow changes of ISO 4217.
export function getDecimals(currency) {
  if (/BIF|CLP|DJF|GNF|ISK|JPY|KMF|KRW|PYG|RWF|UGX|UYI|VND|VUV|XAF|XOF|XPF/.test(currency)) return 0;
  if (/BHD|IQD|JOD|KWD|LYD|OMR|TND/.test(currency)) return 3;
  return /CLF|UYW/.test(currency) ? 4 : 2;
}

// Returns the electronic form of an account that has the form of an IBAN, or null. A UUID is no IBAN.
export function normalizeIBAN(account) {
  if (/^([\da-f]{32}|[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12})$/i.test(account)) return null;
  const iban = account.replace(/[ .-]/g, "");
  return /^[A-Z]{2}\d{2}[A-Z\d]{11,30}$/i.test(iban) ? iban.toUpperCase() : null;
}

export function hasValidCheckDigits(iban) {
  const number = BigInt(Array.from(iban.slice(4) + iban.slice(0, 4), (character) => parseInt(character, 36)).join(""));
  return number % 97n === 1n && !/^..(00|01|99)/.test(iban);
}

function checkAccount(account) {
  const iban = normalizeIBAN(account);
  if (iban === null) return;
  check(account === iban, "payout has an IBAN with separators or lower case");
  check(hasValidCheckDigits(iban), "payout has an IBAN with wrong check digits");
}

const strictDecoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

// Matches the canonical JSON of an object with these members: sorted, without spaces, and with canonical text that only reference may lack.
function compileMembers(requiredNames, optionalNames) {
  // Canonical text has no control character but the tab and the line feed, which JSON escapes.
  const plain = String.raw`[^"\\\0-\x1f\x7f-\x9f\ufffd]*`, space = String.raw`[ \xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000]`;
  const text = String.raw`(?!${space}|\\[nt])${plain}(?:\\(?:["\\]|[nt](?!"))${plain})*(?<!${space})`;
  const members = requiredNames.concat(optionalNames).sort()
    .map((name) => `(?:"${name}":"${name === "reference" ? "" : '(?!")'}${text}"(?:,(?=")|(?=})))${requiredNames.includes(name) ? "" : "?"}`);
  return new RegExp(`^{${members.join("")}}$`);
}

const payoutSyntax = compileMembers(payoutMembers, optionalMembers), privateSyntax = compileMembers(privateMembers, ["pay_by", "replaces"]);
const instructionSyntax = compileMembers(instructionMembers, optionalInstructionMembers);

function parseMembers(bytes, subject, syntax) {
  const text = strictDecoder.decode(bytes);
  if (!syntax.test(text)) throw new Error(`${subject} is not canonical`);
  return JSON.parse(text);
}

const privateSuffix = encodeText('"type":"custody/payout/v4"}');

// Returns the members of a canonical payout message, or null for an opaque message.
function parsePayout(message) {
  const isPrivate = privateSuffix.every((byte, i) => byte === message[message.length - privateSuffix.length + i]);
  if (!isPrivate && !hasPayoutType(decodeLatin1(message))) return null;
  const payout = parseMembers(message, "payout message", isPrivate ? privateSyntax : payoutSyntax);
  const version = isPrivate ? 4 : "replaces" in payout ? 3 : optionalMembers.some((name) => name in payout) ? 2 : 1;
  check(payout.type === `custody/payout/v${version}`, "payout has a wrong type");
  check(!isPrivate || (/^[\da-f]{8}$/.test(payout.blinding_id) && /^[A-Za-z\d+/]{42}[AEIMQUYcgkosw048]=$/.test(payout.instruction_hash)), "payout has an invalid blinding_id or instruction_hash");
  check(!payout.replaces || (/^[ -~]{1,128}$/.test(payout.replaces) && payout.replaces !== payout.request_id), "payout replaces an invalid request ID or itself");
  check(/^[A-Z]{3}$/.test(payout.currency), "payout has an invalid currency");
  const [, integer, fraction = ""] = payout.amount.match(/^(0|[1-9]\d*)(?:\.(\d+))?$/) ?? [];
  check(integer && fraction.length === getDecimals(payout.currency) && /^0*[1-9]\d{0,17}$/.test(integer + fraction), "payout has an invalid amount");
  check(!payout.pay_by || (/^\d{4}-\d\d-\d\d$/.test(payout.pay_by) && new Date(payout.pay_by).toJSON()?.startsWith(payout.pay_by)), "payout has an invalid pay_by date");
  if (payout.account) checkAccount(payout.account);
  return payout;
}

const maxInstructionSize = 8192;

// Returns the record of a version 4 payout, in any order: its message, with the instruction's members in place of the hash and the blinding ID.
async function openInstruction(payout, fields) {
  const [instruction, salt] = [fields.instruction, fields.instruction_salt].map(decodeBase64);
  check(payout?.instruction_hash, "receipt has an instruction, but its message has no instruction_hash");
  check(instruction.length <= maxInstructionSize && salt.length === 16 && areEqual(await computeHash(salt, instruction), decodeBase64(payout.instruction_hash)),
    "instruction does not match the message's instruction_hash");
  const record = parseMembers(instruction, "instruction", instructionSyntax);
  for (const name in payout) {
    if (name !== "blinding_id" && name !== "instruction_hash") record[name] = payout[name];
  }
  return record;
}

const sortMembers = (object) => Object.fromEntries(Object.keys(object).sort().map((name) => [name, object[name]]));

// Returns the record of a receipt with an instruction. It verifies neither the signature nor the proof.
export const readRecord = (fields) => openInstruction(parsePayout(decodeBase64(fields.message)), fields);

// Is true for a version 4 payout whose receipt has only the hash of its instruction, as that of a lookup has.
export const lacksInstruction = (payout) => "instruction_hash" in payout;

// Is JSON.parse, but refuses a repeated name, which would show one value to this parser and another to the next.
export function parseStrictJSON(text) {
  const countStrings = (json) => json.match(/"(?:[^"\\]|\\.)*"/g)?.length;
  const value = JSON.parse(text);
  check(countStrings(text) === countStrings(JSON.stringify(value)), "JSON has a repeated name");
  return value;
}

// Returns line without the white space around it. A byte-order mark is no white space.
export const trimLine = (line) => line.match(/\P{White_Space}(?:.*\P{White_Space})?/su)?.[0] ?? "";

// Verifies the JSON text of a receipt or a cancellation, or throws an Error. It returns
// {kind, requestID, keyID, submitterID, loggedAt, index, checkpoint, payout}, where kind is
// "receipt" or "cancellation", and payout is null unless a payout message was signed.
// That shows that the line is authentic, and not that a bank may pay it.
export async function verifyLine(policy, line) {
  // A response of POST /v1/cancel wraps the object in a member that names its kind.
  const [, memberName, object = trimLine(line)] = trimLine(line).match(/^\{[\t\n\f\r ]*"(cancellation|receipt)"[\t\n\f\r ]*:(.*)\}$/s) ?? [];
  const { replaced, ...fields } = parseStrictJSON(object);
  const verified = await verifyFields(policy, fields);
  check(!memberName || memberName === verified.kind, `member ${memberName} holds no ${memberName}`);
  if (replaced !== undefined) {
    const first = await verifyFields(policy, replaced);
    check(first.kind === "receipt" && first.requestID === verified.payout?.replaces, "replaced is not the receipt that the message names in replaces");
  }
  return verified;
}

// Returns the payout of a result of verifyLine. It throws for any other line, for a receipt
// without its instruction, and for a replacement, since the payout that it replaces may be paid.
export function getPayout({ kind, payout }) {
  check(payout, `${kind} is not of a payout`);
  check(!payout.replaces, "payout replaces another one that may be paid; only `custody bank accept` can decide it");
  check(!lacksInstruction(payout), "receipt lacks the instruction of its payout; sending the payout again returns the whole receipt");
  return payout;
}

// A BIC with the branch code XXX equals its first eight characters.
const normalizeBank = (name) => name.toLowerCase().replace(/^([a-z\d]{4}[a-z]{2}[a-z\d]{2})xxx$/, "$1");

export const isExpired = (payout, now = new Date()) => Boolean(payout.pay_by) && payout.pay_by < now.toISOString().slice(0, 10);

// Is getPayout, and also throws unless the payout names bank and is not past its pay_by date. A bank
// must still check the key, the voids and its earlier payments, as `custody bank accept` does.
export function checkExecution(verified, bank, now = new Date()) {
  const payout = getPayout(verified);
  check(payout.executing_bank, "payout names no executing_bank, so another bank could pay it too");
  check(normalizeBank(payout.executing_bank) === normalizeBank(bank), `executing_bank is ${JSON.stringify(payout.executing_bank)}, expected ${JSON.stringify(bank)}`);
  check(!isExpired(payout, now), `pay_by date ${payout.pay_by} has passed`);
  return payout;
}

async function verifyFields(policy, fields) {
  check(Object.values(fields).every((value) => typeof value === "string"), "expected an object of strings");
  const names = Object.keys(fields).sort().join();
  const isCancellation = names === "entry,proof,request_id";
  const hasInstruction = names === "entry,instruction,instruction_salt,key_id,message,proof,request_id,salt,signature";
  check(isCancellation || hasInstruction || names === "entry,key_id,message,proof,request_id,salt,signature", "expected the fields of a receipt or a cancellation");
  const entry = decodeBase64(fields.entry);
  const logged = { ...await verifyProof(policy, entry, fields.proof), ...(isCancellation ? parseEntry(entry, 6, 9) : parseEntry(entry, 1, 81)) };
  check(logged.requestID === fields.request_id, "request_id differs from the entry's");
  if (isCancellation) return { kind: "cancellation", ...logged, payout: null };

  const [message, salt, signature] = [fields.message, fields.salt, fields.signature].map(decodeBase64);
  check(logged.keyID === fields.key_id, "key_id differs from the entry's");
  check(salt.length === 16 && areEqual(await computeHash(salt, message), entry.subarray(49, 81)), "commitment does not match");
  check(await verifySignature(entry.subarray(17, 49), message, signature), "signature is invalid");
  const payout = parsePayout(message);
  check(!payout || (payout.request_id === logged.requestID && payout.key_id === logged.keyID), "payout names another request_id or key_id than its entry");
  return { kind: "receipt", ...logged, payout: hasInstruction ? sortMembers(await openInstruction(payout, fields)) : payout };
}

// Verifies a key from POST /v1/keys: its entry is in the log, and activates that public key under that ID.
export async function verifyKey(policy, key) {
  const entry = decodeBase64(key.entry);
  await verifyProof(policy, entry, key.proof);
  check(entry[0] === 2 && entry.length >= 42 + entry[41], "entry is no activation");
  check(areEqual(entry.subarray(9, 41), decodeBase64(key.public_key)) && decodeLatin1(entry.subarray(42, 42 + entry[41])) === key.key_id, "entry activates another key");
}
