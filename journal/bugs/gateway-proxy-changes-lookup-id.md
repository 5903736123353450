# Behind a proxy, the lookup of `a//b` answered for `a/b`

Status: fixed. Rank 2.

**Found by** a model that tried unusual request IDs behind nginx.

**How it showed.** If `proxy_pass` has a path, nginx decodes and normalizes the request's path. The lookup of a logged ID with `//` or `/../` then got `not_found`, or another ID's receipt. Standard base64 has such IDs.

**Cause.** The ID was only in the path.

**Fix.** The query parameter `request_id` overrides the path. The three clients add it for an ID with a slash, and an old gateway ignores it. A path that climbs out of `/v1/receipts/` still fails, but with no answer about an ID.

**Cost.** One parameter.

**Test.** The case `normalizing proxy` in `TestClientsWithFaultyGateways`.
