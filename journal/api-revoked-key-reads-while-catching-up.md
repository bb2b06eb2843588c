# A revoked access key reads the state of a validator that lost its disk (partly open)

Script: `api-revoked-key-reads-while-catching-up`. A model tester found it.

**Symptom.** Until a validator with an empty or restored disk had applied a key's revocation again, that key read `/v1/diagnosis`, `/v1/versions` and `/v1/evidence`
over TLS, and `/metrics` if it was of the validator's firm. No route with payments answered.

**Cause.** Those routes are exempt from the read fence, because they explain why a validator does not catch up. The only registry that it has is the old one.

**Fix.** While the validator is catching up, they answer only the local listener and keys of its own firm. Every other key gets `catching_up`.

**Cost.** Other firms cannot diagnose a validator that is catching up. One that does not yet know its own registration answers only locally.

**What stays open.** A revoked key of the validator's own firm still reads the four routes until the validator has applied the revocation. That firm chooses when to wipe or restore the disk.
The validator has no certified fact about a key before it has the state: a header commits to no single key, and the key directory has no access key. So it must either accept such a key, or end the firm's
remote monitoring for the whole sync, for which `/metrics` is promised. Withholding fields does not help, because the reachability of peers is both what the key should not see and what the firm needs.

**Tried and undone.** Commit 816c09e answered those routes only on the listener without TLS. A model tester then showed `api-own-firm-loses-diagnosis-over-tls`: a validator that restarts during a halt
is catching up for the whole halt, so its firm lost the diagnosis and all remote metrics when it needed them most. That takes only an ordinary fault, while the old bug takes a stolen key and shows no payment.

**Tests.** `TestOnlyItsOwnFirmMonitorsAValidatorThatIsCatchingUp`. `TestKeyOfAnUnconfirmedRegistryReadsNothing` is expected to fail.
