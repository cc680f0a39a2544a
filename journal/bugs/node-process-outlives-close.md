# On Node 24, a program did not exit after `client.close()`

**Found by** a model tester of outside contracts.

**Symptom.** With a frozen gateway, the process still ran after 45 s.

**Cause.** Node's own WebSocket has no `terminate`, and its `close` waits for the peer.

**Fix.** The client uses the package `ws` on every version of Node.

**Cost.** None.

**Test.** "Node's own WebSocket is not used, because it cannot terminate". It imitates the globals of Node 24, because CI runs Node 20.
