# Replication

Consensus, placement, storage and recovery.

## Decisions

| Entry | Decision |
|---|---|
| [own-replication](decisions/own-replication.md) | Implement Raft here, since it must tolerate an empty or old disk |
| [tile-ownership](decisions/tile-ownership.md) | Give each block of tiles one Raft group, with its members across floors, and a hotspot to three |
| [replica-recovery](decisions/replica-recovery.md) | Treat every start as a possible loss of the disk, except at the launch point |
| [two-copies](decisions/two-copies.md) | Acknowledge what a quorum has confirmed to this leader, not what is merely committed |
| [in-sync-witnesses](decisions/in-sync-witnesses.md) | Commit on an in-sync set, let witnesses vote on its changes, and treat a restart as a new voter |
| [three-copies](decisions/three-copies.md) | Resume writes on three copies, keep an even count of voters, and seal the log after a loss |
| [quiet-consensus](decisions/quiet-consensus.md) | Keep a shard dormant until it is needed, and hold no election for congestion |
| [slow-links](decisions/slow-links.md) | Back off and shrink the window on slow links, and let leaders name the neighbours that they have lost |
| [standby-repair](decisions/standby-repair.md) | Repair from a lagging standby, since a snapshot is larger than the log |
| [replica-damage](decisions/replica-damage.md) | Checksum the format version, quarantine unknown files, and shrink the feed's cache under pressure |
| [write-grants](decisions/write-grants.md) | Admit the writers of a hot tile by advisory grants, on shared bases |
| [apply-cost](decisions/apply-cost.md) | Store, merge and code only what a delta changes |
| [first-voters](decisions/first-voters.md) | Why a shard's first witnesses are not near its tiles, and how one round suffices |
| [one-recovery-path](decisions/one-recovery-path.md) | One path for the operator's recovery |
| [redo-log](decisions/redo-log.md) | A redo log beside the database replaces parity and page salvage |
| [withheld-acknowledgements](decisions/withheld-acknowledgements.md) | Commit at once, and acknowledge only after the spread or a tablet's archive |
| [failover-rounds](decisions/failover-rounds.md) | Commit on two copies during a slow repair, and supersede a pending seal |
| [two-old-disks](decisions/two-old-disks.md) | A quorum allows for two old disks while a replica is silent |
| [limits-of-a-recovery](decisions/limits-of-a-recovery.md) | Why three promises hold only per epoch after a recovery |
| [lost-floors](decisions/lost-floors.md) | Two lost floors: refill the stations, add voters, and stop asking the dead |

## Bugs

