"""Decides which chain a client uses, and whether a node serves it.

Without a chain id, that is the chain of over half of the listed nodes, which no order of their answers can
change. If there is none, every node must answer or definitely fail, and those that answer must serve one
chain. An ended chain's archive has no vote. Stale nodes form no majority, because they may be validators that
a recovery has dropped.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from .errors import ChainEndedError, InvalidResponseError, WrongChainError
from .models import GenesisInfo, PredecessorTip
from .proofs import compute_chain_id


@dataclass(frozen=True, slots=True)
class SelectedChain:
    """The chain that every node of a client must serve."""

    chain_id: str
    tip: PredecessorTip | None = None
    """The last block, if the chain has ended."""

    @classmethod
    def from_info(cls, info: GenesisInfo) -> Self:
        return cls(info.chain_id, info.end.successor.get_predecessor_tip() if info.end else None)

    def check_node(self, address: str, info: GenesisInfo) -> None:
        """Checks that `info`, which `address` sent, is consistent and describes this chain."""
        actual = compute_chain_id(info.genesis)
        if {actual, info.chain_id} != {self.chain_id}:
            ancestors = tuple(chain.chain_prefix for chain in info.genesis.list_inherited_wallets())
            if not self.tip and self.chain_id.startswith(ancestors):
                raise ChainEndedError(address, self.chain_id, actual)
            raise WrongChainError(f"{address} serves chain {actual}, expected {self.chain_id}")
        if not self.tip and info.end:
            raise ChainEndedError(address, self.chain_id, compute_chain_id(info.end.successor))
        if self.tip and self.from_info(info) != self:
            raise InvalidResponseError(
                f"{address} does not end at height {self.tip.height} with result {self.tip.result_hash}; "
                "set its successor_genesis_file to the genesis of the next chain"
            )


NodeAnswer = tuple[SelectedChain, bool]
"""A node's chain, and whether the node is stale."""


def _list_current_chains(answers: Sequence[NodeAnswer]) -> list[SelectedChain]:
    return [chain for chain, is_stale in answers if not chain.tip and not is_stale]


def find_majority(answers: Sequence[NodeAnswer], node_count: int) -> SelectedChain | None:
    """Returns the chain that is current on over half of the `node_count` nodes, without sealed archives."""
    votes = _list_current_chains(answers)
    voter_count = node_count - sum(1 for chain, _ in answers if chain.tip)
    return next((chain for chain in votes if 2 * votes.count(chain) > voter_count), None)


def list_candidates(answers: Sequence[NodeAnswer]) -> set[SelectedChain]:
    """Lists the chains that must be equal if none has a majority.

    A sealed archive counts only if no node is current, and then against stale nodes of its own chain, or if
    there are only sealed archives.
    """
    candidates = {chain for chain, _ in answers if not chain.tip}
    if _list_current_chains(answers):
        return candidates
    return candidates | {chain for chain, _ in answers if candidates <= {SelectedChain(chain.chain_id)}}
