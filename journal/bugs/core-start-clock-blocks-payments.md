# A wrong clock at the start blocks a validator's payments

Script: `core-start-clock-blocks-payments`, by a model tester.

**How it showed.** A validator's clock was 10 minutes slow for 2 s after its start. It was ready, and its transfers expired until the next restart.

**Cause.** The data plane read the wall clock once. Broadcasts take their sequence numbers from it, and receivers drop relayed shards that are a minute old.

**Fix.** The data plane takes the time from consensus at each tick, with the correction from certified timestamps. That also covers a clock that stays wrong, in either direction,
and a host that was suspended. It costs nothing.

**Test.** `TestValidatorWithWrongClockIsCurrentAndTakesPayments`.
