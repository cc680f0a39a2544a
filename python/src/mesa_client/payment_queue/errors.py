"""The exceptions of the queue. Repeating a call with the same payment id is safe after each of them."""

from ..errors import MesaError


class TermsChangedError(MesaError):
    """The payment id is stored with another instruction."""

    def __init__(self, payment_id: str, stored: str) -> None:
        super().__init__(
            f"payment {payment_id!r} was submitted with another instruction, whose encoding is {stored}"
        )


class OutcomePendingError(MesaError):
    """The payment had no outcome within `outcome_timeout`, and may still apply."""

    is_retryable = True

    def __init__(self, payment_id: str, last_status: str) -> None:
        super().__init__(
            f"payment {payment_id!r} has no outcome yet, so repeat the call; last status: {last_status}"
        )
        self.last_status = last_status


class OutcomeLostError(MesaError):
    """The payment executed in a block that a disaster recovery has lost."""

    def __init__(self, payment_id: str, transaction_id: str) -> None:
        super().__init__(
            f"payment {payment_id!r} executed in transaction {transaction_id}, whose block a disaster "
            "recovery has lost; check the payee's account, and submit the payment with a new id"
        )
        self.transaction_id = transaction_id


class PaymentAbandonedError(MesaError):
    """The payment was submitted on a chain that a disaster recovery has ended, and no kept block has it."""

    def __init__(self, payment_id: str) -> None:
        super().__init__(
            f"payment {payment_id!r} was submitted before a disaster recovery, is not paid and never will "
            "be; look up the payee's account again, and submit the payment with a new id"
        )


class OutcomeForgottenError(MesaError):
    """The payment id was passed to `resume_store`, so it is never sent."""

    def __init__(self, payment_id: str) -> None:
        super().__init__(
            f"payment {payment_id!r} was passed to resume_store as paid, and its outcome is not stored"
        )


class StoreIncompleteError(MesaError):
    """The store lacks a transaction that the queue has executed, so the queue has stopped."""

    def __init__(self, transaction_id: str) -> None:
        super().__init__(
            f"the queue has stopped, because its store lacks its executed transaction {transaction_id}, as "
            "after a restore; find the ids that were paid since the backup, and pass them to resume_store"
        )
        self.transaction_id = transaction_id


class StoreChainError(MesaError):
    """The store belongs to a successor of the client's chain, or to an unrelated chain."""

    def __init__(self, stored: str, expected: str) -> None:
        super().__init__(
            f"the queue's store belongs to chain {stored}, expected {expected} or a chain that it continues"
        )


class StoreError(MesaError):
    """The database failed."""

    is_retryable = True

    def __init__(self, cause: object) -> None:
        super().__init__(f"the queue's store failed: {cause}")


class StoreValueError(StoreError):
    """The database refused a value, such as a character that its encoding lacks."""
