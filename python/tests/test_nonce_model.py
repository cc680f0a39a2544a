"""Compares the nonce tracker with a model of one chain and one mempool, under seeded random operations."""

import random
from collections.abc import Sequence
from dataclasses import dataclass

from mesa_client import Outcome, SignedTransaction, models
from mesa_client.nonces import NonceTracker

LIFETIME_SLOTS, STORAGE_SLOTS = 12, 4
REFUSAL = models.Refused(models.ErrorObject(1005, "no funds", models.ErrorData("fee_unaffordable")))


@dataclass
class Payment:
    transaction: SignedTransaction
    storage_slot: int
    stage: str = "signed"
    is_held: bool = False


class Model:
    """One slot takes one second."""

    def __init__(self) -> None:
        self.slot, self.chain_nonce = 0, 7
        self.tracker = NonceTracker(self.chain_nonce, lambda: self.slot)
        self.payments: list[Payment] = []

    def list_live(self) -> list[tuple[int, Payment]]:
        return [
            (payment.transaction.nonce, payment)
            for payment in self.payments
            if payment.stage != "ended"
            and payment.transaction.nonce >= self.chain_nonce
            and payment.transaction.expiry_slot > self.slot
        ]

    def sign_payment(self) -> int:
        """Takes the steps of `Wallet.sign_instructions`, without the wait."""
        if self.tracker.find_refresh_slot(self.slot) is not None:
            self.tracker.replace_state(self.tracker.first_unconsumed, self.chain_nonce, self.slot)
        nonce = self.tracker.next_nonce
        assert nonce >= self.chain_nonce and all(live_nonce < nonce for live_nonce, _ in self.list_live())
        transaction = SignedTransaction(str(len(self.payments)), 1, nonce, self.slot + LIFETIME_SLOTS, b"")
        self.tracker.register_transaction(transaction, STORAGE_SLOTS)
        self.payments.append(Payment(transaction, self.slot + STORAGE_SLOTS))
        return nonce

    def advance_payment(self, payment: Payment, choice: int) -> None:
        transaction = payment.transaction
        match payment.stage, choice:
            case "signed" | "interrupted", 0:
                self.tracker.cancel_transaction(transaction)
                payment.stage = "cancelled"
            case ("signed" | "interrupted", 2 | 3 | 4 | 5) | ("cancelled", 0):
                assert self.tracker.start_submission(transaction) or not self.can_execute(payment)
                payment.stage = "submitting"
            case "submitting", 0:
                self.tracker.finish_submissions([(transaction, None)])
                payment.stage = "interrupted"
            case "submitting", _:
                outcome: Outcome = REFUSAL
                if transaction.nonce < self.chain_nonce:
                    # The tracker treats `Executed` alike.
                    outcome = models.Superseded()
                elif transaction.expiry_slot <= self.slot:
                    outcome = models.Expired()
                elif payment.is_held or choice >= 3:
                    payment.is_held = True
                    return
                self.tracker.finish_submissions([(transaction, outcome)])
                payment.stage = "ended"

    def can_execute(self, payment: Payment) -> bool:
        return payment.is_held and payment.transaction.expiry_slot > self.slot

    def send_noops(self, noop_nonces: Sequence[int]) -> None:
        """The chain then consumes its next nonce, if the mempool or `noop_nonces` has it."""
        for nonce, payment in self.list_live():
            if payment.stage == "cancelled":
                assert all(noop_nonce >= nonce for noop_nonce in noop_nonces), "a noop releases a payment"
            elif payment.stage == "submitting" or (
                payment.stage == "signed" and self.slot < payment.storage_slot
            ):
                assert nonce not in noop_nonces, "a noop supersedes a payment"
        if any(nonce == self.chain_nonce and payment.is_held for nonce, payment in self.list_live()):
            self.chain_nonce += 1
        elif self.chain_nonce in noop_nonces:
            self.chain_nonce += 1
            self.tracker.observe_state(self.chain_nonce, self.slot)


def test_random_operations_keep_the_invariants() -> None:
    noop_count = 0
    for seed in range(300):
        generator, model = random.Random(seed), Model()
        for _ in range(200):
            match generator.randrange(16):
                case 0 | 1:
                    model.sign_payment()
                case 10:
                    model.slot += 1
                case 11:
                    model.tracker.observe_state(model.chain_nonce, model.slot)
                case 12 | 13:
                    model.send_noops(nonces := list(model.tracker.iter_gaps(model.chain_nonce)))
                    noop_count += len(nonces)
                case 14:
                    model.send_noops(
                        model.tracker.select_consumable(range(model.chain_nonce, model.chain_nonce + 3))
                    )
                case 15:
                    model.send_noops([])
                case _ if model.payments:
                    model.advance_payment(generator.choice(model.payments[-6:]), generator.randrange(6))
            assert model.tracker.next_nonce >= model.tracker.first_unconsumed, seed
        model.slot += LIFETIME_SLOTS
        for payment in model.payments:
            if payment.stage == "submitting":
                model.advance_payment(payment, generator.randrange(2))
        assert not model.tracker.has_open_gap(), seed
        assert model.sign_payment() == model.chain_nonce, seed
    assert noop_count > 300


def test_refresh_after_an_expiry_removes_a_consumed_submission() -> None:
    model = Model()
    model.sign_payment()
    model.slot += LIFETIME_SLOTS
    model.sign_payment()
    expired, confirmed = model.payments
    for payment in (expired, expired, confirmed, confirmed):
        model.advance_payment(payment, 3)
    model.send_noops([])
    # The chain has consumed nonce 7, and its submission has not returned.
    for expected_nonce in (8, 9):
        assert model.sign_payment() == expected_nonce
        payment = model.payments[-1]
        model.advance_payment(confirmed, 3)
        model.advance_payment(payment, 3)
        model.advance_payment(payment, 3)
        model.send_noops([])
        model.advance_payment(payment, 3)
