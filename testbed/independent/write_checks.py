"""Promises 1, 2 and 4. Each check yields one message per violation; promises.md lists them."""

from collections import Counter, defaultdict

from testbed.independent.stored_logs import get_delta_count, get_epoch

# Bounds the error of comparing two nodes' timestamps, or one with a fault's scheduled time.
CLOCK_TOLERANCE_S = 1.0
DISK_LOSS_KINDS = {"destroy", "wipe", "rollback"}
OUTAGE_KINDS = DISK_LOSS_KINDS | {"crash", "pause", "out_of_range"}
FINAL_REASONS = {"stale_base", "wrong_model", "malformed"}


def iterate_acknowledged(observations):
    """Yield (submit, ack) pairs."""
    for ack in observations.select_events("ack"):
        if submit := observations.submissions.get(ack["delta"]):
            yield submit, ack


def is_restored(entry):
    """Only an entry that a recovery has restored is applied on a base of another epoch."""
    return get_epoch(entry["base_version"]) < get_epoch(entry["version"])


def check_acknowledged_survives(observations):
    """Without a drain, a stored entry may still await its apply or its restoration."""
    for ack in observations.select_events("ack"):
        if ack["delta"] not in observations.holders and (
            observations.is_drained
            or all(entry["delta"] != ack["delta"] for entry in observations.stored_log)
        ):
            yield f"acknowledged delta {ack['delta']} is on no replica"


def list_possible_holders(observations, submit, disk_losses):
    """Return the replicas that hold the delta, or that may have held it and lost their disk."""
    earliest_s = submit["t"] - CLOCK_TOLERANCE_S
    lost = {replica for replica, start_s, _ in disk_losses if start_s >= earliest_s}
    return observations.holders.get(submit["delta"], set()) | lost


def check_two_live_copies(observations):
    """Two possible holders must each have been a member, and up, between submit and ack."""
    disk_losses = observations.list_replica_faults(DISK_LOSS_KINDS)
    outages = observations.list_replica_faults(OUTAGE_KINDS)
    for submit, ack in iterate_acknowledged(observations):
        down = {
            replica
            for replica, start_s, end_s in outages
            if start_s + CLOCK_TOLERANCE_S < submit["t"] and ack["t"] < end_s - CLOCK_TOLERANCE_S
        }
        period_s = submit["t"] - CLOCK_TOLERANCE_S, ack["t"] + CLOCK_TOLERANCE_S
        members = observations.list_members(ack["tile"], *period_s) - down
        live = list_possible_holders(observations, submit, disk_losses) & members
        if len(live) < 2:  # A follower applies an entry only once it has learned of the commit.
            live |= observations.find_stored_copies(ack["delta"]) & members
        if len(live) < 2 and len(observations.epochs) > 1:
            archived = (e for e in observations.stored_log if e["archive"])
            live |= {e["replica"] for e in archived if e["delta"] == ack["delta"]} & members
        if len(live) < 2:
            yield f"delta {ack['delta']} was acknowledged at {ack['t']} s by only {sorted(live)}"


def check_replay_matches_stored_tiles(observations):
    if observations.replay_error is not None:
        yield f"tilemesh replay failed: {observations.replay_error}"


def check_applied_once(observations):
    """Once in each log, and once in each epoch: a replica may still hold a superseded log."""
    positions = defaultdict(set)
    for entry in observations.log:
        for scope in (entry["replica"], get_epoch(entry["version"])):
            positions[entry["delta"], scope].add((entry["tile"], entry["version"]))
    for delta, found in {key[0]: each for key, each in positions.items() if len(each) > 1}.items():
        yield f"delta {delta} is applied at (tile, version) {sorted(found)}"


def check_versions_consecutive(observations):
    versions = defaultdict(list)
    for entry in observations.log:
        versions[entry["replica"], entry["tile"]].append(entry["version"])
    for (replica, tile), found in versions.items():
        if list(map(get_delta_count, sorted(found))) != list(range(1, len(found) + 1)):
            yield f"{replica} has versions {found} of tile {tile}, expected 1 to {len(found)}"


