# Stale answers, and the API's shared resources

## When an answer is current

A removed validator stayed ready and showed old balances. A halted ledger must stay readable, and a validator cannot always
tell a halt from being cut off.

| Option | Result |
| --- | --- |
| Refuse reads after 4 rounds without a block | No balance can be read in a halt |
| Only mark such answers | Released clients and load balancers ignore the mark |
| Count only peers heard since the stall began | Probing 2,000 peers takes 40 s, so every halt would start with refusals everywhere |
| Chosen: always mark; refuse once the unreachable validators are a quorum, the lag is over 5 blocks, or the keys have left the registry | While a third of stake is reachable, every block has a signer that would report it |

The refusal uses the existing code `unavailable`, because released clients do not retry an unknown code.

A feed cursor beyond the end was first refused for good after a 1 s wait. The promise check then saw a valid cursor refused by
a validator that did not know of its lag. A retryable error alone would skip movements once the ledger grew past the cursor.
The refusal is now final only after a block that was proposed later than the request.

## Division by firm

| Resource | Rejected | Chosen |
| --- | --- | --- |
| Request memory | A firm may hold as much as remains free: by arithmetic, twenty firms leave nothing | One largest request is guaranteed; more comes from a shared pool |
| Connections | A limit for each host, which a load balancer defeats. Refusing the newest, which lets a thief with an access key keep out its revocation | The largest holder loses its oldest. Firms are known from the first request: `tls.Config.VerifyConnection` runs before the proof of the key |
| CPU | Rates, which do not bound concurrency | Worker pools that serve the caller with the least used time. A stream gives up its worker for each write |

With 2 validators on 2 cores and 1,024 streams that replay 20,000 movements at one of them, the longest gap between blocks
fell from 4.4 s to 2.0 s, and the bytes streamed in 20 s from 1,992 to 1,241 MB (one run each, on a shared host).

## Refusing at the entry

Decoding a small request costs about 3 µs, far less than receiving it, so bodies up to 2 KiB are still decoded without capacity:
they may be a key revocation, or the retry of a certified transfer. Those get their outcome without a signature check.
In `overload-8.json` on the previous data plane, clients received 2,009 outcomes/s during the overload (one run). Signature checks of
small requests were 7% of the validators' CPU there; joining them across requests was not built.
