# Lost batches that were superseded never counted as lost

**Symptom.** A tablet that received no batch at all still showed a mapped tile as known to be unmapped, 22 s after its first view had been sent. A viewer test found it once
[the price](../decisions/congestion-price.md) had made a small site's batches more frequent.

**Cause.** A status lets the tablet stop awaiting a batch whose tiles are all in later ones. If that happened to every batch before its timeout, none counted as lost,
and the shard stayed trusted until its last complete status had aged.

**Fix.** The tablet remembers since when it has awaited a superseded batch. If nothing arrives within the timeout from then, the shard is not synced.
