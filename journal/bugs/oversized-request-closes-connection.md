# A request over 1 MiB failed every other call

- **Found by** a model that fixed the clients.
- **Cause.** The server ends a connection at an oversized message. Both clients share one connection among their calls, and retried the request until its timeout.
- **Fix.** Both refuse the request before they send it. This costs nothing.
- **Test.** `oversized_request_leaves_the_shared_connection_open` in both clients. Without the check, each lost its connection.
