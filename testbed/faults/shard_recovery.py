"""The operator of a case: it recovers a shard only if that shard provably cannot heal."""

from typer.testing import CliRunner

from testbed.replication.stall_proof import may_hide_two_old_disks, needs_recovery
from tilemesh.cli.main import app
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.mission import TABLET_ID

_COMMAND_DELAY_S = 30
"""Without a tablet, `tilemesh recover` runs once the proof has held this long."""


class Operator:
    def __init__(self, simulator, approves_all):
        """With `approves_all`, every recovery that the tablet offers is approved without proof."""
        self.recovered_shards = set()
        self._simulator, self._approves_all = simulator, approves_all
        self._recovery_ids = set()
        self._proof_times_s = {}

    def recover_shards(self):
        if self._simulator.is_running(TABLET_ID):
            self._approve_recoveries()
        elif TABLET_ID in self._simulator.injector.lost_ids:
            self._run_recover_command()

    def _approve_recoveries(self):
        simulator = self._simulator
        status = TabletStore(simulator.hosts[TABLET_ID]._disk.database).read_status()
        for stall in status.stalls if status else ():
            is_offered = stall.recovery_id is not None
            if is_offered and (self._approves_all or self._needs_recovery(stall.shard)):
                self._recovery_ids.add(stall.recovery_id)
                self.recovered_shards.add(stall.shard)
        simulator.nodes[TABLET_ID].approve_recoveries(list(self._recovery_ids))

    def _run_recover_command(self):
        now, path = self._simulator.now, self._simulator.mission.directory.path
        for shard in range(self._simulator.shard_count):
            if not self._needs_recovery(shard):
                self._proof_times_s.pop(shard, None)
            elif now >= self._proof_times_s.setdefault(shard, now) + _COMMAND_DELAY_S:
                del self._proof_times_s[shard]
                arguments = ["recover", str(path), "--shard", str(shard), "--yes", "--no-wait"]
                if CliRunner().invoke(app, arguments, catch_exceptions=False).exit_code == 0:
                    self.recovered_shards.add(shard)

    def _needs_recovery(self, shard):
        """Nothing is proven while a surviving node is down or has closed its disk.

        In a case that allows no recovery, only the rule for two old disks may stop a shard.
        """
        simulator, groups = self._simulator, {}
        voter_ids = set(range(simulator.mission.plan.replica_count + 1))
        for node_id in voter_ids - simulator.injector.lost_ids:
            if simulator.injector.is_down(node_id):
                return False
            node = simulator.nodes[node_id]
            if not (node._witness if node_id == TABLET_ID else node._service)._is_open:
                return False
            if node_id == TABLET_ID and shard in node._witness.groups:
                groups[node_id] = node._witness.groups[shard]
            elif node_id != TABLET_ID and shard in node._service._shards:
                groups[node_id] = node._service._shards[shard].group
        injector = simulator.injector
        is_allowed = injector.allows_recovery or shard in injector.recoverable_shards
        return needs_recovery(groups) if is_allowed else may_hide_two_old_disks(groups)
