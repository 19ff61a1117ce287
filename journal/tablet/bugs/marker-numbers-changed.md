# Saved markers changed their numbers, or shared one

**Found by** independent tests of the clients, of the operator's commands and of the page.

| It showed as | Cause |
|---|---|
| After an outage with 40 new markers, Victim 54 became 21 | Every tablet numbered any marker without a number, and the lowest won |
| `view` of two tablets saved two victims as 41 | Each continued from its own file |
| A pending Victim 33 came back as 61 after a wipe | The repeated request got a new number |

**Fix and cost:** [one issuer, and a final write](../decisions/marker-ids-and-numbers.md). A repeated `POST` takes the earlier `number`.

**Tests:** `tests/viewer/markers/test_numbers.py`.
