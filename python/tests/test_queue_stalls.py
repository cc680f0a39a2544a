"""The timeout after which a stalled worker of the payment queue stops renewing its lease."""

import itertools
from types import SimpleNamespace

import pytest

from mesa_client.payment_queue import progress


def test_stall_timeout_is_reset_after_another_worker_pays(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(
        progress, "time", SimpleNamespace(monotonic=itertools.count(step=100).__next__, time=lambda: 0)
    )
    worker = progress.Progress(lease_timeout=2)
    for has_error, expected_seconds in (False, 10), (True, 20), (True, 40), (False, 10), (False, 10):
        worker.start_lease(has_error)
        assert f"over {expected_seconds}.0 s" in str(worker.describe_stall())
