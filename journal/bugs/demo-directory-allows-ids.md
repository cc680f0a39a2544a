# A leftover `mesa-data` let a bare id pay another network's wallet

**Found by** a model tester of the wallet commands.

**Symptom.** `--to 2` paid a stranger without `--allow-wallet-ids`, in a directory where `mesa cluster` had once run.

**Cause.** The exception for demo wallets took their ids from the key files, whatever their chain.

**Fix.** It counts only a network directory whose genesis is that of the connected chain or of an ancestor. Proving each demo key on the chain would cost every command up to eight proofs.

**Cost.** Demo key files that were copied out of their network directory allow no ids.

**Test.** `demo_wallets_of_another_chain_allow_no_id`.
