# Firm keys in an HSM

**Problem.** In a trial in a member firm's role, `connector --key pkcs11:...` failed with "no such file", and a connector for reports had to hold the payment key.
The client already signed through `crypto.Signer`, and the connector already reported a signer's error as `pending`. So the work is in `internal/keys/signers`, and package `client` is unchanged.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| URI parser | `stefanberger/go-pkcs11uri`, with checks around it | Alone, it ignores a mistyped attribute, keeps the PIN file's line break, and quotes a bad escape of a PIN. Its last commit is of 2023 |
| Keys that commands find in the firm's directory | A key file may contain a URI | New flags for `genesis member`, and a second systemd unit |
| Recovery | After any failure: `C_Finalize` and `C_Initialize`, at most once a second, and one more attempt | A list of recoverable error codes, which would differ by vendor |
| A wrong key after a restart | Verify each signature against the public key of the start | Leaving it to the validator, whose `invalid_signature` does not name the token |
| A wrong PIN | Once for each process; exit status 77; never the token's last attempt | The first rule alone: the unit's `Restart=always` would try it every 2 s |
| `pin-value` | Accepted. The commands' one error printer redacts it, because cobra and `os.Open` quote misplaced arguments | Refusing it, which would still need the redaction |
| A connector that only reads | No `--key`; an empty one is an error | A flag of its own |

**Figures.** docs/hsm.md has those for JSON. One run each of 4,000 pacs.008/s on the same 3 cores: 522 µs and a p99 of 3.1 s with a file, 550 µs and 3.5 s with SoftHSM.
`BenchmarkTokenSigner` takes 398 µs for a signature and its verification on one core, and 201 µs on three. So 4,000 returns/s, each with its own signature, would need 1.6 more cores; that was not run.

**What failed.** A token in another process would test a real restart. `p11-kit server` 0.26.5 does not forward `CKM_EDDSA`: `pkcs11-tool` gets `CKR_MECHANISM_INVALID` too.
The tests instead remove SoftHSM's token directory, finalize the module from outside, and wrap it to block, corrupt signatures and report the last PIN attempt. No hardware token was tested.

**Limits.** A marker needs a signature, so a read-only connector cannot confirm that a message rejected with AM04 was not resubmitted, and gives no final status for it.
A token that does not report `CKF_USER_PIN_FINAL_TRY` can be locked by a supervisor that restarts on status 77.
