# A full disk ended a gateway, and a waiting validator opened no port

- **Found by** a model tester of storage.
- **Symptom.** Without a free byte, a gateway or an archive exited, which is a restart loop under a service manager. A validator waited, but only its log said why.
- **Cause.** Only the validator had the restart and the wait, and its monitoring starts after the store.
- **Fix.** Every kind of node uses that code. During the wait, the monitoring port answers every path but `/health/live` with status 503, the state `starting` and the missing bytes.
- **Rejected.** Opening the RPC port, because a refused connection moves clients to another node at once. Answering scrapes, which would end the alert for a node that is down.
- **Cost.** A gateway or a running archive needs 1.6% of its disk, up to 64 MiB, to start.
- **Tests.** `test_gateway_waits_while_its_disk_is_full`, `test_validator_reports_a_full_disk_on_its_monitoring_port`.
