"""The `people` score, on listings whose result is known."""

import numpy as np

from tilemesh.evaluation.scoring.people import PeopleScores, score_listings
from tilemesh.evaluation.scoring.scores import DelayQuantiles
from tilemesh.runtime.tablet_views import PersonListing

FIGURES = np.array([(2, 2, 0.15), (3.5, 2, 0.15), (8, 8, 3.15)])
SEEN_TIMES_S = np.array([10, 20, np.inf])


def score_disks(*disks):
    disks = [[[PersonListing(*item) for item in items] for items in disk] for disk in disks]
    return score_listings(FIGURES, SEEN_TIMES_S, (0, 3), disks)


def test_delay_runs_until_the_candidate_is_within_a_metre():
    moving = [(11, (0.5, 2, 0.15)), (17, (1.5, 2, 0.15))]
    scores = score_disks([moving, [(22, (3.5, 2, 0.15))], [(90, (8, 8, 3.15))]])
    assert scores == PeopleScores(3, 1.0, 0, DelayQuantiles(2.0, 7.0))


def test_match_is_one_to_one_and_on_the_same_floor():
    between, below = [(30, (2.7, 2, 0.15))], [(30, (8, 8, 2.9))]
    assert score_disks([between, below]) == PeopleScores(3, 0.3333, 1, DelayQuantiles(None, None))
    assert score_disks([[(12, (2, 2, 0.15))], [(13, (1.9, 2, 0.15))]]).false_count == 1


def test_candidates_of_a_lost_disk_count_as_listed_but_not_as_found():
    lost_disk = [[(12, (2, 2, 0.15))], [(22, (3.6, 2.8, 0.15))], [(15, (9, 1, 0.15))]]
    scores = score_disks(lost_disk, [[(50, (2, 1.5, 0.15))], [(50, (8, 8, 3.15))]])
    assert scores == PeopleScores(3, 0.6667, 2, DelayQuantiles(2.0, None))
