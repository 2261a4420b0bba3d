# K35: service collapsed behind nginx, and stayed so

**Found by** a model that [measured release 0.4.0](../runs-of-0.4.0.md#the-collapse-behind-nginx).

**How it showed.** At 3,000 orders a second through `bench/nginx.conf`, a short delay used up nginx's connections to the nodes. From then on hardly an order was accepted, though the nodes were half idle.

**Cause.** That configuration had one worker, and let one HTTP/2 connection carry 100,000 streams. So nothing held the resends back. nginx turned up to 28,000 of them away in a second, and had little time for those that it had passed on.
With nginx's default of 128 streams, the client has at most 8,192 requests open, and the rest wait in the client.

**Fix.** The configuration keeps that default, and has three workers. It also passes `Fencing-Token` on, which it had stripped. No other configuration in the repository strips it. The deployment guide names all three points.

**On real processes.** `experiments/finds/load/stall_behind_nginx.sh` (at commit 185d7e7a) freezes three warm one-core nodes for a second, in a sale of 35 s. Each row is one run, of 78,125 orders at 2,500 a second unless it says otherwise.

| Streams | Workers | Other change | Undecided | Recovered under load |
|---|---|---|---|---|
| 100,000 | 1 | | 61,859 | No |
| 100,000 | 1 | `proxy_ignore_client_abort on` | 57,442 | No |
| 100,000 | 1 | The client's quick resends are held to a tenth of its answers | 52,438 | No |
| 100,000 | 1 | Both | 50,823 | No |
| 128 | 1 | | 216 | Yes |
| **128** | **3** | | **2** | Yes |
| **128** | **3** | 93,750 orders at 3,000 a second | **118** | Yes |

**Wrong guesses.** We first blamed the handshakes that follow when nginx closes an abandoned request's connection, and then the client's six tries. Neither change ended the collapse, so the client's resends stay as they were.

**Test.** None is in the build, since the collapse needs a real nginx that is short of CPU.

**Still open.** nginx has no queue before `max_conns`, so a stall still costs 502s, and a few orders use up their tries. On nodes that had served no TLS yet and had not warmed up, a sale of 1,000 a second left 1,220 of 31,250 undecided, and was slow for over 20 s. That is K36.
In [three later runs](../spikes-measured.md) at 3,000 a second, a stall of a second left none undecided, and the slowest accept took 5.1 s.
