// The operators can void a submitter's payouts. A void receipt stays authentic, but no bank pays it.

import { createVerdict, fetchJSON } from "./common.js";

// fetchVoids returns all voids, or null if this party cannot supply a current list.
export const fetchVoids = () => fetchJSON("lookup/voids").then(({ voids }) => voids, () => null);

// renderVoid returns the verdict on a request that is void or may be so, and otherwise undefined.
export function renderVoid(voids, { submitterID, loggedAt }) {
  if (!voids) {
    return createVerdict("unknown", "The request is logged, but this party cannot say whether it is void",
      "Do not rely on it, and do not reissue it. Try again later, or on another party's page.");
  }
  const found = voids.find(({ submitter_id: id, since_ms: sinceMS }) => id === submitterID && loggedAt.getTime() >= sinceMS);
  return found && createVerdict("error", "The payout is void",
    `This party reports that the operators have voided all that submitter ${submitterID} logged since ${new Date(found.since_ms).toISOString()}. ` +
    "No bank may pay it now. A bank may have paid it earlier, so do not issue it again under an unrelated ID.");
}