def check_replicas_agree(observations):
    """A log that a recovery has superseded is compared with the others of its epoch."""
    first_entries = {}
    for entry in observations.log:
        epoch = observations.get_log_epoch(entry["replica"], entry["tile"])
        other = first_entries.setdefault((entry["tile"], entry["version"], epoch), entry)
        if entry | {"replica": other["replica"]} != other:
            yield f"replicas disagree: {entry} and {other}"


def check_acknowledged_version(observations):
    for ack in observations.select_events("ack"):
        entries = observations.find_entries(ack["tile"], ack["version"])
        if all(entry["delta"] != ack["delta"] for entry in entries):
            yield f"{ack} contradicts the log entries at that version: {entries}"


def check_delta_ids_unique(observations):
    keys = ("node", "boot", "tile", "base_version", "base_digest", "sample_count")
    for submit in observations.select_events("submit"):
        first = observations.submissions[submit["delta"]]
        if any(submit[key] != first[key] for key in keys):
            yield f"one delta id has two contents: {first} and {submit}"


def check_outcomes_consistent(observations):
    """An outcome goes to the delta's submitter, and a final outcome never changes."""
    events = {}
    for outcome in observations.select_events("ack", "refuse"):
        submit = observations.submissions.get(outcome["delta"])
        if submit is None or any(submit[key] != outcome[key] for key in ("node", "tile")):
            yield f"{outcome} does not match its submission: {submit}"
        if events.setdefault(outcome["delta"], outcome["event"]) != outcome["event"]:
            yield f"delta {outcome['delta']} was both acknowledged and refused"


def check_real_time_order(observations):
    """A delta submitted after another's acknowledgement gets the higher version.

    The sides of a recovery write separately until they meet. So this holds within each epoch, and
    across epochs for the deltas of each scout and for those that each log has not restored.
    """
    pairs_by_scope, entries_by_delta = defaultdict(list), defaultdict(list)
    for entry in observations.log if len(observations.epochs) > 1 else ():
        entries_by_delta[entry["delta"]] += [entry] * (not is_restored(entry))
    for submit, ack in iterate_acknowledged(observations):
        pairs_by_scope[ack["tile"], get_epoch(ack["version"])].append((submit, ack))
        if get_epoch(ack["version"]) == get_epoch(submit["base_version"]):  # It is not renumbered.
            pairs_by_scope[ack["tile"], ack["node"]].append((submit, ack))
        for entry in entries_by_delta[ack["delta"]]:
            logged_ack = ack | {"version": entry["version"]}
            pairs_by_scope[ack["tile"], entry["replica"]].append((submit, logged_ack))
    for pairs in pairs_by_scope.values():
        latest_submit_s = float("-inf")
        for submit, ack in sorted(pairs, key=lambda pair: pair[1]["version"]):
            if ack["t"] + CLOCK_TOLERANCE_S < latest_submit_s:
                yield f"{ack} precedes the submission of a lower version at {latest_submit_s} s"
            latest_submit_s = max(latest_submit_s, submit["t"])


def check_evidence_resubmitted_once(observations):
    """`replaces` names only deltas that this scout already knows to be refused, each once."""
    refused = set()
    replacement_counts = Counter()
    for record in observations.select_events("submit", "refuse"):
        if record["event"] == "refuse":
            refused.add((record["node"], record["tile"], record["delta"]))
            continue
        for delta in record["replaces"]:
            replacement_counts[delta] += 1
            if (record["node"], record["tile"], delta) not in refused:
                yield f"delta {record['delta']} replaces {delta} without a refusal of it"
    for delta, count in replacement_counts.items():
        if count > 1:
            yield f"the evidence of delta {delta} was resubmitted {count} times"


