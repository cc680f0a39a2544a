# Gaps in the deployment files

**Found by** a model tester of the contracts, and reproduced by a model tester of the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `/lookup/..%2fhealth%2fserving` reached a private handler, which refused it | nginx matches the normalized path, but forwards the raw one | `proxy_pass` names the path | `deploy/nginx/check` |
| A halted archive raised no `MesaHalted` | It exports only `mesa_state` | The alert reads that too | `alerts.test.yml` |
| A node could start before its clock was set (read only) | The units did not wait for it | `After=time-sync.target` | None |
