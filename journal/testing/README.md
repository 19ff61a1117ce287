# Testing

Fault searches, checkers and CI.

## Decisions

| Entry | Decision |
|---|---|
| [audit](decisions/audit.md) | Replay the logs with a separate apply rule, from files alone |
| [fault-search](decisions/fault-search.md) | Draw faults from narrow mixes, and check each acknowledgement when it is sent |
| [independent-check](decisions/independent-check.md) | Check the promises with code that shares nothing with the implementation |
| [field-faults](decisions/field-faults.md) | Search for faults while drones explore on shared channels, and always require progress |
| [transceiver-check](decisions/transceiver-check.md) | Derive the radio's rules from a record of every frame |
| [restored-network-tests](decisions/restored-network-tests.md) | The mesh's weakened tests, and the faults that restoring them found |
| [restored-replication-tests](decisions/restored-replication-tests.md) | The same for replication |
| [restored-node-tests](decisions/restored-node-tests.md) | The same for the nodes |
| [check-of-the-redesigns](decisions/check-of-the-redesigns.md) | An independent check of the redesigns |
| [check-of-incidents](decisions/check-of-incidents.md) | An independent check of sorties, archives and tablets, and a second reading of two arguments |
| [check-of-operations](decisions/check-of-operations.md) | An independent check of early votes, overlapping sorties, orders, findings and adapters, and a second reading of changed tests |
| [check-with-operators](decisions/check-with-operators.md) | One repeatable check on real processes, with HTTP clients on every tablet, and a second reading of the weaker tests |
| [ci-time](decisions/ci-time.md) | CI in 12 minutes instead of 19 |
| [excuses-of-the-checkers](decisions/excuses-of-the-checkers.md) | What the searches and the checker excuse, and which tests stay weaker |
| [second-reading-of-speed-work](decisions/second-reading-of-speed-work.md) | A second reading of the tests that changed after b1228634 |

## Bugs

| Entry | Bug |
|---|---|
| [checker-blind-spots](bugs/checker-blind-spots.md) | The independent checker counted any lost disk as a copy, and passed what it had not compared |
| [copy-check-missed-a-replaced-log](bugs/copy-check-missed-a-replaced-log.md) | The fault search counted one copy where three disks had the delta |
| [look-again-test-flew-differently-each-time](bugs/look-again-test-flew-differently-each-time.md) | The test of "Look again" flew differently each time |
| [tests-shared-a-flight-and-ports](bugs/tests-shared-a-flight-and-ports.md) | Tests of the page shared a flight, and could share a port |
| [tests-that-raced-the-wall-clock](bugs/tests-that-raced-the-wall-clock.md) | Tests of real processes raced the wall clock |
| [traced-memory-depended-on-earlier-tests](bugs/traced-memory-depended-on-earlier-tests.md) | Traced memory depended on earlier tests |
| [verified-share-of-one-flight](bugs/verified-share-of-one-flight.md) | A test bounded the verified share of one flight |
| [wall-clock-ordered-the-markers](bugs/wall-clock-ordered-the-markers.md) | The wall clock ordered the markers of a seeded test |
