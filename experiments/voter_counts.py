"""Estimates how often the loss of two floors of `field` stalls a shard, by the count of voters.

See journal/replication/decisions/lost-floors.md. A replica is a floor and a quadrant.
"""

import itertools
import random
from collections import Counter

REPLICAS = list(itertools.product(range(12), range(4)))
LOST_FLOORS = 4, 5
LOSS_RATE_PER_S = 0.0005
QUADRANT_COSTS = 0, 0.7, 0.7, 1.1
MISSION_COUNT = 1500


def choose_voters(center, voter_count, quota, generator):
    """Return the members first. `quota` limits the voters on two adjacent floors."""
    floor, quadrant = center
    middle = min(max(floor, 1), 10)
    voters = [(middle + offset, quadrant) for offset in (-1, 0, 1)]

    def compute_cost(replica):
        cost = abs(replica[0] - floor) * 0.95 + QUADRANT_COSTS[replica[1] ^ quadrant]
        return cost + generator.random() * 0.8

    for replica in sorted((r for r in REPLICAS if r not in voters), key=compute_cost):
        counts, level = Counter(voter[0] for voter in voters), replica[0]
        pair_count = counts[level] + max(counts[level - 1], counts[level + 1])
        if len(voters) < voter_count and pair_count < quota:
            voters.append(replica)
    return voters


def measure_stall_shares(window_s, voter_count, quota):
    """Return the shares of missions in which a shard lacks a quorum, and a member."""
    generator, no_quorum_count, no_member_count = random.Random(1), 0, 0
    for index in range(MISSION_COUNT):
        if index % 50 == 0:
            shards = [choose_voters(r, voter_count, quota, generator) for r in REPLICAS]
        loss_rate = window_s * LOSS_RATE_PER_S
        lost = {r for r in REPLICAS if r[0] in LOST_FLOORS or generator.random() < loss_rate}
        unproven = lost | {generator.choice([r for r in REPLICAS if r not in lost])}
        no_quorum_count += any(
            2 * len(lost.intersection(voters)) >= len(voters)
            or 2 * len(unproven.intersection(voters)) > len(voters)
            for voters in shards
        )
        no_member_count += any(unproven.issuperset(voters[:3]) for voters in shards)
    return no_quorum_count / MISSION_COUNT, no_member_count / MISSION_COUNT


if __name__ == "__main__":
    for window_s, design in itertools.product((40, 80), ((8, 3), (9, 3), (10, 3), (12, 3), (9, 2))):
        no_quorum, no_member = measure_stall_shares(window_s, *design)
        print(f"{window_s} s, {design}: no quorum {no_quorum:.0%}, no member {no_member:.0%}")
