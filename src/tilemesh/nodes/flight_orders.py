"""Where the operator's order is kept: in the mesh's shared value, and in a register.

The beacons take it to every node, and any node that has it repeats it, so it needs no tablet once
it is out. The register is its copy on disk, for a restart of all nodes.

A drone takes off only once that value is confirmed, which a restart undoes. It then asks a tablet.
"""

from typing import Final

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.flight_order import NO_ORDER, IssuedOrder, decode_order
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.registers.writes import Namespace, Registers

ORDER_KEY: Final = Namespace.FLIGHT_ORDER.create_key()


def read_order(mesh: Mesh, plan: MissionPlan) -> IssuedOrder:
    """Return the latest order that has arrived. Drones that join `plan` share its orders."""
    return decode_order(mesh.get_shared_value()).select_sortie(plan.sortie.launch_s)


def read_stored_order(registers: Registers) -> IssuedOrder:
    """Return the latest order of any sortie."""
    writes = registers.get_siblings(ORDER_KEY).values()
    return max((decode_order(write.value) for write in writes), default=NO_ORDER)


def publish_stored_order(mesh: Mesh, plan: MissionPlan, registers: Registers) -> None:
    mesh.raise_shared_value(
        read_stored_order(registers).select_sortie(plan.sortie.launch_s).encode()
    )
