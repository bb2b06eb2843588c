# One leg of a group was `expired`, and another settled

- **Found by** a model's reading, in `files-group-legs-have-mixed-outcomes`.
- **How it showed.** A client approved a renewal, and sent the expired version. The other firm sent the renewal. `SendGroup` returned `expired` for that firm's leg, although the group settled.
- **Cause.** The expiry was decided for each ID, and an approval records its expiry only for the firm's own legs.
- **Fix.** A leg is `expired` only once every leg of its transaction is past the latest expiry that the client signed for it.
- **Cost.** None: the call already waited for the firm's own legs.
- **Test.** `TestRenewalDecidesEveryLegOfAnExpiredGroup`.
