# Stated agents' accounts were ignored

Found by a model tester. Script: `connector-agent-account-ignored`.

**Symptom.** With `InstgAgt` and `InstdAgt`, a pacs.008 moved the default accounts instead of its `DbtrAgtAcct` and `CdtrAgtAcct`.

**Cause.** `readSide` read an agent's account only without an explicit agent.

**Fix.** A side has every stated agent's account. One at the side's firm is used. One at another firm is `PDNG` if its agent is of the side's firm, and otherwise belongs to another leg. The routing table decides, because one agent may appear once by BIC and once by routing number.

**Cost.** Such messages now move the stated accounts. Their transfer IDs and retries are unchanged.

**Test.** `TestStatedAgentAccountsMoveDespiteInstructingAgents`.
