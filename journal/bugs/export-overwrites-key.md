# `--out` overwrote a key file

**Found** by a model tester of the commands: `mesa statement dave.json --out dave.json` replaced the wallet's only key.

**Cause.** Any regular file was replaced.

**Fix.** No output replaces a JSON file with a `seed`, and `balances` refuses its own input. `KeyFile::read` cannot be the test, since it fails for a key with the wrong mode or a later version. It costs nothing.

**Test.** `exports_overwrite_neither_a_key_nor_their_input`.