| Entry | Bug |
|---|---|
| [acknowledgement-after-a-lost-copy](bugs/acknowledgement-after-a-lost-copy.md) | An acknowledgement can leave when only one copy exists |
| [archive-omitted-a-corrupt-entry](bugs/archive-omitted-a-corrupt-entry.md) | An archive omitted a corrupt entry, and its log's later deltas were never restored |
| [archived-copy-miscounted](bugs/archived-copy-miscounted.md) | A leader relied on an archive that lacked the delta |
| [beacons-and-replies-disagreed-on-a-floor](bugs/beacons-and-replies-disagreed-on-a-floor.md) | A shard withheld its acknowledgements for the whole mission |
| [collapse-took-a-version-that-was-read](bugs/collapse-took-a-version-that-was-read.md) | One collapse took a version that a reader had seen |
| [concurrent-recoveries](bugs/concurrent-recoveries.md) | Recoveries on two hosts at once discarded the shard's whole log |
| [corrupt-entry-drops-log](bugs/corrupt-entry-drops-log.md) | One corrupt log record made a replica delete all later ones |
| [damaged-member-with-the-longest-log](bugs/damaged-member-with-the-longest-log.md) | A rebuilt member with the longest log blocked every election |
| [damaged-record-beside-one-member](bugs/damaged-record-beside-one-member.md) | With two members, one damaged shard record stopped the shard for good |
| [earlier-release-lost-damaged-entries](bugs/earlier-release-lost-damaged-entries.md) | The upgrade of a disk dropped the parity that could have rebuilt its entries |
| [elections-outlasted-their-timeouts](bugs/elections-outlasted-their-timeouts.md) | Upper shards abandoned each election before it could finish |
| [failed-disk-in-idle-shard](bugs/failed-disk-in-idle-shard.md) | A member whose disk had failed stayed in sync in an idle shard |
| [failed-disk-stalled-its-shards](bugs/failed-disk-stalled-its-shards.md) | A member with a failed disk stalled its shards for over 30 s |
| [full-flash-hid-the-saved-map](bugs/full-flash-hid-the-saved-map.md) | Replicas with full flash did not serve the map that they held |
| [idle-copies-gathered-unnoticed](bugs/idle-copies-gathered-unnoticed.md) | An idle shard did not notice that its copies had gathered |
| [impossible-terms-archived-logs](bugs/impossible-terms-archived-logs.md) | An impossible previous term made its recipient archive the log |
| [index-cell-without-a-key](bugs/index-cell-without-a-key.md) | One zeroed byte in an index stopped a replica |
| [intact-databases-discarded](bugs/intact-databases-discarded.md) | Nodes erased or set aside intact databases after an error that was no damage |
| [last-host-was-offered-no-recovery](bugs/last-host-was-offered-no-recovery.md) | A shard that waited for a second host was offered no recovery |
| [leader-lacks-an-entry-after-two-restored-disks](bugs/leader-lacks-an-entry-after-two-restored-disks.md) | A leader lacks a committed entry after two disks are restored |
| [limits-of-consensus](bugs/limits-of-consensus.md) | Some stalls and losses remain, since every protocol that ends them causes a worse one |
| [lone-log-lost-deltas-behind-a-gap](bugs/lone-log-lost-deltas-behind-a-gap.md) | A lone survivor lost its intact deltas behind a corrupt entry |
| [loss-replaced-a-member](bugs/loss-replaced-a-member.md) | Loss on one link replaced a healthy member |
| [members-alternated-between-hosts-and-floors](bugs/members-alternated-between-hosts-and-floors.md) | On shared hosts, a shard's members alternated without end, and each round held its writes |
| [one-corrupt-entry-cost-a-tiles-later-deltas](bugs/one-corrupt-entry-cost-a-tiles-later-deltas.md) | One corrupt entry on a lone survivor cost its tile's later deltas |
| [one-host-held-every-copy](bugs/one-host-held-every-copy.md) | One host came to hold every copy of a shard, or half of its voters |
| [one-page-hid-the-whole-log](bugs/one-page-hid-the-whole-log.md) | One damaged page hid a replica's whole log |
| [outage-shrank-the-voters](bugs/outage-shrank-the-voters.md) | A passing outage shrank the voters, and a survivable loss then stopped every shard for good |
| [override-stays-armed](bugs/override-stays-armed.md) | An override that was not needed fired at a later partition |
| [quarantined-file-fills-the-flash](bugs/quarantined-file-fills-the-flash.md) | A quarantined database kept a replica with a well-filled flash down |
| [recover-reads-launch-disks](bugs/recover-reads-launch-disks.md) | `recover` took other hosts' launch disks for current ones |
| [recover-restarts-running-replica](bugs/recover-restarts-running-replica.md) | `recover` made a running replica treat its healthy disk as failed |
| [recover-wrote-an-override-that-was-dropped](bugs/recover-wrote-an-override-that-was-dropped.md) | `recover` announced a takeover, but the survivor dropped the override |
| [recoveries-used-up-the-epochs](bugs/recoveries-used-up-the-epochs.md) | Repeated recoveries used up a shard's epochs, and `recover` still announced a takeover |
| [recovery-reuses-versions](bugs/recovery-reuses-versions.md) | A recovery used versions again, blanked the map, blocked the scouts and dropped deltas that a disk still held |
| [refused-delta-is-restored-beside-its-replacement](bugs/refused-delta-is-restored-beside-its-replacement.md) | A delta that a new epoch had refused was restored beside its replacement |
| [repair-filled-every-replica](bugs/repair-filled-every-replica.md) | The repair of a full replica filled all others |
| [replica-on-a-sagging-slab-named-the-wrong-floor](bugs/replica-on-a-sagging-slab-named-the-wrong-floor.md) | A replica on a sagging slab named the wrong floor, and one collapse took 38 acknowledged deltas |
| [restoration-hid-a-planted-election-bug](bugs/restoration-hid-a-planted-election-bug.md) | The fault search caught a planted vote during recovery only at its 21st seed |
| [restoration-was-invisible-and-unbounded](bugs/restoration-was-invisible-and-unbounded.md) | Restoration was invisible to the drain, and unbounded in memory |
| [restored-disk-repeats-a-recovery](bugs/restored-disk-repeats-a-recovery.md) | A disk that was restored from between `recover` and its takeover repeated the recovery |
| [rollback-after-recovery](bugs/rollback-after-recovery.md) | After a recovery, one rolled-back disk erased later deltas |
| [salvage-took-another-missions-log](bugs/salvage-took-another-missions-log.md) | A replica salvaged another mission's log if the owner's page was damaged |
| [salvaged-log-committed-its-end](bugs/salvaged-log-committed-its-end.md) | A salvaged log took its uncommitted end for committed |
| [scout-ended-out-of-contact](bugs/scout-ended-out-of-contact.md) | An exploring scout was out of contact when its sensor stopped, and never delivered |
| [searches-excused-stalls](bugs/searches-excused-stalls.md) | The fault searches excused stalls, and omitted the faults behind the worst bugs |
| [stalled-shard-kept-one-copy](bugs/stalled-shard-kept-one-copy.md) | A shard without a quorum kept one copy for 76 s, and then lost 165 acknowledged deltas |
| [two-lost-floors-left-the-map-unusable](bugs/two-lost-floors-left-the-map-unusable.md) | After two floors were destroyed, the map never became usable |
| [two-old-disks-elected-a-short-log](bugs/two-old-disks-elected-a-short-log.md) | Two old disks elected a short log, even beside a member with the whole log |
| [uncommitted-delta-was-restored-after-its-refusal](bugs/uncommitted-delta-was-restored-after-its-refusal.md) | An uncommitted delta was refused as stale, and restored after a recovery |
| [unverified-wal](bugs/unverified-wal.md) | Damage outside the records accumulated unnoticed |
| [vanished-outcome](bugs/vanished-outcome.md) | A vanished outcome record let a delta apply twice |
| [zeroed-page-exceeded-the-parity](bugs/zeroed-page-exceeded-the-parity.md) | One damaged page held more log entries than parity could rebuild |
