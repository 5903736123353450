type AddressPart = "street" | "building_number" | "postal_code" | "town" | "region" | "country" | "address_line_1" | "address_line_2";

type OptionalField =
  | "reference" | "pay_by" | "replaces" | "bic" | "bank_code" | "clearing_system" | "debtor_bank_code" | "debtor_clearing_system"
  | "end_to_end_id" | "execution_date" | "creditor_reference" | "creditor_reference_type"
  | "purpose" | "category_purpose" | "service_level" | "local_instrument" | "charge_bearer"
  | `${"debtor" | "beneficiary"}_${AddressPart | "ultimate_name"}`;

/** The fields of a private payout. docs/reference/private-payouts.md has their rules. */
export interface Payout extends Partial<Record<OptionalField, string | null>> {
  /** The payout's permanent ID. Store it before the first call, and use it for every retry. */
  request_id: string;
  key_id: string;
  /** A decimal such as "12.50". It is a string, because a number could be rounded. */
  amount: string;
  currency: string;
  executing_bank: string;
  scheme: "sepa" | "general";
  debtor_name: string;
  debtor_account: string;
  beneficiary: string;
  account: string;
  /** Lists values that the gateway takes for mistakes, but that are correct. It is not signed. */
  accept_values?: readonly string[] | null;
}

/** Binary fields are base64. JSON.stringify of a receipt is a line for `custody bank accept`. */
export interface Receipt {
  request_id: string;
  key_id: string;
  message: string;
  salt: string;
  signature: string;
  entry: string;
  proof: string;
  /** Only the receipt from signPayout has the instruction, without which no bank pays a private payout. */
  instruction?: string;
  instruction_salt?: string;
  replaced?: Receipt;
}

/** Proves that a request ID was never signed, and never will be. */
export interface Cancellation {
  request_id: string;
  entry: string;
  proof: string;
}

/** Has the receipt if the request was logged before its cancellation. */
export type CancelResult = { cancellation: Cancellation; receipt?: undefined } | { receipt: Receipt; cancellation?: undefined };

/** The content of a file of `custody approve-payouts`. */
export interface Approval {
  version: 1;
  cluster_id: string;
  approver: string;
  expires_at: string;
  payout_count: number;
  signature: string;
  ranges: [number, number][];
  leaves: string;
  proof?: string;
}

/** A derived key, with the log entry that activated it. */
export interface Key {
  key_id: string;
  public_key: string;
  entry: string;
  proof: string;
}
