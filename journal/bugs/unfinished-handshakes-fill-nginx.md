# Unfinished TLS handshakes bypassed the proxy's limits

**Found by** a model tester of the libraries' and tools' contracts.

**Symptom.** One address opened 150 connections a second and sent one byte on each. After 28 s it held all of nginx's connections, and no other client was served.

**Cause.** `limit_conn` and `limit_req` count a connection only once its request header is complete, and the default timeout for that is 60 s.

**Fix.** `client_header_timeout` is 5 s. That alone only raises the rate that an attacker needs, so `deploy/nginx/mesa.nft` limits each address or /64 prefix to 64 TCP connections.

**Rejected.** A `stream` block needs another package, an edit of `nginx.conf` and the PROXY protocol, and doubles the connections per client.

**Cost.** Operators install the rule. A client must finish its handshake and header within 5 s.

**Tests.** `deploy/nginx/check-firewall`, and `check_unfinished_handshake` in `deploy/nginx/check`.
