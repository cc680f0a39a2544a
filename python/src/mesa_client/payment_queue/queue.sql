-- Version 1 of the payment queue's store, for SQLite and PostgreSQL (docs/payment-queue.md).
-- The Rust crate and the Python package have equal copies of this file. Each expands three placeholders:
-- {serial} is an ascending primary key, {rows} is the items of the JSON array $1, and {in_list} tests for one of its strings.

-- name: create_queue
CREATE TABLE IF NOT EXISTS mesa_queue (
    id BIGINT PRIMARY KEY CHECK (id = 1),
    version BIGINT NOT NULL,
    wallet BIGINT NOT NULL,
    chain_id TEXT NOT NULL,
    -- Every commit of a dispatcher increments it.
    revision BIGINT NOT NULL DEFAULT 0,
    lease_token TEXT NOT NULL DEFAULT '',
    last_error TEXT NOT NULL DEFAULT ''
)

-- name: insert_queue
INSERT INTO mesa_queue (id, version, wallet, chain_id) VALUES (1, $1, $2, $3) ON CONFLICT DO NOTHING

-- name: create_payments
CREATE TABLE mesa_payments (
    number {serial},
    payment_id TEXT NOT NULL UNIQUE,
    -- The hexadecimal encodings of the instruction, and of the lists of writes and reads that it must declare.
    instruction TEXT NOT NULL,
    resources TEXT NOT NULL,
    -- The chain of the worker that submitted it. It is signed for no other chain.
    chain_id TEXT NOT NULL,
    transaction_id TEXT
)

-- name: index_payments
CREATE INDEX mesa_unbound_payments ON mesa_payments (number) WHERE transaction_id IS NULL

-- name: create_transactions
CREATE TABLE mesa_transactions (
    transaction_id TEXT PRIMARY KEY,
    chain_id TEXT NOT NULL,
    -- These four are null until the transaction has an outcome. `codes` is a JSON array with one name per payment.
    -- One that is proven never to execute has revision 0, and a height whose block or an earlier one excludes it.
    revision BIGINT,
    slot BIGINT,
    height BIGINT,
    codes TEXT,
    -- Empty, 'lost' if a recovery lost its block, or 'abandoned' for a row with a random id and without a transaction,
    -- which ends unexecuted payments of an earlier chain. A row with height 0 and no transaction ends malformed payments.
    -- One with 'forgotten' ends the payments that `resume_store` was given. Their instruction can be empty.
    recovery_status TEXT NOT NULL DEFAULT '',
    -- A JSON array.
    payment_ids TEXT NOT NULL,
    -- The hexadecimal signed transaction. Version 0.4.0 cleared it when it recorded the outcome.
    encoding TEXT
)

-- name: index_transactions
CREATE INDEX mesa_transaction_revisions ON mesa_transactions (revision)

-- name: insert_checkpoint
-- The checkpoint is a row that no query of version 0.4.0 selects, so both versions can share a store.
-- Its `slot` is the marker of this store's transactions. The store has each of them that executed with a nonce below
-- its `height`. Its `recovery_status` is the id of one that it lacks, which stops the queue, or is empty.
INSERT INTO mesa_transactions (transaction_id, chain_id, revision, slot, height, payment_ids)
VALUES ('checkpoint', '', -2, $1, $2, '[]') ON CONFLICT DO NOTHING

-- name: read_checkpoint
SELECT slot, height FROM mesa_transactions WHERE transaction_id = 'checkpoint'

-- name: raise_checkpoint
UPDATE mesa_transactions SET height = $3 WHERE transaction_id = 'checkpoint' AND height < $3
AND EXISTS (SELECT 1 FROM mesa_queue WHERE lease_token = $1)
AND EXISTS (SELECT 1 FROM mesa_transactions WHERE transaction_id = $2)

-- name: lower_checkpoint
UPDATE mesa_transactions SET height = $1 WHERE transaction_id = 'checkpoint' AND height > $1

-- name: stop_queue
UPDATE mesa_transactions SET recovery_status = $1 WHERE transaction_id = 'checkpoint'

-- name: resume_queue
UPDATE mesa_transactions SET recovery_status = '', height = $1 WHERE transaction_id = 'checkpoint'

-- name: insert_forgotten_row
-- Its `encoding` has the payment ids. Version 0.4.0 would report those in `payment_ids` as lost, and advise new ids.
INSERT INTO mesa_transactions (transaction_id, chain_id, revision, slot, height, codes, recovery_status, payment_ids, encoding)
SELECT $1, chain_id, revision, 0, 0, '[]', 'forgotten', '[]', $2 FROM mesa_queue

-- name: bind_forgotten_payments
UPDATE mesa_payments SET transaction_id = $2 WHERE payment_id {in_list} AND NOT EXISTS (
    SELECT 1 FROM mesa_transactions WHERE transaction_id = mesa_payments.transaction_id
    AND codes IS NOT NULL AND recovery_status = ''
)

-- name: read_transaction_ids
SELECT transaction_id FROM mesa_transactions WHERE transaction_id {in_list}

