"""The trust policy, and the proofs that it verifies. docs/reference/formats.md describes each step."""

import functools
import re
from contextlib import suppress
from dataclasses import dataclass
from hashlib import sha256

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .encoding import WHITE_SPACE, decode_base64, match_syntax
from .errors import VerificationError, check_condition
from .forking import fork_guard

MAX_NOTE_SIZE = 128 << 10
MAX_NOTE_SIGNATURES = 64
MAX_VERIFIED_NOTES = 256
LOG_KEY_TYPE = 1
COSIGNING_KEY_TYPE = 4

NUMBER = "0|[1-9][0-9]{0,19}"
KEY_SYNTAX = re.compile(r"([^+]+)\+([0-9a-f]{8})\+(.+)")
NOTE_SYNTAX = re.compile(f"(([^\n]+)\n({NUMBER})\n([!-~]{{44}})\n)\n((?:— [^{WHITE_SPACE}+]+ [!-~]+\n)+)")
PROOF_SYNTAX = re.compile(f"c2sp\\.org/tlog-proof@v1\n(?:extra ([!-~]*)\n)?index ({NUMBER})\n((?:[!-~]{{43}}=\n)*)\n(.*)", re.DOTALL)


def verify_signature(public_key: bytes, message: bytes, signature: bytes, subject: str) -> None:
    with fork_guard, suppress(InvalidSignature):
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
        return
    raise VerificationError(f"{subject} is invalid")


@dataclass(frozen=True)
class NoteKey:
    name: str
    key_id: bytes
    public_key: bytes
    # A retired key counts for tree sizes up to last_size.
    last_size: int


def parse_key(text: str, expected_type: int, last_size: int = 2**64) -> NoteKey:
    name, key_id, encoded = match_syntax(KEY_SYNTAX, text, f"key {text} is malformed").groups()
    material = decode_base64(encoded)
    check_condition(len(material) == 33 and material[0] == expected_type, f"key {text} is not of type {expected_type}")
    check_condition(sha256(f"{name}\n".encode() + material).hexdigest().startswith(key_id), f"key {name} has a wrong ID")
    return NoteKey(name, bytes.fromhex(key_id), material[1:], last_size)


class Policy:
    """The policy that a cluster generates: one log and one group."""

    def __init__(self, text: str) -> None:
        lines = [line.split() for line in text.removeprefix("\ufeff").split("\n")]

        def find_lines(keyword: str, argument_count: int) -> list[list[str]]:
            found = [fields[1:] for fields in lines if fields[:1] == [keyword]]
            check_condition(all(len(fields) >= argument_count for fields in found), f"a line of the policy that starts with {keyword} is too short")
            return found

        logs, groups, quorums = find_lines("log", 1), find_lines("group", 2), find_lines("quorum", 1)
        check_condition(len(logs) == len(groups) == len(quorums) == 1 and quorums[0][0] == groups[0][0], "expected one log and one group, which is the quorum")
        _, threshold, *members = groups[0]
        check_condition(re.fullmatch("[1-9][0-9]*", threshold), "expected a numeric threshold")
        check_condition(len(set(members)) == len(members), "the group repeats a member")
        self.log_key = parse_key(logs[0][0], LOG_KEY_TYPE)
        self.threshold = int(threshold)
        retired = find_lines("#custody-retired", 3)
        # A witness is a list of keys, oldest first.
        self.witnesses = [
            [parse_key(old[1], COSIGNING_KEY_TYPE, int(old[2])) for old in retired if old[0] == name] + [parse_key(key, COSIGNING_KEY_TYPE)]
            for name, key, *_ in find_lines("witness", 2)
            if name in members
        ]
        public_keys = [key.public_key for keys in self.witnesses for key in keys]
        check_condition(len(set(public_keys)) == len(public_keys), "the policy repeats a key")
        self._verify_cached_checkpoint = functools.lru_cache(MAX_VERIFIED_NOTES)(self._verify_checkpoint)

    def _verify_checkpoint(self, note: str) -> tuple[int, bytes]:
        """Returns the tree's size and root."""
        note = re.sub("[\ud800-\udfff]", "\ufffd", note)
        check_condition(len(note.encode()) <= MAX_NOTE_SIZE, f"checkpoint exceeds {MAX_NOTE_SIZE} bytes")
        check_condition(not re.search("[\x00-\x09\x0b-\x1f]", note), "checkpoint has a control character")
        body, origin, size, root, signature_block = match_syntax(NOTE_SYNTAX, note, "checkpoint is malformed").groups()
        signature_lines = [line.split(" ") for line in signature_block.split("\n")[:-1]]
        check_condition(len(signature_lines) <= MAX_NOTE_SIGNATURES, f"checkpoint has more than {MAX_NOTE_SIGNATURES} signatures")
        check_condition(int(size) < 2**63, "checkpoint has a size of 2^63 or more")
        check_condition(origin == self.log_key.name, "checkpoint has another origin")
        payloads: dict[tuple[str, bytes], bytes] = {}
        for _, name, encoded in signature_lines:
            payload = decode_base64(encoded)
            check_condition(len(payload) > 4, f"signature line of {name} has no signature")
            check_condition((name, payload[:4]) not in payloads, f"checkpoint repeats a signature line of {name}")
            payloads[name, payload[:4]] = payload[4:]
        verify_signature(self.log_key.public_key, body.encode(), payloads.get((origin, self.log_key.key_id), b""), "signature of the log key")
        cosigner_count = 0
        for keys in self.witnesses:
            key = next(key for key in keys if int(size) <= key.last_size)
            if cosignature := payloads.get((key.name, key.key_id)):
                timestamp = int.from_bytes(cosignature[:8])
                check_condition(timestamp < 2**63, f"cosignature of {key.name} has a time of 2^63 or more")
                verify_signature(key.public_key, f"cosignature/v1\ntime {timestamp}\n{body}".encode(), cosignature[8:], f"cosignature of {key.name}")
                cosigner_count += 1
        check_condition(
            cosigner_count >= self.threshold,
            f"checkpoint has {cosigner_count} cosigners, expected {self.threshold}; "
            "the policy may be out of date after a change of membership: run `custody setup update --policy FILE`",
        )
        return int(size), decode_base64(root)

    def verify_proof(self, entry: bytes, proof: str) -> int:
        """Returns the index of entry in the log."""
        extra, index_text, hash_lines, note = match_syntax(PROOF_SYNTAX, proof, "proof is malformed").groups("")
        decode_base64(extra)
        size, root = self._verify_cached_checkpoint(note)
        index, last_index = int(index_text), size - 1
        check_condition(index < size, "index is outside the tree")
        path = [decode_base64(line) for line in reversed(hash_lines.split())]
        node = sha256(b"\x00" + entry).digest()
        while last_index > 0:
            # The last node of a level has no sibling if its index is even.
            if index % 2 == 1 or index < last_index:
                check_condition(path, "inclusion proof is too short")
                node = sha256(b"\x01" + (path.pop() + node if index % 2 == 1 else node + path.pop())).digest()
            index, last_index = index // 2, last_index // 2
        check_condition(not path and node == root, "inclusion proof does not match the checkpoint")
        return int(index_text)
