# A pacs.004 message was refused in the form in which a bank receives it

Status: fixed. Rank 2.

**Found by** a model that compared the product with bug reports of other payment software.

**How it showed.** A valid return after its application header, in a Swift `DataPDU`, was refused for its root element.

**Cause.** The reader required `Document` to be the root.

**Fix.** The reader of returns skips any elements around the one `Document`. The envelope must be whole, and a second `Document` refuses the file. There is no cost.

**Test.** `TestReturnIsReadFromItsEnvelope` and `FuzzReadEnvelopedReturns` in internal/iso20022.
