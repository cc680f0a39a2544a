# Subscriptions to accounts exceeded the memory bound

**Found by** a model tester of load.

**Symptom.** 600 connections held 6,161 MiB against a bound of 3,464.

**Cause.** A subscription counted as 1 whatever its size, and an account with two subscribers took a B-tree node.

**Fix.** Each account is charged to the request memory, and the subscribers of a key are a sorted vector. These charges last, so they leave a quarter of that memory to calls.

**Cost.** By default a node follows at most 3M accounts in subscriptions of over 16. `request_memory_bytes` raises that.

**Tests.** `subscribed_accounts_hold_request_memory_but_leave_some_to_calls`.
