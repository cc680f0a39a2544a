"""Decides whether a stored cursor names a block of the client's chain."""

from .errors import AbandonedCursorError, RpcError
from .models import ErrorData, ErrorObject, GenesisInfo
from .proofs import list_linked_blocks

_INVALID_PARAMS = -32602


def check_cursor_chain(info: GenesisInfo, height: int, chain_id: str | None) -> None:
    """A successor reuses its predecessor's heights, so it requires `chain_id` above height 0."""
    is_own = chain_id.lower() == info.chain_id if chain_id else not (height and info.genesis.predecessor)
    if not is_own:
        raise AbandonedCursorError(info.chain_id, height)


def check_cursor_block(info: GenesisInfo, height: int, block_id: str | None) -> None:
    """Above an ended chain's last confirmed block, the recovery may have lost another block at `height`."""
    if not info.end:
        return
    block_ids = list_linked_blocks(info.end.last_confirmed) if info.end.last_confirmed else {}
    confirmed_height = min(block_ids, default=0)
    if height > confirmed_height and not (block_id and block_id.lower() == block_ids.get(height)):
        message = (
            f"the cursor at height {height} does not name a block that the recovery has kept; discard what "
            f"was read above height {confirmed_height}, and resume after that height"
        )
        data = ErrorData("invalid_params", expected=str(confirmed_height), actual=str(height))
        raise RpcError(ErrorObject(_INVALID_PARAMS, message, data))
