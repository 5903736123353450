# Rewriting the reference pages

## The problem

The 25 pages of `docs/reference` had 38,444 words by `wc -w`, and many sentences could not be followed without the code. An earlier pass had shortened
the sentences and kept every case, which made that worse. Some table cells held five sentences, and one page used both "fresh ID" and "new ID".

## The decision

Each page was written again, with whole topics removed, and with more words for the rules that remain. The pages now have about 28,000 words.

| Removed | Where it is |
|---|---|
| the bodies of the gateway's routes | the OpenAPI document |
| lists of options | `--help` |
| how the gateway sheds calls, and how the SDK divides its credits | `docs/design/gateway-admission.md`, package `credit` and `internal/sdk/admission.go` |
| the monitor's timers, and the layouts of stored records | the code |
| each input that a check of a payout file, an import or a pacs.004 file refuses | the error message; the page states the rule |
| the cases in which an imported ID matches uncertainly | `bank/variants.go` |
| the steps of an activation | `docs/upgrading.md`, which already had them |

The encoding of proposals moved from the page on governance to `formats.md`, as a table. The headings that the guides and the design pages link to were kept.

Two pages hardly shrank. `formats.md` is a specification, and `earlier-versions.md` consists of upgrade steps and checks for double payments, none of which may go.
Splitting its table of defects by role made it readable at about the same length for each defect.

## What the comparison with the code found

- The description of a precondition's hash omitted the revisions of single keys that a namespace's approvers depend on. The page now points to the function that defines the order.
- The OpenAPI document allowed a new ID only after a cancellation, which excluded replacements. It also told every caller to send `message` to `/v1/cancel`, which is wrong for a private payout.
- The example in the comment of package `bank` omitted the history hash, and the help of `--keys` omitted `debits` and namespaces.
- The table of format versions lacked `approver.toml` and profiles.
- `custody sign` ended every incomplete run with advice on new request IDs, even if the rows only needed approval. It now has one hint for each code, and only `cancelled` mentions taking a new ID.

The limits in the pages were compared with the constants in the code. The sentences about behaviour were mostly carried over from the old pages, and no outside reader has tested the new ones.
