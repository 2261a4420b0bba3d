# Taking a real shop's orders

Release 0.3.0 was tried on two public data sets. It refused all 2,967 orders of Olist's marketplace, for their sellers and freight. It refused
99 of 2,770 sales of the UCI Online Retail set (Chen, 2015) for having over 100 lines, and those were 22.5% of the revenue. The new fields had to cost
the flash sale nothing, and every key that an earlier release had stored had to go on matching.

## How a basket is kept

| Option | For | Against |
|---|---|---|
| Store the JSON | A read is one copy | A basket of one line is about 75 bytes as Protocol Buffers and about 190 as JSON, and the log sends it to two followers. Every repeat of an old key would need a conversion |
| A message for each new field | Typed | Each read, call and feed event would decode metadata that no rule looks at |
| Keep the encoding, and add the new fields as checked JSON | A basket without them has the bytes that it always had, so a repeat is a comparison of bytes | Lines and addresses are still copied value by value |

We took the third. Metadata is stored with sorted keys, since their order must not make a repeat differ. The total is stored, because the adjustments are never parsed again.
That adds about five bytes to a row, and the simulator's payment reference adds twenty.

A retired currency such as DEM makes no new order, but its request still goes to the shard, where it may find an order of an earlier release.

## Free orders

Our first idea was that an order is free if its total is zero. That is wrong twice. Earlier releases authorized a total of zero, and such an order may be open at the upgrade, with a hold
to capture. An order that a restore has lost also has a total of zero if no call names it. So `free` is stored.

Payment still hears `OrderPlaced`, and answers `PaymentWaived`, so that an added service sees every order. The reservation is then the first call, and carries the
key's digest from which a lost order comes back. The warehouse takes the notes of a dismissal as well as of a cancellation. The order reads `uncharged` for ever, since
that means that no capture was sent. `StoredOrder.change` holds it to that, which spared confirmation, replay and recovery a case each.

## What went wrong

- The path's decoder was the one for forms. It read `ann+shop@example.com` with a space, and would have given all ids with broken UTF-8 one replacement character.
- The shopper's page read a token's claims as Latin-1, so a customer with an accent was told that the link was no longer valid. Only a real browser showed it.
- In 2 of the first 150 seeds a charged order had no payment reference. Intake had parked the news of the hold, and dropped it once the order had settled. It now takes the reference late.
- A later seed showed the wrong reference. Recovery had given the order that of a voided hold, and the news of its next hold then passed for late news.
- The simulators served their ledger a thousand lines at a time. With baskets of 256 KiB one answer tied up 136 MB, and the server closed the checker's connection.

A read of the archive now sets aside 256 KiB where it set aside 64, so a node has room for about 1,000 of them at once.
