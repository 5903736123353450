# Payouts that the parties cannot read

## The problem

Every party stored every payee's name and account for ever, and three of the parties are escrow firms and two are competing banks. No request for erasure
could be met. The signed message also lacked what a bank needs to execute it: the account to debit, the scheme, and the bank code as a field of its own.
A name of 81 characters was signed although SEPA permits 70, which used up its request ID. And a backend had to write canonical JSON by hand, so
Python's default encoding of `José` got a 400.

The parties enforce only the IDs, the amount, the currency and `replaces`. The banks' ledgers need `executing_bank` and `pay_by` of a first payout even when its
receipt comes from a lookup. Everything else can be hidden.

## The format

| Question | Options | Choice |
|---|---|---|
| How to hide | Encrypt to the bank, or hash. | A salted hash. A ciphertext would stay at every party for ever, so a leaked bank key would reveal ten years of payees, and nothing could be erased. The price is that no party can restore a lost instruction. |
| Shape of the instruction | Nested JSON like ISO 20022, XML, or flat strings. | Flat strings, with the message's own rules for text. One parser reads the message, the instruction and the record, in Go and in JavaScript, and each member is a column of a file and a field of the API. |
| Unknown members | Let verifiers ignore them, or refuse. | Refuse. An ignored member could be the one that changes the payment. A new member then needs new verifiers, but no new replicas, which never see one. |
| Rules of a scheme | In the receipt's validity, or apart. | Apart, in `internal/scheme`. SEPA's countries and the IBAN registry change, and a receipt must stay valid. |
| A batch's line | The message with a nested instruction, or one flat object. | The flat *record*. A payment system that reads `account` and `beneficiary` from today's lines finds them under the same names. |

The members were chosen by listing the elements of six public pain.001 samples, from Germany, Switzerland, Britain, the United States and Spain. Three things in them have no member:
identifications of a party such as an organisation's ID, regulatory reporting, and text beside a structured reference other than `reference`. An import of pain.001 must decide for each whether to refuse it or to add a member.

The record turned out to be the centre of the design. It depends on no secret, so a payout file's row becomes a record without a gateway. `reconcile`, the monitor and a resumed
`custody sign` compare it with the record of a receipt, offline, with the code that compared messages before. It is also a valid element of `POST /v1/payouts`.
The first plan had those commands call `/v1/payouts/prepare`, which would have given each of them a token that can move money.

A mistake that the fuzz test's seeds caught: the members `ultimate_debtor` and `ultimate_beneficiary` sort after `type`. Readers tell a layout by the end of an object, so
a record with either was read as an old payout and refused. They are now `debtor_ultimate_name` and `beneficiary_ultimate_name`, and every future member must sort before `type`.

## The salt

A retry must have the same bytes at any gateway, and gateways keep no state. So the salt is an HMAC under the platform's blinding secret.

The plan was an HMAC of the request ID alone. Then anyone with the token could ask `/v1/payouts/prepare` for the salt of a logged ID, and test guesses at its payee offline. A bank that
got the receipt of a corrected payout would also have the salt of the refused attempt under that ID. The HMAC therefore covers the instruction too. A token still allows one guess for each payout of a call, but only at a gateway.

After a rotation, the gateway must find the secret of a logged payout. A lookup would show its `blinding_id`, but fails for an archived message. So the gateway sends a conflicting payout again
under each earlier secret. The ID is logged by then, so that can log nothing. A true conflict costs one more round for each earlier secret.

The secret's file is found beside `gateway.toml` by default. A required setting would be plainer, but the previous release refuses a configuration with an unknown key, and a gateway must be able to go back.
A gateway without the secret answers `unavailable`, and not `forbidden`: another gateway may have signed the payout, and a backend may reissue a refused one.

## Refusals

A scheme's rule can tighten in a later version, and a `pay_by` date passes. Neither may refuse the retry of a logged payout. One option was a promise that the rules only ever loosen, which
a withdrawn currency code would break by itself. Instead the gateway looks up the ID of each payout that it objects to, and sends a logged one anyway. The cost is that invalid input gets `unavailable`, with the reason, while the cluster is down.

