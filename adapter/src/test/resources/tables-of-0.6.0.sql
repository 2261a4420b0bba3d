CREATE TABLE IF NOT EXISTS fences (
    caller text COLLATE "C" PRIMARY KEY,
    fence text NOT NULL);
CREATE TABLE IF NOT EXISTS leases (
    caller text COLLATE "C" PRIMARY KEY,
    position text COLLATE "C" NOT NULL,
    renewal bigint NOT NULL);
CREATE SEQUENCE IF NOT EXISTS renewals;
GRANT USAGE ON SEQUENCE renewals TO PUBLIC;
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
CREATE TABLE IF NOT EXISTS claims (request text PRIMARY KEY, owner text NOT NULL);
CREATE TABLE IF NOT EXISTS returned_refunds (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    order_id text NOT NULL,
    customer text NOT NULL,
    refund text NOT NULL,
    UNIQUE (order_id, refund));
CREATE TABLE IF NOT EXISTS jobs (
    key text PRIMARY KEY,
    order_id text NOT NULL,
    body text NOT NULL,
    UNIQUE (order_id, key));
CREATE TABLE IF NOT EXISTS identity (
    single boolean PRIMARY KEY DEFAULT true CHECK (single),
    id text NOT NULL DEFAULT gen_random_uuid());
INSERT INTO identity DEFAULT VALUES ON CONFLICT DO NOTHING;
CREATE TABLE IF NOT EXISTS barrier ();
CREATE INDEX calls_by_client_key ON calls (client_key_digest);
ALTER TABLE keys ADD of_key text;
ALTER TABLE calls ADD memo text;
