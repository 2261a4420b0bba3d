-- What support searches by. The order itself, with its address, stays in Larkspur.
CREATE TABLE IF NOT EXISTS orders (
    id text PRIMARY KEY,
    customer text NOT NULL,
    reference text,
    payment_reference text,
    sellers text[],
    placed_at timestamptz NOT NULL,
    changed_at timestamptz NOT NULL,
    status text NOT NULL DEFAULT 'pending',
    total bigint,
    currency text,
    refunded bigint NOT NULL DEFAULT 0
);
CREATE INDEX IF NOT EXISTS orders_by_reference ON orders (reference);
CREATE INDEX IF NOT EXISTS orders_by_payment ON orders (payment_reference);
CREATE INDEX IF NOT EXISTS orders_by_seller ON orders USING gin (sellers);
CREATE INDEX IF NOT EXISTS orders_by_date ON orders (placed_at);

-- One row for each event. Its key drops repeats, and it is a lasting record of who did what.
CREATE TABLE IF NOT EXISTS events (
    id text PRIMARY KEY,
    order_id text NOT NULL,
    kind text NOT NULL,
    at timestamptz NOT NULL,
    author text,
    refund text,
    amount bigint
);
CREATE INDEX IF NOT EXISTS events_by_order ON events (order_id);

-- The orders that wait for somebody.
CREATE TABLE IF NOT EXISTS open_waits (
    order_id text NOT NULL,
    name text NOT NULL,
    until timestamptz,
    PRIMARY KEY (order_id, name)
);
CREATE INDEX IF NOT EXISTS open_waits_by_name ON open_waits (name, until);

-- Applies a whole batch in its order, in one round trip and one transaction.
CREATE OR REPLACE FUNCTION apply_events(batch jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    event jsonb;
    data jsonb;
    happened text;
    moment timestamptz;
BEGIN
    FOR event IN SELECT value FROM jsonb_array_elements(batch) LOOP
        data := event -> 'data';
        happened := substring(event ->> 'type' FROM '^larkspur\.(.*)\.v1$');
        moment := event ->> 'time';
        CONTINUE WHEN happened IS NULL;
        INSERT INTO events
        VALUES (event ->> 'id', data ->> 'order', happened, moment, data ->> 'by', data ->> 'refund', (data ->> 'amount')::bigint)
        ON CONFLICT DO NOTHING;
        CONTINUE WHEN NOT FOUND;

        IF happened = 'wait.opened' THEN
            INSERT INTO open_waits VALUES (data ->> 'order', data ->> 'wait', (data ->> 'until')::timestamptz) ON CONFLICT DO NOTHING;
        ELSIF happened = 'wait.passed' THEN
            DELETE FROM open_waits WHERE order_id = data ->> 'order' AND name = data ->> 'wait';
        ELSIF happened IN ('order.confirmed', 'order.rejected', 'order.cancelled') THEN
            DELETE FROM open_waits WHERE order_id = data ->> 'order';
        END IF;

        INSERT INTO orders (id, customer, reference, placed_at, changed_at, total, currency, sellers)
        VALUES (
            data ->> 'order', data ->> 'customer', data ->> 'reference', moment, moment, (data ->> 'total')::bigint, data ->> 'currency',
            ARRAY(SELECT DISTINCT seller #>> '{}' FROM jsonb_path_query(data, '$.**.seller') seller))
        ON CONFLICT (id) DO UPDATE SET
            changed_at = moment,
            total = CASE WHEN happened = 'order.amended' THEN excluded.total ELSE orders.total END,
            payment_reference = coalesce(data ->> 'payment_reference', orders.payment_reference),
            status = CASE
                WHEN happened IN ('order.confirmed', 'order.rejected', 'order.cancelled', 'order.stuck') THEN split_part(happened, '.', 2)
                WHEN happened = 'order.replayed' THEN 'replaying'
                ELSE orders.status END,
            -- A bank can send a paid refund back, which then fails.
            refunded = CASE WHEN happened IN ('refund.paid', 'refund.failed') THEN (
                SELECT coalesce(sum(paid.amount), 0) FROM events paid
                WHERE paid.order_id = orders.id AND paid.kind = 'refund.paid' AND NOT EXISTS (
                    SELECT FROM events failed
                    WHERE failed.order_id = orders.id AND failed.kind = 'refund.failed' AND failed.refund = paid.refund))
                ELSE orders.refunded END,
            sellers = CASE WHEN happened = 'order.erased' THEN '{}' ELSE orders.sellers END;
    END LOOP;
END $$;
