# `collect` lost data of a second host that had run the tablet

**Found by** an independent test of the fixes to `collect`. The second row was a regression of those fixes.

| How it showed | Cause | Fix |
|---|---|---|
| A cut-off tablet's later edit of a victim was missing | The replacement's revisions always win | An edit without copies whose content is missing stays as a second marker |
| With hosts of the third release, one victim overwrote another, and a backup restored a deleted one | Those files have no tombstones, and each disk issues the same ids | Their markers are merged by content |
| A replaced tablet's damaged marker vanished without `may_lack_markers` | The salvage was silent | The run keeps the damaged file, which sets that flag |
| A spare that had not caught up was preferred to the complete disk: 27 tiles instead of 87 | It had got data last | Of concurrent boots, the tablet with the higher sum of versions is taken, and no replica that is behind another in its shards |

A source whose tablet's telemetry is a strict prefix of another's is a backup. The other has seen its writes, so it adds no second marker.

**Cost.** A marker can appear twice, also if one host has deleted it. Of boots that did not overlap, the last is taken, and [gets the tiles that it lacks](collect-took-a-replacements-smaller-map.md).

**Test.** `tests/cli/test_collect_conflicts.py`.
