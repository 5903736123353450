// Verifies custody receipts offline, with Node's standard library alone.
//
//   node verify-receipts.mjs policy.txt receipts.jsonl
//
// It supports the policy that a cluster generates: one log and one group.
// docs/reference/formats.md describes each step.
import { createHash, createPublicKey, verify } from "node:crypto";
import { createReadStream, readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const computeHash = (...parts) => parts.reduce((hash, part) => hash.update(part), createHash("sha256")).digest();
const hashChildren = (left, right) => computeHash(Buffer.of(1), left, right);

function check(condition, message) {
  if (!condition) throw new Error(message);
}

function decodeBase64(text) {
  const bytes = Buffer.from(text, "base64");
  check(bytes.toString("base64") === text, "base64 is not canonical");
  return bytes;
}

function verifySignature(publicKey, message, signature) {
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: publicKey.toString("base64url") } });
  return verify(null, Buffer.from(message), key, signature);
}

function parseKey(text, expectedType) {
  const [, name, id, encoded] = text.match(/^([^+]+)\+([0-9a-f]{8})\+(.+)$/) ?? [];
  const material = decodeBase64(encoded ?? "");
  check(material.length === 33 && material[0] === expectedType, `key ${text} is not of type ${expectedType}`);
  check(computeHash(`${name}\n`, material).toString("hex", 0, 4) === id, `key ${name} has a wrong ID`);
  return { name, id, publicKey: material.subarray(1) };
}

function parsePolicy(text) {
  const lines = text.split("\n").map((line) => line.trim().split(/[ \t]+/));
  const findLines = (keyword) => lines.filter((fields) => fields[0] === keyword);
  const [logs, groups, quorums] = ["log", "group", "quorum"].map(findLines);
  check(logs.length === 1 && groups.length === 1 && quorums.length === 1 && quorums[0][1] === groups[0][1],
    "expected one log and one group, which is the quorum");
  const [, , threshold, ...members] = groups[0];
  check(/^[1-9]\d*$/.test(threshold), "expected a numeric threshold");
  const witnesses = findLines("witness").filter(([, name]) => members.includes(name)).map(([, , key]) => parseKey(key, 4));
  return { log: parseKey(logs[0][1], 1), witnesses, threshold: Number(threshold) };
}

function verifyCheckpoint(policy, note) {
  const match = note.match(/^(([^\n]+)\n(0|[1-9]\d*)\n(\S{44})\n)\n((?:— \S+ \S+\n)+)$/);
  check(match, "checkpoint is malformed");
  const [, body, origin, size, root, signatureLines] = match;
  check(origin === policy.log.name, "checkpoint has another origin");
  let hasLogSignature = false;
  const cosigners = new Set();
  for (const [, name, encoded] of signatureLines.matchAll(/— (\S+) (\S+)\n/g)) {
    const payload = decodeBase64(encoded);
    const key = [policy.log, ...policy.witnesses].find((key) => key.name === name && key.id === payload.toString("hex", 0, 4));
    if (key === policy.log) {
      check(verifySignature(key.publicKey, body, payload.subarray(4)), "signature of the log key is invalid");
      hasLogSignature = true;
    } else if (key) {
      const message = `cosignature/v1\ntime ${payload.readBigUInt64BE(4)}\n${body}`;
      check(verifySignature(key.publicKey, message, payload.subarray(12)), `cosignature of ${name} is invalid`);
      cosigners.add(key.publicKey.toString("hex"));
    }
  }
  check(hasLogSignature, "checkpoint has no signature of the log key");
  check(cosigners.size >= policy.threshold, `checkpoint has ${cosigners.size} cosigners, expected ${policy.threshold}`);
  return { size: BigInt(size), root: decodeBase64(root) };
}

function verifyInclusion(entry, index, path, { size, root }) {
  check(index < size, "index is outside the tree");
  let node = computeHash(Buffer.of(0), entry);
  for (let lastIndex = size - 1n; lastIndex > 0n; index >>= 1n, lastIndex >>= 1n) {
    // The last node of a level has no sibling if its index is even.
    if (index % 2n === 0n && index === lastIndex) continue;
    check(path.length > 0, "inclusion proof is too short");
    node = index % 2n === 1n ? hashChildren(path.shift(), node) : hashChildren(node, path.shift());
  }
  check(path.length === 0 && node.equals(root), "inclusion proof does not match the checkpoint");
}

function parseRequestEntry(entry) {
  check(entry[0] === 1, "entry is not a request");
  let offset = 81;
  const readID = () => entry.toString("latin1", offset + 1, (offset += 1 + entry.readUInt8(offset)));
  const [keyID, requestID, submitterID] = [readID(), readID(), readID()];
  check(offset === entry.length, "entry has a wrong length");
  return { publicKey: entry.subarray(17, 49), commitment: entry.subarray(49, 81), keyID, requestID, submitterID };
}

function verifyReceipt(policy, receipt) {
  const [message, salt, signature, entry] = [receipt.message, receipt.salt, receipt.signature, receipt.entry].map(decodeBase64);
  const match = receipt.proof.match(/^c2sp\.org\/tlog-proof@v1\n(?:extra \S*\n)?index (0|[1-9]\d*)\n((?:\S{43}=\n)*)\n(.*)$/s);
  check(match, "proof is malformed");
  const [, index, hashLines, note] = match;
  verifyInclusion(entry, BigInt(index), hashLines.split("\n").slice(0, -1).map(decodeBase64), verifyCheckpoint(policy, note));
  const request = parseRequestEntry(entry);
  check(request.requestID === receipt.request_id && request.keyID === receipt.key_id, "IDs differ from the entry's");
  check(salt.length === 16 && computeHash(salt, message).equals(request.commitment), "commitment does not match");
  check(verifySignature(request.publicKey, message, signature), "signature is invalid");
}

const [policyPath, receiptsPath] = process.argv.slice(2);
check(receiptsPath, "usage: node verify-receipts.mjs POLICY RECEIPTS");
const policy = parsePolicy(readFileSync(policyPath, "utf8"));
let lineNumber = 0, validCount = 0, invalidCount = 0;
for await (const line of createInterface({ input: createReadStream(receiptsPath), crlfDelay: Infinity })) {
  lineNumber++;
  if (line.trim() === "") continue;
  try {
    verifyReceipt(policy, JSON.parse(line.trim()));
    validCount++;
  } catch (error) {
    console.error(`line ${lineNumber}: ${error.message}`);
    invalidCount++;
  }
}
console.log(`${validCount} of ${validCount + invalidCount} receipts are valid`);
process.exitCode = validCount > 0 && invalidCount === 0 ? 0 : 1;
