# `mesa audit --help` printed the password of `MESA_RPC`

**Found by** a model tester of the commands.

**Cause.** Its `--rpc` lacked `hide_env_values`, which the wallet commands have.

**Fix.** It has that attribute.

**Also found.** Errors printed a password with an unescaped `/`, and its part before a `?`, because such a URL's authority ends there. That has [its own fix](error-prints-url-credentials.md).

**Test.** `test_help_of_audit_hides_the_rpc_password`.
