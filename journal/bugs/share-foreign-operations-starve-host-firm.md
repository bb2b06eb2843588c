# Another firm's operations stop a validator's own transfers

- **Found by** a model tester, on real processes. It has the root of [the delayed revocation](share-foreign-operations-delay-revocation.md).
- **Symptom.** On full links, none of the host firm's transfers settled, and peers penalized its validator.
- **Cause.** Any firm's operations were cut whatever the rate, and then charged to it.
- **Fix.** Other firms' operations take at most a tenth of the sender's rate.
- **Test.** `TestOtherFirmsOperationsTakeOnlyTheirShareOfTheRate`. **Cost:** a bulk of operations at another firm's validator is slower.
