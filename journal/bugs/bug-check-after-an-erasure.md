# `verify` wanted erased metadata in a late stock check

Seed 8771252 broke P19: a `check` had other metadata than the shopper had sent. It had none.

The warehouse had refused the check twice, and after a second the order went on without it. The order was confirmed and charged, and its customer was erased at 19.56 s. The check's third try went out at 19.89 s, with the erased basket.
The product was right to leave the metadata out, and the rule was wrong. A check is the only call with a basket that an order does not wait for.

P19 now takes the erased basket too, but only for a `check`, of an order that was seen erased, and that arrived after an erasure was asked for that can explain it. `RealOrderPromisesTest` has that case and five neighbours that must still fail.

A script of the same events showed the other outcome. A check that still has its own copy of the basket is retried with the metadata after the erasure's 202. Dropping a check once its order has gone on would end that, and is not built.
