"""A run's traffic, queue sizes and delta latencies, binned over mission time."""

from collections import Counter
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.reports.node_series import AIR_CLASSES, NodeSeries
from tilemesh.protocol.mission import MissionPlan

STAGES: Final = (
    "first seen to submitted",
    "submitted to acknowledged",
    "acknowledged to on the tablet",
)
_MIN_BIN_S: Final = 5.0
_MAX_BIN_COUNT: Final = 100


class Timeline:
    """Rates are means over the bins between `edges_s`."""

    def __init__(
        self,
        plan: MissionPlan,
        end_s: float,
        nodes: Sequence[NodeSeries],
        delta_times_s: NDArray[np.float64],
    ) -> None:
        self.nodes = nodes
        self._plan = plan
        bin_count = int(np.clip(end_s // _MIN_BIN_S, 1, _MAX_BIN_COUNT))
        self.edges_s = np.linspace(0, max(end_s, _MIN_BIN_S), bin_count + 1)
        self.times_s = (self.edges_s[:-1] + self.edges_s[1:]) / 2
        radio_bytes = np.array([node.interpolate_radio_bytes(self.edges_s) for node in nodes])
        self.radio_use = np.diff(radio_bytes) / np.diff(self.edges_s) / plan.radio.bytes_per_s
        """(node_count, bin_count) shares of each radio's budget."""
        self.delta_times_s = delta_times_s
        """As `latencies.list_stage_times` returns them."""

    def compute_class_rates(self, name: str, role: str | None = None) -> NDArray[np.float64]:
        """Return a cumulative `NodeSeries` field per second, as (class_count, bin_count)."""
        totals = np.zeros((len(AIR_CLASSES), len(self.edges_s)))
        for node in self.nodes:
            if role in (None, node.role):
                columns = getattr(node, name).T
                totals += [np.interp(self.edges_s, node.times_s, column) for column in columns]
        return np.asarray(np.diff(totals) / np.diff(self.edges_s))

    def sample_gauge(self, name: str, role: str) -> NDArray[np.float64]:
        """Return a `NodeSeries` gauge as (nodes of that role, bin_count)."""
        return np.array(
            [
                np.interp(self.times_s, node.times_s, getattr(node, name))
                for node in self.nodes
                if node.role == role
            ]
        )

    def compute_stage_durations(self) -> NDArray[np.float64]:
        """Return (delta_count, 3). The tablet can hold a version before its scout hears of it."""
        return np.maximum(np.diff(self.delta_times_s, axis=1), 0)

    def list_busiest_links(self, count: int) -> list[tuple[str, str, int]]:
        """Return (sender, receiver, air bytes), the largest first."""
        link_bytes: Counter[tuple[str, str]] = Counter()
        plans = self._plan.list_logged_sorties()
        for node in self.nodes:
            for record in node.final_records:
                plan = [p for p in plans if p.sortie.start_s <= record.t][-1]
                for sender, byte_count in record.counters.busiest_senders.items():
                    link_bytes[plan.get_node_name(sender), node.name] += byte_count
        return [(*link, byte_count) for link, byte_count in link_bytes.most_common(count)]