def check_rebase_has_newer_base(observations):
    for submit in observations.submissions.values():
        for delta in submit["replaces"]:
            refused = observations.submissions.get(delta)
            if refused and submit["base_version"] <= refused["base_version"]:
                yield f"{submit} has no newer base than the delta that it replaces: {refused}"


def check_rebase_base_current(observations):
    """A rebase's base is at least the version that the refusal named, also if it is shared."""
    versions = {
        record["delta"]: record["version"] for record in observations.select_events("refuse")
    }
    for submit in observations.submissions.values():
        for delta in submit["replaces"]:
            if submit["base_version"] < versions.get(delta, 0):
                yield f"{submit} has a base below version {versions[delta]}, which refused {delta}"


def check_base_age(observations):
    """A restored delta needs an acknowledgement or a stored entry within the limit. If a disk that
    may have held that entry is lost, the first version that its record names must be within it.
    """

    def get_age(entry):
        return get_delta_count(entry["version"]) - 1 - get_delta_count(entry["base_version"])

    def is_within_limit(entry):
        is_future_base = entry["base_version"] >= entry["version"]
        return 0 <= get_age(entry) <= observations.max_base_age and not is_future_base

    entries = [*observations.entries_by_version.values()]
    entries += [submit | ack for submit, ack in iterate_acknowledged(observations)]
    stored_entries = observations.stored_log if any(map(is_restored, entries)) else ()
    valid_deltas = {e["delta"] for e in (*entries, *stored_entries) if is_within_limit(e)}
    disk_losses = observations.list_replica_faults(DISK_LOSS_KINDS)
    for entry in entries:
        if is_restored(entry):
            submit = observations.submissions.get(entry["delta"])  # A merged view has none.
            is_valid = (
                submit is None
                or entry["delta"] in valid_deltas
                or (
                    any(start_s >= submit["t"] for _, start_s, _ in disk_losses)
                    and any(
                        is_within_limit(submit | {"version": version})
                        for version in observations.list_original_versions(entry["delta"])
                    )
                )
            )
        else:
            is_valid = is_within_limit(entry)
        if not is_valid:
            limit = observations.max_base_age
            yield f"{entry} was applied at base age {get_age(entry)}, limit {limit}"


def check_refusal_reason(observations):
    for refusal in observations.select_events("refuse"):
        submit = observations.submissions.get(refusal["delta"])
        if refusal.get("reason") not in FINAL_REASONS:
            yield f"{refusal} has no final reason"
        elif refusal["reason"] == "stale_base" and submit:
            if refusal["version"] - submit["base_version"] <= observations.max_base_age:
                yield f"{refusal} refuses base {submit['base_version']}, which is not stale"
            if not observations.find_state_digests(refusal["tile"], refusal["version"]):
                yield f"{refusal} names a version that no log has"


def check_refused_not_applied(observations):
    """A former member keeps its log as it is, instead of archiving it. If that log ends before the
    refusal's epoch, and another log has reached that, it is superseded.
    """
    for refusal in observations.select_events("refuse"):
        tile, epoch = refusal["tile"], get_epoch(refusal["version"])
        holders = observations.holders.get(refusal["delta"], ())
        replicas = {*holders, *observations.database_paths} if holders else ()
        later = {r for r in replicas if observations.get_log_epoch(r, tile) >= epoch}
        if holders := later.intersection(holders) if later else holders:
            yield f"refused delta {refusal['delta']} is applied on {sorted(holders)}"


def check_base_was_read(observations):
    """A base other than version 0 is a view that this boot of the scout read earlier."""
    views = set()
    for record in observations.select_events("read", "submit"):
        prefix = (record["node"], record["boot"], record["tile"])
        if record["event"] == "read":
            views.add((*prefix, record.get("version"), record.get("view_digest")))
            continue
        base = (*prefix, record["base_version"], record["base_digest"])
        if record["base_version"] > 0 and base not in views:
            yield f"{record} names a base that its scout had not read"
