"""Which errors end the retries of a call."""

import pytest

from mesa_client import ClientOptions, RpcError, models
from mesa_client.failover import Endpoints


@pytest.mark.parametrize(("is_permanent", "expected_indexes"), [(True, [0, 1]), (None, [0, 1, 0])])
async def test_permanent_error_ends_retries_after_every_validator(
    is_permanent: bool | None, expected_indexes: list[int]
) -> None:
    error = models.ErrorObject(
        2005, "no index", models.ErrorData("history_unavailable", is_permanent=is_permanent)
    )
    indexes = []

    async def attempt_call(index: int) -> None:
        indexes.append(index)
        if len(indexes) < 3:
            raise RpcError(error)

    call = Endpoints(["first", "second"], ClientOptions()).retry_attempt(attempt_call, timeout=60)
    if is_permanent:
        with pytest.raises(RpcError, match="no index"):
            await call
    else:
        await call
    assert indexes == expected_indexes
