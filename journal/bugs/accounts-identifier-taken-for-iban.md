# A provider's identifier is changed into a false IBAN

Status: fixed. Rank 2.

**Found by** a model that tested real processes.

**How it showed.** A case-sensitive identifier that passed the check digits by chance was signed in upper case, and exported as an IBAN of the country `XE`. A UUID of that kind was refused.

**Cause.** The normalization uses only the form of an IBAN, since a retry must not depend on a table of countries. The scheme `general` required the spelling that files give such a UUID.

**Fix.** A [shared check](../shared-payout-checks.md) objects to an IBAN of no known country, and the scheme takes a UUID in any spelling. An identifier with an IBAN's form and wrong check digits is still refused with an error, because the message format requires that.

**Test.** `TestIdentifierIsNotTakenForAnIBAN`.
