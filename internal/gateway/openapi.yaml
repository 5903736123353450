openapi: 3.0.3
info:
  title: Custody gateway
  version: "1"
  description: >-
    Signs payout messages with threshold keys. A receipt is the only
    acknowledgement. After `unavailable`, or after no response, the outcome is
    unknown: retry with the same request ID, key and message. Issue a payout under a
    new ID only after /v1/cancel has returned a cancellation, or as a replacement
    that names the signed first payout in `replaces`. A body has at most
    64 MiB, and a call is answered within 10 seconds of the end of its body.
security:
  - token: []
paths:
  /v1/payouts:
    post:
      operationId: signPayouts
      summary: Log and sign up to 15,000 private payouts
      description: >-
        The parties see only the IDs, the amount, the currency, the bank, pay_by and replaces.
        Each receipt has the other fields in its instruction, and that of a replacement has replaced.
        An error that concerns one payout fails only that payout. Repeating a payout returns a whole
        receipt for the same log entry.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Payouts"}
      responses:
        "200":
          description: One result for each payout, in request order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items: {$ref: "#/components/schemas/Result"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/payouts/prepare:
    post:
      operationId: preparePayouts
      summary: Build the messages of private payouts, without signing them
      description: >-
        It asks no party and logs nothing. The messages are those that /v1/payouts would log
        under the current blinding secret.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Payouts"}
      responses:
        "200":
          description: One result for each payout, in request order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items: {$ref: "#/components/schemas/Preparation"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/sign:
    post:
      operationId: sign
      summary: Log and sign one request
      description: Repeating a request returns a receipt for the same log entry.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Request"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Cancelled"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/sign-batch:
    post:
      operationId: signBatch
      summary: Log and sign up to 15,000 requests
      description: >-
        An error that concerns one request fails only that request. Requests with
        the same ID take effect in request order. A busy cluster takes only the
        first requests of a large batch in time. The others were not sent, and get
        `overloaded` as their own results. Repeat only the requests without an answer.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [requests]
              properties:
                requests:
                  type: array
                  minItems: 1
                  maxItems: 15000
                  items: {$ref: "#/components/schemas/Request"}
                approvals: {$ref: "#/components/schemas/Approvals"}
      responses:
        "200":
          description: One result for each request, in request order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items: {$ref: "#/components/schemas/Result"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/keys:
    post:
      operationId: createKeys
      summary: Create up to 15,000 keys in the submitter's namespaces
      description: >-
        A key that exists keeps its entry, so any call is safe to repeat. An ID outside those
        namespaces is forbidden, and a new one in a full namespace is limit_exceeded. While the
        root key of its namespace is in generation, an ID is unknown_key, and can be repeated later.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [key_ids]
              properties:
                key_ids:
                  type: array
                  minItems: 1
                  maxItems: 15000
                  items: {$ref: "#/components/schemas/KeyID"}
      responses:
        "200":
          description: One result for each ID, in request order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items: {$ref: "#/components/schemas/KeyResult"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/cancel:
    post:
      operationId: cancel
      summary: Make sure that a request ID is never signed, or get its receipt
      description: >-
        Repeating the call returns a proof of the same log entry. Send the message if you built it.
        Without it, the receipt can be that of another message under the same ID. For a private
        payout, omit the message, and send the payout again if the answer is a receipt.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [request_id, key_id]
              properties:
                request_id: {$ref: "#/components/schemas/RequestID"}
                key_id: {$ref: "#/components/schemas/KeyID"}
                message: {type: string, format: byte}
      responses:
        "200":
          description: The cancellation or, if the request was logged first, its receipt.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                minProperties: 1
                maxProperties: 1
                properties:
                  cancellation: {$ref: "#/components/schemas/Cancellation"}
                  receipt: {$ref: "#/components/schemas/Receipt"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/receipts/{request_id}:
    get:
      operationId: getReceipt
      summary: Get a receipt for a logged request
      parameters:
        - name: request_id
          in: path
          required: true
          description: The percent-encoded request ID.
          schema: {$ref: "#/components/schemas/RequestID"}
        - name: request_id
          in: query
          description: The same ID, which overrides the path. Add it for an ID with a slash, whose path a proxy may normalize.
          schema: {$ref: "#/components/schemas/RequestID"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Cancelled"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/lookups:
    post:
      operationId: getReceipts
      summary: Get the receipts of up to 15,000 request IDs
      description: Each result is the receipt or the error that a lookup of that ID alone would give.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [request_ids]
              properties:
                request_ids:
                  type: array
                  minItems: 1
                  maxItems: 15000
                  items: {$ref: "#/components/schemas/RequestID"}
      responses:
        "200":
          description: One result for each ID, in request order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items: {$ref: "#/components/schemas/Result"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Overloaded"}
  /v1/policy:
    get:
      operationId: getPolicy
      summary: Get the gateway's current trust policy, which names the parties' public logs
      responses:
        "200":
          description: The text of policy.txt. It is only as trustworthy as the gateway.
          content:
            text/plain:
              schema: {type: string}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "429": {$ref: "#/components/responses/Overloaded"}

  /v1/cluster:
    get:
      operationId: getCluster
      summary: Get the ID of the cluster, which an approval names
      responses:
        "200":
          description: The hash of the keys in the genesis file. It never changes.
          content:
            application/json:
              schema:
                type: object
                required: [cluster_id]
                properties:
                  cluster_id: {type: string, pattern: "^[0-9a-f]{64}$"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "429": {$ref: "#/components/responses/Overloaded"}
  /v1/allowances/{key_id}:
    get:
      operationId: getAllowances
      summary: Get the spending limits of a key and of the submitter, and what remains of them
      parameters:
        - name: key_id
          in: path
          required: true
          schema: {$ref: "#/components/schemas/KeyID"}
      responses:
        "200":
          description: A payout must fit both lists.
          content:
            application/json:
              schema:
                type: object
                required: [key, submitter]
                properties:
                  key: {$ref: "#/components/schemas/Allowances"}
                  submitter: {$ref: "#/components/schemas/Allowances"}
                  key_approvers: {$ref: "#/components/schemas/Approvers"}
                  submitter_approvers: {$ref: "#/components/schemas/Approvers"}
        "400": {$ref: "#/components/responses/InvalidRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /openapi.yaml:
    get:
      operationId: getOpenAPIDocument
      summary: Get this document
      security: []
      responses:
        "200":
          description: The OpenAPI document.
          content:
            application/yaml:
              schema: {type: object}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  headers:
    RetryAfter:
      description: Seconds to wait before a retry.
      required: true
      schema: {type: integer, minimum: 1}
  schemas:
    RequestID:
      type: string
      description: Printable ASCII with no leading or trailing space; unique in the log for ever.
      minLength: 1
      maxLength: 128
      pattern: "^[!-~]([ -~]*[!-~])?$"
      example: payout-0001
    KeyID:
      type: string
      pattern: "^[A-Za-z0-9._-]{1,64}$"
      example: key-0
    Message:
      type: string
      format: byte
      description: >-
        1 to 16,384 bytes in standard, padded base64. A payout message must be
        canonical, and must name the request_id and key_id of its request.
      minLength: 4
      maxLength: 21848
      example: eyJhbW91bnQiOiIxMi41MCIsImJlbmVmaWNpYXJ5IjoiRXhhbXBsZSBMdGQiLCJjdXJyZW5jeSI6IkVVUiIsImtleV9pZCI6ImtleS0wIiwicmVmZXJlbmNlIjoiIiwicmVxdWVzdF9pZCI6InBheW91dC0wMDAxIiwidHlwZSI6ImN1c3RvZHkvcGF5b3V0L3YxIn0=
    Request:
      type: object
      required: [request_id, key_id, message]
      properties:
        request_id: {$ref: "#/components/schemas/RequestID"}
        key_id: {$ref: "#/components/schemas/KeyID"}
        message: {$ref: "#/components/schemas/Message"}
        approvals: {$ref: "#/components/schemas/Approvals"}
        accept_values:
          type: array
          items: {type: string}
          description: "Lists request_id if that is correct although it looks like a missing value, as payout-None does. Only a payout needs it. It is not signed."
    Approvals:
      type: array
      description: >-
        The contents of approval files. They count for each payout of the call that they cover and that needs
        them, so an expired or forged one fails only those payouts, with approval_required.
      maxItems: 16
      items:
        type: object
        additionalProperties: false
        required: [version, cluster_id, approver, expires_at, payout_count, signature, ranges, leaves]
        properties:
          version: {type: integer, enum: [1]}
          cluster_id: {type: string}
          approver: {type: string, format: byte}
          expires_at: {type: string, format: date-time}
          payout_count: {type: integer}
          signature: {type: string, format: byte}
          ranges: {type: array, items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}}
          leaves: {type: string, format: byte}
          proof: {type: string, format: byte}
    Approvers:
      type: object
      description: A quorum of them can lift the owner's limits, for payouts within these limits.
      required: [quorum, public_keys, limits]
      properties:
        quorum: {type: integer}
        public_keys: {type: array, items: {type: string, format: byte}}
        limits: {$ref: "#/components/schemas/Allowances"}
    Payouts:
      type: object
      additionalProperties: false
      required: [payouts]
      properties:
        payouts:
          type: array
          minItems: 1
          maxItems: 15000
          items: {$ref: "#/components/schemas/Payout"}
        approvals: {$ref: "#/components/schemas/Approvals"}
    Payout:
      type: object
      description: An empty string or null is an absent field. An address needs its town and its country.
      additionalProperties: false
      required: [request_id, key_id, amount, currency, executing_bank, scheme, debtor_name, debtor_account, beneficiary, account]
      properties:
        request_id: {$ref: "#/components/schemas/RequestID"}
        key_id: {$ref: "#/components/schemas/KeyID"}
        amount: {type: string, pattern: "^[0-9]+([.][0-9]+)?$", description: "In whole units, such as 12.50."}
        currency: {type: string, pattern: "^[A-Z]{3}$"}
        scheme: {type: string, enum: [sepa, general]}
        executing_bank: {type: string, description: "The only bank that may pay, usually by its BIC."}
        debtor_name: {type: string, maxLength: 140, description: "At most 70 characters for sepa, as for every name."}
        debtor_account: {type: string, description: "An IBAN or, for general, an account number of up to 34 characters."}
        beneficiary: {type: string, maxLength: 140}
        account: {type: string, description: "The beneficiary's account, like debtor_account."}
        reference: {type: string, maxLength: 140, description: "Unstructured remittance information."}
        pay_by: {type: string, format: date, description: "The last day, in UTC, on which the bank may pay."}
        replaces: {$ref: "#/components/schemas/RequestID"}
        accept_values:
          type: array
          items: {type: string}
          description: "Values of this payout that are correct although a check objects to them, such as a payee named Null. It is not signed."
        execution_date: {type: string, format: date}
        end_to_end_id: {type: string, maxLength: 35}
        creditor_reference: {type: string, maxLength: 35, description: "Structured remittance information, such as an RF reference. For sepa it excludes reference."}
        creditor_reference_type: {type: string, maxLength: 35, description: "For example SCOR."}
        bic: {type: string, maxLength: 11, description: "The beneficiary's bank."}
        bank_code: {type: string, maxLength: 35, description: "The national code of the beneficiary's bank, for general."}
        clearing_system: {type: string, maxLength: 5, description: "The kind of bank_code, such as USABA or GBDSC."}
        debtor_bank_code: {type: string, maxLength: 35, description: "The national code that completes a debtor_account that is no IBAN."}
        debtor_clearing_system: {type: string, maxLength: 5, description: "The kind of debtor_bank_code."}
        purpose: {type: string, maxLength: 4}
        category_purpose: {type: string, maxLength: 4}
        service_level: {type: string, maxLength: 4}
        local_instrument: {type: string, maxLength: 35}
        charge_bearer: {type: string, enum: [DEBT, CRED, SHAR, SLEV]}
        beneficiary_ultimate_name: {type: string, maxLength: 140}
        beneficiary_street: {type: string, maxLength: 70}
        beneficiary_building_number: {type: string, maxLength: 16}
        beneficiary_postal_code: {type: string, maxLength: 16}
        beneficiary_town: {type: string, maxLength: 35}
        beneficiary_region: {type: string, maxLength: 35}
        beneficiary_country: {type: string, maxLength: 2}
        beneficiary_address_line_1: {type: string, maxLength: 70}
        beneficiary_address_line_2: {type: string, maxLength: 70}
        debtor_ultimate_name: {type: string, maxLength: 140}
        debtor_street: {type: string, maxLength: 70}
        debtor_building_number: {type: string, maxLength: 16}
        debtor_postal_code: {type: string, maxLength: 16}
        debtor_town: {type: string, maxLength: 35}
        debtor_region: {type: string, maxLength: 35}
        debtor_country: {type: string, maxLength: 2}
        debtor_address_line_1: {type: string, maxLength: 70}
        debtor_address_line_2: {type: string, maxLength: 70}
        type: {type: string, enum: [custody/payout/v4], description: Permitted so that a payout's record can be sent as it is.}
    Preparation:
      type: object
      description: Exactly one of payout and error.
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        payout:
          type: object
          additionalProperties: false
          required: [request_id, key_id, message, instruction, instruction_salt]
          properties:
            request_id: {$ref: "#/components/schemas/RequestID"}
            key_id: {$ref: "#/components/schemas/KeyID"}
            message: {$ref: "#/components/schemas/Message"}
            instruction: {type: string, format: byte}
            instruction_salt: {type: string, format: byte}
        error: {$ref: "#/components/schemas/Error"}
    Receipt:
      type: object
      additionalProperties: false
      required: [request_id, key_id, message, salt, signature, entry, proof]
      properties:
        request_id: {$ref: "#/components/schemas/RequestID"}
        key_id: {$ref: "#/components/schemas/KeyID"}
        message: {$ref: "#/components/schemas/Message"}
        salt:
          type: string
          format: byte
          description: The 16 bytes that open the entry's commitment.
        signature:
          type: string
          format: byte
          description: The 64-byte Ed25519 signature of message under the entry's public key.
        entry:
          type: string
          format: byte
          description: The log entry.
        proof:
          type: string
          description: The entry's index, inclusion proof and checkpoint, in the C2SP tlog-proof format.
          pattern: "^c2sp\\.org/tlog-proof@v1\\n"
        instruction:
          type: string
          format: byte
          description: The private fields of a payout of /v1/payouts, as canonical JSON. Only that route returns them.
        instruction_salt:
          type: string
          format: byte
          description: The 16 bytes that open the message's instruction_hash.
        replaced: {$ref: "#/components/schemas/Receipt"}
    Allowances:
      type: array
      description: >-
        An empty list permits every message. Any other permits only payouts in its
        currencies. Amounts are decimals, and an absent one has no bound.
      items:
        type: object
        required: [currency]
        properties:
          currency: {type: string}
          max_amount: {type: string}
          max_daily_total: {type: string}
          remaining: {type: string}
    Cancellation:
      type: object
      description: The proof that the request ID never was and never will be signed.
      additionalProperties: false
      required: [request_id, entry, proof]
      properties:
        request_id: {$ref: "#/components/schemas/RequestID"}
        entry: {type: string, format: byte}
        proof: {type: string, description: As in a receipt.}
    Key:
      type: object
      description: The proof that the key ID has this public key, for ever.
      additionalProperties: false
      required: [key_id, public_key, entry, proof]
      properties:
        key_id: {$ref: "#/components/schemas/KeyID"}
        public_key: {type: string, format: byte, description: The 32 bytes of an Ed25519 key.}
        entry: {type: string, format: byte, description: The log entry that activated the key.}
        proof: {type: string, description: As in a receipt.}
    KeyResult:
      type: object
      description: Exactly one of key and error.
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        key: {$ref: "#/components/schemas/Key"}
        error: {$ref: "#/components/schemas/Error"}
    Result:
      type: object
      description: Exactly one of receipt and error.
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        receipt: {$ref: "#/components/schemas/Receipt"}
        error: {$ref: "#/components/schemas/Error"}
    Error:
      type: object
      required: [code, detail]
      properties:
        code:
          type: string
          enum:
            - invalid_request
            - unauthenticated
            - forbidden
            - unknown_key
            - not_found
            - method_not_allowed
            - request_id_conflict
            - archived
            - cancelled
            - limit_exceeded
            - approval_required
            - unknown_route
            - request_timeout
            - too_large
            - overloaded
            - unavailable
        detail: {type: string}
        logged_key_id: {type: string, description: The key that is logged under the ID of a conflicting cancellation.}
        logged_request_id: {type: string, description: The other spelling in which the log has the UUID of a conflicting request.}
        logged_message: {type: string, format: byte, description: The message that is logged under the ID of a conflicting cancellation.}
    Problem:
      description: An RFC 9457 problem document.
      allOf:
        - $ref: "#/components/schemas/Error"
        - type: object
          required: [title, status]
          properties:
            title: {type: string}
            status: {type: integer}
  responses:
    Receipt:
      description: A receipt that the gateway has verified.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Receipt"}
    InvalidRequest:
      description: "`invalid_request`: detail names the field and the rule."
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Unauthenticated:
      description: "`unauthenticated`: the token is missing or wrong."
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Forbidden:
      description: "`forbidden`: the key is frozen or is not granted to the submitter, or the request is outside the token's scope. `limit_exceeded`: detail names the spending limit. `approval_required`: approvers can lift that limit, and the request ID stays unused."
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    NotFound:
      description: "`unknown_key`: no active key has the ID. `not_found`: the request is not logged yet, and still can be."
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    RequestTimeout:
      description: "`request_timeout`: the body did not arrive in time, and nothing was sent; retry."
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Cancelled:
      description: "`cancelled`: the request ID is cancelled."
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Conflict:
      description: >-
        `request_id_conflict`: the ID is logged with another key or message, or in another spelling of its UUID. `archived`: the ID
        is logged, but no party supplied its message; sending the request again gets its receipt.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    TooLarge:
      description: "`too_large`: a message, the batch or the body exceeds its limit."
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Overloaded:
      description: "`overloaded`: this call sent nothing to any party."
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Unavailable:
      description: "`unavailable`: the outcome is unknown; retry with the same request ID."
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
