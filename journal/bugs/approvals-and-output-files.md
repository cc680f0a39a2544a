# An unpayable fee, a repeated approval, and a replaced link

**Found by** model testers of validator changes and of the environment, by reading, and reproduced by a model tester of the operator's tools. Each test was seen to fail first.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--min-fee 1000000000000000000` was accepted, and then nobody could pay for a correction | The rules allow any fee | `submit-approvals` requires that its wallet could pay for one more round at a higher fee | `fee_at_which_no_later_change_can_be_paid_is_refused` |
| A repeated `submit-approvals` said that an applied approval did not apply | It reads the finalized approvals, and sent a confirmed one again | After such an outcome it reads them again. Reading confirmed ones would miss one that is still pending | `approval_that_an_interrupted_run_applied_is_no_failure` |
| `--out` replaced a symbolic link, and made a private file readable | A new file was renamed over the path | It replaces the link's target, with that file's mode and owner. A model tester found that the first fix applied the umask | `replaced_file_keeps_its_links_and_its_mode` |
