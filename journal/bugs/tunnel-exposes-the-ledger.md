# A TCP tunnel to a loopback listener exposed the ledger

**Found by** reading the manual's limits.

**Symptom.** With the default `access`, anyone behind a tunnel, or a proxy without forwarding headers, read everything.

**Cause.** Such a request looks local. A node cannot tell a tunnel from a local client, and `Host` stops only browsers and honest clients.

**Fix.** `mesa genesis --description` and `mesa join` write `access = "private"` unless every peer address is on loopback, or `--tuning` sets it. Existing configurations omit the key, and keep their meaning, because local programs rely on it.

**Existing configurations cannot be fixed without breaking local programs.** A tunnel's end is a local process that connects from loopback and copies its client's bytes, including `Host: localhost`. A local program of 0.4.0 sends those same bytes without a token, and must get an answer. The socket's owner does not separate them, because `ssh` runs as the same user, and services as different ones. A secret file would, but released programs send none. So the changelog has an upgrade step.

**Cost.** On such a new validator, local commands need keys.

**Tests.** `network_beyond_this_machine_is_private_unless_a_setting_says_otherwise`.
