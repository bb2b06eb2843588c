# Two late probes stretch a period to 95 s

Found by a model tester, by reading.

**How it showed, and its cause.** A period's timers follow the lower round trip of the two periods before it. If a third of stake answered both of those probes 19 s late, the next period took up to
95 s, although its own probe was answered at once.

**Fix.** Until it has cast a stake vote, a validator shortens the timers when the period's own replies show a quarter of that round trip. Faulty stake gains nothing: the next period would use those
replies too. It costs one sort of the round trips for each status reply, only while the timers follow a round trip of 2 s or more.

**Test.** `TestPromptRepliesShortenTimersThatLateRepliesStretched`.