Before the activation, the previous release and this one both refuse version 4 with `invalid_request` and no entry, but with different texts. The SDK needs three equal answers, and
five honest parties of two versions always have three of one. The previous release's gateway passes a version 4 message through after the activation, and its verifier and ledger reject the receipt.

Two ways to leak a payee were closed while writing the tests. A record that is sent to `/v1/sign` would be refused by the parties, but only after they had stored its envelope, so the SDK refuses it first.
And a file whose first row lacks its scheme was at first only *objected to*, which still sends its logged rows to fetch their receipts, here as clear messages. It now has no reading at all.

The guidelines for SEPA were applied from knowledge of them, without their text at hand. Their basic Latin set would refuse `Müller`, and both public SEPA samples too, so
the scheme admits the letters that banks convert. It does not require the debtor's address outside the EEA, which the debtor's bank has.

## Replacements

`custody sign` used to compare a replacement's payee with that of the first payout, to catch a mistyped `replaces`. A lookup now shows only a hash. Dropping the check would have been silent, and
an override for every row would make the reissue of a voided evening impractical. So the command sends the first payout's clear members with the replacement's instruction, and a receipt proves that the
instruction is unchanged. Only a changed one needs `--accept-value`.

## Packing

Frame `0x81` is frozen, and stores a version 4 message whole. Envelope version 3 has the frame `0x82`, which has the hash as 32 bytes. The SDK uses it only for an envelope with a private payout, so other traffic keeps its bytes.

| Bytes a request, 175 in an envelope (`BenchmarkDecodeFrame`) | Clear | Private |
|---|--:|--:|
| short IDs | 59.1 | 54.5 |
| UUIDs, with `pay_by` | 81.7 | 75.9 |

Referring to the previous request's bank and blinding ID would save about 10 bytes more. It was not built, because a frame promises that only the public IDs refer to another request.

A plain search of a party's files cannot see packed text, so it could pass whatever the parties hold. So the test that looks for payees also unpacks every stored envelope, and requires that it finds a clear payout's payee.

## Time

The goal was at most 1.5 times the time of a CSV file without a scheme. `BenchmarkPrivatePayouts` in `test/clients` ran both forms alternately, with 100,000 new payouts a step and keys of a Zipf distribution.
The whole cluster and the commands shared three CPUs of a host with a load average of 70 to 100, so the pairs differ widely. The first two pairs are from a run that then failed,
because the benchmark did not yet repeat an `overloaded` call.

| Seconds, clear and private | Pair 1 | Pair 2 | Pair 3 | Pair 4 | Pair 5 | Median ratio | Worst |
|---|--:|--:|--:|--:|--:|--:|--:|
| `custody sign` | 9.56, 9.63 | 8.20, 10.49 | 8.75, 7.73 | 9.02, 11.27 | 8.61, 12.18 | 1.25 | 1.41 |
| `/v1/sign-batch`, `/v1/payouts` | 8.02, 8.67 | 6.77, 8.48 | 6.61, 8.29 | 7.28, 8.86 | 8.36, 8.39 | 1.22 | 1.25 |
| `custody bank accept` | 1.10, 1.71 | 1.26, 1.61 | 1.21, 1.24 | 1.32, 1.68 | 1.31, 1.82 | 1.28 | 1.55 |

So one pair of the ledger missed the goal. It hashes and parses an instruction three times, to verify it, to check it and to write its record, and could keep the first result.

One pair with a million payouts a step, on the same three CPUs, took 88.7 and 96.8 s in `custody sign`, 72.9 and 79.6 s at the gateway, and 11.3 and 13.5 s in the ledger. Those ratios are 1.09, 1.09 and 1.20.

The gateway's lookups fit in one call. On a cluster of four keys, one call of 15,000 payouts took 1.4 s, one of as many replacements 3.4 s, and one of as many invalid IBANs 0.7 s.

The shared parser costs the replicas a little for every payout. `BenchmarkCheckMessage/v2` took 433, 421 and 415 ns before, and 464, 445 and 489 ns after, in alternate runs.
