# Shared links, the role attack and the client library in the lab

## Problem

Three scenario fields need state that no single validator process has, and the labs of a run have no channel between
them. These choices are reasoned; I built only the chosen option of each.

## A firm's link

| option | verdict |
| --- | --- |
| Give each validator an equal part of the cap | Rejected. One validator that catches up could not take its neighbors' bandwidth, which is the effect under test |
| Relay a firm's packets through one process | Rejected. It adds two system calls and a context switch to each packet |
| One word in shared memory for each direction: the time until which the link is busy | Chosen. It is the validator's own cap, updated by compare-and-swap |

Shared memory ends at the host, so a firm's validators share a host. A receiver that runs late must present the
current time to the link, and not its packet's arrival time. Its own lateness would otherwise count as queueing delay.

## The role attack

The attacker reads broadcasts where they are sent, so it has no network delay on top of `reaction_ms`.

Collectors are public for every future round, so they can always fill the stake bound. With strict 4 s freezes,
a batcher that announces itself would wait up to 4 s for a share, and the attack on secret batchers would be weaker than
its reaction time says. So a batcher displaces an aggregator or a collector at once.

On several hosts, a fixed share of the bound for each host would be exact, but a validator above that share could never
be frozen. Each host runs the whole attacker instead, and the report gives the peak that was really frozen.

## The client library

Recording only the library's results would hide a wrong answer that it discards. So the lab wraps its HTTP transport.
Every response passes the checker's safety rules, and only the library's result ends the latency: the time that it
takes to verify another firm's answer counts.

## The recovery check of generated scenarios

A limit on the p99 of the last seconds would fail whenever one round needs a second period, which 3% loss can cause.
The check uses the median second's p99 of the last ten. A firm with over 1% of the load that stays slow still fails it.
