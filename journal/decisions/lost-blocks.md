# A quorum whose block is lost

**This rule was built in c6f355a9, and undone:** see [the last section](#why-it-was-undone).

**Problem.** A prepare vote promises that its signer keeps the block. If every signer loses its disk, a survivor can still have the prepare or commit quorum.
Status replies spread it, only that block is justified, and nobody can validate it. See [the bug](../bugs/admin-recovery-stuck-on-lost-block.md).

## Options

| Option | Verdict |
| --- | --- |
| `node recover` deletes the lock | The survivor is not recovered, and gives it back in its next reply. It also deletes locks whose block exists |
| Operators remove `votes.*` everywhere | It works, but destroys the records of intact disks, which are what may prevent a fork |
| A command that names the block, on every validator | Over 1,300 hosts must run it, and nothing checks whether somebody holds the block |
| Abandon after a timeout | A slow or partitioned holder would cause a fork with no disk lost |
| Abandon on the reports of recovered stake | Chosen |

## The rule

`node recover` marks the vote record as authorized, until the validator no longer counts as old. Such a validator broadcasts a report every 2 s, with its round and the blocks that it holds.
So does every validator that hears authorized reports from 1/3 of stake. A validator abandons the block of its lock or commit quorum after all of this has held for 15 s:

1. Authorized validators in its round have at least 1/3 of stake.
2. More than 2/3 of stake reports that round.
3. It does not hold the block, and no report of the last 10 s lists the block or a later round. One validator of any stake suffices to object.

It then ignores commit quorums up to that period, and treats a lock up to that period as justifying any block. It keeps and reports the lock, so timeout quorums, records and their checks are unchanged.
A lock of a later period binds as usual. It also forgets commit quorums of later rounds, as a restart would. The abandonment is only in memory: after a restart the same reports repeat it.

## Why it is safe

- **No guarantee changes.** An authorized validator counts as old. Condition 1 therefore means that faulty and old stake reach 1/3, where no freedom from forks was promised. Faulty stake alone cannot meet it, so an honest operator has run `node recover --accept-fork-risk`.
- **No reachable holder is overruled,** by condition 3. Another block needs prepare votes from more than 2/3 of stake, each of which has checked that for itself.
- **Nothing that a client saw is abandoned if the procedure is followed.** A block is shown only once it is applied, and step 2 forbids the recovery unless a running validator holds every shown height. That validator reports a later round.
- **An unreachable holder** is the risk that the procedure always had. If one returns and has applied the block, catch-up still accepts it until another block is applied at that height. After that, fork detection reports it.

## Why it resumes

If the block is lost, its signers, over 2/3 of stake, are empty or gone. The intact stake is then under 1/3, so a voting quorum includes over 1/3 of recovered stake, which is condition 1.

## Limits

- A faulty validator can object forever. `dovetail status` names it, and its firm can stop it.
- Releases 0.4 and 0.5 drop the report as malformed, so they neither abandon nor object. A block that they hold is downloaded from them as before. They cannot read an authorized record, until the first block after the recovery replaces it.
- The rule depends on no protocol version, because it changes no signed message, and no validity of a block or certificate.

## Why it was undone

A model tester showed a fork on real processes, in 6 of 6 runs that followed the procedure (`abandon-retry-applies-abandoned-block`). The argument above assumes that a lost block stays lost. But **a batch's hash covers only its transactions,
so a client's retry creates the lost batch again.**

A survivor with 5% of stake had the certificate of block H+1, and missed the new one: it was cut off for a few seconds, or ran release 0.5. Its apply waited in `Pool.Require`, and its catch-up kept the verified header. After the retry
it applied the abandoned blocks, and answered `settled` at a position that the others did not have. Without a retry it stayed at H until a restart. That is worse than a halt that operators can end.

To try next, on top of that commit:

- Cancel both waits when a block is abandoned.
- While a verified block lacks its batches and peers prove a later height, fetch its header again, and take the peers' chain.
- Neither helps a survivor that runs 0.5, so the procedure must also stop every survivor first. A certificate is only in memory, so the rule could then abandon locks alone.
- The tester also showed `abandon-stale-quorum-halts-again`, which 0.5 has too: a survivor keeps the commit quorum of a later lost block through a recovery, and spreads it at a restart at that height. Stopping every survivor should end that as well.
