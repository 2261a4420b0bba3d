CREATE TABLE IF NOT EXISTS fences (
    caller text COLLATE "C" PRIMARY KEY,
    fence text NOT NULL);
CREATE TABLE IF NOT EXISTS calls (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    caller text COLLATE "C",
    position text COLLATE "C",
    order_id text NOT NULL,
    customer text NOT NULL,
    key text NOT NULL,
    operation text NOT NULL,
    amount bigint,
    currency text,
    client_key_digest text,
    reason text,
    UNIQUE (caller, position, id),
    UNIQUE (order_id, id));
CREATE TABLE IF NOT EXISTS keys (
    key text PRIMARY KEY,
    version bigint GENERATED ALWAYS AS IDENTITY,
    order_id text NOT NULL,
    state text NOT NULL CHECK (state IN ('open', 'sent', 'settling', 'decided', 'closing', 'closed')),
    created_at timestamptz NOT NULL DEFAULT now(),
    operation text,
    fingerprint text,
    plan jsonb,
    verdict jsonb,
    UNIQUE (order_id, key));
