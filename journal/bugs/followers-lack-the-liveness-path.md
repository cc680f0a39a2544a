# A healthy gateway or archive answered `/health/live` with 404

- **Found by** a model tester of storage.
- **Symptom.** A liveness probe that follows the manual would restart healthy gateways. With a new data directory on a full disk, the monitoring port was closed, and the process restarted every 2 s.
- **Cause.** Only validators had the route. The wait for disk space began after the data directory was created.
- **Fix.** Every node has the route, and a gateway or an archive also waits for the space for its directory.
- **Remains.** On those nodes the path shows only that the runtime answers. `/health/serving` shows whether they follow the chain.
- **Tests.** `test_gateway_waits_while_its_disk_is_full`, `test_new_gateway_is_live_on_a_full_disk`.
