# After two floors were destroyed, the map never became usable

**Found by** an independent test of faults at full size: `field` with all drones on floors 4 and 5 destroyed at 110 s was not usable by 1,200 s.

**Causes.** One marginal link bridged the gap. Shards lost their quorum to one more loss. Requests to dead voters and the tablet's queries filled the air. Low witnesses had started the top floors' shards, and kept them.
The summary also advised bringing a tablet into contact that was in contact.

**Fix, cost and tests:** see [the decision](../decisions/lost-floors.md). A shard that loses its last member, or half of its voters, still needs the operator.