-- name: find_release_0_4_0_row
-- It finds an outcome whose encoding that version has cleared, or else that the checkpoint is missing.
SELECT version FROM mesa_queue
WHERE EXISTS (SELECT 1 FROM mesa_transactions WHERE revision > 0 AND height > 0 AND encoding IS NULL)
OR NOT EXISTS (SELECT 1 FROM mesa_transactions WHERE transaction_id = 'checkpoint')

-- name: read_version
SELECT version FROM mesa_queue

-- name: read_state
SELECT wallet, chain_id, revision, lease_token, last_error,
    COALESCE((SELECT recovery_status FROM mesa_transactions WHERE transaction_id = 'checkpoint'), '')
FROM mesa_queue

-- name: insert_payments
INSERT INTO mesa_payments (payment_id, instruction, resources, chain_id)
SELECT value ->> 0, value ->> 1, value ->> 2, $2 FROM {rows} WHERE true ON CONFLICT (payment_id) DO NOTHING

-- name: read_payments
SELECT payment_id, instruction, transaction_id FROM mesa_payments WHERE payment_id {in_list}

-- name: read_outcomes
SELECT transaction_id, chain_id, slot, height, codes, recovery_status,
    CASE WHEN recovery_status = 'forgotten' THEN encoding ELSE payment_ids END
FROM mesa_transactions
WHERE transaction_id {in_list} AND codes IS NOT NULL

-- name: read_new_outcomes
SELECT transaction_id, chain_id, slot, height, codes, recovery_status,
    CASE WHEN recovery_status = 'forgotten' THEN encoding ELSE payment_ids END
FROM mesa_transactions
WHERE revision > $1 AND revision <= $2

-- name: acquire_lease
UPDATE mesa_queue SET revision = revision + 1, lease_token = $1 WHERE revision = $2 AND chain_id = $3

-- name: renew_lease
UPDATE mesa_queue SET revision = revision + 1 WHERE lease_token = $1

-- name: renew_lease_if_stored
UPDATE mesa_queue SET revision = revision + 1
WHERE lease_token = $1 AND EXISTS (SELECT 1 FROM mesa_transactions WHERE transaction_id = $2)

-- name: revoke_lease
UPDATE mesa_queue SET revision = revision + 1, lease_token = '', last_error = ''

-- name: renew_lease_and_clear_error
UPDATE mesa_queue SET revision = revision + 1, last_error = '' WHERE lease_token = $1

-- name: report_error
UPDATE mesa_queue SET last_error = $2 WHERE lease_token = $1

-- name: release_lease
UPDATE mesa_queue SET revision = revision + 1, lease_token = '', last_error = $2 WHERE lease_token = $1

-- name: read_unbound_payments
SELECT payment_id, instruction, resources, chain_id FROM mesa_payments
WHERE transaction_id IS NULL ORDER BY number LIMIT $1

-- name: read_open_transactions
SELECT transaction_id, payment_ids, encoding FROM mesa_transactions WHERE revision IS NULL

-- name: read_unsettled_transactions
SELECT transaction_id, payment_ids, COALESCE(encoding, '') FROM mesa_transactions
WHERE chain_id = $1 AND (height > $2 OR revision IS NULL) AND payment_ids <> '[]'

-- name: insert_transactions
INSERT INTO mesa_transactions (transaction_id, chain_id, payment_ids, encoding)
SELECT value ->> 0, $2, value ->> 1, value ->> 2 FROM {rows}

-- name: insert_rejection
INSERT INTO mesa_transactions (transaction_id, chain_id, revision, slot, height, codes, recovery_status, payment_ids)
SELECT $1, chain_id, revision, 0, 0, $2, $3, $4 FROM mesa_queue

-- name: bind_payments
-- Here and below, COALESCE keeps the planner from scanning the index of unbound payments or of open transactions.
UPDATE mesa_payments SET transaction_id = value ->> 1 FROM {rows}
WHERE payment_id = value ->> 0 AND COALESCE(transaction_id, '') = ''

-- name: record_outcomes
UPDATE mesa_transactions
SET revision = (SELECT revision FROM mesa_queue), slot = CAST(value ->> 1 AS BIGINT), height = CAST(value ->> 2 AS BIGINT),
    codes = value ->> 3
FROM {rows} WHERE transaction_id = value ->> 0 AND COALESCE(revision, -1) = -1

-- name: record_exclusions
UPDATE mesa_transactions SET revision = 0, height = CAST(value ->> 1 AS BIGINT)
FROM {rows} WHERE transaction_id = value ->> 0 AND COALESCE(revision, -1) = -1

-- name: unbind_payments
UPDATE mesa_payments SET transaction_id = NULL FROM {rows} WHERE payment_id = value ->> 0 AND transaction_id = value ->> 1

-- name: change_chain
UPDATE mesa_queue SET revision = revision + 1, lease_token = '', last_error = '', chain_id = $2 WHERE chain_id = $1

-- name: mark_lost_outcomes
UPDATE mesa_transactions SET recovery_status = 'lost' WHERE chain_id = $1 AND height > $2

-- name: reopen_transactions
UPDATE mesa_transactions SET revision = NULL, recovery_status = '' WHERE transaction_id {in_list}

-- name: rebind_payments
UPDATE mesa_payments SET transaction_id = value ->> 1 FROM {rows} WHERE payment_id = value ->> 0
