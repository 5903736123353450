"""Signs payouts through a custody gateway, and verifies receipts offline."""

from .client import CustodyClient
from .errors import CustodyError, VerificationError
from .models import Cancellation, CancelResult, Key, Payout, Receipt
from .verifier import Verified, Verifier

__all__ = ["CancelResult", "Cancellation", "CustodyClient", "CustodyError", "Key", "Payout", "Receipt", "VerificationError", "Verified", "Verifier"]
