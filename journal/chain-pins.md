# The commands pin a chain on first use

**Problem.** Without a chain id, a command selected the chain from the listed nodes at every start. While its own nodes were down, one listed node of another chain decided, and a key that exists on both could pay there. A library client selects once, and keeps that chain for its lifetime.

**Decision.** The state directory has one file per node address, with the chain that a command first used there. Later commands use the chain of most of their pinned addresses, so a new address in the list changes nothing. An explicit `--chain-id` replaces the pins. `mesa status` ignores them, because it is how one learns which chain a node serves.

| Option | Why not |
| --- | --- |
| One pin per state directory | A developer uses several clusters from one home directory |
| One pin per list of addresses | Adding the wrong node would start a new list, and so a new first use |
| Follow a successor automatically | Its genesis is unsigned, so any node can claim one |
| Never move without `--chain-id` | The quick start would fail after `rm -r mesa-data`. A genesis does not mark a development chain, so the rule is that every listed address is loopback and answers with the one new chain |

**Cost.** A tunnel on a loopback port that is pointed at another chain moves the pin, with a message. A pinned command also gains: it no longer waits for a frozen node's vote.

**Tests.** `commands_keep_their_first_chain_while_its_nodes_are_down`, `only_a_loopback_address_moves_to_a_new_chain_without_its_id`.
