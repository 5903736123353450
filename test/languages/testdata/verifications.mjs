// Signs a burst of messages with a slow verifier, and counts the verifications in progress.
import { setTimeout } from "node:timers/promises";
import { CustodyClient } from "@purlane/custody";

let activeCount = 0, maxActiveCount = 0;
const verifier = {
  async verifyReceipt() {
    maxActiveCount = Math.max(maxActiveCount, ++activeCount);
    await setTimeout(1);
    activeCount--;
  },
};
const client = new CustodyClient({ url: process.argv[2], token: "token", verifier, retryTimeoutMS: 120_000 });
await Promise.all(Array.from({ length: 20_000 }, (_, number) => client.signMessage(`id-${number}`, "key-0", new Uint8Array(1))));
if (maxActiveCount < 1 || maxActiveCount > 256) throw new Error(`${maxActiveCount} verifications were in progress, expected 1 to 256`);
