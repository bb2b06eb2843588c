# A revoked access key read the state of a validator that lost its disk

**Symptom.** Until a validator with an empty or restored disk had applied a key's revocation again, that key read `/v1/diagnosis`, `/v1/versions`, `/v1/evidence`
and `/metrics` over TLS. No route with payments answered. A model tester found it.

**Cause.** Those routes are exempt from the read fence, because they explain why a validator does not catch up. Its only registry is the old one, and it has no certified
fact about a key before it has the state: a header commits to no single key.

| Option | Result |
| --- | --- |
| Only the listener without TLS (816c09e) | Undone. A validator that restarts during a halt is catching up for the whole halt, so its firm lost the diagnosis and all remote metrics when it needed them most |
| Only access keys of the validator's own firm (78705e4) | A revoked key of that firm still read them, and one registered since genesis did not |
| Withhold fields | The reachability of peers is both what the key should not see and what the firm needs |
| `monitoring_keys` in the configuration | Chosen. It does not age with the data directory |

**The rule.** Until the validator has caught up, `monitoring_keys` take the registry's place on those four routes, and in the stand-in server of a checkpoint sync, which had the same fault.
Afterwards they mean nothing. So a firm can list the access key that its monitoring already uses, and a revocation still ends that key's access to every validator that has caught up.
They have their own request limits, so callers without a credential cannot starve them.

**Cost.** A firm that monitors over TLS must list its key, and remove a stolen one from the list.

**Tests.** `TestKeyOfAnUnconfirmedRegistryReadsNothing`, `TestMonitoringKeyOnlyMonitorsAValidatorThatIsCatchingUp`.
